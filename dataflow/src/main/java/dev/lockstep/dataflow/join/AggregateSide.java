package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.GroupSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.RowTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The left side of a join on an aggregate's first group key. It stores nothing, and reads the aggregate's groups. */
final class AggregateSide extends DerivedSide {
    private final Scratch scratch;
    private @Nullable GroupSource groups;

    AggregateSide(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Returns whether {@code left} is an aggregate, or a combine of one that emits at once, with that join key. */
    static boolean isApplicable(PhysicalPlan plan, PhysicalNode left, List<Integer> leftKeys) {
        if (leftKeys.size() != 1) {
            return false;
        }
        if (left.operator() instanceof Operator.Combine combine) {
            return !combine.hashed()
                    && plan.getInput(left, 0).operator() instanceof Operator.Aggregate
                    && combine.keys().get(leftKeys.getFirst()) instanceof ColumnReference column
                    && isApplicable(plan, plan.getInput(left, 0), List.of(column.index()));
        }
        return left.operator() instanceof Operator.Aggregate
                && leftKeys.getFirst() == 0
                && !plan.getInput(left, 0).valueTypes().isEmpty();
    }

    @Override
    void connectSource(StreamOperator source) {
        groups = (GroupSource) source;
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        GroupSource source = requireNonNull(groups);
        RowTable table = source.getAggregate().getTable();
        boolean hasGroups = table.getLayout().hasGroups();
        long[][] keys = Batches.projectColumns(probes, probeKeys).getColumns();
        int probeCount = probes.getRowCount();
        int[] firstRows = scratch.allocateIndexes();
        if (hasGroups) {
            table.findGroups(keys, probeCount, firstRows);
        } else {
            table.findAll(keys, probeCount, firstRows);
        }
        PairBuffer pairs = new PairBuffer(this::readGroups, consumer, scratch);
        PairBuffer.forEachRun(firstRows, probeCount, (from, to) -> {
            for (int row = firstRows[from];
                    row != RowTable.ABSENT;
                    row = hasGroups ? table.getNextInGroup(row) : RowTable.ABSENT) {
                if (source.isEmitted(row)) {
                    pairs.addPairs(row, from, to);
                }
            }
        });
        pairs.flush();
    }

    private Batch readGroups(int[] rowIds, int count) {
        AggregateOperator aggregate = requireNonNull(groups).getAggregate();
        Batch rows = scratch.allocateBatch(aggregate.getTable().getLayout().getWidth());
        aggregate.getTable().readRows(rowIds, count, rows);
        aggregate.finishSums(rows);
        return toLeftRows(rows);
    }
}
