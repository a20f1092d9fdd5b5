package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A join whose right side has at most one row per key. Every kind is then bilinear, because a left row has no match
 * exactly when left - (left ⋈ right) contains it. So chunks are processed as they arrive: dOut = dLeft ⋈ right for a left
 * chunk, and left ⋈ dRight for a right one.
 *
 * <p>Invariant: whenever a left chunk arrives, the right table equals the sum of the right chunks joined so far. A base
 * table and an {@link IndexOperator} keep it by passing each chunk to their joins, the latest in the plan first, before any
 * other consumer.
 */
public sealed class LookupJoin extends JoinOperator permits ReplicatedJoin {
    private final StoredSide left;
    /** The pending left input if it has a unique key, because it is then stored in place and must be consolidated. */
    private final @Nullable RowAccumulator leftDelta;

    /** The right columns that a predicate or the output refers to. */
    final int[] neededRightColumns;

    /** Whether this is an inner join whose residual refers to no left column. */
    private final boolean filtersRightRows;

    private @Nullable StoredRows right;
    private @Nullable StreamOperator leftScan;

    /** A table in which column i of a stream is the column {@code columns[i]}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record StoredRows(RowTable table, int[] columns) {}

    /**
     * @param leftTable the scanned base table if the join extends one, otherwise null
     * @param rightTable the base table that the join probes, or null if {@link #connectInputs} supplies an index
     */
    public LookupJoin(
            PhysicalPlan plan,
            OperatorContext context,
            Operator.Join join,
            @Nullable StoredRows leftTable,
            @Nullable StoredRows rightTable) {
        super(context, join);
        StreamShape shape = context.getInputShape(0);
        this.left = leftTable != null
                ? new TableSide(leftTable.table(), leftTable.columns(), scratch)
                : createLeftSide(plan, join, shape);
        this.leftDelta =
                left instanceof DerivedSide || shape.uniqueKey() == null ? null : context.createAccumulator(shape);
        this.right = rightTable;
        BitSet predicateColumns = Expressions.getReferencedColumns(join.residual());
        this.filtersRightRows = kind == JoinKind.INNER && predicateColumns.nextSetBit(0) >= leftCount;
        join.comparisons().forEach(comparison -> predicateColumns.or(Expressions.getReferencedColumns(comparison)));
        this.neededRightColumns = IntStream.range(0, rightCount)
                .filter(column -> predicateColumns.get(leftCount + column)
                        || join.outputColumns().contains(leftCount + column))
                .toArray();
    }

    private StoredSide createLeftSide(PhysicalPlan plan, Operator.Join join, StreamShape shape) {
        if (!join.comparisons().isEmpty() || isThresholdJoin(join)) {
            return createSide(new Arrangement(context, "left", shape.withoutUniqueKey(), leftKeys, false), true);
        }
        if (AggregateSide.isApplicable(plan, context.getInput(0), join.leftKeys())) {
            return new AggregateSide(scratch);
        }
        return shape.uniqueKey() == null
                ? new AppendedSide(new AppendedRows(context, "left", shape, leftKeys), scratch)
                : new IndexedSide(new Arrangement(context, "left", shape, leftKeys, false), scratch);
    }

    /** Recognizes the joins whose left side release 0.1.0 stored as it is stored for comparisons, which its plans do not list. */
    private boolean isThresholdJoin(Operator.Join join) {
        return !kind.hasRightColumns()
                && join.rightAccess() == Operator.RightAccess.UNIQUE
                && Expressions.listOrientations(join.residual()).stream()
                        .anyMatch(call -> call.function().isOrderComparison()
                                && Expressions.getReferencedColumns(
                                                        call.arguments().getFirst())
                                                .length()
                                        <= leftCount
                                && Expressions.getReferencedColumns(
                                                        call.arguments().getLast())
                                                .nextSetBit(0)
                                        >= leftCount);
    }

    /**
     * Binds the join to the operators that feed it, which change when a backfill ends.
     *
     * @param leftSource the left input's own input if it is a combine, otherwise the left input
     */
    public void connectInputs(List<StreamOperator> inputs, StreamOperator leftSource) {
        if (left instanceof DerivedSide derived) {
            derived.connect(inputs.getFirst(), leftSource);
        }
        leftScan = left instanceof TableSide ? leftSource : null;
        if (inputs.getLast() instanceof IndexOperator index) {
            right = new StoredRows(index.getRows().getTable(), index.getRows().listTableColumns());
        }
    }

    /** Makes the scan of a {@link TableSide} emit its deferred rows, which the table has already. Call it before the index changes. */
    final void prepareForRightInput() {
        if (leftScan != null) {
            leftScan.finishInput();
        }
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        if (inputIndex == LEFT_INPUT && leftDelta != null) {
            leftDelta.addRows(passErrorKeys(rows));
        } else if (inputIndex == LEFT_INPUT) {
            joinLeftChunk(passErrorKeys(rows));
        } else {
            joinRightChunk(rows, left);
        }
    }

    @Override
    protected void flush() {
        if (leftDelta != null && !leftDelta.isEmpty()) {
            leftDelta.drain(this::joinLeftChunk);
        }
    }

    private void joinLeftChunk(Batch rows) {
        left.addRows(rows, null);
        long[][] rightColumns = scratch.allocateColumns(rightCount);
        int[] matches = scratch.allocateIndexes();
        int matchCount = readRightRows(requireNonNull(right), neededRightColumns, rows, rightColumns, matches);
        emitLeftRows(rows, rightColumns, matches, matchCount, areLeftRowsEmittedAsUnmatched());
    }

    /** Returns whether each left row of an outer or anti join has been emitted without a match before it arrives. */
    boolean areLeftRowsEmittedAsUnmatched() {
        return false;
    }

    /** Emits the output of left rows, of which {@code candidates[0..count)} have a right row with their key. */
    final void emitLeftRows(
            Batch rows, long[][] rightColumns, int[] candidates, int count, boolean areEmittedAsUnmatched) {
        Batch pairs = createPairs(rows, rightColumns);
        int matchCount = selectMatches(pairs, candidates, count);
        if (kind != JoinKind.ANTI) {
            emitPairs(pairs, candidates, matchCount);
        }
        if (!kind.keepsUnmatchedRows()) {
            return;
        }
        if (areEmittedAsUnmatched) {
            long[] factors = scratch.allocateColumn();
            Arrays.fill(factors, 0, rows.getRowCount(), -1);
            emitPairs(padRows(multiplyRows(rows, factors)), candidates, matchCount);
        } else if (matchCount < rows.getRowCount()) {
            emitPairs(padRows(rows), listUnmatchedRows(rows, candidates, matchCount), rows.getRowCount() - matchCount);
        }
    }

    /** Fills the right {@code columns} from {@code stored}, with NULL for no match; lists the left rows that match, and returns their number. */
    final int readRightRows(StoredRows stored, int[] columns, Batch rows, long[][] rightColumns, int[] matches) {
        int count = rows.getRowCount();
        int[] tableColumns = new int[columns.length];
        long[][] targets = new long[tableColumns.length][];
        for (int index = 0; index < targets.length; index++) {
            tableColumns[index] = stored.columns()[columns[index]];
            targets[index] = rightColumns[columns[index]];
        }
        int[] rightRows = scratch.allocateIndexes();
        long[][] keys = Batches.projectColumns(rows, leftKeys).getColumns();
        int absentCount = stored.table().findAndRead(keys, count, rightRows, tableColumns, targets);
        if (absentCount == 0) {
            Scratch.listAllRows(matches, count);
            return count;
        }
        int[] absentRows = scratch.allocateIndexes();
        for (int row = 0, matchCount = 0; row < count; row++) {
            matches[matchCount] = row;
            absentRows[row - matchCount] = row;
            matchCount += ~rightRows[row] >>> (Integer.SIZE - 1);
        }
        for (long[] words : targets) {
            for (int index = 0; index < absentCount; index++) {
                words[absentRows[index]] = Words.NULL;
            }
        }
        return count - absentCount;
    }

    /** Returns a scratch array of the row indexes that are not among {@code matches[0..matchCount)}. */
    final int[] listUnmatchedRows(Batch rows, int[] matches, int matchCount) {
        int[] unmatched = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            int matchIndex = row - count;
            if (matchIndex == matchCount || matches[matchIndex] != row) {
                unmatched[count++] = row;
            }
        }
        return unmatched;
    }

    /** Drops the right rows that cannot match and the updates of unused columns, because finding their left rows is costly. */
    private Batch selectVisibleChanges(Batch rows) {
        int count = rows.getRowCount();
        long[][] columns = new long[leftCount + rightCount][];
        Arrays.fill(columns, NULLS);
        for (int column : Ints.concat(rightKeys, neededRightColumns)) {
            columns[leftCount + column] = rows.getColumn(column);
        }
        Batch visible = new Batch(Arrays.copyOfRange(columns, leftCount, columns.length), rows.getWeights(), count);
        if (filtersRightRows) {
            int[] matches = selectAll(count);
            int matchCount = selectMatches(new Batch(columns, rows.getWeights(), count), matches, count);
            visible = scratch.selectRows(visible, matches, matchCount);
        }
        return visible.isEmpty() ? visible : Updates.dropUnchanged(visible, scratch);
    }

    /** Joins a chunk of the right delta with the left rows in {@code side}. */
    final void joinRightChunk(Batch changes, StoredSide side) {
        Batch rows = selectVisibleChanges(changes);
        if (rows.isEmpty()) {
            return;
        }
        side.forEachAffectedPair(rows, rightKeys, (leftChunk, _, rightIndexes) -> {
            int count = leftChunk.getRowCount();
            Batch rightChunk = scratch.gatherRows(rows, rightIndexes, 0, count);
            Batch products = multiplyRows(leftChunk, rightChunk.getWeights());
            emitLeftRows(products, rightChunk.getColumns(), selectAll(count), count, true);
        });
    }
}
