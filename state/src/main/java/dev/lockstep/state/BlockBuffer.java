package dev.lockstep.state;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.memory.BlockHeap;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Copies of rows that wait to be encoded, with their handles retained, and the {@link RowBlock}s that wait to be read. */
final class BlockBuffer {
    private static final int MAX_BLOCK_WORD_COUNT = 1 << 14;
    private static final int MAX_BLOCK_HANDLE_BYTES = 1 << 19;

    private final Encoder encoder;
    private final ValuePool pool;
    private final SharedValues sharedValues;
    private final RowBlock.Kind kind;
    private final long columnMask;
    private final int[] tableColumns;
    private final long[][] columns;
    private @Nullable RowBlock firstBlock;

    /** The later blocks are outside the heap, because a write of every row copies the whole table here. */
    private final Queue<StoredBlock> laterBlocks = new ArrayDeque<>(1);

    private final LongArrayList handles = new LongArrayList(0);
    private int capacity;
    private int rowCount;
    private long handleBytes;

    /** The working memory that the buffers of one checkpoint share. */
    record Encoder(
            StateStore store,
            BlockCodec codec,
            ByteWriter writer,
            ByteWriter valueWriter,
            TableCapture.Buffers buffers) {
        Encoder(StateStore store) {
            this(store, new BlockCodec(), new ByteWriter(), new ByteWriter(), new TableCapture.Buffers());
        }

        BlockHeap heap() {
            return store.getBufferHeap();
        }
    }

    private record StoredBlock(int rowCount, long address, int sizeBytes) {}

    BlockBuffer(Encoder encoder, TableLayout layout, RowBlock.Kind kind, long columnMask) {
        this.encoder = encoder;
        this.pool = encoder.store().getPool();
        this.sharedValues = new SharedValues(encoder.store());
        this.kind = kind;
        this.columnMask = columnMask;
        this.tableColumns = kind.listColumns(layout, columnMask);
        this.columns = new long[tableColumns.length][0];
    }

    boolean hasBlock() {
        return firstBlock != null || !laterBlocks.isEmpty();
    }

    /** Copies the rows at the first {@code count} addresses. */
    void addRows(long[] addresses, int count) {
        ensureCapacity(rowCount + count);
        for (int column = 0; column < columns.length; column++) {
            long[] words = columns[column];
            long offset = (long) tableColumns[column] * Long.BYTES;
            for (int index = 0; index < count; index++) {
                words[rowCount + index] = retainWord(Memory.getLong(addresses[index] + offset));
            }
        }
        finishRows(count);
    }

    /** Copies the row whose words start at {@code offset}. */
    void addRow(long[] words, int offset) {
        ensureCapacity(rowCount + 1);
        for (int column = 0; column < columns.length; column++) {
            columns[column][rowCount] = retainWord(words[offset + tableColumns[column]]);
        }
        finishRows(1);
    }

    private void addBlock(RowBlock block) {
        if (hasBlock()) {
            byte[] bytes = block.bytes();
            laterBlocks.add(
                    new StoredBlock(block.rowCount(), encoder.heap().storeBytes(bytes, 0, bytes.length), bytes.length));
        } else {
            firstBlock = block;
        }
    }

    /** Returns the next block, which is a short one if no full one is left, or null if there are no rows. */
    @Nullable
    RowBlock takeBlock() {
        if (!hasBlock() && rowCount > 0) {
            encodeRows();
        }
        RowBlock block = firstBlock;
        firstBlock = null;
        if (block == null && !laterBlocks.isEmpty()) {
            StoredBlock stored = laterBlocks.remove();
            block = new RowBlock(
                    kind,
                    columnMask,
                    stored.rowCount(),
                    encoder.heap().readBytes(stored.address(), stored.sizeBytes()));
            encoder.heap().free(stored.address(), stored.sizeBytes());
        }
        return block;
    }

    /** See {@link SharedValues#releaseValues}. */
    boolean releaseValues() {
        return sharedValues.releaseValues();
    }

    void discard() {
        clearRows();
        sharedValues.clear();
        firstBlock = null;
        laterBlocks.forEach(stored -> encoder.heap().free(stored.address(), stored.sizeBytes()));
        laterBlocks.clear();
        Arrays.fill(columns, new long[0]);
        capacity = 0;
    }

    private void ensureCapacity(int requiredCount) {
        if (requiredCount > capacity) {
            capacity = Math.max(requiredCount, 2 * capacity);
            Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], capacity));
        }
    }

    private long retainWord(long word) {
        if (Words.isHandle(word)) {
            pool.retain(word);
            handles.add(word);
            handleBytes += pool.getByteCount(word);
        }
        return word;
    }

    private void finishRows(int count) {
        rowCount += count;
        if (rowCount * columns.length >= MAX_BLOCK_WORD_COUNT || handleBytes >= MAX_BLOCK_HANDLE_BYTES) {
            encodeRows();
        }
    }

    private void encodeRows() {
        ByteWriter writer = encoder.writer();
        boolean isOneBlock = handleBytes <= 2 * MAX_BLOCK_HANDLE_BYTES;
        for (int from = 0, to; from < rowCount; from = to) {
            to = isOneBlock ? rowCount : Handles.findSizeLimit(columns, from, rowCount, MAX_BLOCK_HANDLE_BYTES, pool);
            writer.clear();
            ByteWriter valueWriter = encoder.valueWriter();
            valueWriter.clear();
            for (int column = 0; column < columns.length; column++) {
                sharedValues.extractValues(columns[column], from, to, column, valueWriter);
                encoder.codec().encodeColumn(columns[column], from, to - from, pool, writer);
            }
            writer.writeRaw(valueWriter.getArray(), 0, valueWriter.getSize());
            addBlock(new RowBlock(kind, columnMask, to - from, writer.toByteArray()));
        }
        clearRows();
    }

    private void clearRows() {
        handles.forEach((long handle) -> pool.release(handle));
        handles.clear();
        handleBytes = 0;
        rowCount = 0;
    }
}
