package dev.lockstep.query.feed;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that wait in one feed's queue. Its limit shrinks as the queues of the whole process grow. Thread-safe. */
public final class FeedQueueSize {
    private static final long SHARED_BUDGET_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** The limit while half of the shared budget is free. It holds a page of history. */
    private static final long BURST_BYTES = 48 << 20;

    /** The limit while some of the shared budget is free. */
    private static final long MAX_BYTES = 4 << 20;

    private static final long GUARANTEED_BYTES = 32 << 10;
    private static final int EVENT_OVERHEAD_BYTES = 160;
    private static final AtomicLong SHARED_BYTES = new AtomicLong();

    private final AtomicLong queuedBytes = new AtomicLong();

    public void addEvent(FeedEvent event) {
        addBytes(event.getSizeBytes() + EVENT_OVERHEAD_BYTES);
    }

    public void removeEvent(FeedEvent event) {
        addBytes(-event.getSizeBytes() - EVENT_OVERHEAD_BYTES);
    }

    public boolean hasCapacity() {
        return isWithinLimit(queuedBytes.get());
    }

    /** Returns whether the queue is below half of its limit. A blocked feed waits for that, to read history in large steps. */
    public boolean canResume() {
        return isWithinLimit(2 * queuedBytes.get());
    }

    private void addBytes(long sizeBytes) {
        queuedBytes.addAndGet(sizeBytes);
        SHARED_BYTES.addAndGet(sizeBytes);
    }

    private static boolean isWithinLimit(long sizeBytes) {
        return sizeBytes < GUARANTEED_BYTES
                || (sizeBytes < MAX_BYTES && SHARED_BYTES.get() < SHARED_BUDGET_BYTES)
                || (sizeBytes < BURST_BYTES && SHARED_BYTES.get() < SHARED_BUDGET_BYTES / 2);
    }
}
