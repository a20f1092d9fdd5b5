package dev.lockstep.benchmarks.cluster;

import com.google.common.collect.Lists;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Compares the sum of each subscriber's events with reads of its views at its cursor. */
final class FeedChecker {
    private static final int CONCURRENT_SUBSCRIBER_COUNT = 16;

    /** Leaves every cursor well within the window of AS OF. */
    private static final Duration TIME_BUDGET = Duration.ofSeconds(20);

    private record Read(String query, long timestamp) {}

    private final LockstepClient client;
    private final Failures failures;
    private final Map<Read, CompletableFuture<RowDigest>> digestsByRead = new HashMap<>();

    FeedChecker(LockstepClient client, Failures failures) {
        this.client = client;
        this.failures = failures;
    }

    /** Checks disconnected subscribers in order until the time budget is used, and returns their number. */
    int checkSubscribers(List<Subscriber> subscribers) {
        long deadlineNanos = System.nanoTime() + TIME_BUDGET.toNanos();
        int checkedCount = 0;
        for (List<Subscriber> group : Lists.partition(subscribers, CONCURRENT_SUBSCRIBER_COUNT)) {
            if (System.nanoTime() > deadlineNanos) {
                break;
            }
            group.stream()
                    .flatMap(subscriber -> subscriber.getDigestsByQuery().entrySet().stream()
                            .map(entry ->
                                    checkDigest(new Read(entry.getKey(), subscriber.getTimestamp()), entry.getValue())))
                    .toList()
                    .forEach(CompletableFuture::join);
            checkedCount += group.size();
        }
        return checkedCount;
    }

    private CompletableFuture<Void> checkDigest(Read read, RowDigest actual) {
        return digestsByRead.computeIfAbsent(read, this::queryDigest).thenAccept(expected -> {
            if (!expected.equals(actual)) {
                failures.addFailure(
                        "a feed sums to %s, but %s gives %s at timestamp=%d",
                        actual, read.query, expected, read.timestamp);
            }
        });
    }

    private CompletableFuture<RowDigest> queryDigest(Read read) {
        return client.queryAsync(List.of(read.query), QueryOptions.asOf(read.timestamp))
                .thenApply(result -> RowDigest.EMPTY.addRows(result.results().getFirst()));
    }
}
