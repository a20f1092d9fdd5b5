package dev.lockstep.dataflow.codegen;

import static dev.lockstep.dataflow.codegen.SourceTemplates.repeat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.expression.codegen.ClassCompiler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The inner loops of a {@link RowAccumulator}, generated for one number of keys and of measures so that each column is a
 * local variable. All accumulators of one shape share a class, and so its JIT compilation.
 */
public abstract class AccumulatorLoops {
    private static final Map<List<Integer>, AccumulatorLoops> LOOPS_BY_SHAPE = new ConcurrentHashMap<>();

    private static final String TEMPLATE = """
            public void hashRows(long[][] columns, int count, int[] hashes) {
                $loadKeyColumns
                for (int row = 0; row < count; row++) {
                    hashes[row] = $hashColumns;
                }
            }

            public int hashEntry(long[] entries, int offset) {
                return $hashEntry;
            }

            public int addRows(Batch rows, int from, int to, int[] hashes,
                    long[] entries, int end, int[] slots, ValuePool pool) {
                long[][] columns = rows.getColumns();
                long[] weights = rows.getWeights();
                $loadKeyColumns
                $loadMeasureColumns
                int mask = slots.length - 1;
                int shift = Integer.numberOfLeadingZeros(mask);
                for (int row = from; row < to; row++) {
                    int slot = hashes[row] >>> shift;
                    int offset = slots[slot] - 1;
                    while (offset >= 0 && (0L $compareKeys) != 0L) {
                        slot = (slot + 1) & mask;
                        offset = slots[slot] - 1;
                    }
                    if (offset >= 0) {
                        $addMeasures
                        entries[offset + $width] = Math.addExact(entries[offset + $width], weights[row]);
                    } else {
                        offset = end;
                        end += $width + 1;
                        slots[slot] = offset + 1;
                        $copyColumns
                        entries[offset + $width] = weights[row];
                    }
                    hashes[row] = offset;
                }
                return end;
            }

            public int copyEntries(long[] entries, int offset, int end, int maxCount, Batch target) {
                long[][] columns = target.getColumns();
                long[] weights = target.getWeights();
                $loadKeyColumns
                $loadMeasureColumns
                int row = 0;
                for (; offset < end && row < maxCount; offset += $width + 1) {
                    $copyEntry
                    weights[row] = entries[offset + $width];
                    long bits = entries[offset + $width] $orMeasures;
                    row += (int) ((bits | -bits) >>> 63);
                }
                target.setRowCount(row);
                return offset;
            }
            """;

    /** Returns loops that need no compilation. */
    public static AccumulatorLoops createGeneric(int keyCount, int measureCount) {
        return new GenericAccumulatorLoops(keyCount, measureCount);
    }

    public static AccumulatorLoops forShape(int keyCount, int measureCount) {
        if (keyCount + measureCount > SourceTemplates.MAX_COLUMN_COUNT) {
            return createGeneric(keyCount, measureCount);
        }
        return LOOPS_BY_SHAPE.computeIfAbsent(
                List.of(keyCount, measureCount), _ -> compileLoops(keyCount, keyCount + measureCount));
    }

    private static AccumulatorLoops compileLoops(int keyCount, int width) {
        String source = TEMPLATE.replace("$loadKeyColumns", repeat("long[] column# = columns[#];", 0, keyCount))
                .replace("$loadMeasureColumns", repeat("long[] column# = columns[#];", keyCount, width))
                .replace("$hashColumns", KeyHash.formatHash("column%s[row]", keyCount))
                .replace("$hashEntry", KeyHash.formatHash("entries[offset + %s]", keyCount))
                .replace("$compareKeys", repeat(" | (entries[offset + #] ^ column#[row])", 0, keyCount))
                .replace(
                        "$addMeasures",
                        repeat(
                                "entries[offset + #] = Measures.add(entries[offset + #], column#[row], pool);",
                                keyCount,
                                width))
                .replace("$copyColumns", repeat("entries[offset + #] = column#[row];", 0, width))
                .replace("$copyEntry", repeat("column#[row] = entries[offset + #];", 0, width))
                .replace("$orMeasures", repeat(" | entries[offset + #]", keyCount, width))
                .replace("$width", Integer.toString(width));
        return ClassCompiler.createInstance(AccumulatorLoops.class, SourceTemplates.qualifyNames(source));
    }

    public abstract void hashRows(long[][] columns, int count, int[] hashes);

    public abstract int hashEntry(long[] entries, int offset);

    /**
     * Adds the rows from {@code from} up to {@code to}, and replaces each one's hash by its entry's offset.
     *
     * @param end the offset after the last entry; {@code entries} must have capacity for one more per row
     * @return the new end
     */
    public abstract int addRows(
            Batch rows, int from, int to, int[] hashes, long[] entries, int end, int[] slots, ValuePool pool);

    /** Fills {@code target} with at most {@code maxCount} nonzero entries, and returns the offset of the next entry. */
    public abstract int copyEntries(long[] entries, int offset, int end, int maxCount, Batch target);
}
