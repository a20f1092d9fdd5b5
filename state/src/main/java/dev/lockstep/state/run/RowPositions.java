package dev.lockstep.state.run;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.index.ProbeBuffers;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The order of a delta table's rows, in its buckets and in its runs, and so part of the stored format. A position is the hash
 * of the group key followed by 30 bits of the hash of the whole key. Handles are hashed by content. The group hash is that of an
 * exchange, so in a table that is partitioned by its group key, a shard's rows are a range of positions.
 */
public final class RowPositions {
    public static final int BITS = 62;
    public static final int GROUP_HASH_BITS = 32;

    /** The exclusive upper bound of positions. */
    public static final long LIMIT = 1L << BITS;

    /** The number of positions that share a group hash. */
    public static final long GROUP_SPAN = 1L << (BITS - GROUP_HASH_BITS);

    private RowPositions() {}

    /** Returns whether the group hash of a table with {@code layout} is also its partitioning hash. */
    public static boolean isPartitionedByGroup(TableLayout layout) {
        return layout.partitioning()
                .equals(Partitioning.byColumns(
                        IntStream.range(0, layout.groupWidth()).toArray()));
    }

    public static int hashWords(long[] words, int offset, int length, ValuePool pool) {
        long state = Hashing.SEED;
        for (int column = 0; column < length; column++) {
            state = Hashing.combine(state, pool.hash(words[offset + column]));
        }
        return finishHash(state);
    }

    /** The batched form of {@link #hashWords} for the first {@code width} columns, into a shared buffer. */
    public static int[] hashColumns(
            long[][] columns, int width, int from, int count, ValuePool pool, ProbeBuffers buffers) {
        long[] states = buffers.words;
        long[] wordHashes = buffers.addresses;
        Arrays.fill(states, 0, count, Hashing.SEED);
        for (int column = 0; column < width; column++) {
            buffers.handles.hashAll(columns[column], from, from + count, wordHashes, pool);
            for (int index = 0; index < count; index++) {
                states[index] = Hashing.combine(states[index], wordHashes[index]);
            }
        }
        for (int index = 0; index < count; index++) {
            buffers.hashes[index] = finishHash(states[index]);
        }
        return buffers.hashes;
    }

    /** Returns the position of the row at {@code offset}. */
    public static long computePosition(long[] words, int offset, TableLayout layout, ValuePool pool) {
        long state = Hashing.SEED;
        long groupState = state;
        for (int column = 0; column < layout.keyWidth(); column++) {
            state = Hashing.combine(state, pool.hash(words[offset + column]));
            groupState = column < layout.groupWidth() ? state : groupState;
        }
        return getGroupStart(finishHash(groupState)) | (state & (GROUP_SPAN - 1));
    }

    /** Returns the least position with this group hash. */
    public static long getGroupStart(int groupHash) {
        return Integer.toUnsignedLong(groupHash) * GROUP_SPAN;
    }

    public static int getGroupHash(long position) {
        return (int) (position >>> (BITS - GROUP_HASH_BITS));
    }

    private static int finishHash(long state) {
        return (int) (state >>> Integer.SIZE);
    }
}
