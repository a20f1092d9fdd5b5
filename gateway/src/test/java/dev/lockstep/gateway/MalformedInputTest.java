package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.client.Producer;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.server.GatewayServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Oversized and malformed input is refused, and the gateway keeps serving. */
@Timeout(120)
class MalformedInputTest {
    private static final int MUTATION_COUNT = Integer.getInteger("lockstep.mutationCount", 300);

    private final TestCluster cluster = TestCluster.getShared();
    private final GatewayServer server = cluster.servers.getFirst();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final String table = cluster.createAccounts();
    private final Random random = new Random(1);

    @AfterEach
    void checkStillServing() {
        cluster.administrator.execute(
                "INSERT INTO %s VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET balance = 1".formatted(table));
        assertThat(http.post("/v1/query", "{'queries':['SELECT id FROM %s']}".formatted(table))
                        .status())
                .isEqualTo(200);
    }

    private byte[] mutateBytes(byte[] original) {
        byte[] bytes =
                Arrays.copyOf(original, random.nextInt(8) == 0 ? random.nextInt(original.length) + 1 : original.length);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    random.nextBoolean() ? (byte) random.nextInt(256) : original[random.nextInt(original.length)];
        }
        return bytes;
    }

    /** Sends bytes, ends the input, and returns all that the gateway answers. */
    private static String exchangeBytes(int port, byte[] request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(request);
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static byte[] encodeFrame(Message message) {
        ByteWriter writer = new ByteWriter();
        FrameEncoder.writeFrame(message, writer);
        return writer.toByteArray();
    }

    @Test
    void refusesOversizedHttpRequests() {
        assertThat(http.post("/v1/query", " ".repeat(17 << 20)).getError()).isEqualTo("413 limit_exceeded");
        assertThat(http.withHeader("x-padding", "x".repeat(33 << 10))
                        .get("/health")
                        .getError())
                .isEqualTo("413 limit_exceeded");
        assertThat(http.post("/v1/query", "{'queries':['SELECT " + "(".repeat(100_000) + "1']}")
                        .status())
                .isBetween(400, 499);
        assertThat(http.get("/console/../../../etc/passwd").status()).isEqualTo(404);
    }

    @Test
    void answersAClientThatHasEndedItsInput() throws IOException {
        String request =
                "POST /v1/transactions HTTP/1.0\r\nauthorization: %s\r\ncontent-length: 14\r\n\r\n{\"changes\":[]}"
                        .formatted(http.headers().get("authorization"));

        assertThat(exchangeBytes(server.getHttpPort(), request.getBytes(UTF_8)))
                .startsWith("HTTP/1.1 200")
                .contains("\"index\":");
    }

    @Test
    void neverAnswersMutatedHttpRequestsWithAnInternalError() throws IOException {
        String head =
                " HTTP/1.1\r\nauthorization: " + http.headers().get("authorization") + "\r\ncontent-length: %d\r\n\r\n";
        for (int count = 0; count < MUTATION_COUNT; count++) {
            // A refusal ends the epoch, after which producer_fenced would replace an internal error.
            Map<String, String> bodiesByTarget = new TreeMap<>(Map.of(
                    "POST /v1/query",
                    "{'queries':['SELECT * FROM %s WHERE id = 1'],'min_timestamp':0,'max_staleness_ms':100}"
                            .formatted(table),
                    "POST /v1/tokens",
                    "{'scope':'subscribe','views':['a'],'ttl_seconds':10}",
                    "POST /v1/producers/fuzz/epochs",
                    "{'first_sequence':1}",
                    "POST " + http.openEpoch("mutated", 1) + 5,
                    "{'changes':[{'op':'update','table':'%s','key':{'id':1},'set':{'note':'a'},'add':{'balance':1.5}}]}"
                            .formatted(table)));
            for (Map.Entry<String, String> entry : bodiesByTarget.entrySet()) {
                byte[] body = entry.getValue().replace('\'', '"').getBytes(UTF_8);
                body = count % 2 == 0 ? mutateBytes(body) : body;
                byte[] request = new ByteWriter()
                        .writeRaw((entry.getKey() + head.formatted(body.length)).getBytes(UTF_8))
                        .writeRaw(body)
                        .toByteArray();
                assertThat(exchangeBytes(server.getHttpPort(), count % 2 == 0 ? request : mutateBytes(request)))
                        .doesNotContain("internal_error", "data_corrupted");
            }
        }
    }

    @Test
    void refusesOversizedUnauthenticatedAndMutatedFrames() throws IOException {
        int port = server.getClientPort();
        assertThat(exchangeBytes(port, new ByteWriter().writeInt(1 << 20).toByteArray()))
                .contains("exceeds the limit");
        assertThat(exchangeBytes(port, encodeFrame(new Message.Execute(1, "DROP TABLE " + table))))
                .contains("must authenticate first");
        assertThat(exchangeBytes(port, encodeFrame(new Message.Hello(99, "a", "", Message.Position.INITIAL))))
                .contains("protocolVersion=99");
        byte[] hello = encodeFrame(new Message.Hello(
                Message.PROTOCOL_VERSION, Gateway.SUPERUSER_NAME, "n,,n=*,r=abcdef", Message.Position.INITIAL));
        for (int count = 0; count < MUTATION_COUNT; count++) {
            assertThat(exchangeBytes(port, mutateBytes(hello))).doesNotContain("Exception");
        }
    }

    @Test
    void savesOrRefusesMutatedSegmentsWithoutAnInternalError() {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        ChangeDraft draft = new ChangeDraft(cluster.administrator.getTable(table), builder);
        draft.putValue(ChangeDraft.Role.VALUE, 0, 7L)
                .putValue(ChangeDraft.Role.VALUE, 1, BigDecimal.TEN)
                .putValue(ChangeDraft.Role.VALUE, 2, "a long note")
                .appendInsert();
        byte[] segment = builder.buildChunk().getBytes();
        List<CompletableFuture<ErrorCode.Category>> outcomes = new ArrayList<>();
        for (int count = 0; count < MUTATION_COUNT; count++) {
            Producer producer = cluster.administrator.createProducer(table + "-" + count, 1);
            outcomes.add(producer.submitChunks(
                            List.of(ChangeSegment.wrap(mutateBytes(segment)), ChangeSegment.wrap(segment)))
                    .handle((_, failure) -> {
                        producer.abort();
                        return failure == null
                                ? null
                                : LockstepException.from(failure).getCode().getCategory();
                    }));
        }
        assertThat(outcomes.stream().map(CompletableFuture::join))
                .contains(ErrorCode.Category.INPUT)
                .doesNotContain(ErrorCode.Category.INTERNAL);
    }

    @Test
    void refusesConnectionsAboveTheLimit() throws IOException {
        try (GatewayServer limited = TestCluster.startServer(cluster.gateways.getFirst(), null, 1);
                var stream = new TestHttpClient(limited.getHttpPort()).subscribe("views=" + table + "_total")) {
            assertThat(new TestHttpClient(limited.getHttpPort()).get("/health").getError())
                    .isEqualTo("503 overloaded");
            assertThat(stream.readEvent()).isNotNull();
        }
    }
}
