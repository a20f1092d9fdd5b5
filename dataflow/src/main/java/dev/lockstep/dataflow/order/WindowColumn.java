package dev.lockstep.dataflow.order;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** One window function: which rows a change can affect, and its results for a range of rows. */
final class WindowColumn {
    private final WindowCall call;
    private final int functionIndex;
    private final int[] arguments;
    private final FrameBounds bounds;
    private final ValuePool pool;
    /** The literal second argument of LAG, LEAD and NTH_VALUE. */
    private final int distance;

    /** @param columns the stored columns, which include the call's arguments and frame bounds */
    WindowColumn(WindowCall call, int functionIndex, List<Expression> columns, ValuePool pool) {
        this.call = call;
        this.functionIndex = functionIndex;
        this.pool = pool;
        arguments = call.arguments().stream().mapToInt(columns::indexOf).toArray();
        WindowFrame frame = call.frame();
        bounds = new FrameBounds(frame, findBoundColumn(frame.start(), columns), findBoundColumn(frame.end(), columns));
        distance = arguments.length > 1
                        && call.arguments().get(1) instanceof Expression.Literal(Long value, DataType _)
                        && call.function() != WindowFunction.STRING_AGG
                ? Math.clamp(value, 0, PartitionOperator.MAX_EXPANDED_ROWS + 1)
                : 0;
    }

    private static int findBoundColumn(WindowFrame.Bound bound, List<Expression> columns) {
        return bound instanceof WindowFrame.SortValue(Expression value) ? columns.indexOf(value) : -1;
    }

    /** Returns the stored columns that hold frame bounds. */
    IntStream listBoundColumns() {
        return IntStream.of(bounds.startColumn(), bounds.endColumn()).filter(column -> column >= 0);
    }

    /** Returns a lower bound of the rows whose result depends on an insertion or deletion at {@code index}. */
    int findFirstAffected(SortedPartition rows, int index) {
        return switch (call.function()) {
            case ROW_NUMBER, RANK, DENSE_RANK, LAG -> index;
            case LEAD -> Math.max(0, index - distance);
            default ->
                keepsFirstValue(index)
                        ? index
                        : Math.min(index, rows.findFirstIndex(index, row -> bounds.findEnd(rows, row) >= index));
        };
    }

    /**
     * Returns an exclusive upper bound of the rows whose result depends on a change from {@code startIndex} up to {@code index}. For
     * a {@linkplain #isCumulative cumulative} function it is one only if the result of the last of those rows stays the same.
     */
    int findAffectedEnd(SortedPartition rows, int startIndex, int index) {
        if (index == rows.getSize() || keepsFirstValue(startIndex)) {
            return index;
        }
        return switch (call.function()) {
            case ROW_NUMBER -> index + 1;
            case RANK, DENSE_RANK -> rows.findPeerEnd(index) + 1;
            case LEAD -> index;
            case LAG -> index + distance;
            default ->
                isCumulative()
                        ? Math.max(index, rows.findFirstIndex(index, row -> bounds.findEnd(rows, row) > index)) + 1
                        : Math.max(index, rows.findFirstIndex(index, row -> bounds.findStart(rows, row) > index));
        };
    }

    /** Returns whether a result that is no error is all that later rows need of the earlier ones. A sum of doubles is rounded. */
    boolean isCumulative() {
        return switch (call.function()) {
            case ROW_NUMBER, RANK, DENSE_RANK -> true;
            case COUNT, MIN, MAX -> bounds.startsAtFirstRow();
            case SUM -> bounds.startsAtFirstRow() && !call.type().isFloatingPoint();
            default -> false;
        };
    }

    /** Returns whether the result is the partition's first value for every row, and a change at {@code index} keeps it. */
    private boolean keepsFirstValue(int index) {
        WindowFrame.Bound end = call.frame().end();
        return call.function() == WindowFunction.FIRST_VALUE
                && index > 0
                && bounds.startsAtFirstRow()
                && (end instanceof WindowFrame.Unbounded
                        || (end instanceof WindowFrame.Offset(long offset) && offset >= 0));
    }

    /** Returns a function from row index to result, to be called with consecutive indexes from {@code from} up to {@code to}. */
    IntToLongFunction createEvaluator(SortedPartition rows, int from, int to) {
        return switch (call.function()) {
            case ROW_NUMBER -> row -> row + 1L;
            case RANK -> createRank(rows, from);
            case DENSE_RANK -> createDenseRank(rows, from);
            case LAG -> row -> getOffsetValue(rows, row, row - distance);
            case LEAD -> row -> getOffsetValue(rows, row, row + distance);
            case FIRST_VALUE -> row -> getFrameValue(rows, row, bounds.findStart(rows, row));
            case LAST_VALUE -> row -> getFrameValue(rows, row, bounds.findEnd(rows, row) - 1);
            case NTH_VALUE -> row -> getFrameValue(rows, row, bounds.findStart(rows, row) + distance - 1);
            case STRING_AGG -> row -> concatenateFrame(rows, row);
            case COUNT, SUM, MIN, MAX -> createAggregate(rows, to);
        };
    }

    private static IntToLongFunction createRank(SortedPartition rows, int from) {
        long[] rank = {rows.findPeerStart(from) + 1L};
        return row -> {
            rank[0] = rows.isFirstPeer(row) ? row + 1L : rank[0];
            return rank[0];
        };
    }

    private IntToLongFunction createDenseRank(SortedPartition rows, int from) {
        long[] rank = {from == 0 ? 0 : rows.getResult(from - 1, functionIndex)};
        return row -> rows.isFirstPeer(row) ? ++rank[0] : rank[0];
    }

    private IntToLongFunction createAggregate(SortedPartition rows, int to) {
        FrameAggregate aggregate = new FrameAggregate(
                call,
                functionIndex,
                arguments.length == 0 ? -1 : arguments[0],
                bounds.findStart(rows, to - 1),
                rows,
                pool);
        return row -> aggregate.slideTo(bounds.findStart(rows, row), bounds.findEnd(rows, row));
    }

    private long getOffsetValue(SortedPartition rows, int row, int sourceRow) {
        return sourceRow >= 0 && sourceRow < rows.getSize()
                ? rows.getWord(sourceRow, arguments[0])
                : rows.getWord(row, arguments[2]);
    }

    private long getFrameValue(SortedPartition rows, int row, int sourceRow) {
        boolean isInFrame = sourceRow >= bounds.findStart(rows, row) && sourceRow < bounds.findEnd(rows, row);
        return isInFrame ? rows.getWord(sourceRow, arguments[0]) : Words.NULL;
    }

    private long concatenateFrame(SortedPartition rows, int row) {
        TextConcatenation text = new TextConcatenation(pool);
        for (int index = bounds.findStart(rows, row), end = bounds.findEnd(rows, row); index < end; index++) {
            text.append(rows.getWord(index, arguments[0]), rows.getWord(index, arguments[1]));
        }
        return text.toWord();
    }
}
