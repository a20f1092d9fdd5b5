package dev.lockstep.optimizer.lowering;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.ViewFamily;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns families of views into one physical plan. Each relation is lowered once, when it is first read. */
public final class PlanLowering {
    private final PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
    private final Set<Rule> rules;
    private final Map<Integer, ViewFamily> familiesByViewId = new HashMap<>();
    private final Map<Relation, Set<RelationNode.Chained>> sharedChainsByRoot = new HashMap<>();
    private final Map<RelationNode, RowStream> streams = new HashMap<>();

    private PlanLowering(Set<Rule> rules) {
        this.rules = rules;
    }

    public static PhysicalPlan lower(List<ViewFamily> families, Set<Rule> rules) {
        PlanLowering lowering = new PlanLowering(rules);
        Set<Relation> visited = new HashSet<>();
        for (ViewFamily family : families) {
            family.members().forEach(member -> lowering.familiesByViewId.put(member.viewId(), family));
            lowering.collectSharedChains(family.relation(), visited);
        }
        families.forEach(family -> SinkLowering.addSink(family, lowering.openAllColumns(family.relation())));
        return lowering.builder.build();
    }

    private void collectSharedChains(Relation relation, Set<Relation> visited) {
        if (visited.add(relation)) {
            if (relation.getNode() instanceof RelationNode.Chained chained && isShared(chained)) {
                sharedChainsByRoot
                        .computeIfAbsent(chained.chain().root(), _ -> new LinkedHashSet<>())
                        .add(chained);
            }
            relation.getNode().getInputs().forEach(input -> collectSharedChains(input, visited));
        }
    }

    private boolean isShared(RelationNode.Chained target) {
        boolean needsState = target instanceof RelationNode.Aggregation
                || !target.chain().steps().isEmpty();
        return rules.contains(Rule.SHARE_CHAINS) && needsState && ChainTree.isShareable(target.chain());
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
            case RelationNode.View view -> lowerView(view.viewId());
            case RelationNode.Input input ->
                RowStream.of(builder, builder.addSource(new Operator.Input(input.index()), relation.getTypes()));
            case RelationNode.Constant constant ->
                RowStream.of(builder, builder.addSource(new Operator.Constant(constant.rows()), constant.types()));
            case RelationNode.Chained chained -> lowerChain(chained);
            case RelationNode.Union union ->
                RowStream.of(
                        builder, builder.add(new Operator.Union(), Scalars.mapAll(union.inputs(), this::materialize)));
            case RelationNode.Partitioned partitioned -> lowerPartitioned(partitioned);
        };
    }

    private PhysicalNode materialize(Relation relation) {
        return openAllColumns(relation).project(relation.getColumns());
    }

    private RowStream lowerChain(RelationNode.Chained target) {
        if (!streams.containsKey(target)) {
            Set<RelationNode.Chained> targets = isShared(target)
                    ? requireNonNull(sharedChainsByRoot.get(target.chain().root()))
                    : Set.of(target);
            streams.putAll(ChainTree.lower(targets, this::open, rules));
        }
        return requireNonNull(streams.get(target));
    }

    private RowStream lowerPartitioned(RelationNode.Partitioned partitioned) {
        RowStream input = RowStream.of(builder, materialize(partitioned.input()))
                .colocate(Scalars.mapAll(
                        partitioned.partitionColumns(), partitioned.input().getColumns()::get));
        return RowStream.of(builder, builder.add(partitioned.operator(), input.node()));
    }

    /** Reads a view's rows from its family's stream, before the sink. */
    private RowStream lowerView(int viewId) {
        ViewFamily family = requireNonNull(familiesByViewId.get(viewId));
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
        return openAllColumns(family.relation())
                .filter(Scalars.concatenate(equalities, family.checks()))
                .select(family.example().getColumns());
    }
}
