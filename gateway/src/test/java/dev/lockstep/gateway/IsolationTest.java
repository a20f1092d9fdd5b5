package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.budget.QueryResources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IsolationTest {
    /** Takes several minutes for the rows of one table. */
    private static final String SLOW_PREDICATE = "md5(repeat(note, 1000000)) = md5(repeat(note, 1000001))";

    private static final int ROW_COUNT = 10_000;

    private final TestCluster cluster = TestCluster.getShared();
    private final String tableName = cluster.createAccounts();
    private final String viewName = tableName + "_rows";
    private final String slowQuery = "SELECT count(*) FROM %s WHERE %s".formatted(tableName, SLOW_PREDICATE);

    @BeforeEach
    void insertRows() {
        cluster.administrator.execute(IntStream.range(0, ROW_COUNT)
                .mapToObj("(%1$d, 1, 'note %1$05d')"::formatted)
                .collect(Collectors.joining(",", "INSERT INTO " + tableName + " VALUES ", "")));
    }

    @Test
    void stopsAQueryWhenItsJavaFutureIsCanceledOrItsClientCloses() {
        try (LockstepClient client = TestCluster.connect(
                Gateway.SUPERUSER_NAME,
                TestCluster.PASSWORD,
                cluster.servers.getFirst().getClientPort())) {
            CompletableFuture<QueryResult> result = client.queryAsync(List.of(slowQuery), QueryOptions.STRICT);
            waitUntilComputing();
            result.cancel(false);
            waitUntilIdle();
            var _ = client.queryAsync(List.of(slowQuery), QueryOptions.STRICT);
            waitUntilComputing();
        }
        waitUntilIdle();
    }

    @Test
    void stopsAnHttpQueryOnCloseButAnswersAfterAHalfClose() throws IOException {
        try (Socket _ = sendQuery(slowQuery)) {
            waitUntilComputing();
        }
        waitUntilIdle();
        try (Socket socket = sendQuery(slowQuery + " AND id IN (1, 2, 3, 4, 5, 6)")) {
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("200 OK", "\"rows\":[[0]]");
        }
    }

    @Test
    void servesOtherFeedsWhileOneFilterIsSlowAndEndsItOnDrop() {
        cluster.administrator.execute(
                "CREATE MATERIALIZED VIEW %s AS SELECT id, note FROM %s".formatted(viewName, tableName));
        Map<List<Object>, Long> contents = new ConcurrentHashMap<>();
        try (LockstepClient client = TestCluster.connect(
                Gateway.SUPERUSER_NAME,
                TestCluster.PASSWORD,
                cluster.servers.getFirst().getClientPort())) {
            Subscription slow =
                    client.subscribe(SubscriptionRequest.of(viewName).withFilter(viewName, SLOW_PREDICATE), _ -> {});
            waitUntilComputing();
            client.subscribe(
                    SubscriptionRequest.of(viewName).withFilter(viewName, "note LIKE '%0007'"),
                    event -> event.getChanges(viewName).applyTo(contents));
            TestCluster.waitUntil(() -> contents.equals(Map.of(List.of(7L, "note 00007"), 1L)));
            client.execute("UPDATE %s SET note = note || '7'".formatted(tableName));
            TestCluster.waitUntil(() -> contents.size() == 10 && contents.containsKey(List.of(9000L, "note 090007")));

            client.execute("DROP MATERIALIZED VIEW " + viewName);
            assertThat(LockstepException.from(catchThrowable(slow.getCompletion()::join))
                            .getCode())
                    .isEqualTo(ErrorCode.VIEW_DROPPED);
        }
    }

    @Test
    void movesFeedsWhoseRangesOverlapTooMuchWithoutLosingAChange() {
        cluster.administrator.execute("CREATE MATERIALIZED VIEW %s AS SELECT id, length(note) AS size FROM %s"
                .formatted(viewName, tableName));
        int feedCount = 100;
        AtomicLongArray totals = new AtomicLongArray(feedCount);
        try (LockstepClient client = TestCluster.connect(
                Gateway.SUPERUSER_NAME,
                TestCluster.PASSWORD,
                cluster.servers.getFirst().getClientPort())) {
            IntStream.range(0, feedCount)
                    .forEach(index -> client.subscribe(
                            SubscriptionRequest.of(viewName).withFilter(viewName, "id >= " + index), event -> {
                                Map<List<Object>, Long> delta = new HashMap<>();
                                event.getChanges(viewName).applyTo(delta);
                                delta.forEach((row, weight) ->
                                        totals.addAndGet(index, ((Number) row.get(1)).longValue() * weight));
                            }));
            for (long size : List.of(10L, 11L, 12L)) {
                client.execute("UPDATE %s SET note = rpad(note, %d)".formatted(tableName, size));
                TestCluster.waitUntil(() -> IntStream.range(0, feedCount)
                        .allMatch(index -> totals.get(index) == size * (ROW_COUNT - index)));
            }
            assertThat(TestCluster.readGauge(cluster.gateways.getFirst(), "lockstep.gateway.subscribers.isolated"))
                    .isBetween(10.0, feedCount - 1.0);
        }
    }

    private Socket sendQuery(String query) throws IOException {
        String body = "{\"queries\":[\"%s\"]}".formatted(query);
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), cluster.servers.getFirst().getHttpPort());
        String credentials = TestHttpClient.encodeBasic(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD);
        socket.getOutputStream()
                .write("POST /v1/query HTTP/1.1\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(credentials, body.length(), body)
                        .getBytes(UTF_8));
        return socket;
    }

    private static void waitUntilComputing() {
        double startSeconds = QueryResources.PROCESS.cpu().getChargedSeconds();
        TestCluster.waitUntil(() -> QueryResources.PROCESS.cpu().getChargedSeconds() > startSeconds + 0.2);
    }

    private static void waitUntilIdle() {
        TestCluster.waitUntil(() -> {
            double startSeconds = QueryResources.PROCESS.cpu().getChargedSeconds();
            LockSupport.parkNanos(300_000_000);
            return QueryResources.PROCESS.cpu().getChargedSeconds() == startSeconds;
        });
    }
}
