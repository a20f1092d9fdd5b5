package dev.lockstep.worker.output;

import dev.lockstep.dataflow.write.WriteOutcome;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the deltas in one queue of a gateway's live output to a share of the heap plus one timestamp. Later timestamps keep their
 * position in the queue but lose their views' deltas, which feeds then read from the history. Thread-safe.
 */
public final class OutputBudget {
    static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** The queue's limit on its length bounds smaller outputs, so they cost no history read after a single large one. */
    static final long MIN_LIMITED_BYTES = 16 << 10;

    private final AtomicLong queuedBytes = new AtomicLong();

    /** Returns what the queue may hold of output. Pass that to {@link #releaseOutput} when it leaves the queue. */
    public CompletedTimestamp reserveOutput(CompletedTimestamp output) {
        CompletedTimestamp reserved = queuedBytes.get() < LIMIT_BYTES || output.getSizeBytes() < MIN_LIMITED_BYTES
                ? output
                : removeViewDeltas(output);
        queuedBytes.addAndGet(reserved.getSizeBytes());
        return reserved;
    }

    public void releaseOutput(CompletedTimestamp reserved) {
        queuedBytes.addAndGet(-reserved.getSizeBytes());
    }

    /** Selection version 0 precedes every subscriber's, and covers only the write outcomes. */
    private static CompletedTimestamp removeViewDeltas(CompletedTimestamp output) {
        return output.withDeltas(
                0,
                output.deltas().stream()
                        .filter(delta -> delta.viewId() == WriteOutcome.VIEW_ID)
                        .toList());
    }
}
