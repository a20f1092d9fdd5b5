package dev.lockstep.dataflow;

import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.graph.Graph;
import dev.lockstep.dataflow.graph.OperatorFactory;
import dev.lockstep.dataflow.graph.ViewErrors;
import dev.lockstep.dataflow.operator.CombineOperator;
import dev.lockstep.dataflow.operator.ConstantOperator;
import dev.lockstep.dataflow.operator.FilterOperator;
import dev.lockstep.dataflow.operator.ProjectOperator;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.AccumulatingOperator;
import dev.lockstep.dataflow.runtime.ErrorCounts;
import dev.lockstep.dataflow.runtime.FailureListener;
import dev.lockstep.dataflow.runtime.OperatorTimer;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Evaluates an ad hoc query once, with the operators that maintain views: the caller supplies the rows of each {@link
 * Operator.Input} and then takes the result. One thread owns an executor and its pool, and must not sweep the pool until
 * it has read the result.
 */
public final class QueryExecutor implements AutoCloseable {
    /** Every row on the heap passes through a buffer. With copies, and arrays that double, it takes this multiple. */
    private static final int HEAP_BYTES_PER_BUFFER_BYTE = 2;

    private static final long MIN_SWEEP_BYTES = 2 << 20;

    private final ShardContext context;
    private final Graph graph;
    private final Batch result;
    private long sweepThresholdBytes = MIN_SWEEP_BYTES;
    private final Map<Integer, StreamOperator> inputs = new HashMap<>();

    /**
     * Prepares a plan that has one sink and reads no base table.
     *
     * @param timestamp the value of {@code now()}
     */
    public QueryExecutor(PhysicalPlan plan, long timestamp, ValuePool pool) {
        StateStore store = new StateStore(pool, MemoryBudget.createUnlimited());
        store.beginStep(timestamp);
        context = new ShardContext(
                0,
                1,
                () -> ResourceLimits.DEFAULT,
                store,
                new Scratch(),
                new ErrorCounts(store),
                new OperatorTimer(),
                FailureListener.ABORT);
        OperatorFactory factory = new OperatorFactory(context, new Outboxes(1, pool), null);
        NavigableMap<Integer, StreamOperator> operators = new TreeMap<>();
        for (PhysicalNode node : plan.nodes()) {
            StreamOperator operator = factory.createOperator(plan, node, node.fingerprint());
            operators.put(node.id(), operator);
            if (node.operator() instanceof Operator.Input(int index)) {
                inputs.put(index, operator);
            }
        }
        graph = new Graph(plan, operators, Set.of(), false);
        graph.assumeSingleTimestamp();
        SinkOperator sink = graph.getSinks().getFirst();
        result = new Batch(sink.getContext().getNode().valueTypes().size());
        sink.startPublishing();
        sink.setCollector(result::appendAll);
    }

    /** Adds any number of rows to an input. Their handles belong to the executor's pool, and may be invalid afterward. */
    public void addInput(int inputIndex, Batch rows) {
        StreamOperator input = inputs.get(inputIndex);
        if (input != null) {
            context.scratch().forEachChunk(rows, chunk -> input.push(0, chunk));
        }
        if (context.getPool().getSizeBytes() > sweepThresholdBytes) {
            sweepPool();
        }
    }

    /** Frees the values that aggregates have consumed, so that a query can aggregate more text than fits its memory. */
    private void sweepPool() {
        ValuePool pool = context.getPool();
        LongArrayList handles = new LongArrayList();
        LongConsumer collector = word -> {
            if (Words.isHandle(word)) {
                handles.add(word);
            }
        };
        if (inputs.values().stream().allMatch(input -> tryVisitConsumers(input, collector))) {
            handles.forEach((long handle) -> pool.retain(handle));
            pool.sweep();
            handles.forEach((long handle) -> pool.release(handle));
        }
        sweepThresholdBytes =
                MIN_SWEEP_BYTES + 2 * pool.getSizeBytes() + context.scratch().getPeakBufferBytes();
    }

    /** Visits the words that the output of {@code operator} has left in later operators, or returns false if they are unknown. */
    private static boolean tryVisitConsumers(StreamOperator operator, LongConsumer visitor) {
        return operator.getConsumers().stream()
                .map(StreamOperator.Edge::operator)
                .allMatch(consumer -> switch (consumer) {
                    case FilterOperator _, ProjectOperator _ -> tryVisitConsumers(consumer, visitor);
                    case CombineOperator combine ->
                        combine.getAccumulator().tryVisitWords(visitor) && tryVisitConsumers(combine, visitor);
                    case AccumulatingOperator aggregate ->
                        aggregate.getAccumulator().tryVisitWords(visitor);
                    default -> false;
                });
    }

    /** Returns the consolidated result in no particular order, or throws the query's runtime error. */
    public Batch finish() {
        for (StreamOperator operator : graph.getOperators().values()) {
            if (operator instanceof ConstantOperator constant) {
                constant.emitRows();
            }
        }
        for (int stage = 0; stage < graph.getStageCount(); stage++) {
            graph.finishStage(stage);
        }

        List<ViewError> errors = ViewErrors.listErrors(graph, context.errors());
        if (!errors.isEmpty()) {
            throw new LockstepException(
                    errors.getFirst().code(), errors.getFirst().getMessage());
        }
        return result;
    }

    /** Returns the heap that the operators' buffers and the pool take, with their temporary copies. */
    public long getHeapBytes() {
        return HEAP_BYTES_PER_BUFFER_BYTE
                * (Math.max(
                                context.scratch().getPeakBufferBytes(),
                                context.scratch().getHeap().getSizeBytes())
                        + result.getCapacityBytes()
                        + context.getPool().getSizeBytes());
    }

    public long getNativeBytes() {
        return context.store().getSizeBytes();
    }

    /** Frees the operators' state and releases their handles. */
    @Override
    public void close() {
        for (StreamOperator operator : graph.getOperators().values()) {
            operator.getContext().dropState();
            operator.getContext().releaseConstants();
        }
        context.store().close();
    }
}
