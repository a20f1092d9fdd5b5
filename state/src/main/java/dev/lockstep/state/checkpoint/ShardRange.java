package dev.lockstep.state.checkpoint;

import dev.lockstep.core.Hashing;
import dev.lockstep.state.run.HashRange;

/** The hashes that {@link Hashing#getRangeIndex} maps to shard {@code index} of {@code count}. */
public record ShardRange(int index, int count) {
    public boolean contains(long hash) {
        return Hashing.getRangeIndex(hash, count) == index;
    }

    public boolean overlaps(ShardRange other) {
        return getFirstPrefix(index) < other.getFirstPrefix(other.index + 1)
                && other.getFirstPrefix(other.index) < getFirstPrefix(index + 1);
    }

    public HashRange getHashes() {
        return new HashRange(getFirstPrefix(index), getFirstPrefix(index + 1));
    }

    /** Maps any number to a hash in this range, uniformly. */
    long scatter(long number) {
        long width = getFirstPrefix(index + 1) - getFirstPrefix(index);
        return (getFirstPrefix(index) + Math.floorMod(Hashing.combine(Hashing.SEED, number), width)) << Integer.SIZE;
    }

    private long getFirstPrefix(int shardIndex) {
        return Math.ceilDiv((long) shardIndex << Integer.SIZE, count);
    }

    /** Returns whether this range contains every hash of {@code other}. */
    boolean containsRange(ShardRange other) {
        return (long) index * other.count <= (long) other.index * count
                && (other.index + 1L) * count <= (index + 1L) * other.count;
    }
}
