package dev.lockstep.dataflow.codegen;

import dev.lockstep.core.Hashing;
import dev.lockstep.expression.codegen.JavaSource;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The hash table operations of rows that lie back to back in an array. Generated and generic loops hash alike, so one can
 * take over from the other. Each key word has its own odd multiplier, which makes the products independent.
 */
public final class KeyHash {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private KeyHash() {}

    /** Turns the sum of a key's products into its hash. */
    public static int finishHash(long sum) {
        return (int) (((sum ^ (sum >>> Integer.SIZE)) * MULTIPLIER) >>> Integer.SIZE);
    }

    /** Sets the first {@code count} hashes from the leading columns, in loops that vectorize; {@code sums} is scratch space. */
    public static void hashColumns(long[][] columns, int keyCount, int count, long[] sums, int[] hashes) {
        Arrays.fill(sums, 0, count, 0);
        for (int column = 0; column < keyCount; column++) {
            long[] words = columns[column];
            long multiplier = getMultiplier(column);
            for (int row = 0; row < count; row++) {
                sums[row] += words[row] * multiplier;
            }
        }
        for (int row = 0; row < count; row++) {
            hashes[row] = finishHash(sums[row]);
        }
    }

    /** Returns the source of a key's hash, given a format that prints the word of a column. */
    static String formatHash(String wordFormat, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(column -> " + %s * %s"
                        .formatted(wordFormat.formatted(column), JavaSource.formatConstant(getMultiplier(column))))
                .collect(Collectors.joining("", KeyHash.class.getName() + ".finishHash(0L", ")"));
    }

    static int hashWords(long[] words, int offset, int keyCount) {
        long sum = 0;
        for (int column = 0; column < keyCount; column++) {
            sum += words[offset + column] * getMultiplier(column);
        }
        return finishHash(sum);
    }

    /** Returns the offset of the row with the same key as the row at {@code offset}, which it inserts if there is none. */
    static int findOrInsert(int[] slots, int hash, long[] words, int offset, int keyCount) {
        int mask = slots.length - 1;
        int slot = hash >>> Integer.numberOfLeadingZeros(mask);
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int other = slots[slot] - 1;
            if (Arrays.equals(words, other, other + keyCount, words, offset, offset + keyCount)) {
                return other;
            }
        }
        slots[slot] = offset + 1;
        return offset;
    }

    static boolean areZero(long[] words, int from, int to) {
        long bits = 0;
        for (int index = from; index < to; index++) {
            bits |= words[index];
        }
        return bits == 0;
    }

    private static long getMultiplier(int column) {
        return Hashing.combine(Hashing.SEED, column) | 1;
    }
}
