package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Builds the loop of a recursion. The step is first lowered like any query, over a placeholder. The operators that depend on the
 * placeholder are then copied to one shard, and the originals, which reach no sink, are left out of the plan.
 */
final class LoopLowering {
    // The description of ErrorCode.RECURSION_LIMIT_EXCEEDED names both values.
    private static final int MAX_ITERATION_COUNT = 100_000;
    private static final long MAX_SIZE_BYTES = 256L << 20;

    private static final Operator PLACEHOLDER = new Operator.WorkingTable("");

    private final PhysicalPlanBuilder builder;
    private final PhysicalNode workingTable;

    /** By node id; empty for a node that does not depend on the placeholder. */
    private final Map<Integer, Optional<PhysicalNode>> copies = new HashMap<>();

    private LoopLowering(PhysicalPlanBuilder builder, PhysicalNode workingTable) {
        this.builder = builder;
        this.workingTable = workingTable;
    }

    static PhysicalNode addPlaceholder(PhysicalPlanBuilder builder, List<DataType> types) {
        return builder.addSource(PLACEHOLDER, types);
    }

    /** Returns the node that emits the rows of {@code recursion}. */
    static PhysicalNode addLoop(
            PhysicalPlanBuilder builder, RelationNode.Recursion recursion, PhysicalNode seed, PhysicalNode step) {
        Operator operator = new Operator.Recursion(
                recursion.isDistinct(), recursion.keyColumns(), MAX_ITERATION_COUNT, MAX_SIZE_BYTES);
        String loopId = builder.add(operator, seed, step).fingerprint();
        LoopLowering loop =
                new LoopLowering(builder, builder.addSource(new Operator.WorkingTable(loopId), step.valueTypes()));
        return builder.add(operator, loop.moveToLoop(seed), loop.moveToLoop(step), loop.workingTable);
    }

    /** Returns a node with the rows of {@code node} on the loop's shard. */
    private PhysicalNode moveToLoop(PhysicalNode node) {
        if (node.operator() instanceof Operator.Exchange || node.operator() instanceof Operator.Index) {
            return moveToLoop(builder.getInputs(node).getFirst());
        }
        return findCopy(node)
                .orElseGet(() -> node.distribution().equals(Distribution.SINGLE)
                        ? node
                        : builder.add(new Operator.Exchange(List.of()), node));
    }

    private Optional<PhysicalNode> findCopy(PhysicalNode node) {
        Optional<PhysicalNode> copy = copies.get(node.id());
        if (copy == null) {
            copy = createCopy(node);
            copies.put(node.id(), copy);
        }
        return copy;
    }

    private Optional<PhysicalNode> createCopy(PhysicalNode node) {
        List<PhysicalNode> inputs = builder.getInputs(node);
        if (inputs.stream().allMatch(input -> findCopy(input).isEmpty())) {
            return node.operator().equals(PLACEHOLDER) ? Optional.of(workingTable) : Optional.empty();
        }
        List<PhysicalNode> movedInputs = Scalars.mapAll(inputs, this::moveToLoop);
        return Optional.of(
                switch (node.operator()) {
                    case Operator.Exchange _, Operator.Index _ -> movedInputs.getFirst();
                    case Operator.Combine combine ->
                        builder.add(new Operator.Combine(combine.keys(), combine.measures(), false), movedInputs);
                    // The other kinds of access read state that changes once for each timestamp.
                    case Operator.Join join ->
                        builder.add(
                                new Operator.Join(
                                        join.kind(),
                                        join.leftKeys(),
                                        join.rightKeys(),
                                        join.residual(),
                                        join.outputColumns(),
                                        Operator.RightAccess.MULTIMAP,
                                        join.comparisons()),
                                movedInputs);
                    default -> builder.add(node.operator(), movedInputs);
                });
    }
}
