package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.server.GatewayServer;
import dev.lockstep.query.budget.QueryMemory;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Queries, feeds and uploads share one budget, here that of a heap of 16 MiB. Each stays far below its own limit. */
@Timeout(120)
class MemoryLimitsTest {
    private static final String REFUSAL = "the 13 MiB of the gateway's heap that queries, feeds and uploads share";
    private static final QueryMemory QUERIES = new QueryMemory("query heap memory", 64 << 20);

    private static Gateway gateway;
    private static GatewayServer server;

    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = new TestHttpClient(server.getHttpPort());
    private final String table = cluster.createAccounts();

    @BeforeAll
    static void startGateway() throws IOException {
        gateway = TestCluster.getShared().startGateway(TestCluster.createName("gateway"));
        gateway.joinBudget(new HeapBudget(16 << 20), QUERIES);
        server = TestCluster.startServer(gateway, null, 10);
    }

    @AfterAll
    static void closeServer() {
        server.close();
    }

    private String createLine(int id, int noteLength) {
        return "{'changes':[{'op':'insert','table':'%s','row':{'id':%d,'balance':1,'note':'%s'}}]}\n"
                .formatted(table, id, "x".repeat(noteLength));
    }

    @Test
    void refusesOnlyALargeUploadWhileQueriesHoldTheBudget() {
        try (QueryMemory.Reservation query = QUERIES.openReservation("reader")) {
            query.resize(12 << 20);

            TestHttpClient.Reply reply = http.post("/v1/transactions", createLine(1, 1 << 20));
            assertThat(reply.body()).contains("overloaded", REFUSAL);
            assertThat(http.post("/v1/transactions", createLine(2, 10)).status())
                    .isEqualTo(200);
        }
        assertThat(http.post("/v1/transactions", createLine(1, 1 << 20)).status())
                .isEqualTo(200);
        TestCluster.waitUntil(() -> gateway.getIngest().getMemory().getUsedBytes() == 0);
    }

    @Test
    void refusesOnlyALargeQueryWhileUploadsHoldTheBudget() {
        try (MemoryAccount.Reservation uploads = gateway.getIngest().getMemory().openReservation();
                QueryMemory.Reservation query = QUERIES.openReservation("reader")) {
            uploads.setSizeBytes(13 << 20);

            assertThatThrownBy(() -> query.resize(1 << 20)).hasMessageContaining(REFUSAL);
            query.resize(100_000);
        }
    }

    @Test
    void keepsServingAfterAnotherServerHasClosedDuringAnUpload() throws IOException {
        GatewayServer closing = TestCluster.startServer(gateway, null, 10);
        try (HttpSocket upload = new HttpSocket(new TestHttpClient(closing.getHttpPort()))) {
            upload.sendHead("/v1/transactions", 2 * createLine(1, 10).length());
            upload.sendText(createLine(1, 10));
            upload.readUntil("timestamp");
            Runnable resumption = gateway.pauseInput().join();
            try {
                upload.sendText(createLine(2, 10));
                TestCluster.waitUntil(() -> gateway.getIngest().getMemory().getUsedBytes() > 0);
                closing.close();
            } finally {
                resumption.run();
            }
        }

        assertThat(http.post("/v1/transactions", createLine(3, 10)).status()).isEqualTo(200);
        TestCluster.waitUntil(() -> gateway.getIngest().getMemory().getUsedBytes() == 0);
    }
}
