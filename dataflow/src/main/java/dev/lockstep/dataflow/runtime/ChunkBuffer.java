package dev.lockstep.dataflow.runtime;

import com.google.common.math.IntMath;
import dev.lockstep.core.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Rows that an operator holds for part of a timestamp, in full chunks of recycled arrays. */
public final class ChunkBuffer {
    private static final int MIN_CAPACITY = 256;

    private final ArrayPool<long[]> arrays;
    private final HeapLedger.Charge charge;
    private final int width;
    private final List<Batch> chunks = new ArrayList<>(0);

    public ChunkBuffer(int width, Scratch scratch) {
        this.arrays = scratch.getWordArrays();
        this.width = width;
        this.charge = scratch.getHeap().openCharge(this::discardRows);
    }

    public boolean isEmpty() {
        return chunks.isEmpty();
    }

    public int getRowCount() {
        return chunks.isEmpty()
                ? 0
                : (chunks.size() - 1) * Scratch.CHUNK_ROWS + chunks.getLast().getRowCount();
    }

    /** Appends the rows from {@code from} up to {@code to}, or drops them once the operator has failed. */
    public void appendRows(Batch rows, int from, int to) {
        for (int start = from; start < to; ) {
            int openRowCount = getRowCount() % Scratch.CHUNK_ROWS;
            int count = Math.min(to - start, Scratch.CHUNK_ROWS - openRowCount);
            if (!tryReserveRows(openRowCount, count)) {
                return;
            }
            Batches.appendRange(rows, start, count, chunks.getLast());

            start += count;
        }
    }

    /** Passes each chunk to {@code consumer}, and removes it. */
    public void drain(Consumer<Batch> consumer) {
        for (Batch chunk : chunks) {
            consumer.accept(chunk);
            releaseChunk(chunk);
        }
        discardRows();
    }

    /** Drops the chunks without recycling them, because an interrupted {@link #drain} may have recycled some. */
    private void discardRows() {
        chunks.clear();
        charge.releaseAll();
    }

    /** Gives the last chunk capacity for {@code count} more rows. The first one grows on demand, to stay compact. */
    private boolean tryReserveRows(int openRowCount, int count) {
        if (openRowCount > 0 && chunks.getLast().getWeights().length >= openRowCount + count) {
            return true;
        }
        int rowCount = openRowCount == 0 && !chunks.isEmpty() ? Scratch.CHUNK_ROWS : openRowCount + count;
        int capacity = IntMath.ceilingPowerOfTwo(Math.max(MIN_CAPACITY, rowCount));
        if (!charge.tryAddBytes((width + 1L) * capacity * Long.BYTES)) {
            return false;
        }
        Batch chunk = takeChunk(capacity);
        if (openRowCount > 0) {
            Batch full = chunks.removeLast();
            chunk.appendAll(full);
            releaseChunk(full);
        }
        chunks.add(chunk);
        return true;
    }

    private Batch takeChunk(int capacity) {
        long[][] columns = new long[width][];
        for (int column = 0; column < width; column++) {
            columns[column] = arrays.takeArray(capacity);
        }
        return new Batch(columns, arrays.takeArray(capacity), 0);
    }

    private void releaseChunk(Batch chunk) {
        charge.addBytes(-(width + 1L) * chunk.getWeights().length * Long.BYTES);
        arrays.returnArray(chunk.getWeights(), chunk.getWeights().length);
        for (long[] column : chunk.getColumns()) {
            arrays.returnArray(column, column.length);
        }
    }
}
