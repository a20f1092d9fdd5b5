package dev.lockstep.log;

/**
 * Names one immutable blob. The id alone locates the blob, also after repair has moved its copies.
 *
 * @param stamp the writer number above {@link #UPTIME_BITS} bits of creation uptime
 * @param uniqueId a random number, or a count from one, so that ids are never reused
 */
public record BlobId(long stamp, long uniqueId) implements Comparable<BlobId> {
    public static final int MAX_WRITER_NUMBER = (1 << 23) - 1;

    private static final int UPTIME_BITS = 40;

    public static BlobId forWriter(int writerNumber, long uptimeMillis, long uniqueId) {
        return new BlobId(((long) writerNumber << UPTIME_BITS) | uptimeMillis, uniqueId);
    }

    /** Returns the cluster uptime known to the writer, which the {@link GarbageFence} compares. */
    public long getCreatedUptimeMillis() {
        return stamp & ((1L << UPTIME_BITS) - 1);
    }

    /** Returns the number of the lease under which the blob was written; 0 for input, and for all blobs up to build 2bbc5462. */
    public int getWriterNumber() {
        return (int) (stamp >> UPTIME_BITS);
    }

    /** Returns a 64-bit hash of the id, for compact sets. */
    public long getFingerprint() {
        return stamp * 0x9E3779B97F4A7C15L + uniqueId;
    }

    public boolean hasWriter() {
        return getWriterNumber() != 0;
    }

    @Override
    public int compareTo(BlobId other) {
        return stamp != other.stamp ? Long.compare(stamp, other.stamp) : Long.compare(uniqueId, other.uniqueId);
    }

    @Override
    public String toString() {
        return "%d-%016x".formatted(stamp, uniqueId);
    }
}
