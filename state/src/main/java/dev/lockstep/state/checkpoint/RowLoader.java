package dev.lockstep.state.checkpoint;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowBlock;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.SharedValues;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.run.Run;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Applies the row parts of one source shard to the tables of one target shard. */
final class RowLoader {
    private static final int INDEX_WORDS_PER_ROW = 2;

    private final StateStore store;
    private final ValuePool pool;
    private final ShardRange range;
    private final int sourceShardCount;
    private final boolean isRescaled;
    private final boolean containsSource;
    private final ShardRowFilter filter;
    private final BlockCodec codec = new BlockCodec();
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
        this.filter = new ShardRowFilter(store, range);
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
            RunSet runs = entry.runs();
            if (isLoaded && runs != null) {
                restoreRuns(entry, runs, source.range());
            } else if (isLoaded) {
                loadedTables.put(entry.name(), entry);
            }
        }
        if (isFirstSource) {
            reserveTables(source.tables().stream()
                    .filter(entry -> !entry.isDeltaTable())
                    .toList());
        }
    }

    private void restoreRuns(Table entry, RunSet runs, ShardRange sourceRange) {
        DeltaTable table = store.openDeltaTable(entry.name(), entry.layout());
        if (!containsSource && entry.layout().partitioning().kind() == Partitioning.Kind.HASHED) {
            List<Run> ownRuns = runs.listRuns().stream()
                    .map(run -> run.selectHashes(entry.layout(), sourceRange.getHashes(), range.getHashes()))
                    .filter(run -> !run.parts().isEmpty())
                    .toList();
            table.restoreRuns(new RunSet(ownRuns, List.of()));
        } else {
            table.restoreRuns(runs);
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

    /** Returns whether a table also has other shards' rows, so that its parts must be scanned before any part is loaded. */
    boolean hasForeignRows(Table entry) {
        return !containsSource
                && isLoaded(entry)
                && entry.layout().partitioning().kind() == Partitioning.Kind.HASHED;
    }

    /** Call it in the order in which the parts are loaded. */
    void scanPart(ByteReader partReader, long partTimestamp) {
        readBlocks(partReader, partTimestamp, (entry, block) -> {
            if (hasForeignRows(entry)) {
                ByteReader reader = new ByteReader(block.bytes());
                Batch batch = decodeColumns(entry, block, reader, filter.getStagingPool());
                filter.scanBlock(block.kind(), entry.layout().partitioning(), batch, reader);
            }
        });
    }

    void finishScan() {
        filter.finishScan();
    }

    void loadPart(ByteReader partReader, long partTimestamp) {
        readBlocks(partReader, partTimestamp, (entry, block) -> {
            if (entry.isDeltaTable()) {
                loadDeltaBlock(entry, block);
            } else {
                loadRowBlock(entry, block, partTimestamp == entry.fullTimestamp());
            }
        });
    }

    /** Call it after the last part. */
    void finishLoad() {
        releaseValues();
        filter.freeMemory();
    }

    private void readBlocks(ByteReader reader, long partTimestamp, BiConsumer<Table, RowBlock> consumer) {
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
            consumer.accept(entry, block);
        }
        filter.finishPart();
    }

    private void releaseValues() {
        sharedValues.values().forEach(SharedValues::clear);
        filter.finishSequences();
    }

    private void loadDeltaBlock(Table entry, RowBlock block) {
        DeltaTable table = store.openDeltaTable(entry.name(), entry.layout());
        table.reserveRows(scaleRowCount(entry, entry.storedRowCount()));
        Batch batch = decodeBlock(entry, block);
        table.appendRows(batch.getColumns(), batch.getRowCount());
    }

    private void loadRowBlock(Table entry, RowBlock block, boolean isFull) {
        RowTable table = openRowTable(entry);
        Batch batch = decodeBlock(entry, block);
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

    private Batch decodeBlock(Table entry, RowBlock block) {
        ByteReader reader = new ByteReader(block.bytes());
        Batch batch = decodeColumns(entry, block, reader, hasForeignRows(entry) ? filter.getStagingPool() : pool);
        if (hasForeignRows(entry)) {
            filter.filterBlock(block.kind(), entry.layout().partitioning(), batch, reader);
        } else {
            sharedValues
                    .computeIfAbsent(block.kind(), _ -> new SharedValues(store))
                    .restoreValues(reader, batch.getColumns());
        }
        return batch;
    }

    private Batch decodeColumns(Table entry, RowBlock block, ByteReader reader, ValuePool targetPool) {
        int width = block.kind().listColumns(entry.layout(), block.columnMask()).length;
        Batch batch = batchByWidth.computeIfAbsent(width, Batch::new);
        batch.ensureCapacity(block.rowCount());
        for (long[] words : batch.getColumns()) {
            codec.decodeColumn(reader, words, 0, block.rowCount(), targetPool);
        }
        batch.setRowCount(block.rowCount());
        return batch;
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
}
