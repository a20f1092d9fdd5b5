package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.operator.CombineOperator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import org.jspecify.annotations.Nullable;

/**
 * The left side of a join that stores nothing, because its rows are those of a source with state, possibly after a combine.
 * Invariant: whenever a right chunk arrives, the join has received every change of the source's state.
 */
abstract class DerivedSide implements StoredSide {
    private @Nullable CombineOperator combine;

    /** Binds the side to the join's left input and to the source, which may be the same operator. */
    final void connect(StreamOperator input, StreamOperator source) {
        combine = input instanceof CombineOperator inputCombine ? inputCombine : null;
        connectSource(source);
    }

    void connectSource(StreamOperator source) {}

    final Batch toLeftRows(Batch sourceRows) {
        return combine == null ? sourceRows : combine.evaluateRows(sourceRows);
    }

    @Override
    public final void addRows(Batch delta, long @Nullable [] counters) {}

    @Override
    public final void addUpdates(UpdateBatch updates, Scratch scratch) {}
}
