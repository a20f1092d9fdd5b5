package dev.lockstep.optimizer.lowering;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds the join operator of one {@link JoinStep}, with the exchanges and NULL filters that it needs. */
final class JoinLowering {

    private final SourceOpener opener;

    JoinLowering(SourceOpener opener) {
        this.opener = opener;
    }

    /** Joins the next source to {@code branch}, whose stream has a column for each left key. */
    Branch join(Branch branch, JoinStep step) {
        int source = branch.level() + 1;
        List<Expression> used = branch.requests().stream()
                .flatMap(request -> request.listExpressions().stream())
                .toList();
        List<Expression> allColumns = step.relation().getColumns();
        List<Expression> storedColumns =
                isIndexShared(step) ? allColumns : Scalars.mapAll(Scalars.getColumns(used, source), allColumns::get);
        List<Expression> rightValues = Stream.concat(step.getRightKeys().stream(), storedColumns.stream())
                .distinct()
                .toList();
        RowStream left = dropNullKeys(branch, step);
        RowStream right = openRight(branch, step, rightValues);
        if (step.access() == Operator.RightAccess.TABLE || !isCopartitioned(left, right, step)) {
            left = left.exchange(step.getLeftKeys());
            right = right.exchange(step.getRightKeys());
        }
        Branch joined = new Branch(
                addJoin(left.flushFilters(), right.flushFilters(), step, source, Scalars.getColumns(used, source)),
                source,
                branch.requests());
        List<Expression> comparisons = JoinComparisons.findComparisons(branch, step);
        if (step.kind() == JoinKind.INNER) {
            boolean mergesAll = step.access() == Operator.RightAccess.MULTIMAP || !comparisons.isEmpty();
            joined = mergePredicatesIntoJoin(
                    joined,
                    predicate -> mergesAll || (!hasFilteredCopy(step) && Scalars.refersOnlyTo(predicate, source)));
        }
        return comparisons.isEmpty() ? joined : JoinComparisons.addComparisons(joined, comparisons);
    }

    private static boolean hasFilteredCopy(JoinStep step) {
        return step.access() != Operator.RightAccess.TABLE && !isIndexShared(step);
    }

    /** The columns of a join's result are pruned already, so one index of all of them serves every branch. */
    private static boolean isIndexShared(JoinStep step) {
        return step.access() != Operator.RightAccess.MULTIMAP
                && step.relation().getNode() instanceof RelationNode.Selection selection
                && !selection.chain().steps().isEmpty();
    }

    /** A filtered left side is not a function of the table's rows alone, so the join stores it. */
    private static Operator.RightAccess chooseAccess(RowStream left, JoinStep step) {
        PhysicalNode node = left.node();
        PhysicalNode source = node.operator() instanceof Operator.Combine
                ? left.builder().getInputs(node).getFirst()
                : node;
        return step.access() == Operator.RightAccess.EXTENSION && !(source.operator() instanceof Operator.Scan)
                ? Operator.RightAccess.UNIQUE
                : step.access();
    }

    private static RowStream dropNullKeys(Branch branch, JoinStep step) {
        boolean probesInPlace =
                step.access() == Operator.RightAccess.TABLE && branch.stream().isColocated(step.getLeftKeys());
        if (step.kind().keepsUnmatchedRows() || probesInPlace) {
            return branch.stream();
        }
        JoinChain chain = branch.requests().getFirst().getChain();
        return branch.stream()
                .prefilter(step.keys().stream()
                        .filter(key -> !key.nullsMatch() && !chain.isNonNull(key.left()))
                        .map(key -> Scalars.createIsNotNull(key.left()))
                        .toList());
    }

    /** A right side that the join stores holds only the rows that can match and that some request needs. */
    private RowStream openRight(Branch branch, JoinStep step, List<Expression> values) {
        RowStream right = opener.open(step.relation(), Scalars.getColumns(values, 0));
        if (step.access() == Operator.RightAccess.TABLE) {
            return right;
        }
        if (step.kind() == JoinKind.INNER && !isIndexShared(step)) {
            right = right.prefilter(branch.findCommonPredicates().stream()
                    .filter(predicate -> Scalars.refersOnlyTo(predicate, branch.level() + 1))
                    .map(Scalars::localize)
                    .toList());
        }
        JoinChain chain = JoinChain.of(step.relation());
        boolean sendsDuplicates = step.access() == Operator.RightAccess.MULTIMAP
                && !right.isColocated(step.getRightKeys())
                && chain.findUniqueKeys(values).isEmpty();
        return right.filter(step.keys().stream()
                        .filter(key -> !key.nullsMatch() && !chain.isNonNull(key.right()))
                        .map(key -> Scalars.createIsNotNull(key.right()))
                        .toList())
                .combine(values, List.of(), sendsDuplicates);
    }

    /** Returns whether both sides are hashed on the same subset of the keys. */
    private static boolean isCopartitioned(RowStream left, RowStream right, JoinStep step) {
        Distribution leftKeys = left.node().distribution().project(left.findColumns(step.getLeftKeys()));
        return leftKeys.hashed()
                && leftKeys.equals(right.node().distribution().project(right.findColumns(step.getRightKeys())));
    }

    private static RowStream addJoin(
            RowStream left, RowStream right, JoinStep step, int source, List<Integer> usedColumns) {
        int leftCount = left.node().valueTypes().size();
        List<Expression> rightColumns =
                Scalars.mapAll(usedColumns, step.relation().getColumns()::get);
        List<Expression> chainColumns = Scalars.mapAll(
                usedColumns, Scalars.createColumns(source, step.relation().getTypes())::get);
        List<Integer> inputColumns = Scalars.mapAll(right.findColumns(rightColumns), column -> leftCount + column);
        Expression residual = bindRightColumns(left, chainColumns, inputColumns).bind(Expressions.and(step.residual()));
        boolean hasRightColumns = step.kind().hasRightColumns();
        List<Integer> outputColumns =
                Scalars.concatenate(Scalars.listIndexes(leftCount), hasRightColumns ? inputColumns : List.of());
        Operator join = new Operator.Join(
                step.kind(),
                left.findColumns(step.getLeftKeys()),
                right.findColumns(step.getRightKeys()),
                residual,
                outputColumns,
                chooseAccess(left, step));
        RowStream joined = left.moveTo(left.builder().add(join, left.node(), right.node()));
        return hasRightColumns
                ? bindRightColumns(
                        joined,
                        chainColumns,
                        IntStream.range(leftCount, outputColumns.size()).boxed().toList())
                : joined;
    }

    private static RowStream bindRightColumns(
            RowStream stream, List<Expression> chainColumns, List<Integer> physicalColumns) {
        return stream.addBindings(
                chainColumns,
                Scalars.mapAll(
                        Scalars.listIndexes(chainColumns.size()),
                        index -> new ColumnReference(
                                physicalColumns.get(index),
                                chainColumns.get(index).type())));
    }

    /** Makes common predicates a prefilter in the join's residual. The pairs that they reject are never materialized, and a right row that they reject is never looked up. */
    private static Branch mergePredicatesIntoJoin(Branch joined, Predicate<Expression> isMerged) {
        RowStream stream = joined.stream();
        List<Expression> common = joined.findCommonPredicates().stream()
                .filter(joined.requests().getFirst().findUnappliedPredicates(stream)::contains)
                .filter(isMerged)
                .toList();
        if (common.isEmpty()) {
            return joined;
        }
        Operator.Join join = (Operator.Join) stream.node().operator();
        Expression residual = Scalars.mapColumns(
                Expressions.and(Scalars.mapAll(common, stream::bind)),
                column -> new ColumnReference(join.outputColumns().get(column.index()), column.type()));
        Operator merged = new Operator.Join(
                join.kind(), join.leftKeys(), join.rightKeys(), residual, join.outputColumns(), join.rightAccess());
        return new Branch(
                stream.moveTo(stream.builder().add(merged, stream.builder().getInputs(stream.node()))),
                joined.level(),
                Scalars.mapAll(joined.requests(), request -> request.markFiltered(List.of(), common)));
    }
}
