package dev.lockstep.optimizer.lowering;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.prejoin.DimensionPrejoin;
import dev.lockstep.optimizer.relation.ChainCosts;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.ViewFamily;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns families of views into one physical plan. Each relation is lowered once, when it is first read. */
public final class PlanLowering {
    private final PhysicalPlanBuilder builder;
    private final Set<Rule> rules;
    private final Map<Integer, ViewFamily> familiesByViewId = new HashMap<>();

    /** The chains that are not lowered yet and that share a tree with the others of their root. */
    private final Map<Relation, Set<RelationNode.Chained>> sharedChainsByRoot = new HashMap<>();

    private final Map<RelationNode.Chained, RelationNode.Chained> replacements = new HashMap<>();
    private final Map<RelationNode, RowStream> streams = new HashMap<>();

    private PlanLowering(Set<Rule> rules, PhysicalPlanBuilder builder) {
        this.builder = builder;
        this.rules = rules;
    }

    /** Adds the families' operators to {@code builder}. */
    public static void lower(
            List<ViewFamily> families, Relations relations, Set<Rule> rules, PhysicalPlanBuilder builder) {
        PlanLowering lowering = new PlanLowering(rules, builder);
        families.forEach(
                family -> family.members().forEach(member -> lowering.familiesByViewId.put(member.viewId(), family)));
        if (rules.contains(Rule.PREJOIN_DIMENSIONS)) {
            lowering.replacements.putAll(DimensionPrejoin.rewrite(lowering.listChains(families), relations));
        }
        lowering.listChains(families).stream()
                .filter(lowering::isShared)
                .forEach(target -> lowering.sharedChainsByRoot
                        .computeIfAbsent(target.chain().root(), _ -> new LinkedHashSet<>())
                        .add(target));
        lowering.sharedChainsByRoot.values().forEach(PlanLowering::removeJoinedTargets);
        families.forEach(family -> SinkLowering.addSink(family, lowering.openAllColumns(family.relation())));
    }

    /** A target that another target of its tree joins is needed before the tree is complete. */
    private static void removeJoinedTargets(Set<RelationNode.Chained> targets) {
        Set<RelationNode> joined = targets.stream()
                .flatMap(target -> target.getInputs().stream())
                .map(Relation::getNode)
                .collect(toImmutableSet());
        targets.removeIf(joined::contains);
    }

    private List<RelationNode.Chained> listChains(List<ViewFamily> families) {
        Set<RelationNode> nodes = new LinkedHashSet<>();
        families.forEach(family -> collectNodes(family.relation(), nodes));
        return nodes.stream()
                .filter(RelationNode.Chained.class::isInstance)
                .map(RelationNode.Chained.class::cast)
                .toList();
    }

    private void collectNodes(Relation relation, Set<RelationNode> nodes) {
        RelationNode node = relation.getNode() instanceof RelationNode.Chained chained
                ? replacements.getOrDefault(chained, chained)
                : relation.getNode();
        if (nodes.add(node)) {
            node.getInputs().forEach(input -> collectNodes(input, nodes));
        }
    }

    private boolean isShared(RelationNode.Chained target) {
        boolean needsState = target instanceof RelationNode.Aggregation
                || !target.chain().steps().isEmpty();
        return rules.contains(Rule.SHARE_CHAINS)
                && needsState
                && ChainCosts.isBounded(target)
                && ChainTree.isShareable(target.chain());
    }

    private RowStream openAllColumns(Relation relation) {
        return open(relation, Scalars.listIndexes(relation.getColumnCount()));
    }

    private RowStream open(Relation relation, List<Integer> columns) {
        RelationNode node = relation.getNode();
        if (node instanceof RelationNode.Table table) {
            return RowStream.of(
                    builder,
                    builder.addScan(table.definition(), columns),
                    Scalars.mapAll(columns, relation.getColumns()::get),
                    List.of());
        }
        if (node instanceof RelationNode.Selection selection
                && selection.chain().steps().isEmpty()) {
            return lowerChain(pruneOutputs(selection, columns));
        }
        RowStream stream = streams.get(node);
        if (stream == null) {
            stream = lowerRelation(relation);
            streams.put(node, stream);
        }
        return stream;
    }

    private static RelationNode.Selection pruneOutputs(RelationNode.Selection selection, List<Integer> columns) {
        List<Expression> outputs = selection.outputs();
        return new RelationNode.Selection(
                selection.chain(),
                Scalars.mapAll(
                        Scalars.listIndexes(outputs.size()),
                        column -> columns.contains(column)
                                ? outputs.get(column)
                                : new Literal(null, outputs.get(column).type())));
    }

    private RowStream lowerRelation(Relation relation) {
        return switch (relation.getNode()) {
            case RelationNode.Table _ -> openAllColumns(relation);
            case RelationNode.View view -> lowerView(view);
            case RelationNode.Input input ->
                RowStream.of(builder, builder.addSource(new Operator.Input(input.index()), relation.getTypes()));
            case RelationNode.Constant constant ->
                RowStream.of(builder, builder.addSource(new Operator.Constant(constant.rows()), constant.types()));
            case RelationNode.Chained chained -> lowerChain(replacements.getOrDefault(chained, chained));
            case RelationNode.Union union ->
                RowStream.of(
                        builder, builder.add(new Operator.Union(), Scalars.mapAll(union.inputs(), this::materialize)));
            case RelationNode.WorkingTable table ->
                RowStream.of(builder, LoopLowering.addPlaceholder(builder, table.types()));
            case RelationNode.Recursion recursion ->
                RowStream.of(
                        builder,
                        LoopLowering.addLoop(
                                builder, recursion, materialize(recursion.seed()), materialize(recursion.step())));
            case RelationNode.Partitioned partitioned ->
                PartitionedLowering.lower(partitioned, RowStream.of(builder, materialize(partitioned.input())));
        };
    }

    private PhysicalNode materialize(Relation relation) {
        return openAllColumns(relation).project(relation.getColumns());
    }

    /** A target that a tree needs through another relation, while that tree is being lowered, is lowered alone. */
    private RowStream lowerChain(RelationNode.Chained target) {
        if (!streams.containsKey(target)) {
            Relation root = target.chain().root();
            Set<RelationNode.Chained> targets =
                    sharedChainsByRoot.getOrDefault(root, Set.of()).contains(target)
                            ? requireNonNull(sharedChainsByRoot.remove(root))
                            : Set.of(target);
            ChainTree.lower(targets, this::open, rules).forEach(streams::putIfAbsent);
        }
        return requireNonNull(streams.get(target));
    }

    /** Reads a view's rows from its family's stream, before the sink. */
    private RowStream lowerView(RelationNode.View view) {
        int viewId = view.viewId();
        ViewFamily family = familiesByViewId.getOrDefault(viewId, ViewFamily.of(viewId, view.definition()));
        Operator.Route route = family.members().stream()
                .filter(member -> member.viewId() == viewId)
                .findFirst()
                .orElseThrow();
        List<Expression> columns = family.relation().getColumns();
        List<Expression> equalities = Scalars.mapAll(
                Scalars.listIndexes(route.values().size()),
                index -> Scalars.createPredicate(
                        ScalarFunction.EQUAL,
                        columns.get(family.routeColumns().get(index)),
                        route.values().get(index)));
        RowStream rows = openAllColumns(family.relation()).filter(Scalars.concatenate(equalities, family.checks()));
        // A pending check would merge with the reader's filters, which may drop the failing row.
        return (family.hasTopK() ? rows.flushFilters() : rows)
                .select(family.example().getColumns());
    }
}
