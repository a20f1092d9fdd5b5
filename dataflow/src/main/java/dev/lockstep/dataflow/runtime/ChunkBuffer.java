package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Rows that an operator holds for part of a timestamp, in full chunks of recycled arrays. */
public final class ChunkBuffer {
    private final ArrayPool<long[]> arrays;
    private final int width;
    private final List<Batch> chunks = new ArrayList<>();

    public ChunkBuffer(int width, Scratch scratch) {
        this.arrays = scratch.getWordArrays();
        this.width = width;
    }

    public boolean isEmpty() {
        return chunks.isEmpty();
    }

    public int getRowCount() {
        return chunks.isEmpty()
                ? 0
                : (chunks.size() - 1) * Scratch.CHUNK_ROWS + chunks.getLast().getRowCount();
    }

    /** Appends the rows from {@code from} up to {@code to}. */
    public void appendRows(Batch rows, int from, int to) {
        for (int start = from; start < to; ) {
            Batch chunk = getOpenChunk();
            int count = Math.min(to - start, Scratch.CHUNK_ROWS - chunk.getRowCount());
            Batches.appendRange(rows, start, count, chunk);
            start += count;
        }
    }

    /** Passes each chunk to {@code consumer}, and removes it. */
    public void drain(Consumer<Batch> consumer) {
        for (Batch chunk : chunks) {
            consumer.accept(chunk);
            arrays.returnArray(chunk.getWeights(), Scratch.CHUNK_ROWS);
            for (long[] column : chunk.getColumns()) {
                arrays.returnArray(column, Scratch.CHUNK_ROWS);
            }
        }
        chunks.clear();
    }

    private Batch getOpenChunk() {
        if (chunks.isEmpty() || chunks.getLast().getRowCount() == Scratch.CHUNK_ROWS) {
            long[][] columns = new long[width][];
            for (int column = 0; column < width; column++) {
                columns[column] = arrays.takeArray(Scratch.CHUNK_ROWS);
            }
            chunks.add(new Batch(columns, arrays.takeArray(Scratch.CHUNK_ROWS), 0));
        }
        return chunks.getLast();
    }
}
