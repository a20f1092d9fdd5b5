package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.state.BlockCodec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * A stack of chunk-sized arrays. Chunks are pushed through the dataflow depth first, so an operator needs its output
 * arrays only until its call returns. All operators of a shard therefore share a few arrays, which stay cached.
 */
public final class Scratch {
    /**
     * The most rows that an operator receives in one call; journal/operator-execution.md compares sizes. The property is for
     * tests, because all nodes must agree on it.
     */
    public static final int CHUNK_ROWS = Integer.getInteger("lockstep.chunkRows", 1024);

    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final int[] ALL_ROWS = Batches.listRange(0, CHUNK_ROWS);

    private final ArrayPool<long[]> wordArrays;
    private final ArrayPool<int[]> slotArrays;
    private final HeapLedger heap = new HeapLedger();

    private final BlockCodec codec = new BlockCodec();
    private ByteWriter writer = new ByteWriter();
    private long[][] columns = new long[0][];
    private int[][] indexes = new int[0][];
    private int unchargedRowCount;
    private int columnCount;
    private int indexCount;

    public Scratch() {
        this(() -> 1);
    }

    /** @param shardCount returns the number of open shards in this process, which divide the limit on recycled arrays */
    public Scratch(IntSupplier shardCount) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        wordArrays = new ArrayPool<>(long[]::new, heapBytes, shardCount);
        slotArrays = new ArrayPool<>(int[]::new, heapBytes, shardCount);
    }

    /** Returns an uninitialized array, valid until the enclosing {@link #release}. */
    public long[] allocateColumn() {
        if (columnCount == columns.length) {
            columns = Arrays.copyOf(columns, columnCount + 1);
            columns[columnCount] = new long[CHUNK_ROWS];
        }
        return columns[columnCount++];
    }

    /** Returns an uninitialized array, valid until the enclosing {@link #release}. */
    public int[] allocateIndexes() {
        if (indexCount == indexes.length) {
            indexes = Arrays.copyOf(indexes, indexCount + 1);
            indexes[indexCount] = new int[CHUNK_ROWS];
        }
        return indexes[indexCount++];
    }

    /** Returns a column whose first {@code count} words are 0. */
    public long[] allocateZeros(int count) {
        long[] words = allocateColumn();
        Arrays.fill(words, 0, count, 0);
        return words;
    }

    public long[][] allocateColumns(int count) {
        long[][] allocated = new long[count][];
        for (int index = 0; index < count; index++) {
            allocated[index] = allocateColumn();
        }
        return allocated;
    }

    /** Returns an empty batch with capacity for one chunk. */
    public Batch allocateBatch(int width) {
        return new Batch(allocateColumns(width), allocateColumn(), 0);
    }

    /** Returns the most memory that accumulators and buffers have held at once. */
    public long getPeakBufferBytes() {
        return wordArrays.getPeakElementCount() * Long.BYTES + slotArrays.getPeakElementCount() * Integer.BYTES;
    }

    /** Returns a cleared buffer that is valid until the next call. All operators share it, so it stays cached. */
    public ByteWriter getEmptyWriter() {
        if (writer.getArray().length > MAX_RETAINED_BYTES) {
            writer = new ByteWriter();
        }
        writer.clear();
        return writer;
    }

    /** Returns a codec that all operators share, because it keeps buffers. */
    public ColumnCodec getCodec() {
        return codec.getFastCodec();
    }

    /** Like {@link #getCodec}, with the denser encodings. */
    public BlockCodec getBlockCodec() {
        return codec;
    }

    public HeapLedger getHeap() {
        return heap;
    }

    ArrayPool<long[]> getWordArrays() {
        return wordArrays;
    }

    ArrayPool<int[]> getSlotArrays() {
        return slotArrays;
    }

    /** Sets the first {@code count} elements of {@code selection} to their own indexes. */
    public static void listAllRows(int[] selection, int count) {
        System.arraycopy(ALL_ROWS, 0, selection, 0, Math.min(count, CHUNK_ROWS));
        for (int row = CHUNK_ROWS; row < count; row++) {
            selection[row] = row;
        }
    }

    /** Charges rows to the current {@link WorkBudget}, in batches, because finding that costs as much as a small chunk. */
    public void chargeRows(int rowCount) {
        unchargedRowCount += rowCount;
        long units = unchargedRowCount * WorkBudget.UNITS_PER_ROW;
        if (units >= WorkBudget.CHECK_INTERVAL_UNITS) {
            unchargedRowCount = 0;
            WorkBudget.chargeCurrent(units);
        }
    }

    /** Returns the top of the stack, for {@link #release}. */
    public long getMark() {
        return (long) columnCount << Integer.SIZE | indexCount;
    }

    /** Frees every array allocated since {@code mark}. */
    public void release(long mark) {
        columnCount = (int) (mark >>> Integer.SIZE);
        indexCount = (int) mark;
    }

    /** Returns the rows {@code selection[0..count)}, which ascend; this is {@code rows} itself if that is all of them. */
    public Batch selectRows(Batch rows, int[] selection, int count) {
        return count == rows.getRowCount() ? rows : gatherRows(rows, selection, 0, count);
    }

    /** Returns the rows whose element of {@code conditions} is not 0. */
    public Batch selectNonzeroRows(Batch rows, long[] conditions) {
        if (!Sums.containsZero(conditions, rows.getRowCount())) {
            return rows;
        }
        int[] selection = allocateIndexes();
        return selectRows(rows, selection, listNonzeroRows(conditions, rows.getRowCount(), selection));
    }

    /** Lists the indexes of the nonzero words among the first {@code rowCount}, and returns their number. */
    public static int listNonzeroRows(long[] words, int rowCount, int[] selection) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            selection[count] = row;
            count += (int) ((words[row] | -words[row]) >>> (Long.SIZE - 1));
        }
        return count;
    }

    /** Returns a copy of the rows at the {@code count} indexes that start at {@code indexes[from]}. */
    public Batch gatherRows(Batch rows, int[] indexes, int from, int count) {
        long[][] gathered = new long[rows.getColumnCount()][];
        for (int column = 0; column < gathered.length; column++) {
            gathered[column] = gatherWords(rows.getColumn(column), indexes, from, count);
        }
        return new Batch(gathered, gatherWords(rows.getWeights(), indexes, from, count), count);
    }

    public long[] gatherWords(long[] words, int[] indexes, int from, int count) {
        long[] gathered = allocateColumn();
        for (int index = 0; index < count; index++) {
            gathered[index] = words[indexes[from + index]];
        }
        return gathered;
    }

    /** Returns an array that starts with {@code count} words from index {@code from} on: {@code words} itself or a copy. */
    public long[] sliceWords(long[] words, int from, int count) {
        if (from == 0) {
            return words;
        }
        long[] slice = allocateColumn();
        System.arraycopy(words, from, slice, 0, count);
        return slice;
    }

    /** Passes a batch of any size to {@code consumer} in chunks. */
    public void forEachChunk(Batch rows, Consumer<Batch> consumer) {
        long mark = getMark();
        for (int from = 0; from < rows.getRowCount(); from += CHUNK_ROWS) {
            consumer.accept(rows.getRowCount() <= CHUNK_ROWS ? rows : copyChunk(rows, from));
            release(mark);
        }
    }

    private Batch copyChunk(Batch rows, int from) {
        Batch chunk = allocateBatch(rows.getColumnCount());
        Batches.appendRange(rows, from, Math.min(CHUNK_ROWS, rows.getRowCount() - from), chunk);
        return chunk;
    }
}
