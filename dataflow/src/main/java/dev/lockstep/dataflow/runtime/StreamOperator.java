package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.List;

/**
 * One node of a shard's dataflow. Within a timestamp it receives chunks of its inputs' deltas in any order and at any
 * stage up to its own, and then one {@link #flush}. Chunks need not be consolidated: only their sum is defined. A chunk
 * belongs to the caller, has at most {@link Scratch#CHUNK_ROWS} rows and must not be modified.
 *
 * <p>An operator that overflows a weight or exceeds a {@link ResourceLimits resource limit} fails: it ignores its input
 * from then on, and so do the operators that depend on it.
 */
public abstract class StreamOperator {
    protected final OperatorContext context;
    protected final ValuePool pool;
    protected final Scratch scratch;
    private final List<Edge> consumers = new ArrayList<>();
    private final OperatorTimer timer;
    private final Runnable memoryCheck;
    private boolean hasFailed;
    private long inputRowCount;
    private long selfNanos;

    /** A consumer of an operator's output. */
    public record Edge(StreamOperator operator, int inputIndex) {}

    protected StreamOperator(OperatorContext context) {
        this.context = context;
        this.timer = context.getShard().timer();
        this.memoryCheck = context.getShard().memoryCheck();
        this.pool = context.getShard().getPool();
        this.scratch = context.getShard().scratch();
    }

    /** Processes a nonempty chunk. Scratch arrays allocated here are released on return. */
    protected abstract void accept(int inputIndex, Batch rows);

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
        for (Edge edge : consumers) {
            edge.operator().push(edge.inputIndex(), rows);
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

    public final void push(int inputIndex, Batch rows) {
        if (hasFailed || rows.isEmpty()) {
            return;
        }
        memoryCheck.run();
        inputRowCount += rows.getRowCount();
        long mark = scratch.getMark();
        StreamOperator caller = timer.switchTo(this);
        try {
            accept(inputIndex, rows);
        } catch (ArithmeticException | ResourceLimitException _) {
            fail();
        }
        timer.switchTo(caller);
        scratch.release(mark);
    }

    public final void finishInput() {
        if (hasFailed) {
            return;
        }
        long mark = scratch.getMark();
        StreamOperator caller = timer.switchTo(this);
        try {
            flush();
        } catch (ArithmeticException | ResourceLimitException _) {
            fail();
        }
        timer.switchTo(caller);
        scratch.release(mark);
    }

    public final void fail() {
        if (!hasFailed) {
            hasFailed = true;
            context.getShard().errors().markFailed(context.getOwner());
        }
    }

    public final boolean hasFailed() {
        return hasFailed;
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

    /** Returns the time that the {@link OperatorTimer} has attributed to the operator. */
    public final long getSelfNanos() {
        return selfNanos;
    }

    final void addSelfNanos(long nanos) {
        selfNanos += nanos;
    }
}
