package dev.lockstep.state;

import dev.lockstep.state.index.ProbeBuffers;
import java.util.Arrays;

/** The hashes that select a {@link DeltaTable} row's bucket. They take handles as words, which the table keeps stable. */
final class BucketHash {
    static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private BucketHash() {}

    static int hashWords(long[] words, int offset, int length) {
        long state = 0;
        for (int column = 0; column < length; column++) {
            state = mix(state, words[offset + column]);
        }
        return finishHash(state);
    }

    /** The batched form of {@link #hashWords} for the first {@code width} columns, into a shared buffer. */
    static int[] hashColumns(long[][] columns, int width, int from, int count, ProbeBuffers buffers) {
        long[] states = buffers.words;
        Arrays.fill(states, 0, count, 0);
        for (int column = 0; column < width; column++) {
            long[] words = columns[column];
            for (int index = 0; index < count; index++) {
                states[index] = mix(states[index], words[from + index]);
            }
        }
        for (int index = 0; index < count; index++) {
            buffers.hashes[index] = finishHash(states[index]);
        }
        return buffers.hashes;
    }

    /** Returns the {@link BucketTrie} path of the row at {@code offset}. */
    static long computePath(long[] words, int offset, TableLayout layout) {
        return ((long) hashWords(words, offset, layout.groupWidth()) << BucketTrie.GROUP_HASH_BITS)
                | Integer.toUnsignedLong(hashWords(words, offset, layout.keyWidth()) * (int) MULTIPLIER);
    }

    private static long mix(long state, long word) {
        long product = (state ^ word) * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }

    private static int finishHash(long state) {
        return (int) ((state * MULTIPLIER) >>> Integer.SIZE);
    }
}
