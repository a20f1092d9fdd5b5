package dev.lockstep.gateway.ingest;

import dev.lockstep.sequencer.protocol.BatchEnd;
import dev.lockstep.sequencer.protocol.BatchEnd.Kind;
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
 *   <li>A batch with a stream's input stays open until the leader requests it, since no earlier timestamp could take it.
 *       If no request comes, it is closed two timestamp intervals after its predecessor. Where writes are slow, as on a
 *       network of low bandwidth, most of it is written ahead, so that little is left after the request.
 *   <li>A batch of synchronous transactions is a group commit. It is closed once it has as many as were recently
 *       unacknowledged at a time, because no more can be expected, or else after twice the duration of a commit.
 * </ul>
 */
final class BatchScheduler {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int SLOW_WRITE_INTERVAL_DIVISOR = 5;
    private static final int MAX_WRITES_PER_INTERVAL = 3;
    private static final int WRITE_SMOOTHING_DIVISOR = 8;

    private final Environment environment;
    private final Supplier<Duration> timestampInterval;
    private final Supplier<CompletableFuture<?>> batchWriter;
    private final Consumer<BatchEnd> endReporter;
    private volatile Kind kind = Kind.EMPTY;
    private Kind previousKind = Kind.EMPTY;
    private long previousCloseNanos;
    private long requestId;
    private int segmentCount;
    private int writingSegmentCount;
    private int lastConcurrency;
    private int expectedSegmentCount;
    private long writeNanos;
    private volatile boolean areWritesSlow;
    private long submissionNanos;
    private CompletableFuture<?> lastReport = CompletableFuture.completedFuture(null);
    private long timerDueNanos = NEVER;
    private Cancellable timer = () -> {};

    /** {@code batchWriter} writes the open batch. Its future completes after the segments' submission is scheduled. */
    BatchScheduler(
            Environment environment,
            Supplier<Duration> timestampInterval,
            Supplier<CompletableFuture<?>> batchWriter,
            Consumer<BatchEnd> endReporter) {
        this.environment = environment;
        this.timestampInterval = timestampInterval;
        this.batchWriter = batchWriter;
        this.endReporter = endReporter;
    }

    /** Counts a segment of the open batch. It is synchronous if it is its client's only unacknowledged transaction. */
    void addSegment(boolean isSynchronous) {
        kind = isSynchronous && !isAwaitingRequest() ? Kind.SYNCHRONOUS : Kind.STREAM;
        segmentCount++;
        long nowNanos = environment.getClock().getNanos();
        long dueNanos = Math.max(nowNanos, getDueNanos(nowNanos));
        if (dueNanos < timerDueNanos) {
            timer.cancel();
            timerDueNanos = dueNanos;
            timer = environment.getScheduler().schedule(Duration.ofNanos(dueNanos - nowNanos), this::closeBatch);
        }
    }

    void handleRequest(long newRequestId) {
        // Segments that were queued lazily are ahead of this task.
        environment.getScheduler().execute(() -> {
            requestId = newRequestId;
            closeBatch();
        });
    }

    /** Runs task on the event loop, which is not woken for it while the open batch waits anyway. Thread-safe. */
    void executeBeforeClose(Runnable task) {
        environment.getScheduler().executeLazily(task);
        if (!isAwaitingRequest() || areWritesSlow) {
            environment.getScheduler().execute(() -> {});
        }
    }

    private boolean isAwaitingRequest() {
        return kind == Kind.STREAM;
    }

    /** Notes that a submission was answered after durationNanos, while submittedCount entries were in flight. */
    void recordAcknowledgment(int submittedCount, long durationNanos) {
        int concurrency = segmentCount + writingSegmentCount + submittedCount;
        // The minimum ignores a client that has committed only once.
        expectedSegmentCount = Math.min(concurrency, lastConcurrency);
        lastConcurrency = concurrency;
        submissionNanos = durationNanos;
    }

    /** Returns whether the segments that have waited since oldestNanos should be written ahead of the rest of their batch. */
    boolean isEarlyWriteDue(long oldestNanos) {
        return areWritesSlow
                && environment.getClock().getNanos() - oldestNanos
                        >= timestampInterval.get().toNanos() / MAX_WRITES_PER_INTERVAL;
    }

    private void recordWrite(long durationNanos) {
        long intervalNanos = timestampInterval.get().toNanos();
        writeNanos += (Math.min(durationNanos, intervalNanos) - writeNanos) / WRITE_SMOOTHING_DIVISOR;
        areWritesSlow = writeNanos > intervalNanos / SLOW_WRITE_INTERVAL_DIVISOR;
    }

    private long getDueNanos(long nowNanos) {
        long intervalNanos = timestampInterval.get().toNanos();
        if (kind == Kind.STREAM || previousKind == Kind.STREAM) {
            // The leader requests no batch after an empty one.
            return previousKind == Kind.EMPTY ? nowNanos : previousCloseNanos + 2 * intervalNanos;
        }
        return segmentCount >= expectedSegmentCount
                ? nowNanos
                : nowNanos + Math.min(intervalNanos, 2 * (writeNanos + submissionNanos));
    }

    private void closeBatch() {
        timer.cancel();
        timerDueNanos = NEVER;
        BatchEnd end = new BatchEnd(requestId, kind);
        previousKind = kind;
        CompletableFuture<?> written =
                kind == Kind.EMPTY ? lastReport : CompletableFuture.allOf(lastReport, writeBatch());
        lastReport = written.thenRun(() -> endReporter.accept(end));
    }

    /** Returns a future that completes normally, after the submission of the batch or the failure of its write. */
    private CompletableFuture<?> writeBatch() {
        long closeNanos = environment.getClock().getNanos();
        int closedCount = segmentCount;
        previousCloseNanos = closeNanos;
        kind = Kind.EMPTY;
        segmentCount = 0;
        writingSegmentCount += closedCount;
        return batchWriter
                .get()
                .handleAsync(
                        (_, _) -> {
                            writingSegmentCount -= closedCount;
                            recordWrite(environment.getClock().getNanos() - closeNanos);
                            return null;
                        },
                        environment.getScheduler());
    }
}
