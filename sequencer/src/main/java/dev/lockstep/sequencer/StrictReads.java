package dev.lockstep.sequencer;

import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Serves each strict read from a quorum read that starts after it. One is in flight at a time, and one that several
 * callers have shared is followed by the next only after the batch interval. A single caller never waits for that.
 */
final class StrictReads {
    private final Environment environment;
    private final Supplier<CompletableFuture<StrictTimestamp>> quorumRead;
    private final Supplier<Duration> batchInterval;
    private List<CompletableFuture<StrictTimestamp>> waiters = new ArrayList<>();
    private boolean isBusy;

    StrictReads(
            Environment environment,
            Supplier<CompletableFuture<StrictTimestamp>> quorumRead,
            Supplier<Duration> batchInterval) {
        this.environment = environment;
        this.quorumRead = quorumRead;
        this.batchInterval = batchInterval;
    }

    CompletableFuture<StrictTimestamp> readTimestamp() {
        CompletableFuture<StrictTimestamp> result = new CompletableFuture<>();
        waiters.add(result);
        if (!isBusy) {
            startQuorumRead();
        }
        return result;
    }

    private void startQuorumRead() {
        isBusy = !waiters.isEmpty();
        if (!isBusy) {
            return;
        }
        List<CompletableFuture<StrictTimestamp>> batch = waiters;
        waiters = new ArrayList<>();
        long nextNanos = environment.getClock().getNanos() + batchInterval.get().toNanos();
        environment.whenComplete(
                quorumRead.get().whenComplete((_, _) -> scheduleNextRead(batch.size(), nextNanos)),
                timestamp -> batch.forEach(waiter -> waiter.complete(timestamp)),
                failure -> batch.forEach(waiter -> waiter.completeExceptionally(failure)));
    }

    private void scheduleNextRead(int servedCount, long nextNanos) {
        long delayNanos = nextNanos - environment.getClock().getNanos();
        if (servedCount + waiters.size() > 1 && delayNanos > 0) {
            environment.getScheduler().schedule(Duration.ofNanos(delayNanos), this::startQuorumRead);
        } else {
            startQuorumRead();
        }
    }
}
