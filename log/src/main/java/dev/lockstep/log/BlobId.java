package dev.lockstep.log;

/**
 * Names one immutable blob. The id alone locates the blob, also after repair has moved its copies.
 *
 * @param createdUptimeMillis the cluster uptime known to the writer, which the {@link GarbageFence} compares
 * @param uniqueId a random number, so that ids are never reused
 */
public record BlobId(long createdUptimeMillis, long uniqueId) {
    @Override
    public String toString() {
        return "%d-%016x".formatted(createdUptimeMillis, uniqueId);
    }
}
