package dev.lockstep.dataflow;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Machine;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all ad hoc queries of one process may use together, so that a large query fails instead of the process.
 * Thread-safe.
 */
public final class QueryMemory {
    /** A third of the heap, and an eighth of the machine's memory for native state. */
    public static final QueryMemory PROCESS =
            new QueryMemory(Runtime.getRuntime().maxMemory() / 3, Machine.getMemoryBytes() / 8);

    private static final Cleaner CLEANER = Cleaner.create();

    private final Account heap;
    private final Account nativeMemory;

    public QueryMemory(long heapLimitBytes, long nativeLimitBytes) {
        heap = new Account("heap", heapLimitBytes, new AtomicLong());
        nativeMemory = new Account("native", nativeLimitBytes, new AtomicLong());
    }

    private record Account(String name, long limitBytes, AtomicLong usedBytes) {
        /** Replaces one query's share, which is recorded even if that exceeds the limit. */
        void updateShare(AtomicLong share, long newBytes) {
            long addedBytes = newBytes - share.getAndSet(newBytes);
            if (addedBytes == 0 || usedBytes.addAndGet(addedBytes) <= limitBytes || addedBytes < 0) {
                return;
            }
            boolean isLargest = newBytes > limitBytes / 2;
            throw LockstepException.format(
                    isLargest ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                    "the query needs over %d MiB of %s memory, and all running queries share %d MiB; %s",
                    newBytes >> 20,
                    name,
                    limitBytes >> 20,
                    isLargest ? "narrow it, or create a materialized view" : "retry later");
        }
    }

    /** One query's share. It is released by {@link #close}, or else when it becomes unreachable. */
    public final class Reservation implements AutoCloseable {
        private final AtomicLong heapBytes = new AtomicLong();
        private final AtomicLong nativeBytes = new AtomicLong();
        private final Cleaner.Cleanable cleanable = CLEANER.register(this, createRelease(heapBytes, nativeBytes));

        private Reservation() {}

        /** Records the query's current use, and throws LIMIT_EXCEEDED or OVERLOADED if growth exceeds a limit. */
        public void setUsage(long newHeapBytes, long newNativeBytes) {
            heap.updateShare(heapBytes, newHeapBytes);
            nativeMemory.updateShare(nativeBytes, newNativeBytes);
        }

        @Override
        public void close() {
            cleanable.clean();
        }
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    private Runnable createRelease(AtomicLong heapBytes, AtomicLong nativeBytes) {
        return () -> {
            heap.updateShare(heapBytes, 0);
            nativeMemory.updateShare(nativeBytes, 0);
        };
    }
}
