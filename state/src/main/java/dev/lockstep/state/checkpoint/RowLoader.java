package dev.lockstep.state.checkpoint;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowBlock;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.run.HashRange;
import dev.lockstep.state.run.Run;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Applies the row parts of one source shard to the tables of one target shard. */
final class RowLoader {
    static final ShardRange ONLY_PASS = new ShardRange(0, 1);

    private static final int INDEX_WORDS_PER_ROW = 2;

    /** The rows of one shard's pass take one part in this many of the memory budget. */
    private static final int PASS_DIVISOR = 64;

    private static final long MIN_PASS_BYTES = 4 << 20;
    private static final int MAX_PASS_COUNT = 32;

    private final StateStore store;
    private final ValuePool pool;
    private final ShardRange range;
    private final int sourceShardCount;
    private final boolean isRescaled;
    private final BlockCodec codec = new BlockCodec();
    private final Map<String, Table> loadedTables = new HashMap<>();
    private final Map<Integer, Batch> batchByWidth = new HashMap<>();
    private final Set<String> reservedTables = new HashSet<>();
    private int[] rows = new int[0];

    RowLoader(StateStore store, ShardRange range, CheckpointManifest source, boolean isFirstSource) {
        this.store = store;
        this.pool = store.getPool();
        this.range = range;
        this.sourceShardCount = source.range().count();
        this.isRescaled = !source.range().equals(range);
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
        if (isRescaled && entry.layout().partitioning().kind() == Partitioning.Kind.HASHED) {
            List<Run> ownRuns = runs.listRuns().stream()
                    .map(run -> run.selectHashes(sourceRange.getHashes(), range.getHashes()))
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
        if (store.hasFreeMemory(wordCount * Long.BYTES)) {
            entries.forEach(this::openRowTable);
        }
    }

    /** Returns whether the target takes any rows of a table from this source. */
    boolean isLoaded(Table entry) {
        return loadedTables.containsKey(entry.name());
    }

    /**
     * Returns how often to read a table's chain, each time for a share of its groups. Linking a row touches the others of its group, which
     * beyond the memory budget would be a random read and write unless they were loaded recently.
     */
    int countPasses(Table entry) {
        long sizeBytes =
                (long) scaleRowCount(entry, entry.rowCount()) * entry.layout().getWidth() * Long.BYTES;
        long passBytes =
                Math.max(MIN_PASS_BYTES, store.getAllocator().getBudget().getLimitBytes() / PASS_DIVISOR);
        boolean fitsMemory = reservedTables.contains(entry.name());
        return fitsMemory || entry.layout().groupWidth() <= 0
                ? 1
                : Math.clamp(Math.ceilDiv(sizeBytes, passBytes), 1, MAX_PASS_COUNT);
    }

    /** Loads the rows of a part whose group hash is in {@code pass}. */
    void loadPart(ByteReader reader, long partTimestamp, ShardRange pass) {
        store.rebalanceMemory();
        while (reader.hasRemaining()) {
            Table entry = loadedTables.get(reader.readString());
            RowBlock block = RowBlock.readFrom(reader);
            if (entry == null || partTimestamp < entry.fullTimestamp()) {
                continue;
            }
            if (entry.isDeltaTable()) {
                loadDeltaBlock(entry, block);
            } else {
                loadRowBlock(entry, block, partTimestamp == entry.fullTimestamp(), pass);
            }
        }
    }

    private void loadDeltaBlock(Table entry, RowBlock block) {
        DeltaTable table = store.openDeltaTable(entry.name(), entry.layout());
        table.reserveRows(scaleRowCount(entry, entry.storedRowCount()));
        Batch batch = decodeBlock(block, entry.layout());
        table.appendRows(batch.getColumns(), batch.getRowCount());
    }

    private void loadRowBlock(Table entry, RowBlock block, boolean isFull, ShardRange pass) {
        RowTable table = openRowTable(entry);
        Batch batch = decodeBlock(block, entry.layout());
        if (!pass.equals(ONLY_PASS)) {
            // The partitioning hash starts from another seed, and covers only this shard's range.
            long[] groupWords = batch.getColumn(0);
            keepRows(batch, row -> pass.contains(Hashing.combine(0, pool.hash(groupWords[row]))));
        }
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
            table.reserveRows(scaleRowCount(entry, entry.rowCount()), scaleRowCount(entry, entry.groupCount()));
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
        ByteReader reader = new ByteReader(block.bytes());
        for (long[] words : batch.getColumns()) {
            codec.decodeColumn(reader, words, 0, block.rowCount(), pool);
        }
        batch.setRowCount(block.rowCount());
        if (isRescaled && layout.partitioning().kind() == Partitioning.Kind.HASHED) {
            HashRange hashes = range.getHashes();
            keepRows(batch, row -> hashes.containsRow(batch.getColumns(), row, layout.partitioning(), pool));
        }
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
            for (int index = 0; isAdditive && index < batch.getRowCount(); index++) {
                words[index] = Math.addExact(words[index], table.get(rows[index], column));
            }
            table.loadColumn(rows, batch.getRowCount(), column, words);
        }
    }

    private static void keepRows(Batch batch, IntPredicate isKept) {
        int rowCount = batch.getRowCount();
        batch.clear();
        for (int index = 0; index < rowCount; index++) {
            if (isKept.test(index)) {
                batch.appendRow(batch, index, 1);
            }
        }
    }
}
