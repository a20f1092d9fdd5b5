package dev.lockstep.query.budget;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.lang.ref.SoftReference;

/**
 * Detects that the heap is full although every estimate is within its limit. The JVM clears a soft reference before it throws
 * {@link OutOfMemoryError}, which leaves the reserve's size for the running statements to reach their next check. Thread-safe.
 */
public final class HeapReserve {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final long SIZE_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final long MIN_COLLECTION_INTERVAL_NANOS = 5_000_000_000L;

    private static volatile SoftReference<byte[][]> reserve = new SoftReference<>(null);
    private static long collectionNanos = System.nanoTime() - MIN_COLLECTION_INTERVAL_NANOS;

    private HeapReserve() {}

    /** Throws an {@link AbortedException} with LIMIT_EXCEEDED if the heap is nearly full. */
    public static void checkHeap() {
        if (reserve.get() == null) {
            restoreReserve();
        }
    }

    private static synchronized void restoreReserve() {
        if (reserve.get() != null) {
            return;
        }
        if (!hasFreeHeap() && System.nanoTime() - collectionNanos >= MIN_COLLECTION_INTERVAL_NANOS) {
            // Until a collection, garbage counts as used.
            System.gc();
            collectionNanos = System.nanoTime();
        }
        if (!hasFreeHeap()) {
            throw new AbortedException(LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the statement was stopped because less than %d MiB of the gateway's heap of %d MiB is free",
                    (3 * SIZE_BYTES) >> 20,
                    Runtime.getRuntime().maxMemory() >> 20));
        }
        reserve = new SoftReference<>(new byte[(int) (SIZE_BYTES / BLOCK_BYTES)][BLOCK_BYTES]);
    }

    private static boolean hasFreeHeap() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory() >= 3 * SIZE_BYTES;
    }
}
