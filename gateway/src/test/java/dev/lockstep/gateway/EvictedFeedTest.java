package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Feeds whose filters overlap so much that they leave the shared threads. */
class EvictedFeedTest {
    private static final int FEED_COUNT = 60;

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String table = TestCluster.createName("positions");
    private final String view = table + "_ratios";

    @Test
    void deliversTheSnapshotThatAnErrorHasWithheld() {
        execute("CREATE TABLE @ (id bigint PRIMARY KEY, amount bigint, divisor bigint)");
        execute("INSERT INTO @ SELECT n, 1000, least(n - 1, 1) FROM generate_series(1, 30000) n");
        execute("CREATE MATERIALIZED VIEW @_ratios AS SELECT id, amount / divisor AS ratio FROM @");
        List<Map<List<Object>, Long>> copies = Stream.<Map<List<Object>, Long>>generate(HashMap::new)
                .limit(FEED_COUNT)
                .toList();
        Set<Integer> startedIndexes = ConcurrentHashMap.newKeySet();
        List<Subscription> feeds = IntStream.range(0, FEED_COUNT)
                .mapToObj(index -> client.subscribe(
                        SubscriptionRequest.of(view)
                                .withFilter(view, "ratio > %d AND id %% 10000 = 0".formatted(index)),
                        event -> {
                            event.applyTo(view, copies.get(index));
                            if (!event.isSnapshot()) {
                                startedIndexes.add(index);
                            }
                        }))
                .toList();
        try {
            TestCluster.waitUntil(() -> startedIndexes.size() == FEED_COUNT);
            execute("UPDATE @ SET amount = 1001 WHERE id < 30000");
            execute("UPDATE @ SET divisor = 1 WHERE id = 1");
            TestCluster.waitUntil(
                    () -> feeds.stream().allMatch(feed -> feed.getCompletion().isDone() || feed.getCursor() != null));

            assertThat(copies)
                    .containsOnly(Map.of(
                            List.of(10_000L, 1001L), 1L, List.of(20_000L, 1001L), 1L, List.of(30_000L, 1000L), 1L));
        } finally {
            feeds.forEach(Subscription::close);
        }
    }

    private void execute(String sql) {
        client.execute(sql.replace("@", table));
    }
}
