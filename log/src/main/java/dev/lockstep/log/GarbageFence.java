package dev.lockstep.log;

import java.util.Set;

/**
 * Says which blobs may be deleted. Garbage never becomes live again, so an outdated fence is safe to apply.
 *
 * @param uptimeMillis blobs created before this cluster uptime are garbage unless they are pinned
 * @param pinnedBlobs live blobs that are older than the fence
 * @param releasedBlobs garbage that is newer than the fence
 */
public record GarbageFence(long uptimeMillis, Set<BlobId> pinnedBlobs, Set<BlobId> releasedBlobs) {
    /** Keeps every blob. */
    public static final GarbageFence NONE = new GarbageFence(Long.MIN_VALUE, Set.of(), Set.of());

    public boolean isGarbage(BlobId blob) {
        return blob.createdUptimeMillis() < uptimeMillis ? !pinnedBlobs.contains(blob) : releasedBlobs.contains(blob);
    }
}
