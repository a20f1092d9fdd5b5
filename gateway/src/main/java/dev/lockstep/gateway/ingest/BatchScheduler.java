package dev.lockstep.gateway.ingest;

import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchEnd;
import dev.lockstep.sequencer.protocol.SequencerProtocol.BatchRequest;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides when a gateway closes its batch of small segments, which it then writes and submits. Confined to the event loop.
 *
 * <ul>
 *   <li>While streams send input and writes are fast, a batch is held until the leader requests it, since no earlier timestamp
 *       could take it. Otherwise, or if the request is overdue, a stream's input is written at the batch interval.
 *   <li>A batch of synchronous transactions is a group commit. It is closed once it has as many as were recently unacknowledged
 *       at a time, because no more can be expected, or else after twice the duration of a commit.
 * </ul>
 */
final class BatchScheduler {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long MIN_SPACING_NANOS = Duration.ofMillis(3).toNanos();
    private static final long MAX_SPACING_NANOS = Duration.ofMillis(12).toNanos();

    /** Slower writes would delay each timestamp by more than several smaller blobs delay their input. */
    private static final long MAX_REQUESTED_WRITE_NANOS = Duration.ofMillis(5).toNanos();

    private static final int WRITE_SMOOTHING_DIVISOR = 16;

    private final Environment environment;
    private final Supplier<Duration> batchInterval;
    private final Supplier<CompletableFuture<?>> batchWriter;
    private final Consumer<BatchEnd> endReporter;
    private volatile boolean isHolding;
    private boolean hasStreamInput;
    private int segmentCount;
    private int writingSegmentCount;
    private int lastConcurrency;
    private int expectedSegmentCount;
    private long lastCloseNanos;
    private long writeNanos;
    private long submissionNanos;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
    private long timerDueNanos = NEVER;
    private Cancellable timer = () -> {};

    /** {@code batchWriter} writes the open batch. Its future completes after the segments' submission is scheduled. */
    BatchScheduler(
            Environment environment,
            Supplier<Duration> batchInterval,
            Supplier<CompletableFuture<?>> batchWriter,
            Consumer<BatchEnd> endReporter) {
        this.environment = environment;
        this.batchInterval = batchInterval;
        this.batchWriter = batchWriter;
        this.endReporter = endReporter;
        this.lastCloseNanos = getNanos() - MAX_SPACING_NANOS;
    }

    /** Counts a segment of the open batch. It is synchronous if its client sends nothing more before the acknowledgment. */
    void addSegment(boolean isSynchronous) {
        hasStreamInput |= !isSynchronous;
        segmentCount++;
        if (!isHolding) {
            advanceTimer(getDueNanos());
        }
    }

    void handleRequest(BatchRequest request) {
        // Segments that were queued lazily are ahead of this task.
        environment.getScheduler().execute(() -> {
            if (closeBatch(true)) {
                isHolding = true;
                advanceTimer(
                        getNanos() + Duration.ofMillis(request.maxHoldMillis()).toNanos());
            }
        });
    }

    /** Runs {@code task} on the event loop, which is not woken for it while the open batch is held anyway. Thread-safe. */
    void executeBeforeClose(Runnable task) {
        environment.getScheduler().executeLazily(task);
        if (!isHolding) {
            environment.getScheduler().execute(() -> {});
        }
    }

    /** Notes that a submission was answered after {@code durationNanos}, while {@code submittedCount} entries were in flight. */
    void recordAcknowledgment(int submittedCount, long durationNanos) {
        int concurrency = segmentCount + writingSegmentCount + submittedCount;
        // The minimum ignores a client that has committed only once.
        expectedSegmentCount = Math.min(concurrency, lastConcurrency);
        lastConcurrency = concurrency;
        submissionNanos = durationNanos;
    }

    private long getDueNanos() {
        if (hasStreamInput) {
            return lastCloseNanos + Math.clamp(batchInterval.get().toNanos(), MIN_SPACING_NANOS, MAX_SPACING_NANOS);
        }
        return getNanos()
                + (segmentCount >= expectedSegmentCount
                        ? 0
                        : Math.min(MAX_SPACING_NANOS, 2 * (writeNanos + submissionNanos)));
    }

    private void advanceTimer(long dueNanos) {
        if (dueNanos < timerDueNanos) {
            timer.cancel();
            timerDueNanos = dueNanos;
            timer = environment
                    .getScheduler()
                    .schedule(Duration.ofNanos(Math.max(0, dueNanos - getNanos())), () -> closeBatch(false));
        }
    }

    /** Returns whether the leader is asked to request the next batch. */
    private boolean closeBatch(boolean isRequested) {
        timer.cancel();
        timerDueNanos = NEVER;
        isHolding = false;
        BatchEnd end = new BatchEnd(isRequested, hasStreamInput && writeNanos <= MAX_REQUESTED_WRITE_NANOS);
        if (segmentCount > 0) {
            lastWrite = CompletableFuture.allOf(lastWrite, writeBatch());
        }
        if (end.isResponse() || end.expectsRequest()) {
            lastWrite.thenRun(() -> endReporter.accept(end));
        }
        return end.expectsRequest();
    }

    /** Returns a future that completes normally, after the submission of the batch or the failure of its write. */
    private CompletableFuture<?> writeBatch() {
        long closeNanos = getNanos();
        int closedCount = segmentCount;
        lastCloseNanos = closeNanos;
        hasStreamInput = false;
        segmentCount = 0;
        writingSegmentCount += closedCount;
        return batchWriter
                .get()
                .handleAsync(
                        (_, _) -> {
                            writingSegmentCount -= closedCount;
                            long sampleNanos = Math.min(getNanos() - closeNanos, 2 * MAX_REQUESTED_WRITE_NANOS);
                            writeNanos += (sampleNanos - writeNanos) / WRITE_SMOOTHING_DIVISOR;
                            return null;
                        },
                        environment.getScheduler());
    }

    private long getNanos() {
        return environment.getClock().getNanos();
    }
}
