package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Commit;
import dev.lockstep.client.Producer;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.gateway.ingest.IngestMemory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IngestMemoryTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final IngestMemory memory = cluster.gateways.getFirst().getIngest().getMemory();
    private final String table = cluster.createAccounts();

    private String createLine(int id, int noteLength) {
        return "{'changes':[{'op':'insert','table':'%s','row':{'id':%d,'balance':1,'note':'%s'}}]}"
                .formatted(table, id, "x".repeat(noteLength));
    }

    @Test
    void refusesWhatExceedsTheLimitRetryablyAndReleasesEverything() {
        String path = http.openEpoch(table, 1) + 1;
        String[] lines = {createLine(1, 10), createLine(2, 3 << 20), createLine(3, 10)};
        Producer producer = cluster.administrator.createProducer(table + "_java");
        CompletableFuture<Commit> commit;
        try (MemoryAccount.Reservation otherUploads = memory.openReservation()) {
            otherUploads.setSizeBytes(memory.getLimitBytes() - (1 << 20));
            commit = producer.beginTransaction()
                    .insert(cluster.administrator.getTable(table))
                    .set(0, 4)
                    .set(1, 1)
                    .set(2, "x".repeat(2 << 20))
                    .commit();

            TestHttpClient.Reply reply = http.post(path, lines);
            assertThat(reply.getError()).isEqualTo("200 outcome_unknown");
            assertThat(reply.body()).contains("this attempt is not applied (overloaded)");
            assertThat(http.post("/v1/transactions", lines[1]).getError()).isEqualTo("503 overloaded");
            assertThatThrownBy(() -> cluster.administrator.execute(
                            "INSERT INTO %s VALUES (5, 1, repeat('x', 2000000))".formatted(table)))
                    .hasMessageContaining("retry later");
            assertThat(cluster.administrator.query("SELECT id FROM " + table).toList())
                    .containsExactly(List.of(1L));
        }

        assertThat(commit.join().sequence()).isEqualTo(1);
        assertThat(http.post(path, lines).getLines()).hasSize(3).allMatch(line -> line.has("timestamp"));
        assertThat(cluster.administrator.query("SELECT id FROM " + table).getRowCount())
                .isEqualTo(4);
        TestCluster.waitUntil(() -> memory.getUsedBytes() == 0);
        producer.close();
    }

    @Test
    void keepsOneUsersParsersFromExcludingOtherUsers() {
        IngestMemory.UserShare share = memory.getUserShare(table);
        try (MemoryAccount.Reservation parsers = share.openReservation();
                MemoryAccount.Reservation total = memory.openReservation()) {
            assertThat(share.tryResize(parsers, memory.getLimitBytes())).isNotNull();
            total.setSizeBytes(memory.getLimitBytes() / 4 * 3);
            assertThat(share.acquireGrowthPermit()).isTrue();

            assertThat(http.post("/v1/transactions", createLine(1, 100_000)).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void servesAnUploadWhileAnotherOneIsIdleUnderPressure() throws IOException {
        try (MemoryAccount.Reservation otherUploads = memory.openReservation();
                HttpSocket idle = new HttpSocket(http)) {
            otherUploads.setSizeBytes(memory.getLimitBytes() / 2 + 1);
            idle.sendHead("/v1/transactions", 1 << 20);
            idle.sendText("{'changes':[" + " ".repeat(100_000));
            TestCluster.waitUntil(() -> memory.getUsedBytes() > otherUploads.getSizeBytes() + 500_000);

            assertThat(http.post("/v1/transactions", createLine(1, 100_000)).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void releasesTheBuffersOfAnUploadThatIsIdleBetweenLines() throws IOException {
        try (HttpSocket upload = new HttpSocket(http)) {
            upload.sendHead("/v1/transactions", 4 << 20);
            upload.sendText(createLine(1, 2 << 20) + "\n");
            upload.readUntil("timestamp");

            TestCluster.waitUntil(() -> memory.getUsedBytes() == 0);

            upload.sendText(createLine(2, 10) + "\n");
            upload.readUntil("timestamp");
        }
    }
}
