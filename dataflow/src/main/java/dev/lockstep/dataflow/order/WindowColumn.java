package dev.lockstep.dataflow.order;

import com.google.common.primitives.Ints;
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
    private final int[] arguments;
    private final FrameBounds bounds;
    private final ValuePool pool;
    /** The literal second argument of LAG, LEAD and NTH_VALUE. */
    private final int distance;

    /** @param columns the stored columns, which include the call's arguments and frame bounds */
    WindowColumn(WindowCall call, List<Expression> columns, ValuePool pool) {
        this.call = call;
        this.pool = pool;
        arguments = call.arguments().stream().mapToInt(columns::indexOf).toArray();
        WindowFrame frame = call.frame();
        bounds = new FrameBounds(
                frame,
                findBoundColumn(frame.start(), columns),
                findBoundColumn(frame.end(), columns),
                frame.hasCalendarOffset());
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
                        : Math.min(index, rows.findFirstIndex(row -> bounds.findEnd(rows, row) >= index));
        };
    }

    /** Returns an exclusive upper bound of the rows whose result depends on a change of {@code changedRow} from {@code startIndex} up to {@code index}. */
    int findAffectedEnd(SortedPartition rows, long[] changedRow, int startIndex, int index) {
        return switch (call.function()) {
            case ROW_NUMBER, RANK, DENSE_RANK -> rows.getSize();
            case LEAD -> index;
            case LAG -> Math.min(rows.getSize(), index + distance);
            default ->
                keepsFirstValue(startIndex)
                        ? index
                        : Ints.max(
                                index,
                                rows.findFirstIndex(row -> bounds.findStart(rows, row) > index),
                                bounds.findMovedFramesEnd(rows, changedRow));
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

    /** Returns a function from row index to result, to be called with consecutive indexes that start at {@code from}. */
    IntToLongFunction createEvaluator(SortedPartition rows, int from) {
        return switch (call.function()) {
            case ROW_NUMBER -> row -> row + 1L;
            case RANK -> row -> rows.findPeerStart(row) + 1L;
            case DENSE_RANK -> createDenseRank(rows, from);
            case LAG -> row -> getOffsetValue(rows, row, row - distance);
            case LEAD -> row -> getOffsetValue(rows, row, row + distance);
            case FIRST_VALUE -> row -> getFrameValue(rows, row, bounds.findStart(rows, row));
            case LAST_VALUE -> row -> getFrameValue(rows, row, bounds.findEnd(rows, row) - 1);
            case NTH_VALUE -> row -> getFrameValue(rows, row, bounds.findStart(rows, row) + distance - 1);
            case STRING_AGG -> row -> concatenateFrame(rows, row);
            case COUNT, SUM, MIN, MAX -> createAggregate(rows, from);
        };
    }

    private IntToLongFunction createDenseRank(SortedPartition rows, int from) {
        SortedPartition.Prefix prefix = findPrefix(rows, from);
        long groupCount = prefix.count()
                + IntStream.range(prefix.length(), from)
                        .filter(rows::isFirstPeer)
                        .count();
        rows.getPrefixes().put(this, new SortedPartition.Prefix(from, 0, groupCount));
        long[] rank = {groupCount};
        return row -> rows.isFirstPeer(row) ? ++rank[0] : rank[0];
    }

    private IntToLongFunction createAggregate(SortedPartition rows, int from) {
        FrameAggregate aggregate = new FrameAggregate(call, arguments.length == 0 ? -1 : arguments[0], rows, pool);
        if (bounds.startsAtFirstRow()) {
            int length = Math.min(from, bounds.findEnd(rows, from));
            aggregate.restorePrefix(findPrefix(rows, length));
            aggregate.slideTo(0, length);
            rows.getPrefixes().compute(this, (column, _) -> aggregate.savePrefix());
        }
        return row -> aggregate.slideTo(bounds.findStart(rows, row), bounds.findEnd(rows, row));
    }

    private SortedPartition.Prefix findPrefix(SortedPartition rows, int maxLength) {
        SortedPartition.Prefix prefix = rows.getPrefixes().get(this);
        return prefix != null && prefix.length() <= maxLength ? prefix : new SortedPartition.Prefix(0, 0, 0);
    }

    private long getOffsetValue(SortedPartition rows, int row, int sourceRow) {
        return sourceRow >= 0 && sourceRow < rows.getSize()
                ? rows.getRow(sourceRow)[arguments[0]]
                : rows.getRow(row)[arguments[2]];
    }

    private long getFrameValue(SortedPartition rows, int row, int sourceRow) {
        boolean isInFrame = sourceRow >= bounds.findStart(rows, row) && sourceRow < bounds.findEnd(rows, row);
        return isInFrame ? rows.getRow(sourceRow)[arguments[0]] : Words.NULL;
    }

    private long concatenateFrame(SortedPartition rows, int row) {
        TextConcatenation text = new TextConcatenation(pool);
        for (int index = bounds.findStart(rows, row), end = bounds.findEnd(rows, row); index < end; index++) {
            text.append(rows.getRow(index)[arguments[0]], rows.getRow(index)[arguments[1]]);
        }
        return text.toWord();
    }
}
