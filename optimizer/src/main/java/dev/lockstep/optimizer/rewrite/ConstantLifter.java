package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.optimizer.relation.ChainCosts;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes predicates {@code column = constant} from a relation and appends their columns to its output instead, as extra
 * group keys of aggregates and extra partition keys of top-k. The original is the result filtered on those columns.
 *
 * <p>The result holds rows of several views, so its operators must not raise errors. They keep the failing row, and the
 * error travels to the sink in a check.
 */
final class ConstantLifter {
    /**
     * A relation with appended columns.
     *
     * @param routeColumns the column of each lifted equality, in the order of discovery
     * @param checks predicates over the relation's columns that are true or an error
     */
    record Lifted(Relation relation, List<Integer> routeColumns, List<Expression> checks) {
        static Lifted unchanged(Relation relation) {
            return new Lifted(relation, List.of(), List.of());
        }
    }

    /** Decides about each equality, which is canonical, in the order of discovery. */
    interface Policy {
        /** Returns the predicates that replace the lifted equality, or null to leave it where it is. */
        @Nullable
        List<Expression> lift(ConstantEquality equality);
    }

    private record LiftedChain(JoinChain chain, List<Expression> routeKeys) {}

    private final Relations relations;
    private final Policy policy;

    ConstantLifter(Relations relations, Policy policy) {
        this.relations = relations;
        this.policy = policy;
    }

    Lifted lift(Relation relation) {
        return switch (relation.getNode()) {
            case RelationNode.Selection selection when isLiftable(selection) -> liftSelection(relation, selection);
            case RelationNode.Aggregation aggregation
            when isLiftable(aggregation) && !aggregation.keys().isEmpty() -> liftAggregation(relation, aggregation);
            case RelationNode.Partitioned(Relation input, List<Integer> _, Operator.TopK topK, boolean _)
            when topK.offset() == 0 -> liftTopK(relation, input, topK);
            default -> Lifted.unchanged(relation);
        };
    }

    /** Without its equality, a join that multiplies rows could be arbitrarily larger than all the views together. */
    private static boolean isLiftable(RelationNode.Chained node) {
        return ChainCosts.isBounded(node)
                && node.chain().steps().stream().allMatch(step -> step.preservesUniqueness() && step.isPlainEquijoin());
    }

    /**
     * Returns whether lifting {@code relation} reaches a top-k. A failing row passes that without taking a rank, so the other rows
     * are wrong unless its check is raised.
     */
    static boolean mayLiftTopK(Relation relation) {
        return switch (relation.getNode()) {
            case RelationNode.Chained chained ->
                chained.chain().isTrivial() && mayLiftTopK(chained.chain().root());
            case RelationNode.Partitioned partitioned -> partitioned.operator() instanceof Operator.TopK;
            default -> false;
        };
    }

    /** A chain with a join or a filter could drop a top-k's failing row, so it leaves that top-k as it is. */
    private LiftedChain liftChain(JoinChain chain) {
        Lifted root =
                chain.isTrivial() || !mayLiftTopK(chain.root()) ? lift(chain.root()) : Lifted.unchanged(chain.root());
        List<Expression> routeKeys = new ArrayList<>(
                Scalars.mapAll(root.routeColumns(), root.relation().getColumns()::get));
        List<Expression> predicates = new ArrayList<>(root.checks());
        for (Expression predicate : chain.predicates()) {
            ConstantEquality written = ConstantEquality.match(predicate);
            ConstantEquality equality = written == null ? null : written.canonicalize();
            List<Expression> replacement = equality == null ? null : policy.lift(equality);
            if (equality != null && replacement != null) {
                routeKeys.add(equality.column());
                predicates.addAll(replacement);
            } else {
                predicates.add(predicate);
            }
        }
        return new LiftedChain(
                new JoinChain(root.relation(), chain.steps(), predicates, chain.temporalFilters(), List.of(), true),
                routeKeys);
    }

    private Lifted liftSelection(Relation original, RelationNode.Selection selection) {
        LiftedChain lifted = liftChain(selection.chain());
        if (lifted.routeKeys().isEmpty()) {
            return Lifted.unchanged(original);
        }
        List<Expression> outputs = new ArrayList<>(Scalars.concatenate(selection.outputs(), lifted.routeKeys()));
        outputs.addAll(lifted.chain().predicates());
        outputs.addAll(ErrorChecks.listChecks(selection.chain(), List.of()));
        Relation relation = relations.intern(new RelationNode.Selection(lifted.chain(), outputs));
        int firstCheck = original.getColumnCount() + lifted.routeKeys().size();
        return new Lifted(
                relation,
                listRange(original.getColumnCount(), firstCheck),
                relation.getColumns().subList(firstCheck, outputs.size()));
    }

    private Lifted liftAggregation(Relation original, RelationNode.Aggregation aggregation) {
        LiftedChain lifted = liftChain(aggregation.chain());
        if (lifted.routeKeys().isEmpty()) {
            return Lifted.unchanged(original);
        }
        RelationNode.Aggregation node = new RelationNode.Aggregation(
                lifted.chain(), aggregation.keys(), aggregation.calls(), lifted.routeKeys());
        Relation relation = relations.intern(node);
        return new Lifted(
                relation,
                listRange(node.getFirstRouteColumn(), relation.getColumnCount()),
                relation.getColumns().subList(original.getColumnCount(), node.getFirstRouteColumn()));
    }

    private static List<Integer> listRange(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    /** Checks are partition keys too, so that no limit hides a row with an error. An offset would. */
    private Lifted liftTopK(Relation original, Relation input, Operator.TopK topK) {
        Lifted lifted = lift(input);
        if (lifted.routeColumns().isEmpty()) {
            return Lifted.unchanged(original);
        }
        if (!lifted.checks().stream().allMatch(ColumnReference.class::isInstance)) {
            lifted = materializeChecks(lifted);
        }
        List<Integer> partitionColumns = Stream.of(
                        topK.partitionColumns(), lifted.routeColumns(), Scalars.getColumns(lifted.checks(), 0))
                .flatMap(List::stream)
                .distinct()
                .toList();
        List<Expression> keyChecks = Scalars.concatenate(
                Scalars.mapAll(topK.ordering(), key -> ErrorChecks.createCheck(key.expression())),
                ErrorChecks.checkColumns(input, topK.partitionColumns()).predicates());
        Operator operator = new Operator.TopK(partitionColumns, topK.ordering(), topK.offset(), topK.limit(), true);
        return new Lifted(
                relations.intern(new RelationNode.Partitioned(
                        lifted.relation(),
                        partitionColumns,
                        operator,
                        topK.partitionColumns().isEmpty())),
                lifted.routeColumns(),
                Scalars.concatenate(lifted.checks(), keyChecks));
    }

    private Lifted materializeChecks(Lifted lifted) {
        Relation input = lifted.relation();
        Relation extended =
                relations.select(JoinChain.of(input), Scalars.concatenate(input.getColumns(), lifted.checks()));
        return new Lifted(
                extended,
                lifted.routeColumns(),
                extended.getColumns().subList(input.getColumnCount(), extended.getColumnCount()));
    }
}
