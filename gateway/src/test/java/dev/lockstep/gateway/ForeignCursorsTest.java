package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ForeignCursorsTest {
    /** A time before the cluster's creation. */
    private static final long EARLIER_TIMESTAMP = 1_600_000_000_001L;

    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(1);
    private final String table = cluster.createAccounts();
    private final String path = "/v1/subscribe?views=%s_total&after=".formatted(table);
    private final long timestamp = cluster.administrator
            .execute("INSERT INTO %s VALUES (1, 1)".formatted(table))
            .timestamp();

    @Test
    void refusesACursorThatIsNotOneOfItsTimestamps() {
        // A running cluster issues no multiple of 16.
        long skippedNumber = timestamp / 16 * 16 + 16;
        TestCluster.waitUntil(() -> cluster.gateways.get(1).getPublishedTimestamp() > skippedNumber);

        for (long cursor : List.of(skippedNumber, EARLIER_TIMESTAMP, timestamp + 3_600_000)) {
            assertThat(http.get(path + cursor).getError()).isEqualTo("410 cursor_expired");
            assertThatThrownBy(() -> cluster.administrator
                            .subscribe(SubscriptionRequest.of(table + "_total").withCursor(cursor), _ -> {})
                            .getCompletion()
                            .join())
                    .matches(failure -> LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED);
        }
    }

    @Test
    void refusesItsOwnTimestampWithAnotherClustersId() throws IOException {
        TestHttpClient.Reply refusal = http.get(path + timestamp + "&cluster_id=0000000000000001");
        assertThat(refusal.getError()).isEqualTo("410 cursor_expired");

        String clusterId = refusal.headers().firstValue("lockstep-cluster-id").orElseThrow();
        try (var feed =
                http.subscribe("views=%s_total&after=%d&cluster_id=%s".formatted(table, timestamp, clusterId))) {
            assertThat(feed.readEvent().getTimestamp()).isGreaterThan(timestamp);
        }
    }

    @Test
    void refusesAForeignMinTimestampOnAConnectionThatHasSeenLaterOnes() {
        String query = "{'queries':['SELECT * FROM " + table + "'],'min_timestamp':%d}";

        assertThat(http.post("/v1/query", query.formatted(1)).status()).isEqualTo(200);
        assertThat(http.post("/v1/query", query.formatted(EARLIER_TIMESTAMP)).getError())
                .isEqualTo("410 history_mismatch");
        assertThatThrownBy(() -> cluster.administrator.execute(
                        "SET min_timestamp = %d; SELECT * FROM %s".formatted(EARLIER_TIMESTAMP, table)))
                .hasMessageContaining("another cluster");
    }

    @Test
    void refusesItsOwnTimestampWithTheFingerprintOfAnotherClusterOrOutput() throws IOException {
        for (int eventIndex = 0; eventIndex < 2; eventIndex++) {
            boolean isSnapshot = eventIndex == 0;
            TestHttpClient.Event event;
            try (var feed = cluster.createHttpClient(0).subscribe("fingerprints=true&views=" + table + "_total")) {
                event = feed.readUntil(candidate -> candidate.data().has("snapshot") == isSnapshot);
            }
            cluster.administrator.execute("INSERT INTO %s VALUES (%d, 1)".formatted(table, 2 + eventIndex));
            try (var feed = http.withHeader("last-event-id", event.id()).subscribe("views=" + table + "_total")) {
                assertThat(feed.readEvent().id()).matches("[0-9]+-[0-9]+").isGreaterThan(event.id());
            }

            long cursor = event.getTimestamp();
            long fingerprint = Long.parseLong(event.id().substring((cursor + "-").length()));
            long otherOutput = fingerprint ^ 1;
            long otherCluster = fingerprint ^ (1L << 50);
            for (long other : List.of(otherOutput, otherCluster)) {
                assertThat(http.get(path + cursor + "-" + other).getError()).isEqualTo("410 cursor_expired");
                assertThatThrownBy(() -> cluster.administrator
                                .subscribe(
                                        SubscriptionRequest.of(table + "_total").withCursor(cursor, other), _ -> {})
                                .getCompletion()
                                .get(1, TimeUnit.MINUTES))
                        .hasMessageContaining("fingerprint=" + other);
            }
        }
    }

    @Test
    void changesTheFingerprintWithTheOutput() throws InterruptedException {
        BlockingQueue<ChangeEvent> events = new LinkedBlockingQueue<>();
        try (var _ = cluster.administrator.subscribe(SubscriptionRequest.of(table + "_total"), events::add)) {
            ChangeEvent snapshot = events.take();
            long later = cluster.administrator
                    .execute("INSERT INTO %s VALUES (2, 1)".formatted(table))
                    .timestamp();
            assertThat(http.get(path + later + "-" + snapshot.getFingerprint()).getError())
                    .isEqualTo("410 cursor_expired");
        }
    }
}
