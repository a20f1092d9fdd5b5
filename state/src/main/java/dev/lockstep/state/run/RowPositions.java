package dev.lockstep.state.run;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.index.ProbeBuffers;
import java.util.Arrays;

/**
 * The order of a delta table's rows, in its buckets and in its runs, and so part of the stored format. A position is the hash
 * of the group key followed by 30 bits of the hash of the whole key. Handles are hashed by content.
 */
public final class RowPositions {
    public static final int BITS = 62;
    public static final int GROUP_HASH_BITS = 32;

    /** The exclusive upper bound of positions. */
    public static final long LIMIT = 1L << BITS;

    /** The number of positions that share a group hash. */
    public static final long GROUP_SPAN = 1L << (BITS - GROUP_HASH_BITS);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private RowPositions() {}

    public static int hashWords(long[] words, int offset, int length, ValuePool pool) {
        long state = 0;
        for (int column = 0; column < length; column++) {
            state = mix(state, pool.hash(words[offset + column]));
        }
        return finishHash(state);
    }

    /** The batched form of {@link #hashWords} for the first {@code width} columns, into a shared buffer. */
    public static int[] hashColumns(
            long[][] columns, int width, int from, int count, ValuePool pool, ProbeBuffers buffers) {
        long[] states = buffers.words;
        long[] wordHashes = buffers.addresses;
        Arrays.fill(states, 0, count, 0);
        for (int column = 0; column < width; column++) {
            buffers.handles.hashAll(columns[column], from, from + count, wordHashes, pool);
            for (int index = 0; index < count; index++) {
                states[index] = mix(states[index], wordHashes[index]);
            }
        }
        for (int index = 0; index < count; index++) {
            buffers.hashes[index] = finishHash(states[index]);
        }
        return buffers.hashes;
    }

    /** Returns the position of the row at {@code offset}. */
    public static long computePosition(long[] words, int offset, TableLayout layout, ValuePool pool) {
        long state = 0;
        long groupState = 0;
        for (int column = 0; column < layout.keyWidth(); column++) {
            state = mix(state, pool.hash(words[offset + column]));
            groupState = column < layout.groupWidth() ? state : groupState;
        }
        return getGroupStart(finishHash(groupState)) | ((finishHash(state) * (int) MULTIPLIER) >>> (Long.SIZE - BITS));
    }

    /** Returns the least position with this group hash. */
    public static long getGroupStart(int groupHash) {
        return Integer.toUnsignedLong(groupHash) * GROUP_SPAN;
    }

    public static int getGroupHash(long position) {
        return (int) (position >>> (BITS - GROUP_HASH_BITS));
    }

    private static long mix(long state, long word) {
        long product = (state ^ word) * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }

    private static int finishHash(long state) {
        return (int) ((state * MULTIPLIER) >>> Integer.SIZE);
    }
}
