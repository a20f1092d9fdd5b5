package dev.lockstep.dataflow.graph;

import com.google.common.collect.Sets;
import dev.lockstep.core.ByteReader;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.state.RowTable;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Spreads the failure of an operator to its dependents and to the other shards, and frees their state. A failure is
 * permanent and is stored in the error table, so a restore does not repeat it.
 *
 * <p>An operator fails in the middle of its output, and replicas may have emitted different parts of that. The notice
 * travels in the same payload as those rows, so no shard publishes anything that depends on them.
 */
public final class FailureTracker {
    private final ShardContext shard;
    private final PlanManager plans;
    /** The failed operators that every shard has been told about. */
    private final Set<Long> announcedOwners = new HashSet<>();

    public FailureTracker(ShardContext shard, PlanManager plans) {
        this.shard = shard;
        this.plans = plans;
    }

    /**
     * Tells the other shards about the operators that have failed here since the last call. Replicas run deferred operators at
     * different moments of a step, so their failures wait for the next step's stage 0.
     */
    public void announceFailures(int stage, Outbox outbox) {
        Set<Long> owners = shard.errors().listFailedOwners();
        announcedOwners.retainAll(owners);
        for (long owner : owners) {
            boolean isDue = stage == 0
                    || plans.isBackfilling()
                    || !plans.getActiveGraph().isDeferrable(owner);
            if (isDue && announcedOwners.add(owner)) {
                outbox.broadcastSection(shard.shardIndex(), Section.OPERATOR_FAILED, body -> body.writeLong(owner));
            }
        }
    }

    public void receiveFailure(ByteReader body) {
        Set<Long> knownOwners = shard.errors().listFailedOwners();
        failDependents(Set.of(body.readLong()));
        announcedOwners.addAll(Sets.difference(shard.errors().listFailedOwners(), knownOwners));
    }

    /** Fails the operators with these state names. Every shard must do so at the same timestamp. */
    public void failOperators(Set<String> stateNames) {
        failDependents(plans.getGraphs().stream()
                .flatMap(graph -> graph.getOperators().values().stream())
                .map(StreamOperator::getContext)
                .filter(context -> stateNames.contains(context.getStateName()))
                .map(OperatorContext::getOwner)
                .collect(Collectors.toSet()));
    }

    /** Fails the operators whose state is too large and all dependents of failed operators, and frees their state. */
    public void applyFailures() {
        for (Graph graph : plans.getGraphs()) {
            graph.getStatefulOperators().forEach(this::checkStateSize);
        }
        Set<Long> owners = shard.errors().listFailedOwners();
        if (owners.isEmpty()) {
            return;
        }
        failDependents(owners);
        forEachOperator(operator -> {
            if (operator.hasFailed() && !operator.getContext().isDropped()) {
                plans.dropFailedOperator(operator);
            }
        });
    }

    private void checkStateSize(StreamOperator operator) {
        long wordCount = 0;
        for (RowTable table : operator.getContext().getTables()) {
            wordCount += (long) table.getRowCount() * table.getLayout().getWidth();
        }
        if (wordCount > shard.limits().maxStateWords()) {
            operator.fail();
        }
    }

    private void failDependents(Set<Long> owners) {
        forEachOperator(operator -> {
            if (owners.contains(operator.getContext().getOwner())) {
                operator.fail();
            }
            if (operator.hasFailed()) {
                operator.getConsumers().forEach(edge -> edge.operator().fail());
            }
        });
    }

    /** Visits each operator after those that feed it. */
    private void forEachOperator(Consumer<StreamOperator> visitor) {
        plans.getGraphs().forEach(graph -> graph.getOperators().values().forEach(visitor));
    }
}
