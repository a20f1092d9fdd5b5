package dev.lockstep.log;

import java.util.function.Predicate;

/**
 * Says which blobs may be deleted. Garbage never becomes live again, so an outdated fence is safe to apply.
 *
 * @param uptimeMillis input created before this cluster uptime is garbage
 * @param isLeased whether a lease may reach a blob
 */
public record GarbageFence(long uptimeMillis, Predicate<BlobId> isLeased) {
    /** Keeps every blob. */
    public static final GarbageFence NONE = new GarbageFence(Long.MIN_VALUE, _ -> true);

    /** Returns whether {@code blob}, which is stored as {@code kind}, is garbage. A copy without a writer may be input. */
    public boolean isGarbage(BlobId blob, BlobKind kind) {
        boolean isBehindFence = blob.getCreatedUptimeMillis() < uptimeMillis;
        if (kind == BlobKind.INPUT) {
            return isBehindFence;
        }
        return (isBehindFence || blob.hasWriter() || !kind.isCopy()) && !isLeased.test(blob);
    }
}
