package dev.lockstep.dataflow.codegen;

import static dev.lockstep.dataflow.codegen.SourceTemplates.repeat;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.codegen.ClassCompiler;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.expression.value.Measures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Consolidates stored rows in place, generated for one number of keys and of measures. A row is its key words, its
 * measures and its weight, and it holds a reference to each of its handles.
 */
public abstract class ConsolidationLoop {
    private static final Map<List<Integer>, ConsolidationLoop> LOOPS_BY_SHAPE = new ConcurrentHashMap<>();

    private static final String TEMPLATE = """
            public int consolidateRows(long[] words, int from, int to, int[] slots, ValuePool pool) {
                int mask = slots.length - 1;
                int shift = Integer.numberOfLeadingZeros(mask);
                int end = from;
                boolean hasZeroWeight = false;
                for (int row = from; row < to; row += $stride) {
                    $loadRow
                    int slot = $hashKeys >>> shift;
                    int offset = slots[slot] - 1;
                    while (offset >= 0 && (0L $compareKeys) != 0L) {
                        slot = (slot + 1) & mask;
                        offset = slots[slot] - 1;
                    }
                    if (offset >= 0) {
                        $releaseKeys
                        $addMeasures
                        words[offset + $width] += word$width;
                    } else {
                        offset = end;
                        end += $stride;
                        slots[slot] = offset + 1;
                        $storeRow
                    }
                    hasZeroWeight |= words[offset + $width] == 0L;
                }
                return hasZeroWeight ? removeZeros(words, from, end, pool) : end;
            }

            private int removeZeros(long[] words, int from, int to, ValuePool pool) {
                int offset = from;
                for (int row = from; row < to; row += $stride) {
                    $loadRow
                    if ((0L $orSums) == 0L) {
                        $releaseKeys
                    } else {
                        $storeRow
                        offset += $stride;
                    }
                }
                return offset;
            }
            """;

    public static ConsolidationLoop forShape(int keyCount, int measureCount) {
        if (keyCount + measureCount > SourceTemplates.MAX_COLUMN_COUNT) {
            return new GenericConsolidationLoop(keyCount, measureCount);
        }
        return LOOPS_BY_SHAPE.computeIfAbsent(
                List.of(keyCount, measureCount), _ -> compileLoop(keyCount, keyCount + measureCount));
    }

    private static ConsolidationLoop compileLoop(int keyCount, int width) {
        String source = TEMPLATE.replace("$loadRow", repeat("long word# = words[row + #];", 0, width + 1))
                .replace("$storeRow", repeat("words[offset + #] = word#;", 0, width + 1))
                .replace("$hashKeys", KeyHash.formatHash("word%s", keyCount))
                .replace("$compareKeys", repeat(" | (words[offset + #] ^ word#)", 0, keyCount))
                .replace("$releaseKeys", repeat("pool.release(word#);", 0, keyCount))
                .replace(
                        "$addMeasures",
                        repeat("words[offset + #] = addRetained(words[offset + #], word#, pool);", keyCount, width))
                .replace("$orSums", repeat(" | word#", keyCount, width + 1))
                .replace("$stride", Integer.toString(width + 1))
                .replace("$width", Integer.toString(width));
        return ClassCompiler.createInstance(ConsolidationLoop.class, SourceTemplates.qualifyNames(source));
    }

    /** Adds two measures, and moves their references to the sum. */
    public static long addRetained(long left, long right, ValuePool pool) {
        if (FixedPoint.isInlineSum(left, right, left + right)) {
            return left + right;
        }
        long sum = Measures.add(left, right, pool);
        pool.retain(sum);
        pool.release(left);
        pool.release(right);
        return sum;
    }

    /**
     * Consolidates the rows that lie back to back in {@code words[from..to)}, and returns their new end.
     *
     * @param slots zeros; their number is a power of two above that of the rows
     */
    public abstract int consolidateRows(long[] words, int from, int to, int[] slots, ValuePool pool);
}
