package dev.lockstep.gateway.read;

import dev.lockstep.query.Snapshot;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets strict reads share a snapshot, and thereby a quorum read and their packets to and from the workers.
 *
 * <p>While timestamps have input, a strict read mostly has to wait for the next publication. Concurrent reads therefore
 * wait for it first, as a batch. The batch is closed earlier once no more reads arrive, as when all clients wait for their
 * results, and after one timestamp interval at the latest. A single caller never waits.
 */
public final class StrictSnapshots {
    /** The batch interval is a third of the timestamps' spacing. */
    private static final int MAX_BATCH_INTERVAL_COUNT = 3;

    private static final class Batch {
        final CompletableFuture<Snapshot> snapshot = new CompletableFuture<>();
        final long startNanos;
        long lastReadNanos;
        int readCount;
        Cancellable timer = () -> {};

        Batch(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final Environment environment;
    private final Supplier<Duration> batchInterval;
    private final Supplier<CompletableFuture<Snapshot>> quorumRead;

    /** Guarded by this. The other fields are confined to the event loop. */
    private @Nullable Batch openBatch;

    private int previousReadCount;
    private long strictTimestamp;
    private long publishedTimestamp;

    public StrictSnapshots(
            Environment environment,
            Supplier<Duration> batchInterval,
            Supplier<CompletableFuture<Snapshot>> quorumRead) {
        this.environment = environment;
        this.batchInterval = batchInterval;
        this.quorumRead = quorumRead;
    }

    /** Returns the snapshot of a quorum read that starts after this call. Thread-safe. */
    public synchronized CompletableFuture<Snapshot> acquireSnapshot() {
        long nowNanos = environment.getClock().getNanos();
        if (openBatch == null) {
            Batch opened = new Batch(nowNanos);
            openBatch = opened;
            environment.getScheduler().execute(() -> closeWhenDue(opened));
        }
        openBatch.readCount++;
        openBatch.lastReadNanos = nowNanos;
        return openBatch.snapshot.copy();
    }

    public synchronized void handlePublication(long timestamp) {
        publishedTimestamp = timestamp;
        if (openBatch != null) {
            closeBatch(openBatch);
        }
    }

    private synchronized void closeWhenDue(Batch batch) {
        if (batch != openBatch) {
            return;
        }
        boolean isConcurrent = previousReadCount > 1 || strictTimestamp > publishedTimestamp;
        long intervalNanos = isConcurrent ? batchInterval.get().toNanos() : 0;
        long dueNanos = Math.min(
                batch.lastReadNanos + intervalNanos / 2, batch.startNanos + MAX_BATCH_INTERVAL_COUNT * intervalNanos);
        long delayNanos = dueNanos - environment.getClock().getNanos();
        if (delayNanos > 0) {
            batch.timer = environment.getScheduler().schedule(Duration.ofNanos(delayNanos), () -> closeWhenDue(batch));
        } else {
            closeBatch(batch);
        }
    }

    private void closeBatch(Batch batch) {
        openBatch = null;
        previousReadCount = batch.readCount;
        batch.timer.cancel();
        environment.whenComplete(
                quorumRead.get(),
                snapshot -> {
                    strictTimestamp = snapshot.timestamp();
                    batch.snapshot.complete(snapshot);
                },
                batch.snapshot::completeExceptionally);
    }
}
