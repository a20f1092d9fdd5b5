package dev.lockstep.dataflow.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.state.memory.CorruptStateException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node of a shard's dataflow. Within a timestamp it receives chunks of its inputs' deltas in any order and at any
 * stage up to its own, and then one {@link #flush}; the loop of a recursion repeats both for each iteration. Chunks need not be consolidated: only their sum is defined. A chunk
 * belongs to the caller, has at most {@link Scratch#CHUNK_ROWS} rows or {@linkplain UpdateBatch updates} and must not be modified.
 *
 * <p>An operator that overflows a weight or exceeds a {@link ResourceLimits resource limit} fails: it ignores its input
 * from then on, and so do the operators that depend on it. Every loop must charge the current {@link WorkBudget}, whose
 * monitor stops a failed operator; receiving, emitting and {@link #countRows} do that.
 */
public abstract class StreamOperator {
    protected final OperatorContext context;
    protected final ValuePool pool;
    protected final Scratch scratch;
    private final List<Edge> consumers = new ArrayList<>(0);
    private final OperatorTimer timer;

    private final OperatorUsage usage = new OperatorUsage();
    private @Nullable FailureCause failure;
    private long inputRowCount;

    /** A consumer of an operator's output. */
    public record Edge(StreamOperator operator, int inputIndex) {}

    protected StreamOperator(OperatorContext context) {
        this.context = context;
        this.timer = context.getShard().timer();

        this.pool = context.getShard().getPool();
        this.scratch = context.getShard().scratch();
    }

    /** Processes a nonempty chunk. Scratch arrays allocated here are released on return. */
    protected abstract void accept(int inputIndex, Batch rows);

    /** Like {@link #accept}, for a nonempty chunk of updates. An operator overrides this to process unchanged columns once. */
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        updates.forEachChunk(scratch, rows -> accept(inputIndex, rows));
    }

    /** Emits the rest of the timestamp's output, once all input has arrived. */
    protected void flush() {}

    /** Returns whether the operator ever reads this column of its input, so that a producer may leave it undefined. */
    public boolean readsColumn(int column) {
        return true;
    }

    /** Tells the operator that it runs for one timestamp, in which its input retracts nothing. */
    public void assumeInsertOnlyInput() {}

    /** Passes a chunk to every consumer. */
    protected final void emit(Batch rows) {
        countRows(rows.getRowCount());
        for (Edge edge : consumers) {
            edge.operator().push(edge.inputIndex(), rows);
        }
    }

    protected final void emitUpdates(UpdateBatch updates) {
        countRows(2 * updates.count());
        for (Edge edge : consumers) {
            edge.operator().pushUpdates(edge.inputIndex(), updates);
        }
    }

    /** Appends a row to a chunk of output, which is emitted and cleared when it is full. */
    protected final void emitRow(Batch chunk, long[] words, long weight) {
        chunk.appendRow(words, weight);
        if (chunk.getRowCount() == Scratch.CHUNK_ROWS) {
            emit(chunk);
            chunk.clear();
        }
    }

    /** Counts rows that the operator has worked on. */
    protected final void countRows(int rowCount) {
        usage.stepRowCount += rowCount;
        scratch.chargeRows(rowCount);
    }

    public final void push(int inputIndex, Batch rows) {
        if (failure == null && !rows.isEmpty()) {

            inputRowCount += rows.getRowCount();
            runOperator(inputIndex, rows, null);
        }
    }

    public final void pushUpdates(int inputIndex, UpdateBatch updates) {
        if (failure == null && !updates.isEmpty()) {
            inputRowCount += 2L * updates.count();
            runOperator(inputIndex, null, updates);
        }
    }

    public final void finishInput() {
        if (failure == null) {
            runOperator(0, null, null);
        }
    }

    /** Accepts {@code rows} or {@code updates}, or flushes if both are null. After an unexpected exception the timer still names the operator. */
    private void runOperator(int inputIndex, @Nullable Batch rows, @Nullable UpdateBatch updates) {
        long mark = scratch.getMark();
        StreamOperator caller = timer.enterOperator(this);
        try {
            if (rows != null) {
                countRows(rows.getRowCount());
                accept(inputIndex, rows);
            } else if (updates != null) {
                countRows(2 * updates.count());
                acceptUpdates(inputIndex, updates);
            } else {
                flush();
            }
        } catch (ResourceLimitException limit) {
            context.getShard().failures().reportFailure(this, requireNonNull(limit.getMessage()));
        } catch (ArithmeticException exception) {
            // Compiled code throws a shared instance without a message.
            if (!Objects.requireNonNullElse(exception.getMessage(), "overflow").endsWith("overflow")) {
                throw exception;
            }
            context.getShard()
                    .failures()
                    .reportFailure(this, "the multiplicity of a row exceeds max_multiplicity=" + Long.MAX_VALUE);
        } catch (OperatorStoppedException _) {
            checkState(hasFailed(), "operator=%s was stopped without a failure", context.getStateName());
        }
        timer.returnToOperator(caller);
        scratch.release(mark);
    }

    /**
     * Fails this operator because creating or connecting it threw {@code cause}. The plan is in the log, so an exception that ended
     * the worker would do so at every replay.
     */
    public final void reportBuildFailure(Throwable cause) {
        Throwables.throwIfInstanceOf(cause, CorruptStateException.class);
        String message = cause instanceof ResourceLimitException
                ? requireNonNull(cause.getMessage())
                : "building an operator threw " + cause;
        context.getShard().failures().reportFailure(this, message);
    }

    /** Fails this operator and all that depend on it. Of several causes, each keeps the one that was committed first. */
    public final void fail(FailureCause cause) {
        Deque<StreamOperator> remaining = new ArrayDeque<>(List.of(this));
        while (!remaining.isEmpty()) {
            StreamOperator operator = remaining.remove();
            if (operator.failure == null || cause.id() < operator.failure.id()) {
                operator.failure = cause;
                operator.consumers.forEach(edge -> remaining.add(edge.operator()));
            }
        }
    }

    public final boolean hasFailed() {
        return failure != null;
    }

    public final @Nullable FailureCause getFailure() {
        return failure;
    }

    public final List<Edge> getConsumers() {
        return consumers;
    }

    public final OperatorContext getContext() {
        return context;
    }

    /** Returns the number of rows received since this process created the operator. */
    public final long getInputRowCount() {
        return inputRowCount;
    }

    public final OperatorUsage getUsage() {
        return usage;
    }
}
