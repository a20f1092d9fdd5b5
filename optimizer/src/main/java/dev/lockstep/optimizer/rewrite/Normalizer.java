package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Turns a logical plan into a {@link Relation} in one top-down pass that pushes predicates down, prunes columns and orders
 * joins. A predicate that can fail stays above joins and aggregates, so it fails only for rows that the result depends on.
 */
public final class Normalizer {
    /** A chain, and the translation of expressions over the plan that it computes. */
    private record ChainedPlan(JoinChain chain, UnaryOperator<Expression> translator) {}

    /** A leaf's relation, which holds the leaf's {@code columns}. */
    private record PlannedLeaf(Relation relation, List<Integer> columns) {}

    private final Relations relations;
    private final StoredRelations storedRelations;
    private final Set<Rule> rules;
    private final Set<LogicalPlan> barriers;
    private final RequiredColumns requiredColumns;
    private final IdentityHashMap<LogicalPlan, Relation> barrierRelations = new IdentityHashMap<>();
    private final PartitionedPlanner partitionedPlanner;
    private final DisjunctiveJoins disjunctiveJoins = new DisjunctiveJoins();

    private Normalizer(Relations relations, StoredRelations storedRelations, Set<Rule> rules, LogicalPlan root) {
        this.relations = relations;
        this.storedRelations = storedRelations;
        this.rules = rules;
        this.barriers = Barriers.find(root);
        this.requiredColumns = new RequiredColumns(root);
        this.partitionedPlanner = new PartitionedPlanner(relations, this::select);
    }

    public static Relation normalize(
            LogicalPlan plan, Relations relations, StoredRelations storedRelations, Set<Rule> rules) {
        LogicalPlan expanded = CompoundOperators.expand(ClockColumns.extract(plan));
        return new Normalizer(relations, storedRelations, rules, expanded).selectAll(expanded);
    }

    private Relation selectAll(LogicalPlan plan) {
        return select(plan, List.of(), Scalars.createColumns(0, plan.getColumnTypes()), LogicalPlan.TopK.UNLIMITED);
    }

    /** Returns {@code outputs} over the rows of {@code plan} that satisfy {@code predicates}; {@code rowLimit} rows suffice. */
    private Relation select(LogicalPlan plan, List<Expression> predicates, List<Expression> outputs, long rowLimit) {
        ChainedPlan chained = buildChain(plan, predicates, outputs, List.of(), rowLimit);
        return relations.select(chained.chain(), Scalars.mapAll(outputs, chained.translator()));
    }

    private ChainedPlan buildChain(
            LogicalPlan plan,
            List<Expression> predicates,
            List<Expression> outputs,
            List<Expression> summands,
            long rowLimit) {
        List<Expression> results = Scalars.concatenate(outputs, summands);
        JoinGraph graph = ScalarSubqueries.mergeLeaves(flatten(plan, predicates, results), results, barriers);
        RangeExistence.convertLeaves(graph);
        propagateConstants(graph);
        List<PlannedLeaf> leaves = planLeaves(graph, Scalars.mapAll(results, graph::inline), rowLimit);
        UnaryOperator<Expression> prune = expression -> Scalars.mapColumns(expression, column -> {
            int source = Scalars.getSource(column);
            PlannedLeaf leaf = leaves.get(source);
            return Scalars.createColumn(source, leaf.columns().indexOf(Scalars.getColumn(column)), column.type());
        });
        graph.getPredicates().replaceAll(prune);
        List<JoinOrder.Source> sources = new ArrayList<>();
        for (JoinGraph.Leaf leaf : graph.getLeaves()) {
            leaf.condition().replaceAll(prune);
            sources.add(new JoinOrder.Source(
                    leaves.get(sources.size()).relation(), leaf.kind(), graph.getConjuncts(sources.size())));
        }
        BitSet summedSources = new BitSet();
        summands.forEach(summand -> summedSources.or(Scalars.getSources(graph.inline(summand))));
        JoinOrder.Order order = new JoinOrder(sources, rules.contains(Rule.PROBE_TABLES)).findBestOrder(summedSources);
        ChainBuilder builder = new ChainBuilder(relations, sources, graph.getPredicates(), order);
        return new ChainedPlan(
                builder.getChain(), expression -> builder.translate(prune.apply(graph.inline(expression))));
    }

    private JoinGraph flatten(LogicalPlan plan, List<Expression> predicates, List<Expression> outputs) {
        JoinGraph graph = new JoinGraph(plan, barriers);
        predicates.forEach(predicate -> graph.getPredicates().addAll(Conjuncts.split(graph.inline(predicate))));
        graph.reduceOuterJoins();
        LogicalPlan split = disjunctiveJoins.trySplit(graph, () -> shareTiedLeaves(graph, outputs));
        return split == null ? graph : flatten(split, List.of(), outputs);
    }

    /** In a view, a further equality costs sharing, and pays only where it can keep a row from failing. */
    private void propagateConstants(JoinGraph graph) {
        Conjuncts.propagateConstants(
                graph.getPredicates(), column -> storedRelations.filtersScans() || graph.isInFallibleLeaf(column));
    }

    /**
     * Makes each leaf that breaks ties a barrier, with the predicates and columns that {@link #planLeaves} would give it. A copy with
     * other columns could choose other rows.
     */
    private void shareTiedLeaves(JoinGraph graph, List<Expression> outputs) {
        List<JoinGraph.Leaf> leaves = graph.getLeaves();
        List<Integer> indexes = Scalars.listIndexes(leaves.size()).stream()
                .filter(index -> !barriers.contains(leaves.get(index).plan())
                        && Barriers.breaksTies(leaves.get(index).plan()))
                .toList();
        if (!indexes.isEmpty()) {
            propagateConstants(graph);
        }
        for (int index : indexes) {
            JoinGraph.Leaf leaf = leaves.get(index);
            LogicalPlan shared =
                    new LogicalPlan.Filter(leaf.plan(), Expressions.and(extractPushedPredicates(graph, index)));
            barriers.add(shared);
            requiredColumns.addColumns(
                    shared, Scalars.getColumns(listExpressions(graph, Scalars.mapAll(outputs, graph::inline)), index));
            leaves.set(index, new JoinGraph.Leaf(shared, leaf.kind(), leaf.condition()));
        }
    }

    private static List<Expression> listExpressions(JoinGraph graph, List<Expression> outputs) {
        List<Expression> expressions = new ArrayList<>(Scalars.concatenate(outputs, graph.getPredicates()));
        graph.getLeaves().forEach(leaf -> expressions.addAll(leaf.condition()));
        return expressions;
    }

    private List<PlannedLeaf> planLeaves(JoinGraph graph, List<Expression> outputs, long rowLimit) {
        List<Integer> indexes = Scalars.listIndexes(graph.getLeaves().size());
        List<List<Expression>> pushed = Scalars.mapAll(indexes, index -> extractPushedPredicates(graph, index));
        List<Expression> used = listExpressions(graph, outputs);
        long leafLimit = indexes.size() == 1 && graph.getPredicates().isEmpty() ? rowLimit : LogicalPlan.TopK.UNLIMITED;
        return Scalars.mapAll(
                indexes,
                index -> planLeaf(
                        graph.getLeaves().get(index).plan(),
                        pushed.get(index),
                        Scalars.getColumns(used, index),
                        leafLimit));
    }

    /** Removes from the graph the conjuncts that the leaf evaluates itself, and returns them over its own columns. */
    private List<Expression> extractPushedPredicates(JoinGraph graph, int index) {
        JoinGraph.Leaf leaf = graph.getLeaves().get(index);
        boolean filtersOnlyScan =
                graph.getLeaves().size() == 1 && leaf.plan().getInputs().isEmpty();
        List<Expression> conjuncts = graph.getConjuncts(index);
        List<Expression> pushed = conjuncts.stream()
                .filter(conjunct ->
                        Scalars.refersOnlyTo(conjunct, index) && (filtersOnlyScan || !Expressions.isFallible(conjunct)))
                .filter(conjunct -> acceptsPredicate(leaf.plan(), Scalars.localize(conjunct)))
                .toList();
        if (storedRelations.defersScanErrors()
                && !filtersOnlyScan
                && leaf.plan().getInputs().isEmpty()) {
            return pushed.stream()
                    .map(Scalars::localize)
                    .map(conjunct -> Expressions.or(
                            List.of(conjunct, Scalars.createPredicate(ScalarFunction.IS_ERROR, conjunct))))
                    .toList();
        }
        conjuncts.removeAll(pushed);
        return Scalars.mapAll(pushed, Scalars::localize);
    }

    private boolean acceptsPredicate(LogicalPlan leaf, Expression predicate) {
        return !barriers.contains(leaf)
                && switch (leaf) {
                    case LogicalPlan.TableScan _, LogicalPlan.ViewScan _ -> storedRelations.filtersScans();
                    case LogicalPlan.ConstantRows _, LogicalPlan.Recursion _, LogicalPlan.WorkingTable _ -> false;
                    case LogicalPlan.Aggregate aggregate ->
                        Scalars.getColumns(List.of(predicate), 0).getLast()
                                < aggregate.groupKeys().size();
                    case LogicalPlan.TopK topK -> Scalars.isComputable(predicate, topK.partitionKeys()::contains);
                    case LogicalPlan.Window window ->
                        Scalars.isComputable(predicate, window.partitionKeys()::contains)
                                || RankRange.match(window, predicate) != null;
                    default -> true;
                };
    }

    private PlannedLeaf planLeaf(LogicalPlan plan, List<Expression> predicates, List<Integer> columns, long rowLimit) {
        List<Integer> allColumns = Scalars.listIndexes(plan.getColumnCount());
        if (barriers.contains(plan)) {
            return new PlannedLeaf(planBarrier(plan), requiredColumns.listColumns(plan));
        }
        List<Expression> outputs = Scalars.mapAll(columns, Scalars.createColumns(0, plan.getColumnTypes())::get);
        Relation relation = switch (plan) {
            case LogicalPlan.TableScan scan -> storedRelations.open(scan.tableId(), predicates, columns, rowLimit);
            case LogicalPlan.ViewScan scan -> storedRelations.open(scan.viewId(), predicates, columns, rowLimit);
            case LogicalPlan.ConstantRows constant ->
                relations.intern(new RelationNode.Constant(
                        Scalars.mapAll(constant.rows(), row -> Scalars.mapAll(columns, row::get)),
                        Scalars.mapAll(outputs, Expression::type)));
            case LogicalPlan.Aggregate aggregate -> planAggregate(aggregate, predicates, columns);
            case LogicalPlan.TopK topK ->
                partitionedPlanner.planTopK(AsOfJoins.rewriteTopK(topK, barriers), predicates, outputs);
            case LogicalPlan.Window window ->
                partitionedPlanner.planWindow(
                        AsOfJoins.rewriteWindow(window, predicates, barriers), predicates, columns);
            case LogicalPlan.UnionAll union ->
                relations.intern(new RelationNode.Union(
                        Scalars.mapAll(union.inputs(), input -> select(input, predicates, outputs, rowLimit))));
            case LogicalPlan.Recursion recursion ->
                relations.intern(new RelationNode.Recursion(
                        selectAll(recursion.seed()),
                        selectAll(recursion.step()),
                        recursion.isDistinct(),
                        recursion.keyColumns()));
            case LogicalPlan.WorkingTable table -> relations.intern(new RelationNode.WorkingTable(table.columnTypes()));
            case LogicalPlan.Project _, LogicalPlan.Filter _, LogicalPlan.Join _ ->
                select(plan, predicates, outputs, rowLimit);
        };
        return new PlannedLeaf(relation, relation.getColumnCount() == columns.size() ? columns : allColumns);
    }

    private Relation planBarrier(LogicalPlan plan) {
        Relation relation = barrierRelations.get(plan);
        if (relation == null) {
            barriers.remove(plan);
            List<Expression> outputs = Scalars.mapAll(
                    requiredColumns.listColumns(plan), Scalars.createColumns(0, plan.getColumnTypes())::get);
            relation = select(plan, List.of(), outputs, LogicalPlan.TopK.UNLIMITED);
            barriers.add(plan);
            barrierRelations.put(plan, relation);
        }
        return relation;
    }

    private Relation planAggregate(
            LogicalPlan.Aggregate aggregate, List<Expression> predicates, List<Integer> columns) {
        List<Expression> keys = aggregate.groupKeys();
        List<Integer> callColumns =
                columns.stream().filter(column -> column >= keys.size()).toList();
        List<AggregateCall> calls =
                Scalars.mapAll(callColumns, column -> aggregate.calls().get(column - keys.size()));
        List<Expression> keyPredicates =
                Scalars.mapAll(predicates, predicate -> Expressions.substituteColumns(predicate, keys));
        Relation grouped = calls.stream().allMatch(CompoundOperators::isAdditive)
                ? planAdditiveAggregate(aggregate.input(), keyPredicates, keys, calls)
                : partitionedPlanner.planOrderedAggregate(
                        AsOfJoins.rewriteAggregateInput(aggregate, calls, barriers), keyPredicates, keys, calls);
        List<Integer> groupedColumns = Scalars.concatenate(Scalars.listIndexes(keys.size()), callColumns);
        // An error in a key leaves the number of groups unknown. Without a call to report it, a check does.
        List<Integer> checkedKeys = Scalars.listIndexes(keys.size()).stream()
                .filter(key -> calls.isEmpty() && !columns.contains(key))
                .toList();
        return relations.select(
                ErrorChecks.checkColumns(grouped, checkedKeys),
                Scalars.mapAll(columns, column -> grouped.getColumns().get(groupedColumns.indexOf(column))));
    }

    private Relation planAdditiveAggregate(
            LogicalPlan input, List<Expression> predicates, List<Expression> keys, List<AggregateCall> calls) {
        List<Expression> summands =
                calls.stream().flatMap(call -> call.arguments().stream()).toList();
        ChainedPlan chained = buildChain(input, predicates, keys, summands, LogicalPlan.TopK.UNLIMITED);
        RelationNode.Aggregation aggregation = new RelationNode.Aggregation(chained.chain(), keys, calls, List.of())
                .rebuild(chained.chain(), chained.translator());
        return relations.intern(aggregation);
    }
}
