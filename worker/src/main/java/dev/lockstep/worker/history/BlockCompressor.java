package dev.lockstep.worker.history;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compresses one view's deltas of consecutive timestamps. A retracted row that the block has inserted becomes its number in a
 * {@link RowDictionary}, so an update of a hot row takes that number and the differences. One thread owns an instance.
 *
 * <pre>
 * block      segments, each of which has a dictionary of its own
 * segment    column count, groups, 0
 * group      delta count, (timestamp index, row count) ..., operation count,
 *            sparse weights, sparse row numbers, each column of the rows without a number, each column's changes
 * operation  a row with its weight; or, with weight 0, the old row of an update
 * changes    the indexes of the operations that change the column, whether differences follow, differences or new words
 * sparse     the indexes of the nonzero words, and those words
 * indexes    count, gaps
 * </pre>
 */
final class BlockCompressor {
    private static final int GROUP_WORD_COUNT = 1 << 13;
    private static final long MAX_RETAINED_BYTES = 512 << 10;
    private static final long MAX_POOL_BYTES = 8 << 20;
    private static final int PREFETCH_OPERATION_COUNT = 128;
    private static final int NUMBER_MASK = (1 << RowDictionary.NUMBER_BITS) - 1;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final DeltaDecoder decoder = new DeltaDecoder();
    private final GolombColumnCodec codec = new GolombColumnCodec();
    private final RowDictionary dictionary = new RowDictionary();
    private final Map<Integer, Batch> batchesByColumnCount = new HashMap<>();
    private final IntArrayList deltaHeaders = new IntArrayList();

    /** Buckets of two entries, each (hash bits, row number) or 0. A third entry evicts the older one. */
    private final long[] buckets = new long[1 << RowDictionary.NUMBER_BITS];

    private ValuePool pool = new ValuePool();
    private int bucketBits;
    private int operationCount;
    private int[] oldRows = new int[0];
    private int[] newRows = new int[0];
    private int[] selection = new int[0];
    private long[] hashes = new long[0];
    private long[] words = new long[0];
    private long[] selectedWords = new long[0];

    /** Appends the compressed form of {@code deltas}, which are not empty. */
    void compressBlock(List<SectionCodec.StoredDelta> deltas, ByteWriter writer) {

        long rowCount =
                deltas.stream().mapToLong(SectionCodec.StoredDelta::rowCount).sum();
        bucketBits = Math.clamp(Long.SIZE - Long.numberOfLeadingZeros(rowCount / 4), 1, RowDictionary.NUMBER_BITS);
        for (int deltaIndex = 0; deltaIndex < deltas.size(); ) {
            deltaIndex = writeSegment(deltas, deltaIndex, writer);
        }
    }

    /** Writes deltas until the pool is full or the column count changes, and returns the index of the next. */
    private int writeSegment(List<SectionCodec.StoredDelta> deltas, int startIndex, ByteWriter writer) {
        Batch rows = batchesByColumnCount.computeIfAbsent(deltas.get(startIndex).peekColumnCount(), Batch::new);
        pool = new ValuePool();
        dictionary.clear(rows.getColumnCount());
        Arrays.fill(buckets, 0, 1 << bucketBits, 0);
        writer.writeVarint(rows.getColumnCount());
        int deltaIndex = startIndex;
        do {
            deltaIndex = decodeGroup(deltas, deltaIndex, rows);
            writer.writeVarint(deltaHeaders.size() / 2);
            deltaHeaders.intStream().forEach(writer::writeVarint);
            writeOperations(rows, writer);
        } while (hasDeltaFor(rows, deltas, deltaIndex) && pool.getSizeBytes() < MAX_POOL_BYTES);
        writer.writeVarint(0);
        if (rows.getCapacityBytes() > MAX_RETAINED_BYTES) {
            batchesByColumnCount.remove(rows.getColumnCount());
        }
        return deltaIndex;
    }

    private static boolean hasDeltaFor(Batch rows, List<SectionCodec.StoredDelta> deltas, int deltaIndex) {
        return deltaIndex < deltas.size() && deltas.get(deltaIndex).peekColumnCount() == rows.getColumnCount();
    }

    /** Fills {@code rows} and {@link #deltaHeaders}, and returns the index of the first delta that has rows left. */
    private int decodeGroup(List<SectionCodec.StoredDelta> deltas, int startIndex, Batch rows) {
        int maxRowCount = Math.ceilDiv(GROUP_WORD_COUNT, rows.getColumnCount() + 1);
        rows.clear();
        deltaHeaders.clear();
        int deltaIndex = startIndex;
        while (hasDeltaFor(rows, deltas, deltaIndex) && rows.getRowCount() < maxRowCount) {
            SectionCodec.StoredDelta delta = deltas.get(deltaIndex);
            int startRow = rows.getRowCount();
            while (delta.rows().hasRemaining() && rows.getRowCount() < maxRowCount) {
                decoder.decodeBlock(delta.rows(), rows, pool);
            }
            deltaHeaders.add(delta.timestampIndex());
            deltaHeaders.add(rows.getRowCount() - startRow);
            deltaIndex += delta.rows().hasRemaining() ? 0 : 1;
        }
        return deltaIndex;
    }

    private void writeOperations(Batch rows, ByteWriter writer) {
        reserveScratch(rows.getRowCount());
        findOperations(rows);
        writeSparseWords(writer.writeVarint(operationCount));

        hashRows(rows);
        for (int from = 0; from < operationCount; from += PREFETCH_OPERATION_COUNT) {
            int to = Math.min(operationCount, from + PREFETCH_OPERATION_COUNT);
            prefetchRows(from, to);
            findRowNumbers(rows, from, to);
        }
        writeSparseWords(writer);
        int literalCount = 0;
        for (int operation = 0; operation < operationCount; operation++) {
            selection[literalCount] = oldRows[operation];
            literalCount += 1 - Long.signum(words[operation]);
        }
        for (long[] column : rows.getColumns()) {
            writeSelectedWords(column, literalCount, writer);
        }

        for (long[] column : rows.getColumns()) {
            writeChanges(column, writer);
        }
    }

    /** Sets the rows of each operation, and {@link #words} to its weight. */
    private void findOperations(Batch rows) {
        long[] weights = rows.getWeights();
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row = newRows[count++] + 1) {
            boolean isUpdate = weights[row] == -1 && row + 1 < rows.getRowCount() && weights[row + 1] == 1;
            oldRows[count] = row;
            newRows[count] = isUpdate ? row + 1 : row;
            words[count] = isUpdate ? 0 : weights[row];
        }
        operationCount = count;
    }

    private void hashRows(Batch rows) {
        int rowCount = rows.getRowCount();
        Arrays.fill(hashes, 0, rowCount, 0);
        for (long[] column : rows.getColumns()) {
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = (Long.rotateLeft(hashes[row], Integer.SIZE) + column[row]) * HASH_MULTIPLIER;
            }
        }
    }

    /** Loads what {@link #findRowNumbers} will read, in loops without branches, so that the cache misses overlap. */
    private void prefetchRows(int from, int to) {
        for (int operation = from; operation < to; operation++) {
            words[operation] = buckets[getBucketIndex(hashes[oldRows[operation]])];
            selectedWords[operation] = buckets[getBucketIndex(hashes[newRows[operation]])];
        }
        for (int operation = from; operation < to; operation++) {
            words[operation] = dictionary.prefetchRow((int) words[operation] & NUMBER_MASK);
        }
    }

    /** Applies the operations to the dictionary, and sets {@link #words} to the numbers of the rows that they retract. */
    private void findRowNumbers(Batch rows, int from, int to) {
        long[][] columns = rows.getColumns();
        long[] weights = rows.getWeights();
        for (int operation = from; operation < to; operation++) {
            int number = weights[oldRows[operation]] < 0
                    ? removeFromIndex(columns, oldRows[operation])
                    : RowDictionary.ABSENT;
            words[operation] = number;
            int newRow = newRows[operation];
            if (weights[newRow] > 0) {
                addToIndex(dictionary.putRow(number, columns, newRow), hashes[newRow]);
            }
        }
    }

    private int removeFromIndex(long[][] columns, int row) {
        int bucketIndex = getBucketIndex(hashes[row]);
        int tag = getTag(hashes[row]);
        long bucket = buckets[bucketIndex];
        bucket = Long.rotateLeft(
                bucket, Integer.SIZE * Integer.signum(((int) bucket ^ tag) >>> RowDictionary.NUMBER_BITS));
        int number = (int) bucket ^ tag;
        if (number >>> RowDictionary.NUMBER_BITS != 0 || !dictionary.matchesRow(number, columns, row)) {
            return RowDictionary.ABSENT;
        }
        buckets[bucketIndex] = bucket >>> Integer.SIZE;
        return number;
    }

    private void addToIndex(int number, long hash) {
        if (number != RowDictionary.ABSENT) {
            int bucketIndex = getBucketIndex(hash);
            buckets[bucketIndex] =
                    (buckets[bucketIndex] << Integer.SIZE) | Integer.toUnsignedLong(getTag(hash) | number);
        }
    }

    private int getBucketIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - bucketBits));
    }

    /** Returns hash bits above the row number, which are never all zero. */
    private static int getTag(long hash) {
        return ((int) (hash >>> Integer.SIZE) | 1) << RowDictionary.NUMBER_BITS;
    }

    private void writeChanges(long[] column, ByteWriter writer) {
        long changedBits = 0;
        for (int operation = 0; operation < operationCount; operation++) {
            words[operation] = column[newRows[operation]] - column[oldRows[operation]];
            changedBits |= words[operation];
        }
        if (changedBits == 0) {
            writer.writeVarint(0);
            return;
        }
        int count = writeNonzeroIndexes(writer);
        long specialSigns = 0;
        for (int position = 0; position < count; position++) {
            int operation = selection[position];
            specialSigns |= Words.getSpecialSign(column[oldRows[operation]])
                    | Words.getSpecialSign(column[newRows[operation]])
                    | Words.getSpecialSign(words[operation]);
        }
        // A difference from or to a handle would depend on the pool.
        for (int operation = 0; specialSigns < 0 && operation < operationCount; operation++) {
            words[operation] = column[newRows[operation]];
        }
        writeSelectedWords(words, count, writer.writeBoolean(specialSigns >= 0));
    }

    private void writeSparseWords(ByteWriter writer) {
        writeSelectedWords(words, writeNonzeroIndexes(writer), writer);
    }

    /** Sets {@link #selection} to the indexes of the nonzero {@link #words}, writes them, and returns their count. */
    private int writeNonzeroIndexes(ByteWriter writer) {
        int count = 0;
        for (int operation = 0; operation < operationCount; operation++) {
            selection[count] = operation;
            count += Long.signum(words[operation]) & 1;
        }
        for (int position = 0, nextIndex = 0; position < count; nextIndex = selection[position++] + 1) {
            selectedWords[position] = (long) selection[position] - nextIndex;
        }
        codec.encode(selectedWords, count, pool, writer.writeVarint(count));
        return count;
    }

    private void writeSelectedWords(long[] source, int count, ByteWriter writer) {
        for (int position = 0; position < count; position++) {
            selectedWords[position] = source[selection[position]];
        }
        codec.encode(selectedWords, count, pool, writer);
    }

    private void reserveScratch(int rowCount) {
        if (words.length < rowCount) {
            oldRows = new int[2 * rowCount];
            newRows = new int[2 * rowCount];
            selection = new int[2 * rowCount];
            hashes = new long[2 * rowCount];
            words = new long[2 * rowCount];
            selectedWords = new long[2 * rowCount];
        }
    }
}
