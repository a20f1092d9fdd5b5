package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RepeatedKeys;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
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
public final class LookupJoin extends JoinOperator {
    /** A larger right side has few left rows for each of its own, and rarely changes one twice in a chunk. */
    private static final int MAX_DIMENSION_ROW_COUNT = 1 << 16;

    private final StoredSide left;
    /** The pending left input if it has a unique key, because it is then stored in place and must be consolidated. */
    private final @Nullable RowAccumulator leftDelta;

    /** The right columns that a predicate or the output refers to. */
    private final int[] neededRightColumns;

    /** Whether this is an inner join whose residual refers to right columns only. */
    private final boolean filtersRightRows;

    private @Nullable StoredRows right;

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

    /** Recognizes the joins whose left side is stored as for comparisons, which plans up to build 2bbc5462 do not list. */
    private boolean isThresholdJoin(Operator.Join join) {
        return !kind.hasRightColumns()
                && join.rightAccess() == Operator.RightAccess.UNIQUE
                && Expressions.listOrientations(join.residual()).stream().anyMatch(this::comparesLeftWithRight);
    }

    private boolean comparesLeftWithRight(Expression.Call comparison) {
        List<Expression> operands = comparison.arguments();
        return comparison.function().isOrderComparison()
                && Expressions.getReferencedColumns(operands.getFirst()).length() <= leftCount
                && Expressions.getReferencedColumns(operands.getLast()).nextSetBit(0) >= leftCount;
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
        if (inputs.getLast() instanceof IndexOperator index) {
            right = new StoredRows(index.getRows().getTable(), index.getRows().listTableColumns());
        }
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        if (inputIndex == LEFT_INPUT && leftDelta != null) {
            leftDelta.addRows(passErrorKeys(rows));
        } else if (inputIndex == LEFT_INPUT) {
            joinLeftChunk(passErrorKeys(rows));
        } else {
            joinRightDelta(selectVisibleChanges(groupRowsByKey(rows)));
        }
    }

    /** Without predicates, an update's unchanged key is looked up once. */
    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch input) {
        if (inputIndex != LEFT_INPUT || input.containsError(leftKeys)) {
            super.acceptUpdates(inputIndex, input);
        } else if (leftDelta != null) {
            leftDelta.addUpdates(input);
        } else if (left instanceof DerivedSide) {
            joinLeftUpdates(input);
        } else {
            super.acceptUpdates(inputIndex, input);
        }
    }

    private void joinLeftUpdates(UpdateBatch input) {
        Consumer<UpdateBatch> rowJoiner = chunk -> chunk.forEachChunk(scratch, this::joinLeftChunk);
        if (kind == JoinKind.ANTI || hasResidual() || emitsComparisons()) {
            rowJoiner.accept(input);
            return;
        }
        UpdateBatch updates = input.removeKeyChanges(leftKeys, scratch, rowJoiner);
        left.addUpdates(updates, scratch);
        long[][] rightColumns = scratch.allocateColumns(rightCount);
        int[] matches = scratch.allocateIndexes();
        int matchCount = readRightRows(updates.getNewRows(), rightColumns, matches);
        boolean keepsAll = kind == JoinKind.LEFT;
        emitPairUpdates(
                updates.appendColumns(rightColumns),
                keepsAll ? selectAll(updates.count()) : matches,
                keepsAll ? updates.count() : matchCount);
    }

    /** Makes the changes of each key of a small table adjacent, so that several updates of one row cancel into one fan-out. */
    private Batch groupRowsByKey(Batch rows) {
        int count = rows.getRowCount();
        if (count <= 2 || requireNonNull(right).table().getRowCount() > MAX_DIMENSION_ROW_COUNT) {
            return rows;
        }
        try (RepeatedKeys keys =
                new RepeatedKeys(Batches.projectColumns(rows.getColumns(), rightKeys), count, scratch)) {
            int[] sortedRows = scratch.allocateIndexes();
            CountingSort.sortIndexes(keys.numberKeys(), count, new int[keys.getKeyCount()], sortedRows);
            return scratch.gatherRows(rows, sortedRows, 0, count);
        }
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

    @Override
    protected void flush() {
        if (leftDelta != null && !leftDelta.isEmpty()) {
            leftDelta.drain(this::joinLeftUpdates, this::joinLeftChunk);
        }
    }

    private void joinLeftChunk(Batch rows) {
        int count = rows.getRowCount();
        left.addRows(rows, null);
        long[][] rightColumns = scratch.allocateColumns(rightCount);
        int[] matches = scratch.allocateIndexes();
        int matchCount = readRightRows(rows, rightColumns, matches);
        Batch pairs = createPairs(rows, rightColumns);

        matchCount = selectMatches(pairs, matches, matchCount);
        if (kind != JoinKind.ANTI) {
            emitPairs(pairs, matches, matchCount);
        }
        if (matchCount < count && (kind == JoinKind.ANTI || kind == JoinKind.LEFT)) {
            emitUnmatched(rows, matches, matchCount);
        }
    }

    /** Fills the needed right columns, with NULL for no match; lists the left rows that match, and returns their number. */
    private int readRightRows(Batch rows, long[][] rightColumns, int[] matches) {
        StoredRows stored = requireNonNull(right);
        int count = rows.getRowCount();
        int[] tableColumns = new int[neededRightColumns.length];
        long[][] targets = new long[tableColumns.length][];
        for (int index = 0; index < targets.length; index++) {
            tableColumns[index] = stored.columns()[neededRightColumns[index]];
            targets[index] = rightColumns[neededRightColumns[index]];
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

    private void emitUnmatched(Batch rows, int[] matches, int matchCount) {
        int[] unmatched = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            int matchIndex = row - count;
            if (matchIndex == matchCount || matches[matchIndex] != row) {
                unmatched[count++] = row;
            }
        }
        emitPairs(padRows(rows), unmatched, count);
    }

    /** If the left rows have weight 1 and every pair matches, a right update reads each of them once and yields updates. */
    private void joinRightDelta(Batch rows) {
        if (!emitsPairs()
                || hasResidual()
                || emitsComparisons()
                || measureCount > 0
                || context.getInputShape(0).uniqueKey() == null) {
            joinRightChunk(rows);
            return;
        }
        UpdateBatch updates = UpdateBatch.extractUpdates(rows, scratch, this::joinRightChunk)
                .removeKeyChanges(rightKeys, scratch, moved -> moved.forEachChunk(scratch, this::joinRightChunk));
        if (updates.isEmpty()) {
            return;
        }
        left.forEachPair(updates.getNewRows(), rightKeys, (leftChunk, _, rightIndexes) -> {
            int count = leftChunk.getRowCount();
            UpdateBatch rightChunk = updates.gatherUpdates(rightIndexes, count, scratch);
            emitPairUpdates(
                    new UpdateBatch(
                            createPairs(leftChunk, rightChunk.oldColumns()).getColumns(),
                            createPairs(leftChunk, rightChunk.newColumns()).getColumns(),
                            count),
                    selectAll(count),
                    count);
        });
    }

    private void joinRightChunk(Batch rows) {
        if (rows.isEmpty()) {
            return;
        }
        left.forEachAffectedPair(rows, rightKeys, (leftChunk, _, rightIndexes) -> {
            int count = leftChunk.getRowCount();
            Batch rightChunk = scratch.gatherRows(rows, rightIndexes, 0, count);
            long[] factors = rightChunk.getWeights();
            Batch pairs = createPairs(multiplyRows(leftChunk, factors), rightChunk.getColumns());
            int[] matches = selectAll(count);
            int matchCount = selectMatches(pairs, matches, count);
            if (kind != JoinKind.ANTI) {
                emitPairs(pairs, matches, matchCount);
            }
            if (kind == JoinKind.ANTI || kind == JoinKind.LEFT) {
                for (int index = 0; index < count; index++) {
                    factors[index] = -factors[index];
                }
                emitPairs(padRows(multiplyRows(leftChunk, factors)), matches, matchCount);
            }
        });
    }
}
