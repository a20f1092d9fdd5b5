package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory of one lane's reads: the bytes being read from the disk plus the responses that wait to be sent.
 * A read beyond that waits briefly and is then refused, so that its client tries another copy.
 */
final class ReadThrottle {
    private static final long MAX_TOTAL_BYTES = 48 << 20;

    /** A peer that does not read its responses takes only this much of the total. */
    private static final long MAX_PEER_BYTES = 8 << 20;

    private static final int MAX_WAITING_COUNT = 1_024;

    /** Below a client's hedge delay for bulk reads, so that a waiting read is not also served by another node. */
    private static final long MAX_WAIT_MILLIS = 800;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private record Waiter(Address peer, int sizeBytes, long deadlineMillis, CompletableFuture<Void> admission) {}

    private final Environment environment;
    private final Lane lane;
    private final List<Waiter> waiters = new ArrayList<>();

    /** Has an entry for each peer whose responses may still be queued. */
    private final Map<Address, Long> readingBytesByPeer = new HashMap<>();

    ReadThrottle(Environment environment, Lane lane) {
        this.environment = environment;
        this.lane = lane;
    }

    /** Runs {@code read}, whose response to {@code peer} has {@code sizeBytes}, once there is memory for it. */
    <T> CompletableFuture<T> runRead(Address peer, int sizeBytes, Supplier<CompletableFuture<T>> read) {
        long deadlineMillis = environment.getClock().getMonotonicMillis() + MAX_WAIT_MILLIS;
        Waiter waiter = new Waiter(peer, sizeBytes, deadlineMillis, new CompletableFuture<>());
        if (waiters.size() >= MAX_WAITING_COUNT) {
            return failedFuture(createRefusal());
        }
        waiters.add(waiter);
        if (waiters.size() == 1) {
            admitWaiters();
        }
        return waiter.admission()
                .thenCompose(_ -> read.get()
                        .whenComplete((_, _) -> readingBytesByPeer.merge(peer, (long) -sizeBytes, Long::sum)));
    }

    /** Polls while reads wait, because the network does not report that a queue has drained. */
    private void admitWaiters() {
        readingBytesByPeer.keySet().removeIf(peer -> getUsedBytes(peer) == 0);
        long totalBytes = readingBytesByPeer.keySet().stream()
                .mapToLong(this::getUsedBytes)
                .sum();
        long nowMillis = environment.getClock().getMonotonicMillis();
        for (Waiter waiter : waiters) {
            if (totalBytes < MAX_TOTAL_BYTES && getUsedBytes(waiter.peer()) < MAX_PEER_BYTES) {
                totalBytes += waiter.sizeBytes();
                readingBytesByPeer.merge(waiter.peer(), (long) waiter.sizeBytes(), Long::sum);
                waiter.admission().complete(null);
            } else if (nowMillis >= waiter.deadlineMillis()) {
                waiter.admission().completeExceptionally(createRefusal());
            }
        }
        waiters.removeIf(waiter -> waiter.admission().isDone());
        if (!waiters.isEmpty()) {
            environment.getScheduler().schedule(POLL_INTERVAL, this::admitWaiters);
        }
    }

    private long getUsedBytes(Address peer) {
        return readingBytesByPeer.getOrDefault(peer, 0L)
                + environment.getNetwork().getQueuedBytes(peer, lane);
    }

    private LockstepException createRefusal() {
        return LockstepException.format(
                ErrorCode.OVERLOADED,
                "log node address=%s has waitingReadCount=%d",
                environment.getNetwork().getLocalAddress(),
                waiters.size());
    }
}
