package dev.lockstep.optimizer.lowering;

import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lowers chains with one root into a tree of operators that shares their common joins. Before each join, the stream is
 * narrowed to the columns that the branch still needs, and whatever is only summed becomes a measure. A join therefore
 * stores one row per distinct key, not per input row, and an update passes as one row instead of two.
 */
final class ChainTree {
    /** Bounds the number of views that a further measure rebuilds. */
    private static final int MAX_AGGREGATE_REQUEST_COUNT = 32;

    private final SourceOpener opener;
    private final Set<Rule> rules;
    private final boolean sumsEarly;
    private final Map<RelationNode.Chained, RowStream> results = new HashMap<>();

    private ChainTree(SourceOpener opener, Set<Rule> rules) {
        this.opener = opener;
        this.rules = rules;
        this.sumsEarly = rules.contains(Rule.AGGREGATE_EAGERLY);
    }

    /** Returns whether a chain can be lowered with others. */
    static boolean isShareable(JoinChain chain) {
        return chain.temporalFilters().isEmpty() && chain.steps().stream().allMatch(JoinStep::isPlainEquijoin);
    }

    /** Returns the stream of each target. The targets have the same root, and are shareable if there are several. */
    static Map<RelationNode.Chained, RowStream> lower(
            Collection<RelationNode.Chained> targets, SourceOpener opener, Set<Rule> rules) {
        ChainTree tree = new ChainTree(opener, rules);
        tree.lowerLevel(tree.openRoot(
                Scalars.mapAll(targets, target -> ChainRequest.of(target, rules.contains(Rule.FACTOR_PRODUCTS)))));
        return tree.results;
    }

    private Branch openRoot(List<ChainRequest> requests) {
        List<Expression> used = requests.stream()
                .flatMap(request -> request.listExpressions().stream())
                .toList();
        return new Branch(opener.open(requests.getFirst().getChain().root(), Scalars.getColumns(used, 0)), 0, requests);
    }

    /** Each branch of a table has its own scan, so that adding a view leaves the other branches' fingerprints unchanged. */
    private Branch fork(Branch branch, List<ChainRequest> requests) {
        return branch.level() == 0
                        && branch.stream().node().operator() instanceof Operator.Scan
                        && requests.size() < branch.requests().size()
                ? openRoot(requests)
                : branch.withRequests(requests);
    }

    private void lowerLevel(Branch input) {
        Branch branch = input.applyTemporalFilters();
        List<JoinCluster> clusters = JoinCluster.group(branch, sumsEarly);
        List<ChainRequest> aggregations = new ArrayList<>();
        for (ChainRequest request : branch.requests()) {
            if (!request.isJoinedAt(branch.level())) {
                continue;
            }
            if (!request.isAggregation()) {
                results.put(request.target(), finishSelection(branch.withRequests(List.of(request))));
            } else if (!assignToCluster(branch, request, clusters)) {
                aggregations.add(request);
            }
        }
        List<RowStream> partialSums = new ArrayList<>();
        clusters.forEach(cluster -> lowerCluster(branch, cluster, partialSums));
        lowerAggregations(branch, aggregations, partialSums);
    }

    private boolean assignToCluster(Branch branch, ChainRequest aggregation, List<JoinCluster> clusters) {
        return sumsEarly
                && !branch.withRequests(List.of(aggregation)).isFilterable()
                && !branch.stream().isColocated(aggregation.outputs())
                && clusters.stream().anyMatch(cluster -> cluster.attachAggregation(aggregation));
    }

    private static RowStream finishSelection(Branch branch) {
        Branch narrowed = branch.stream().measures().isEmpty() ? branch : branch.narrow(List.of(), false);
        ChainRequest request = narrowed.requests().getFirst();
        RowStream rows = narrowed.stream();
        List<Expression> predicates = request.openPredicates();
        return (request.getChain().defersErrors()
                        ? rows.prefilter(request.findUnappliedPredicates(rows))
                        : rows.filter(predicates))
                .select(request.outputs());
    }

    private void lowerCluster(Branch parent, JoinCluster cluster, List<RowStream> partialSums) {
        List<Expression> joinKeys =
                cluster.getStep().getLeftKeys().stream().distinct().toList();

        Branch unfiltered = fork(parent, Scalars.concatenate(cluster.getMembers(), cluster.getAttachedAggregations()));
        Branch narrowed = unfiltered.applyPredicates().narrow(joinKeys, sumsEarly);
        offerForRollUp(unfiltered, narrowed.stream(), partialSums);
        if (!cluster.getAttachedAggregations().isEmpty()) {
            narrowed = lowerAttachedAggregations(
                    narrowed.withStream(
                            narrowed.stream().exchange(cluster.getStep().getLeftKeys())),
                    cluster.getMembers().size(),
                    joinKeys);
        }
        lowerLevel(new JoinLowering(opener).join(narrowed, cluster.getStep()));
    }

    /** Lowers the requests after the first {@code memberCount}, and returns the left input of the members' join. */
    private Branch lowerAttachedAggregations(Branch exchanged, int memberCount, List<Expression> joinKeys) {
        List<ChainRequest> requests = exchanged.requests();
        List<AggregateLowering> aggregates =
                lowerAggregations(exchanged, requests.subList(memberCount, requests.size()), new ArrayList<>());
        Branch members = exchanged.withRequests(requests.subList(0, memberCount));
        ChainRequest.Needs needs = members.collectNeeds(joinKeys, sumsEarly);
        // An error in a group key replaces the group's sums, also for a member that does not use that key.
        if (rules.contains(Rule.ROLL_UP)
                && members.requests().stream()
                        .allMatch(request -> request.sumsOnlyMeasures(needs)
                                && needs.keys().stream().allMatch(request::raisesErrorOf))) {
            members = aggregates.stream()
                    .filter(aggregate -> aggregate.canSupply(needs))
                    .findFirst()
                    .map(AggregateLowering::readGroupsAsRows)
                    .map(members::withStream)
                    .orElse(members);
        }
        return members.narrow(joinKeys, sumsEarly);
    }

    /** Lowers finer aggregations first, so that coarser ones find their partial sums. */
    private List<AggregateLowering> lowerAggregations(
            Branch parent, List<ChainRequest> aggregations, List<RowStream> partialSums) {
        Map<List<Set<Expression>>, List<ChainRequest>> byKeysAndFilter = aggregations.stream()
                .sorted(Comparator.comparingInt(request -> -request.outputs().size()))
                .collect(Collectors.groupingBy(
                        request -> List.of(
                                Set.copyOf(request.outputs()),
                                Set.copyOf(request.findUnappliedPredicates(parent.stream()))),
                        LinkedHashMap::new,
                        Collectors.toList()));
        return Scalars.mapAll(
                byKeysAndFilter.values().stream()
                        .flatMap(requests -> splitAggregations(requests).stream())
                        .toList(),
                requests -> lowerAggregate(fork(parent, requests), partialSums));
    }

    /** Splits requests with the same group keys into the runs that share one aggregate. */
    private static List<List<ChainRequest>> splitAggregations(List<ChainRequest> requests) {
        List<List<ChainRequest>> runs = new ArrayList<>();
        ChainRequest.Needs merged = new ChainRequest.Needs();
        for (ChainRequest request : requests) {
            ChainRequest.Needs needs =
                    new ChainRequest.Needs(Set.copyOf(request.outputs()), Set.copyOf(request.listMeasures()));
            if (runs.isEmpty() || runs.getLast().size() == MAX_AGGREGATE_REQUEST_COUNT || !merged.canMerge(needs)) {
                runs.add(new ArrayList<>());
                merged = new ChainRequest.Needs();
            }
            runs.getLast().add(request);
            merged.addAll(needs);
        }
        return runs;
    }

    private AggregateLowering lowerAggregate(Branch unfiltered, List<RowStream> partialSums) {
        Branch branch = unfiltered.applyPredicates();
        List<Expression> keys = branch.requests().getFirst().outputs();
        List<MeasureDefinition> measures = branch.requests().stream()
                .flatMap(request -> request.listMeasures().stream())
                .distinct()
                .toList();
        RowStream source = branch.stream();
        if (keepsAllRows(unfiltered, source) && !source.isColocated(keys)) {
            source = findFinerSums(keys, measures, partialSums).orElse(source);
        }
        RowStream partial = source.combine(keys, measures, !source.isColocated(keys));
        offerForRollUp(unfiltered, partial, partialSums);
        AggregateLowering aggregate = new AggregateLowering(
                partial.isColocated(keys) ? partial : partial.exchange(choosePartitionKeys(keys)));
        branch.requests().forEach(request -> results.put(request.target(), aggregate.finish(request)));
        return aggregate;
    }

    /** An identifier that only codes follow spreads the groups by itself, and a lookup by it then reads one shard. */
    private static List<Expression> choosePartitionKeys(List<Expression> keys) {
        List<Expression> wideKeys = keys.stream().filter(Cardinality::isHigh).toList();
        return wideKeys.size() == 1 && wideKeys.getFirst().equals(keys.getFirst()) ? wideKeys : keys;
    }

    private static boolean keepsAllRows(Branch unfiltered, RowStream filtered) {
        return filtered.predicates().equals(unfiltered.stream().predicates())
                && filtered.prefilters().equals(unfiltered.stream().prefilters());
    }

    private void offerForRollUp(Branch unfiltered, RowStream partial, List<RowStream> partialSums) {
        if (rules.contains(Rule.ROLL_UP)
                && partial.node().operator() instanceof Operator.Combine combine
                && combine.keys().stream().noneMatch(Cardinality::isHigh)
                && combine.hashed()
                && keepsAllRows(unfiltered, unfiltered.applyPredicates().stream())) {
            partialSums.add(partial);
        }
    }

    private static Optional<RowStream> findFinerSums(
            List<Expression> keys, List<MeasureDefinition> measures, List<RowStream> partialSums) {
        return partialSums.stream()
                .filter(partial -> keys.stream().allMatch(partial::canBind)
                        && measures.stream().allMatch(measure -> partial.deriveMeasure(measure) != null))
                .min(Comparator.comparingInt(
                        partial -> partial.node().valueTypes().size()));
    }
}
