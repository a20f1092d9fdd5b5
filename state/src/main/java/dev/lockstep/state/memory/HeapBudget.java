package dev.lockstep.state.memory;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link MemoryBudget} for what operators hold on the Java heap, which cannot spill. Thread-safe.
 *
 * <p>During a rescaling a worker runs two layouts. Each has an {@linkplain #openAccount account}, so that an operator fails only if its own
 * layout exceeds the limit.
 */
public final class HeapBudget {
    /** The account may exceed its limit by one part in this many while the operators that caused it are failed. */
    private static final int OVERDRAFT_DIVISOR = 4;

    private static final long MIN_FAILING_BYTES = 256 << 10;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicLong bucketBytes = new AtomicLong();
    private final AtomicInteger shardCount = new AtomicInteger();
    private final @Nullable HeapBudget parent;
    private final Runnable conflictListener;
    private volatile boolean isRevoked;

    HeapBudget(long limitBytes) {
        this(limitBytes, null, () -> {});
    }

    private HeapBudget(long limitBytes, @Nullable HeapBudget parent, Runnable conflictListener) {
        this.limitBytes = limitBytes;
        this.parent = parent;
        this.conflictListener = conflictListener;
    }

    /**
     * Returns a budget with the same limit, whose bytes also count in this one.
     *
     * @param listener runs on the thread that charges the account, whenever several accounts together are beyond the limit and its
     *     overdraft. It must have all but one {@linkplain #revokeAccount revoked}.
     */
    public HeapBudget openAccount(Runnable listener) {
        return new HeapBudget(limitBytes, this, listener);
    }

    /** Fails every operator that grows from now on, so that a stage of a closed replica ends soon. */
    public void revokeAccount() {
        isRevoked = true;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the heap that is set aside for the deltas of replaced views. It limits only other reservations, so it fails no operator. */
    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns whether {@code addedBytes} more can be reserved. They may use the overdraft if their use {@code isDue} at this timestamp. */
    public boolean canReserve(long addedBytes, boolean isDue) {
        return getTotalBytes() + addedBytes - limitBytes <= (isDue ? limitBytes / OVERDRAFT_DIVISOR : 0);
    }

    /** Returns whether an optional cache of {@code sizeBytes} would leave half of the limit free. */
    public boolean hasCacheRoom(long sizeBytes) {
        return sizeBytes < getCacheRoomBytes();
    }

    /** Returns how far the usage is below half of the limit; it is negative above that. */
    public long getCacheRoomBytes() {
        return limitBytes / 2 - (parent == null ? this : parent).usedBytes.get();
    }

    /** Returns the estimated size of the delta tables' buckets, which is not part of {@link #getUsedBytes}. */
    public long getBucketBytes() {
        return bucketBytes.get();
    }

    /** Returns whether buckets may be split only to make lookups faster. */
    public boolean hasBucketRoom() {
        return bucketBytes.get() < limitBytes / 2;
    }

    /** Returns whether buckets may cache the rows of runs. The splits for lookups stop earlier, so they never evict those rows. */
    public boolean hasRunCacheRoom() {
        return bucketBytes.get() < limitBytes / 3 * 2;
    }

    void addBucketBytes(long deltaBytes) {
        bucketBytes.addAndGet(deltaBytes);
    }

    /**
     * Returns the size on one shard from which an operator must fail if {@code totalBytes} were used, or {@link Long#MAX_VALUE}
     * within the limit. It falls as the overdraft grows, so the largest operators fail first.
     */
    public long getFailingBytes(long totalBytes) {
        if (isRevoked) {
            return MIN_FAILING_BYTES;
        }
        long overdraftBytes = totalBytes - limitBytes;
        long remainingBytes = limitBytes / OVERDRAFT_DIVISOR - overdraftBytes;
        return overdraftBytes <= 0
                ? Long.MAX_VALUE
                : Math.max(MIN_FAILING_BYTES, remainingBytes / OVERDRAFT_DIVISOR / Math.max(1, shardCount.get()));
    }

    void updateShard(long oldBytes, long newBytes) {
        usedBytes.addAndGet(newBytes - oldBytes);
        shardCount.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
        if (parent != null) {
            parent.updateShard(oldBytes, newBytes);
            reportConflict(parent, newBytes - oldBytes);
        }
    }

    void addReservedBytes(long deltaBytes) {
        reservedBytes.addAndGet(deltaBytes);
        if (parent != null) {
            parent.addReservedBytes(deltaBytes);
            reportConflict(parent, deltaBytes);
        }
    }

    private void reportConflict(HeapBudget shared, long deltaBytes) {
        if (deltaBytes > 0 && !shared.canReserve(0, true) && shared.getTotalBytes() > getTotalBytes()) {
            conflictListener.run();
        }
    }

    private long getTotalBytes() {
        return usedBytes.get() + reservedBytes.get();
    }
}
