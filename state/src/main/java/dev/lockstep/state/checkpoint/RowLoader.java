package dev.lockstep.state.checkpoint;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowBlock;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.SharedValues;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.memory.NativePoolMemory;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the row parts of one source shard to the tables of one target shard. */
final class RowLoader {
    private static final int INDEX_WORDS_PER_ROW = 2;

    private final StateStore store;
    private final ValuePool pool;
    private final ShardRange range;
    private final int sourceShardCount;
    private final boolean isRescaled;
    private final boolean containsSource;
    private final NativePoolMemory stagingMemory;

    /** Holds the values of blocks with other shards' rows. Freeing them in the store's pool would leave its pages partly used. */
    private final ValuePool stagingPool;

    /** By a handle of {@link #stagingPool}, that of {@link #pool}. It lasts for one part, during which neither is swept. */
    private final Long2LongOpenHashMap importedHandles = new Long2LongOpenHashMap();

    private final ColumnCodec codec = new ColumnCodec();
    private final Map<String, Table> loadedTables = new HashMap<>();
    private final Map<Integer, Batch> batchByWidth = new HashMap<>();
    private final Set<String> reservedTables = new HashSet<>();
    private final Map<RowBlock.Kind, SharedValues> sharedValues = new EnumMap<>(RowBlock.Kind.class);

    /** The table and the checkpoint of {@link #sharedValues}. The blocks of such a pair are consecutive. */
    private String valueTable = "";

    private long valueTimestamp;
    private int[] rows = new int[0];

    RowLoader(StateStore store, ShardRange range, CheckpointManifest source, boolean isFirstSource) {
        this.store = store;
        this.pool = store.getPool();
        this.range = range;
        this.sourceShardCount = source.range().count();
        this.isRescaled = !source.range().equals(range);
        this.containsSource = range.containsRange(source.range());
        this.stagingMemory = new NativePoolMemory(store.getAllocator());
        this.stagingPool = new ValuePool(stagingMemory);
        for (Table entry : source.tables()) {
            if (entry.isDeltaTable()) {
                store.openDeltaTable(entry.name(), entry.layout());
            } else {
                store.openTable(entry.name(), entry.layout());
            }
            boolean isLoaded = switch (entry.layout().partitioning().kind()) {
                case HASHED -> true;
                case REPLICATED -> isFirstSource;
                case LOCAL -> range.contains(source.range().scatter(0));
            };
            if (isLoaded) {
                loadedTables.put(entry.name(), entry);
            }
        }
        if (isFirstSource) {
            reserveTables(source.tables().stream()
                    .filter(entry -> !entry.isDeltaTable())
                    .toList());
        }
    }

    /** Lets other threads fault all memory in while the parts load. Beyond the budget, a table waits for its first block. */
    private void reserveTables(List<Table> entries) {
        long wordCount = entries.stream()
                .mapToLong(entry -> (long) scaleRowCount(entry, entry.rowCount())
                        * (entry.layout().getWidth() + INDEX_WORDS_PER_ROW))
                .sum();
        if (store.hasMemoryRoom(wordCount * Long.BYTES)) {
            entries.forEach(this::openRowTable);
        }
    }

    /** Returns whether the target takes any rows of a table from this source. */
    boolean isLoaded(Table entry) {
        return loadedTables.containsKey(entry.name());
    }

    void loadPart(ByteReader reader, long partTimestamp) {
        store.rebalanceMemory();
        while (reader.hasRemaining()) {
            Table entry = loadedTables.get(reader.readString());
            RowBlock block = RowBlock.readFrom(reader);
            if (entry == null || partTimestamp < entry.fullTimestamp()) {
                continue;
            }
            if (!entry.name().equals(valueTable) || partTimestamp != valueTimestamp) {
                releaseValues();
                valueTable = entry.name();
                valueTimestamp = partTimestamp;
            }
            if (entry.isDeltaTable()) {
                loadDeltaBlock(entry, block);
            } else {
                loadRowBlock(entry, block, partTimestamp == entry.fullTimestamp());
            }
        }
        importedHandles.clear();
        stagingPool.sweep();
    }

    /** Call it after the last part. */
    void finishLoad() {
        releaseValues();
        importedHandles.trim();
        stagingPool.detachMemory();
        stagingMemory.freeAll();
    }

    private void releaseValues() {
        sharedValues.values().forEach(SharedValues::clear);
        sharedValues.clear();
    }

    private void loadDeltaBlock(Table entry, RowBlock block) {
        DeltaTable table = store.openDeltaTable(entry.name(), entry.layout());
        table.reserveRows(scaleRowCount(entry, entry.storedRowCount()));
        Batch batch = decodeBlock(block, entry.layout());
        table.appendRows(batch.getColumns(), batch.getRowCount());
    }

    private void loadRowBlock(Table entry, RowBlock block, boolean isFull) {
        RowTable table = openRowTable(entry);
        Batch batch = decodeBlock(block, entry.layout());
        if (rows.length < batch.getRowCount()) {
            rows = new int[2 * batch.getRowCount()];
        }
        switch (block.kind()) {
            case REMOVED_KEYS -> removeRows(table, batch);
            case PATCHES -> {
                findPatchedRows(table, batch);
                setValues(table, batch, block);
            }
            case ROWS -> {
                if (isFull && !isRescaled) {
                    table.loadRows(batch.getColumns(), batch.getRowCount());
                } else {
                    table.findOrInsertAll(batch.getColumns(), batch.getRowCount(), rows);
                    setValues(table, batch, block);
                }
            }
        }
    }

    private RowTable openRowTable(Table entry) {
        RowTable table = store.openTable(entry.name(), entry.layout());
        if (reservedTables.add(entry.name())) {
            table.reserveRows(scaleRowCount(entry, entry.rowCount()));
        }
        return table;
    }

    private int scaleRowCount(Table entry, long sourceRowCount) {
        boolean isHashed = entry.layout().partitioning().kind() == Partitioning.Kind.HASHED
                && !entry.layout().partitioning().columns().isEmpty();
        return (int) Math.min(
                Integer.MAX_VALUE, isHashed ? sourceRowCount * sourceShardCount / range.count() : sourceRowCount);
    }

    private Batch decodeBlock(RowBlock block, TableLayout layout) {
        int width = block.kind().listColumns(layout, block.columnMask()).length;
        Batch batch = batchByWidth.computeIfAbsent(width, Batch::new);
        batch.ensureCapacity(block.rowCount());
        boolean hasForeignRows = !containsSource && layout.partitioning().kind() == Partitioning.Kind.HASHED;
        ValuePool blockPool = hasForeignRows ? stagingPool : pool;
        ByteReader reader = new ByteReader(block.bytes());
        for (long[] words : batch.getColumns()) {
            codec.decode(reader, words, 0, block.rowCount(), blockPool);
        }
        sharedValues
                .computeIfAbsent(block.kind(), _ -> new SharedValues(store, blockPool))
                .restoreValues(reader, batch.getColumns());
        batch.setRowCount(block.rowCount());
        if (hasForeignRows) {
            keepOwnRows(batch, layout.partitioning());
            importValues(batch);
        }
        return batch;
    }

    private void importValues(Batch batch) {
        for (long[] words : batch.getColumns()) {
            for (int row = 0; row < batch.getRowCount(); row++) {
                if (Words.isHandle(words[row])) {
                    words[row] = importedHandles.computeIfAbsent(
                            words[row], (long handle) -> pool.importWord(handle, stagingPool));
                }
            }
        }
    }

    /** A key is absent if its row was inserted after the base, or if only the writer's replica had it. */
    private void removeRows(RowTable table, Batch keys) {
        table.findAll(keys.getColumns(), keys.getRowCount(), rows);
        IntSet presentRows = new IntLinkedOpenHashSet(rows, 0, keys.getRowCount());
        presentRows.remove(RowTable.ABSENT);
        table.removeAll(presentRows.toIntArray(), presentRows.size());
    }

    private void findPatchedRows(RowTable table, Batch patches) {
        table.findAll(patches.getColumns(), patches.getRowCount(), rows);
        for (int index = 0; index < patches.getRowCount(); index++) {
            if (rows[index] == RowTable.ABSENT) {
                throw LockstepException.format(
                        ErrorCode.DATA_CORRUPTED, "a checkpoint updates an absent row of table=%s", table.getName());
            }
        }
    }

    private void setValues(RowTable table, Batch batch, RowBlock block) {
        TableLayout layout = table.getLayout();
        int[] columns = block.kind().listColumns(layout, block.columnMask());
        boolean isAdditive = layout.partitioning().kind() == Partitioning.Kind.LOCAL;
        for (int position = layout.keyWidth(); position < columns.length; position++) {
            int column = columns[position];
            long[] words = batch.getColumn(position);
            for (int index = 0; index < batch.getRowCount(); index++) {
                long addend = isAdditive ? table.get(rows[index], column) : 0;
                table.set(rows[index], column, Math.addExact(words[index], addend));
            }
        }
    }

    private void keepOwnRows(Batch batch, Partitioning partitioning) {
        int rowCount = batch.getRowCount();
        batch.clear();
        for (int index = 0; index < rowCount; index++) {
            long hash = Hashing.SEED;
            for (int column : partitioning.columns()) {
                hash = Hashing.combine(hash, stagingPool.hash(batch.getWord(column, index)));
            }
            if (range.contains(hash)) {
                batch.appendRow(batch, index, 1);
            }
        }
    }
}
