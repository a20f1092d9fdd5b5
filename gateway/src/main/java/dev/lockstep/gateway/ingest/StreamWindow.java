package dev.lockstep.gateway.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Bounds the unacknowledged bytes of one stream. Confined to the event loop. */
final class StreamWindow {
    private static final long MAX_BYTES = 2 << 20;

    private final IngestMemory memory;
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    private long usedBytes;

    StreamWindow(IngestMemory memory) {
        this.memory = memory;
    }

    /** Adds a future that {@link #releaseWaiters} completes. */
    void addWaiter(CompletableFuture<Void> waiter) {
        waiters.add(waiter);
    }

    void addBytes(long sizeBytes) {
        usedBytes += sizeBytes;
    }

    /** While the gateway is short of memory, the window holds only one segment. */
    boolean hasCapacity() {
        return usedBytes < (memory.isUnderPressure() ? 1 : MAX_BYTES);
    }

    void releaseWaiters() {
        if (!waiters.isEmpty()) {
            List<CompletableFuture<Void>> released = List.copyOf(waiters);
            waiters.clear();
            released.forEach(waiter -> waiter.complete(null));
        }
    }
}
