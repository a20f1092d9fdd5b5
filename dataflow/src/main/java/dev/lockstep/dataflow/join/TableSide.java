package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.RowTable;

/** The left side of a join on a base table's primary key. It stores nothing, and reads the table. */
final class TableSide extends DerivedSide {
    private final RowTable table;
    private final int[] tableColumns;
    private final Scratch scratch;

    /** The left input scans the stored columns {@code tableColumns}. */
    TableSide(RowTable table, int[] tableColumns, Scratch scratch) {
        this.table = table;
        this.tableColumns = tableColumns;
        this.scratch = scratch;
    }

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
            consumer.acceptPairs(toLeftRows(Batches.projectColumns(storedRows, tableColumns)), rowIds, probeIndexes);
        }
    }
}
