package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.physical.Measure;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * Exact arithmetic on columns of measures and of weights. Each operation first computes with plain longs in a loop without
 * branches, and repeats the work exactly if an operand was a handle or large enough to overflow.
 */
public final class Sums {
    /** Words of at most this many bits, sign included, are inline, and so is the sum of two. */
    private static final int SMALL_BITS = 62;

    private static final long SMALL_BIAS = 1L << (SMALL_BITS - 1);

    /** A column of zeros, which must not be modified. */
    @SuppressWarnings("MutablePublicArray")
    public static final long[] ZEROS = new long[Scratch.CHUNK_ROWS];

    private Sums() {}

    /** Returns whether the first {@code count} words of a chunk's column are all 0. */
    public static boolean areZero(long[] words, int count) {
        return Arrays.equals(words, 0, count, ZEROS, 0, count);
    }

    /** Returns whether one of the first {@code count} words is 0. */
    public static boolean containsZero(long[] words, int count) {
        long signs = 0;
        for (int row = 0; row < count; row++) {
            signs |= (words[row] - 1) & ~words[row];
        }
        return signs < 0;
    }

    /** Adds each row's measure to the element of {@code sums} that {@code groups} names. */
    public static void addMeasures(long[] measures, int[] groups, int count, long[] sums, ValuePool pool) {
        if (!tryAddSmall(measures, groups, count, sums)) {
            for (int row = 0; row < count; row++) {
                sums[groups[row]] = Measures.add(sums[groups[row]], measures[row], pool);
            }
        }
    }

    /** Adds each row's weight to the element of {@code sums} that {@code groups} names. */
    public static void addWeights(long[] weights, int[] groups, int count, long[] sums) {
        if (!tryAddSmall(weights, groups, count, sums)) {
            for (int row = 0; row < count; row++) {
                sums[groups[row]] = Math.addExact(sums[groups[row]], weights[row]);
            }
        }
    }

    /** Adds the word of each repeated row to that of its key's first row, with {@code exactAdder} if a sum might not be small. */
    static void addRepeatedRows(long[] words, int count, RepeatedKeys keys, LongBinaryOperator exactAdder) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= words[row] ^ (words[row] << 1);
        }
        int[] repeatedRows = keys.getRepeatedRows();
        int[] originalRows = keys.getOriginalRows();
        int repeatedCount = bits == 0 ? 0 : keys.getRepeatedCount();
        if (countBits(bits) + countBits(count) <= SMALL_BITS) {
            for (int index = 0; index < repeatedCount; index++) {
                words[originalRows[index]] += words[repeatedRows[index]];
            }
            return;
        }
        for (int index = 0; index < repeatedCount; index++) {
            words[originalRows[index]] = exactAdder.applyAsLong(words[originalRows[index]], words[repeatedRows[index]]);
        }
    }

    private static int countBits(long word) {
        return Long.SIZE - Long.numberOfLeadingZeros(word);
    }

    /** Sets {@code sums} to the sums of two columns of measures. */
    public static void addMeasures(long[] left, long[] right, int count, long[] sums, ValuePool pool) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= (left[row] + SMALL_BIAS) | (right[row] + SMALL_BIAS);
            sums[row] = left[row] + right[row];
        }
        for (int row = 0; !isSmall(bits) && row < count; row++) {
            sums[row] = Measures.add(left[row], right[row], pool);
        }
    }

    /** Sets {@code sums[i]} to the sum of the measures {@code 2i} and {@code 2i + 1}. */
    public static void addPairs(long[] measures, int pairCount, long[] sums, ValuePool pool) {
        if (areSmall(measures, 2 * pairCount)) {
            for (int pair = 0; pair < pairCount; pair++) {
                sums[pair] = measures[2 * pair] + measures[2 * pair + 1];
            }
        } else {
            for (int pair = 0; pair < pairCount; pair++) {
                sums[pair] = Measures.add(measures[2 * pair], measures[2 * pair + 1], pool);
            }
        }
    }

    /** Sets {@code products} to the measure of each value times its row's weight. */
    public static void multiplyValues(long[] values, DataType type, Batch rows, long[] products, ValuePool pool) {
        long[] weights = rows.getWeights();
        int count = rows.getRowCount();
        if (!type.isFixedPoint() || !tryMultiplySmall(values, weights, count, products)) {
            for (int row = 0; row < count; row++) {
                products[row] = Measures.multiply(Measures.fromValue(values[row], type, pool), weights[row], pool);
            }
        }
    }

    /** Sets {@code products} to the values of {@link Measure.Product} for a chunk's {@code measures} and {@code factors}. */
    public static void multiplyMeasures(long[] measures, long[] factors, Batch rows, long[] products, ValuePool pool) {

        for (int row = 0; row < rows.getRowCount(); row++) {
            products[row] = Measures.multiplyTerms(measures[row], factors[row], pool);
            if (Words.isError(factors[row])) {
                long errors = Measures.multiply(Measures.fromFixedPoint(factors[row], pool), rows.getWeight(row), pool);
                products[row] = Measures.add(products[row], errors, pool);
            }
        }
    }

    /** Returns a chunk without the rows whose weight and columns from {@code keyCount} on are all 0. */
    public static Batch dropZeroRows(Batch rows, int keyCount, Scratch scratch) {
        int rowCount = rows.getRowCount();
        if (!containsZero(rows.getWeights(), rowCount)) {
            return rows;
        }
        if (keyCount < rows.getColumnCount() && !containsZero(rows.getColumn(rows.getColumnCount() - 1), rowCount)) {
            return rows;
        }
        long[] bits = scratch.allocateColumn();
        System.arraycopy(rows.getWeights(), 0, bits, 0, rowCount);
        for (int column = keyCount; column < rows.getColumnCount(); column++) {
            long[] measures = rows.getColumn(column);
            for (int row = 0; row < rowCount; row++) {
                bits[row] |= measures[row];
            }
        }
        return scratch.selectNonzeroRows(rows, bits);
    }

    /** Returns false, with {@code sums} unchanged, unless all terms and partial sums are small. */
    private static boolean tryAddSmall(long[] terms, int[] groups, int count, long[] sums) {
        if (areZero(terms, count)) {
            return true;
        }
        if (!areSmall(terms, count)) {
            return false;
        }
        long bits = 0;
        for (int row = 0; row < count; row++) {
            long sum = sums[groups[row]];
            bits |= sum + SMALL_BIAS;
            sums[groups[row]] = sum + terms[row];
        }
        for (int row = 0; !isSmall(bits) && row < count; row++) {
            sums[groups[row]] -= terms[row];
        }
        return isSmall(bits);
    }

    /** Returns whether all values are small and all weights are between -2 and 1, so that the products are exact. */
    private static boolean tryMultiplySmall(long[] values, long[] weights, int count, long[] products) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= ((values[row] + SMALL_BIAS) >>> SMALL_BITS) | ((weights[row] + 2) >>> 2);
            products[row] = values[row] * weights[row];
        }
        return bits == 0;
    }

    private static boolean areSmall(long[] words, int count) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= (words[row] + SMALL_BIAS) >>> SMALL_BITS;
        }
        return bits == 0;
    }

    private static boolean isSmall(long biasedBits) {
        return biasedBits >>> SMALL_BITS == 0;
    }
}
