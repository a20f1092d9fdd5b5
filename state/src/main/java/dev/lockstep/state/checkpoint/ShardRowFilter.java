package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowBlock;
import dev.lockstep.state.SharedValues;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.NativePoolMemory;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Selects one shard's rows from the blocks of a source that also has other shards' rows, without keeping the values of those.
 *
 * <p>A row may refer to any earlier one of the {@link SharedValues}, so the blocks are read twice, in the same order: {@link #scanBlock}
 * marks the values that the shard's rows refer to, and {@link #filterBlock} keeps only those.
 */
final class ShardRowFilter {
    private final ValuePool pool;
    private final ShardRange range;
    private final NativePoolMemory stagingMemory;

    /** Holds the values of one part. Freeing them in the store's pool would leave its pages partly used. */
    private final ValuePool stagingPool;

    /** By a handle of {@link #stagingPool}, that of {@link #pool}. It lasts for one part, during which neither is swept. */
    private final Long2LongOpenHashMap importedHandles = new Long2LongOpenHashMap();

    private final Map<RowBlock.Kind, ValueSequence> sequences = new EnumMap<>(RowBlock.Kind.class);

    private record SharedCell(int column, int row, int valueNumber) {}

    /** The shared values of the current sequence of one kind of block, and the marks of all its sequences. */
    private final class ValueSequence {
        /** By value number, a retained handle of {@link #pool} if the value is loaded, and otherwise its hash. */
        private final WordArray words = new WordArray(stagingMemory);

        /** A bit for each value that the shard's rows refer to. */
        private final WordArray marks = new WordArray(stagingMemory);

        private long firstMarkIndex;
        private int valueCount;
        private boolean isScanComplete;

        List<SharedCell> readCells(ByteReader reader) {
            List<SharedCell> cells = new ArrayList<>();
            SharedValues.readEntries(reader, valueCount, (column, row, number) -> {
                if (number == valueCount) {
                    readValue(reader);
                }
                cells.add(new SharedCell(column, row, number));
            });
            return cells;
        }

        private void readValue(ByteReader reader) {
            int number = valueCount++;
            words.ensureCapacity(valueCount);
            marks.ensureCapacity(Math.ceilDiv(firstMarkIndex + valueCount, Long.SIZE));
            if (isLoaded(number)) {
                long handle = ColumnCodec.readWord(reader, pool);
                pool.retain(handle);
                words.setWord(number, handle);
            } else {
                words.setWord(number, stagingPool.hash(ColumnCodec.readWord(reader, stagingPool)));
            }
        }

        void markValue(int number) {
            long index = firstMarkIndex + number;
            marks.setWord(index / Long.SIZE, marks.getWord(index / Long.SIZE) | (1L << index));
        }

        private boolean isLoaded(int number) {
            long index = firstMarkIndex + number;
            return isScanComplete && (marks.getWord(index / Long.SIZE) & (1L << index)) != 0;
        }

        long getHash(int number) {
            return isLoaded(number) ? pool.hash(words.getWord(number)) : words.getWord(number);
        }

        long getHandle(int number) {
            checkState(isLoaded(number), "the scan did not mark shared value number=%s", number);
            return words.getWord(number);
        }

        void finishSequence() {
            for (int number = 0; number < valueCount; number++) {
                if (isLoaded(number)) {
                    pool.release(words.getWord(number));
                }
            }
            words.free();
            firstMarkIndex += valueCount;
            valueCount = 0;
        }

        void finishScan() {
            finishSequence();
            firstMarkIndex = 0;
            isScanComplete = true;
        }
    }

    ShardRowFilter(StateStore store, ShardRange range) {
        this.pool = store.getPool();
        this.range = range;
        this.stagingMemory = new NativePoolMemory(store.getAllocator());
        this.stagingPool = new ValuePool(stagingMemory);
    }

    /** Returns the pool into which the columns of a block must be decoded. */
    ValuePool getStagingPool() {
        return stagingPool;
    }

    /** {@code batch} has the block's columns, and {@code reader} is positioned after them. */
    void scanBlock(RowBlock.Kind kind, Partitioning partitioning, Batch batch, ByteReader reader) {
        ValueSequence sequence = getSequence(kind);
        List<SharedCell> cells = sequence.readCells(reader);
        if (!cells.isEmpty()) {
            BitSet ownRows = findOwnRows(partitioning, batch, sequence, cells);
            cells.stream()
                    .filter(cell -> ownRows.get(cell.row()))
                    .forEach(cell -> sequence.markValue(cell.valueNumber()));
        }
    }

    /** Takes the arguments of {@link #scanBlock}, and leaves the shard's rows in {@code batch}, with handles of the store's pool. */
    void filterBlock(RowBlock.Kind kind, Partitioning partitioning, Batch batch, ByteReader reader) {
        ValueSequence sequence = getSequence(kind);
        List<SharedCell> cells = sequence.readCells(reader);
        BitSet ownRows = findOwnRows(partitioning, batch, sequence, cells);
        for (long[] words : batch.getColumns()) {
            ownRows.stream().forEach(row -> words[row] = importWord(words[row]));
        }
        for (SharedCell cell : cells) {
            if (ownRows.get(cell.row())) {
                batch.getColumn(cell.column())[cell.row()] = sequence.getHandle(cell.valueNumber());
            }
        }
        batch.clear();
        ownRows.stream().forEach(row -> batch.appendRow(batch, row, 1));
    }

    /** Call it in both passes where the table or the checkpoint of the blocks changes. */
    void finishSequences() {
        sequences.values().forEach(ValueSequence::finishSequence);
    }

    void finishPart() {
        importedHandles.clear();
        stagingPool.sweep();
    }

    void finishScan() {
        sequences.values().forEach(ValueSequence::finishScan);
    }

    /** The instance must not be used afterward. */
    void freeMemory() {
        importedHandles.trim();
        stagingPool.detachMemory();
        stagingMemory.freeAll();
    }

    private ValueSequence getSequence(RowBlock.Kind kind) {
        return sequences.computeIfAbsent(kind, _ -> new ValueSequence());
    }

    private long importWord(long word) {
        return Words.isHandle(word)
                ? importedHandles.computeIfAbsent(word, (long handle) -> pool.importWord(handle, stagingPool))
                : word;
    }

    private BitSet findOwnRows(Partitioning partitioning, Batch batch, ValueSequence sequence, List<SharedCell> cells) {
        long[] rowHashes = new long[batch.getRowCount()];
        long[] cellHashes = new long[rowHashes.length];
        Arrays.fill(rowHashes, Hashing.SEED);
        for (int column : partitioning.columns()) {
            Arrays.setAll(cellHashes, row -> stagingPool.hash(batch.getWord(column, row)));
            for (SharedCell cell : cells) {
                if (cell.column() == column) {
                    cellHashes[cell.row()] = sequence.getHash(cell.valueNumber());
                }
            }
            Arrays.setAll(rowHashes, row -> Hashing.combine(rowHashes[row], cellHashes[row]));
        }
        BitSet ownRows = new BitSet(rowHashes.length);
        for (int row = 0; row < rowHashes.length; row++) {
            if (range.contains(rowHashes[row])) {
                ownRows.set(row);
            }
        }
        return ownRows;
    }
}
