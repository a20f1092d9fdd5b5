package dev.lockstep.dataflow.join;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UniqueTable;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A join whose right side has at most one row per key. Every kind is then bilinear, because a left row has no match
 * exactly when left - (left ⋈ right) contains it. So chunks are processed as they arrive: dOut = dLeft ⋈ right for a left
 * chunk, and left ⋈ dRight for a right one.
 *
 * <p>Invariant: whenever a left chunk arrives, the right table equals the sum of the right chunks joined so far. A base
 * table keeps it by passing each chunk to its joins, the latest in the plan first, before any other consumer. The join's
 * own table keeps it by consolidating the right input and applying it last.
 */
public final class LookupJoin extends JoinOperator {
    private final StoredSide left;
    /** The pending left input if it has a unique key, because it is then stored in place and must be consolidated. */
    private final @Nullable RowAccumulator leftDelta;

    private final RowTable right;
    /** For each right column, the right table's column. */
    private final int[] rightTableColumns;
    /** The right columns that the residual or the output refers to. */
    private final int[] neededRightColumns;
    /** The right side and its pending input, unless it is a base table. */
    private final @Nullable OwnRight ownRight;

    private record OwnRight(UniqueTable rows, RowAccumulator delta) {}

    private LookupJoin(
            OperatorContext context,
            Operator.Join join,
            RowTable right,
            int[] rightTableColumns,
            @Nullable OwnRight ownRight) {
        super(context, join);
        StreamShape shape = context.getInputShape(0);
        StoredSide thresholdSide = ThresholdSide.tryCreate(context, join);
        this.left = thresholdSide != null ? thresholdSide : createLeftSide(shape);
        this.leftDelta = shape.uniqueKey() == null ? null : context.createAccumulator(leftCount, 0);
        this.right = right;
        this.rightTableColumns = rightTableColumns;
        this.ownRight = ownRight;
        BitSet residualColumns = Expressions.getReferencedColumns(join.residual());
        this.neededRightColumns = IntStream.range(0, rightCount)
                .filter(column -> residualColumns.get(leftCount + column)
                        || join.outputColumns().contains(leftCount + column))
                .toArray();
    }

    private StoredSide createLeftSide(StreamShape shape) {
        return shape.uniqueKey() == null
                ? new AppendedSide(context, "left", shape, leftKeys)
                : new IndexedSide(new Arrangement(context, "left", shape, leftKeys, false), scratch);
    }

    /** Creates a join that probes a base table, whose column {@code tableColumns[i]} is the right column i. */
    public static LookupJoin createOnTable(
            OperatorContext context, Operator.Join join, RowTable table, int[] tableColumns) {
        return new LookupJoin(context, join, table, tableColumns, null);
    }

    public static LookupJoin createWithOwnTable(OperatorContext context, Operator.Join join) {
        StreamShape shape = context.getInputShape(1);
        UniqueTable rows =
                new UniqueTable(context, "right", shape, Ints.toArray(join.rightKeys()), UnaryOperator.identity());
        OwnRight ownRight = new OwnRight(rows, context.createAccumulator(shape.valueCount(), 0));
        return new LookupJoin(context, join, rows.getTable(), rows.listTableColumns(), ownRight);
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        if (inputIndex == LEFT_INPUT && leftDelta != null) {
            leftDelta.addRows(context.removeErrorRows(rows, leftKeys));
        } else if (inputIndex == LEFT_INPUT) {
            joinLeftChunk(context.removeErrorRows(rows, leftKeys));
        } else if (ownRight == null) {
            joinRightChunk(rows);
        } else {
            ownRight.delta().addRows(context.removeErrorRows(rows, rightKeys));
        }
    }

    @Override
    protected void flush() {
        if (leftDelta != null && !leftDelta.isEmpty()) {
            leftDelta.drain(this::joinLeftChunk);
        }
        if (ownRight != null && !ownRight.delta().isEmpty()) {
            ownRight.delta().drain(chunk -> {
                ownRight.rows().addRows(chunk);
                joinRightChunk(chunk);
            });
        }
    }

    private void joinLeftChunk(Batch rows) {
        int count = rows.getRowCount();
        left.addRows(rows, null);
        int[] rightRows = scratch.allocateIndexes();
        right.findAll(Batches.projectColumns(rows, leftKeys).getColumns(), count, rightRows);
        int[] matches = scratch.allocateIndexes();
        int matchCount = 0;
        for (int row = 0; row < count; row++) {
            matches[matchCount] = row;
            matchCount += rightRows[row] == RowTable.ABSENT ? 0 : 1;
        }
        Batch pairs = createPairs(rows, readRightColumns(rightRows, count));
        matchCount = selectMatches(pairs, matches, matchCount);
        if (kind != JoinKind.ANTI) {
            emitPairs(pairs, matches, matchCount);
        }
        if (matchCount < count && (kind == JoinKind.ANTI || kind == JoinKind.LEFT)) {
            emitUnmatched(rows, matches, matchCount);
        }
    }

    private long[][] readRightColumns(int[] rightRows, int count) {
        long[][] columns = scratch.allocateColumns(rightCount);
        for (int column : neededRightColumns) {
            long[] words = columns[column];
            int tableColumn = rightTableColumns[column];
            for (int row = 0; row < count; row++) {
                words[row] = rightRows[row] == RowTable.ABSENT ? Words.NULL : right.get(rightRows[row], tableColumn);
            }
        }
        return columns;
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

    private void joinRightChunk(Batch rows) {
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
