package dev.lockstep.dataflow.sink;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the consolidated deltas of a family of views, and stores their rows unless an aggregate's state serves the
 * reads. An aggregate emits each group once, so if the views show all of its keys the deltas need no consolidation.
 */
public final class SinkOperator extends StreamOperator implements ViewMapper.Receiver {
    private final Operator.Sink sink;
    private final ViewMapper mapper;

    private final int routeCount;
    private final DeltaWriter writer;
    private final List<ViewRows> storedViews = new ArrayList<>(0);
    private final int[] viewColumns;
    private final int[] storedColumns;
    /** The stored columns followed by the route index, or null if the input is consolidated. */
    private final @Nullable RowAccumulator pendingRows;

    private boolean isPublishing;
    private @Nullable Consumer<Batch> collector;
    private final Map<Integer, Consumer<Batch>> observersByRoute = new HashMap<>(0);

    /** @param storesRows whether the views are read later, which the result of an ad hoc query is not */
    public SinkOperator(OperatorContext context, Operator.Sink sink, DeltaCodec codec, boolean storesRows) {
        super(context);
        this.sink = sink;

        routeCount = sink.routes().size();
        writer = new DeltaWriter(Ints.toArray(getViewIds()), codec, pool, scratch);

        List<Expression> columns = new ArrayList<>(sink.expressions());
        if (storesRows && !sink.readsInputState()) {
            Distribution distribution = addDistributionColumns(context.getInput(0), columns);
            StreamShape shape = new StreamShape(
                    columns.size(), 0, distribution, sink.uniqueKey().isEmpty() ? null : sink.uniqueKey());
            for (Operator.Route route : sink.routes()) {
                storedViews.add(new ViewRows(context, route.viewId(), shape));
            }
        }
        mapper = new ViewMapper(context, sink, columns);
        viewColumns = Batches.listRange(0, sink.expressions().size());
        storedColumns = Batches.listRange(0, columns.size());
        pendingRows = isInputConsolidated() ? null : context.createAccumulator(columns.size() + 1, 0);
        if (pendingRows != null && !sink.uniqueKey().isEmpty()) {
            pendingRows.expectUpdates(Ints.concat(Ints.toArray(sink.uniqueKey()), new int[] {columns.size()}));
        }
    }

    /** A restore into another shard count places a row by the input's distribution, whose columns are therefore stored. */
    private static Distribution addDistributionColumns(PhysicalNode input, List<Expression> columns) {
        List<Integer> positions = new ArrayList<>();
        for (int column : input.distribution().columns()) {
            if (findReference(columns, column) < 0) {
                columns.add(new Expression.ColumnReference(
                        column, input.valueTypes().get(column)));
            }
            positions.add(findReference(columns, column));
        }
        return new Distribution(input.distribution().hashed(), positions);
    }

    private static int findReference(List<Expression> expressions, int inputColumn) {
        return Iterables.indexOf(
                expressions,
                expression -> expression instanceof Expression.ColumnReference column && column.index() == inputColumn);
    }

    private boolean isInputConsolidated() {
        PhysicalNode input = context.getInput(0);
        return input.operator() instanceof Operator.Aggregate
                && IntStream.range(0, context.getInputKeyCount())
                        .allMatch(key ->
                                sink.routeColumns().contains(key) || findReference(sink.expressions(), key) >= 0);
    }

    public List<Integer> getViewIds() {
        return Lists.transform(sink.routes(), Operator.Route::viewId);
    }

    public boolean isPublishing() {
        return isPublishing;
    }

    /** Makes the sink output deltas, which it does not while it is backfilled. */
    public void startPublishing() {
        isPublishing = true;
    }

    /** Passes each chunk of the consolidated delta to {@code newCollector}, without encoding it. */
    public void setCollector(Consumer<Batch> newCollector) {
        collector = newCollector;
    }

    /** Makes one of the views readable; {@code input} is the operator that feeds this sink. */
    public void registerView(ShardReader reader, int viewId, StreamOperator input) {
        reader.setView(viewId, createSource(getViewIds().indexOf(viewId), input));
    }

    /** Appends the timestamp's nonempty deltas. */
    public void takeDeltas(List<ViewDelta> deltas) {
        writer.takeDeltas(hasFailed() ? new ArrayList<>() : deltas);
    }

    /** Passes each chunk of one view's consolidated delta to {@code observer}, or to none if that is null. */
    void setObserver(int route, @Nullable Consumer<Batch> observer) {
        observersByRoute.compute(route, (_, _) -> observer);
    }

    ViewSource createSource(int route, StreamOperator input) {
        if (!sink.readsInputState()) {
            return storedViews.get(route).createSource();
        }
        AggregateOperator aggregate = (AggregateOperator) input;
        aggregate.enableVersioning();
        return new ViewSource(
                aggregate.getTable(),
                listKeyPrefix(sink.routes().get(route)),
                new AggregateViewReader(aggregate, mapper, route, viewColumns.length, scratch));
    }

    private List<Expression> listKeyPrefix(Operator.Route route) {
        List<Expression> prefix = new ArrayList<>();
        for (int key = 0; key < context.getInputKeyCount(); key++) {
            int viewColumn = findReference(sink.expressions(), key);
            if (sink.routeColumns().contains(key)) {
                prefix.add(route.values().get(sink.routeColumns().indexOf(key)));
            } else if (viewColumn >= 0) {
                prefix.add(new Expression.ColumnReference(
                        viewColumn, sink.expressions().get(viewColumn).type()));
            } else {
                break;
            }
        }
        return prefix;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        mapper.mapRows(rows, this);
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        UpdateBatch routed = mapper.mapUpdates(updates, this);
        if (routed.isEmpty()) {
            return;
        }
        if (pendingRows == null) {
            publishUpdates(routed.dropUnchanged(scratch));
        } else {
            pendingRows.addUpdates(routed);
        }
    }

    @Override
    public void acceptRows(Batch routedRows) {
        if (pendingRows == null) {
            publishRows(Updates.dropUnchanged(routedRows, scratch));
        } else {
            pendingRows.addRows(routedRows);
        }
    }

    @Override
    public void acceptError(int route, long errorWord, long weight) {
        context.addViewError(sink.routes().get(route).viewId(), errorWord, weight);
    }

    @Override
    protected void flush() {
        if (pendingRows != null && !pendingRows.isEmpty()) {
            pendingRows.drain(this::publishUpdates, this::publishRows);
        }
    }

    /** Stores and encodes a chunk of the consolidated delta, whose last column is the route index. */
    private void publishRows(Batch routedRows) {
        int[] ends = new int[routeCount];
        int[] sortedRows = sortByRoute(routedRows, ends);
        for (int route = 0, from = 0; route < storedViews.size(); from = ends[route++]) {
            if (from < ends[route]) {
                long mark = scratch.getMark();
                Batch storedRows = Batches.projectColumns(routedRows, storedColumns);
                storedViews.get(route).addRows(scratch.gatherRows(storedRows, sortedRows, from, ends[route] - from));
                scratch.release(mark);
            }
        }
        if (!observersByRoute.isEmpty()) {
            notifyObservers(routedRows, sortedRows, ends);
        }
        if (collector != null) {
            collector.accept(Batches.projectColumns(routedRows, viewColumns));
        } else if (isPublishing) {
            writer.addRows(Batches.projectColumns(routedRows, viewColumns), sortedRows, ends);
        }
    }

    /** Like {@link #publishRows}, for updates whose route is unchanged. */
    private void publishUpdates(UpdateBatch routed) {
        if (collector != null || !observersByRoute.isEmpty()) {
            routed.forEachChunk(scratch, this::publishRows);
            return;
        }
        int[] ends = new int[routeCount];
        int[] order = sortByRoute(routed.getNewRows(), ends);
        UpdateBatch unsorted = routed.projectColumns(storedColumns);
        UpdateBatch sorted = routeCount == 1 ? unsorted : unsorted.gatherUpdates(order, routed.count(), scratch);
        for (int route = 0, from = 0; route < storedViews.size(); from = ends[route++]) {
            if (from < ends[route]) {
                long mark = scratch.getMark();
                storedViews.get(route).addUpdates(sorted.sliceUpdates(from, ends[route], scratch));
                scratch.release(mark);
            }
        }
        if (isPublishing) {
            writer.addUpdates(sorted.projectColumns(viewColumns), ends);
        }
    }

    private void notifyObservers(Batch routedRows, int[] sortedRows, int[] ends) {
        observersByRoute.forEach((route, observer) -> {
            int from = route == 0 ? 0 : ends[route - 1];
            if (from < ends[route]) {
                long mark = scratch.getMark();
                observer.accept(scratch.gatherRows(
                        Batches.projectColumns(routedRows, viewColumns), sortedRows, from, ends[route] - from));
                scratch.release(mark);
            }
        });
    }

    /** Returns the row indexes ordered by route, and sets {@code ends} to the end of each route's. */
    private int[] sortByRoute(Batch routedRows, int[] ends) {
        int count = routedRows.getRowCount();
        int[] sortedRows = scratch.allocateIndexes();
        if (ends.length == 1) {
            Scratch.listAllRows(sortedRows, count);
            ends[0] = count;
            return sortedRows;
        }
        int[] routes = scratch.allocateIndexes();
        long[] routeColumn = routedRows.getColumn(storedColumns.length);
        for (int row = 0; row < count; row++) {
            routes[row] = (int) routeColumn[row];
        }
        CountingSort.sortIndexes(routes, count, ends, sortedRows);
        return sortedRows;
    }
}
