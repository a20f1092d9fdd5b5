package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.RowTable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The left side of a join that stores nothing, because its rows are a function of a base table's rows with the join key. */
final class TableSide implements StoredSide {
    private final RowTable table;
    private final int[] tableColumns;
    private final Scratch scratch;
    private UnaryOperator<Batch> rowMapper = UnaryOperator.identity();

    /** The left input scans the stored columns {@code tableColumns}. */
    TableSide(RowTable table, int[] tableColumns, Scratch scratch) {
        this.table = table;
        this.tableColumns = tableColumns;
        this.scratch = scratch;
    }

    /** Sets the function that turns each scanned row into a left row. */
    void setRowMapper(UnaryOperator<Batch> newRowMapper) {
        rowMapper = newRowMapper;
    }

    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {}

    @Override
    public void forEachPair(Batch probes, int[] keyColumns, PairConsumer consumer) {
        Batch probeKeys = Batches.projectColumns(probes, keyColumns);
        int[] rowIds = scratch.allocateIndexes();
        int[] probeIndexes = scratch.allocateIndexes();
        table.findAll(probeKeys.getColumns(), probeKeys.getRowCount(), rowIds);
        int count = 0;
        for (int probe = 0; probe < probeKeys.getRowCount(); probe++) {
            if (rowIds[probe] != RowTable.ABSENT) {
                rowIds[count] = rowIds[probe];
                probeIndexes[count++] = probe;
            }
        }
        if (count > 0) {
            Batch storedRows = scratch.allocateBatch(table.getLayout().getWidth());
            table.readRows(rowIds, count, storedRows);
            consumer.acceptPairs(
                    rowMapper.apply(Batches.projectColumns(storedRows, tableColumns)), rowIds, probeIndexes);
        }
    }
}
