package dev.lockstep.state.checkpoint;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Applies the row parts of one source shard to the tables of one target shard. */
final class RowLoader {
    private final ValuePool pool;
    private final ShardRange range;
    private final boolean isRescaled;
    private final ColumnCodec codec = new ColumnCodec();
    private final Map<String, Target> targets = new HashMap<>();
    private final Map<Integer, Batch> batchByWidth = new HashMap<>();

    private record Target(BiConsumer<ByteReader, Boolean> blockLoader, long fullTimestamp) {}

    RowLoader(StateStore store, ShardRange range, CheckpointManifest source, boolean isFirstSource) {
        this.pool = store.getPool();
        this.range = range;
        this.isRescaled = !source.range().equals(range);
        for (CheckpointManifest.Table entry : source.tables()) {
            BiConsumer<ByteReader, Boolean> blockLoader =
                    openTable(store, entry, source.range().count());
            boolean isLoaded = switch (entry.layout().partitioning().kind()) {
                case HASHED -> true;
                case REPLICATED -> isFirstSource;
                case LOCAL -> range.contains(source.range().scatter(0));
            };
            if (isLoaded) {
                targets.put(entry.name(), new Target(blockLoader, entry.fullTimestamp()));
            }
        }
    }

    void loadPart(ByteReader reader, long partTimestamp) {
        while (reader.hasRemaining()) {
            Target target = targets.get(reader.readString());
            boolean isRemoval = reader.readBoolean();
            ByteReader block = reader.readSlice(reader.readVarintAsInt());
            if (target != null && partTimestamp >= target.fullTimestamp()) {
                target.blockLoader().accept(block, isRemoval);
            }
        }
    }

    private BiConsumer<ByteReader, Boolean> openTable(
            StateStore store, CheckpointManifest.Table entry, int sourceShardCount) {
        int expectedRowCount =
                (int) Math.min(Integer.MAX_VALUE, (long) entry.rowCount() * sourceShardCount / range.count());
        if (!entry.isDeltaTable()) {
            RowTable table = store.openTable(entry.name(), entry.layout());
            table.reserveRows(expectedRowCount);
            return (block, isRemoval) -> loadRows(decodeBlock(block, entry.layout(), isRemoval), table, isRemoval);
        }
        DeltaTable table = store.openDeltaTable(entry.name(), entry.layout());
        table.reserveRows(expectedRowCount);
        return (block, isRemoval) -> {
            Batch batch = decodeBlock(block, entry.layout(), isRemoval);
            table.appendRows(batch.getColumns(), batch.getRowCount());
        };
    }

    private Batch decodeBlock(ByteReader block, TableLayout layout, boolean isRemoval) {
        Batch batch = batchByWidth.computeIfAbsent(isRemoval ? layout.keyWidth() : layout.getWidth(), Batch::new);
        batch.clear();
        codec.decodeBatch(block, batch, pool);
        if (isRescaled && layout.partitioning().kind() == Partitioning.Kind.HASHED) {
            keepOwnRows(batch, layout.partitioning());
        }
        return batch;
    }

    private static void loadRows(Batch batch, RowTable table, boolean isRemoval) {
        int[] rows = new int[batch.getRowCount()];
        if (isRemoval) {
            table.findAll(batch.getColumns(), rows.length, rows);
            // Replicas may differ in rows that stand for nothing, so the other's checkpoint may lack a removed key.
            int[] presentRows =
                    Arrays.stream(rows).filter(row -> row != RowTable.ABSENT).toArray();
            table.removeAll(presentRows, presentRows.length);
        } else {
            table.findOrInsertAll(batch.getColumns(), rows.length, rows);
            setValues(table, rows, batch);
        }
    }

    private static void setValues(RowTable table, int[] rows, Batch batch) {
        TableLayout layout = table.getLayout();
        boolean isAdditive = layout.partitioning().kind() == Partitioning.Kind.LOCAL;
        for (int column = layout.keyWidth(); column < layout.getWidth(); column++) {
            long[] words = batch.getColumn(column);
            for (int index = 0; index < rows.length; index++) {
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
                hash = Hashing.combine(hash, pool.hash(batch.getWord(column, index)));
            }
            if (range.contains(hash)) {
                batch.appendRow(batch, index, 1);
            }
        }
    }
}
