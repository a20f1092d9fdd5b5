package dev.lockstep.core;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The part of a heap that several accounts may use together, although their own limits add up to more. Small reservations have
 * a further sixteenth of the heap, so that large ones never exclude them. Thread-safe.
 */
public final class HeapBudget {
    /** Admits everything. No account is added to it. */
    public static final HeapBudget UNLIMITED = new HeapBudget(Long.MAX_VALUE);

    public static final long MAX_SMALL_RESERVATION_BYTES = 256 << 10;

    private final long limitBytes;
    private final long smallLimitBytes;
    private final List<LongSupplier> usages = new CopyOnWriteArrayList<>();

    public HeapBudget(long heapBytes) {
        limitBytes = heapBytes / 16 * 13;
        smallLimitBytes = heapBytes / 16 * 14;
    }

    /** Counts an account's used bytes. {@code usage} must not block. */
    public void addUsage(LongSupplier usage) {
        usages.add(usage);
    }

    /** Returns whether a reservation may grow to newSizeBytes, of which addedBytes are not counted yet. */
    public boolean admitsGrowth(long newSizeBytes, long addedBytes) {
        long totalBytes = addedBytes;
        for (LongSupplier usage : usages) {
            totalBytes += usage.getAsLong();
        }
        return totalBytes <= (newSizeBytes <= MAX_SMALL_RESERVATION_BYTES ? smallLimitBytes : limitBytes);
    }

    /** Returns the retryable refusal of a reservation that {@link #admitsGrowth} has not admitted. */
    public LockstepException createRefusal(long sizeBytes) {
        return LockstepException.format(
                ErrorCode.OVERLOADED,
                "sizeBytes=%d do not fit the %d MiB of the gateway's heap that queries, feeds and uploads share; retry later",
                sizeBytes,
                limitBytes >> 20);
    }
}
