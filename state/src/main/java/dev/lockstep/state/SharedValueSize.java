package dev.lockstep.state;

/**
 * The size of the {@link SharedValues} of some shards.
 *
 * @param storedBytes an upper bound on those in a full checkpoint, which has each once for each shard and table
 * @param cellBytes their size with each occurrence counted
 */
public record SharedValueSize(long storedBytes, long cellBytes) {
    public static final SharedValueSize ZERO = new SharedValueSize(0, 0);

    public SharedValueSize addSize(SharedValueSize other) {
        return new SharedValueSize(storedBytes + other.storedBytes, cellBytes + other.cellBytes);
    }

    /** Returns an upper bound on what {@link #storedBytes} gains if the rows of {@code shardCount} shards move to {@code newShardCount}. */
    public long computeMaxGrowthBytes(int shardCount, int newShardCount) {
        boolean isNested = newShardCount % shardCount == 0 || shardCount % newShardCount == 0;
        long maxCopyCount = Math.ceilDiv(newShardCount, shardCount) + (isNested ? 0L : 1L);
        return Math.min(cellBytes, maxCopyCount * storedBytes) - storedBytes;
    }
}
