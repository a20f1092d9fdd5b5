package dev.lockstep.optimizer.lowering;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Sets;
import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Requests that share one join, and thus one exchange and one copy of the left rows. Sharing must not multiply a request's
 * state: it joins a cluster whose columns already serve it apart from its predicates, or one with the same filter and the same high-cardinality
 * columns.
 */
final class JoinCluster {
    private final JoinStep step;
    private final Set<Expression> filter;
    private final ChainRequest.Needs needs;
    private final List<ChainRequest> members = new ArrayList<>();

    /** Aggregations that end before the join, and reuse its exchange. */
    private final List<ChainRequest> attachedAggregations = new ArrayList<>();

    private JoinCluster(Branch branch, ChainRequest request, boolean sumsEarly) {
        step = request.getChain().steps().get(branch.level());
        filter = Set.copyOf(request.findUnappliedPredicates(branch.stream()));
        needs = branch.withRequests(List.of(request)).collectNeeds(step.getLeftKeys(), sumsEarly);
        members.add(request);
    }

    /** Clusters the requests of {@code branch} that have a further join. */
    static List<JoinCluster> group(Branch branch, boolean sumsEarly) {
        List<JoinCluster> singletons = branch.requests().stream()
                .filter(request -> !request.isJoinedAt(branch.level()))
                .map(request -> new JoinCluster(branch, request, sumsEarly))
                .sorted(Comparator.<JoinCluster, Boolean>comparing(cluster -> !cluster.filter.isEmpty())
                        .thenComparingInt(cluster -> -cluster.getWideKeys().size()))
                .toList();
        List<JoinCluster> clusters = new ArrayList<>();
        for (JoinCluster singleton : singletons) {
            clusters.stream()
                    .filter(cluster -> cluster.canAbsorb(singleton))
                    .findFirst()
                    .ifPresentOrElse(cluster -> cluster.absorb(singleton), () -> clusters.add(singleton));
        }
        return clusters;
    }

    JoinStep getStep() {
        return step;
    }

    List<ChainRequest> getMembers() {
        return members;
    }

    List<ChainRequest> getAttachedAggregations() {
        return attachedAggregations;
    }

    /** Accepts an unfiltered aggregation that adds no rows to the exchange and whose groups the exchange colocates. */
    boolean attachAggregation(ChainRequest aggregation) {
        boolean accepted = filter.isEmpty()
                && !step.keys().isEmpty()
                && step.access() != Operator.RightAccess.EXTENSION
                && aggregation.outputs().containsAll(step.getLeftKeys())
                && canCompute(aggregation.outputs());
        if (accepted) {
            attachedAggregations.add(aggregation);
        }
        return accepted;
    }

    private boolean canAbsorb(JoinCluster other) {
        if (!step.equals(other.step) || !needs.canMerge(other.needs)) {
            return false;
        }
        boolean hasSameFilter = filter.equals(other.filter);
        return ((hasSameFilter || filter.isEmpty()) && canCompute(Sets.difference(other.needs.keys(), other.filter)))
                || (hasSameFilter && getWideKeys().containsAll(other.getWideKeys()));
    }

    private void absorb(JoinCluster other) {
        needs.addAll(other.needs);
        members.addAll(other.members);
    }

    private boolean canCompute(Collection<Expression> expressions) {
        return expressions.stream().allMatch(expression -> Scalars.isComputable(expression, needs.keys()::contains));
    }

    private Set<Expression> getWideKeys() {
        return needs.keys().stream().filter(Cardinality::isHigh).collect(toImmutableSet());
    }
}
