package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.VectorFunction;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Finds the rows of a keyed table that a predicate selects, in the order of their storage, which differs between replicas. */
public final class PredicateScan {
    private static final int CHUNK_ROW_COUNT = Math.min(512, Scratch.CHUNK_ROWS);

    /** A smaller scan does not repay its scratch arrays. */
    private static final int MIN_VECTORIZED_ROW_COUNT = 4096;

    /** See {@link RowTable#scanColumns}. */
    interface RowSource {
        int scanColumns(int fromRow, int[] rows, int[] columns, long[][] targets);
    }

    private PredicateScan() {}

    /**
     * Passes the id of each row for which {@code predicate} is true or fails to {@code visitor}, which may change or delete that row.
     * Stops and returns false as soon as the visitor does.
     */
    public static boolean visitMatches(KeyedTable table, Expression predicate, IntPredicate visitor) {
        int[] candidates = table.findCandidates(predicate);
        if (candidates != null) {
            return visitCandidates(table, predicate, candidates, visitor);
        }
        Prescan prescan = table.prescans.findScan(predicate);
        return visitMatches(
                table,
                predicate,
                prescan == null
                        ? table.getRows()::scanColumns
                        : (fromRow, rows, columns, targets) ->
                                prescan.scanColumns(table.getRows(), fromRow, rows, columns, targets),
                visitor);
    }

    static boolean visitMatches(KeyedTable table, Expression predicate, RowSource source, IntPredicate visitor) {
        RowTable rows = table.getRows();
        int[] tableColumns =
                Expressions.getReferencedColumns(predicate).stream().toArray();
        int[] storedColumns =
                Arrays.stream(tableColumns).map(table::getStoredColumn).toArray();
        long[][] targets = new long[tableColumns.length][CHUNK_ROW_COUNT];
        long[] unusedColumn = new long[CHUNK_ROW_COUNT];
        long[][] columns = new long[table.getDefinition().columns().size()][];
        Arrays.fill(columns, unusedColumn);
        for (int index = 0; index < targets.length; index++) {
            columns[tableColumns[index]] = targets[index];
        }
        int[] rowIds = new int[CHUNK_ROW_COUNT];
        VectorFunction function = rows.getRowCount() < MIN_VECTORIZED_ROW_COUNT
                ? null
                : VectorFunction.tryCreate(predicate, table.getPool());
        Scratch scratch = new Scratch();
        long mark = scratch.getMark();
        try (RowSelector selector = new RowSelector(predicate, rows.getRowCount(), table.getPool())) {
            for (int fromRow = 0, count; (count = source.scanColumns(fromRow, rowIds, storedColumns, targets)) > 0; ) {
                fromRow = rowIds[count - 1] + 1;
                Batch chunk = new Batch(columns, unusedColumn, count);
                scratch.release(mark);
                long[] results = function == null ? null : function.tryEvaluate(chunk, scratch);
                boolean continues;
                if (results != null && Handles.areInline(results, 0, count)) {
                    continues = visitTrueRows(results, count, rowIds, visitor);
                } else {
                    selector.selectRows(chunk);
                    continues = visitSelection(selector.getMatches(), rowIds, visitor)
                            && visitSelection(selector.getErrors(), rowIds, visitor);
                }
                if (!continues) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean visitCandidates(
            KeyedTable table, Expression predicate, int[] candidates, IntPredicate visitor) {
        Batch rows = new Batch(table.getDefinition().columns().size());
        try (RowSelector selector = new RowSelector(predicate, candidates.length, table.getPool())) {
            for (int from = 0; from < candidates.length; from += CHUNK_ROW_COUNT) {
                int[] rowIds =
                        Arrays.copyOfRange(candidates, from, Math.min(candidates.length, from + CHUNK_ROW_COUNT));
                rows.clear();
                table.getRows().readRows(rowIds, rowIds.length, rows);
                selector.selectRows(table.toTableOrder(rows));
                if (!visitSelection(selector.getMatches(), rowIds, visitor)
                        || !visitSelection(selector.getErrors(), rowIds, visitor)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean visitTrueRows(long[] results, int count, int[] rowIds, IntPredicate visitor) {
        for (int index = 0; index < count; index++) {
            if (results[index] == Words.TRUE && !visitor.test(rowIds[index])) {
                return false;
            }
        }
        return true;
    }

    private static boolean visitSelection(Batch selection, int[] rowIds, IntPredicate visitor) {
        for (int index = 0; index < selection.getRowCount(); index++) {
            if (!visitor.test(rowIds[(int) selection.getWeight(index)])) {
                return false;
            }
        }
        return true;
    }
}
