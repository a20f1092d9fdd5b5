package dev.lockstep.dataflow.codegen;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.Measures;

/** The loops for any shape, without generated code: for short inputs, and for rows too wide for one method. */
final class GenericAccumulatorLoops extends AccumulatorLoops {
    private final int keyCount;
    private final int width;

    GenericAccumulatorLoops(int keyCount, int measureCount) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
    }

    @Override
    public void hashRows(long[][] columns, int count, int[] hashes) {
        long[] key = new long[keyCount];
        for (int row = 0; row < count; row++) {
            for (int column = 0; column < keyCount; column++) {
                key[column] = columns[column][row];
            }
            hashes[row] = hashEntry(key, 0);
        }
    }

    @Override
    public int hashEntry(long[] entries, int offset) {
        return KeyHash.hashWords(entries, offset, keyCount);
    }

    @Override
    public int addRows(
            Batch rows, int from, int to, int[] hashes, long[] entries, int end, int[] slots, ValuePool pool) {
        int newEnd = end;
        for (int row = from; row < to; row++) {
            // The row is written as a new entry, which is abandoned if its key exists.
            for (int column = 0; column < width; column++) {
                entries[newEnd + column] = rows.getWord(column, row);
            }
            entries[newEnd + width] = rows.getWeight(row);
            int offset = KeyHash.findOrInsert(slots, hashes[row], entries, newEnd, keyCount);
            if (offset == newEnd) {
                newEnd += width + 1;
            } else {
                for (int column = keyCount; column < width; column++) {
                    entries[offset + column] = Measures.add(entries[offset + column], rows.getWord(column, row), pool);
                }
                entries[offset + width] = Math.addExact(entries[offset + width], rows.getWeight(row));
            }
            hashes[row] = offset;
        }
        return newEnd;
    }

    @Override
    public int copyEntries(long[] entries, int offset, int end, int maxCount, Batch target) {
        int next = offset;
        for (; next < end && target.getRowCount() < maxCount; next += width + 1) {
            if (!KeyHash.areZero(entries, next + keyCount, next + width + 1)) {
                int row = target.addRow(entries[next + width]);
                for (int column = 0; column < width; column++) {
                    target.getColumn(column)[row] = entries[next + column];
                }
            }
        }
        return next;
    }
}
