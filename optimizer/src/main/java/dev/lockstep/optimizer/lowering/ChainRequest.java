package dev.lockstep.optimizer.lowering;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A selection or aggregation on its way along its chain. At level n, sources 0 through n are joined.
 *
 * @param target the relation to compute
 * @param outputs the outputs of a selection, or the distinct group keys of an aggregation
 * @param openPredicates the predicates that no filter has enforced yet
 * @param prefiltered the open predicates that a prefilter has applied
 * @param factorsProducts whether {@link Rule#FACTOR_PRODUCTS} is enabled
 */
record ChainRequest(
        RelationNode.Chained target,
        List<Expression> outputs,
        List<Expression> openPredicates,
        List<Expression> prefiltered,
        List<Operator.TemporalFilter> openTemporalFilters,
        boolean factorsProducts) {
    /** The value columns and the measures that a stream must carry. */
    record Needs(Set<Expression> keys, Set<MeasureDefinition> measures) {
        /** Half of the limit {@code max_stored_columns}. */
        private static final int MAX_MERGED_COLUMN_COUNT = 1_000;

        Needs() {
            this(new LinkedHashSet<>(), new LinkedHashSet<>());
        }

        /** Returns whether an operator that serves both needs is well within the width that it can store. */
        boolean canMerge(Needs other) {
            return Sets.union(keys, other.keys).size()
                            + Sets.union(measures, other.measures).size()
                    <= MAX_MERGED_COLUMN_COUNT;
        }

        void addAll(Needs other) {
            keys.addAll(other.keys);
            measures.addAll(other.measures);
        }
    }

    static ChainRequest of(RelationNode.Chained target, boolean factorsProducts) {
        JoinChain chain = target.chain();
        List<Expression> outputs = switch (target) {
            case RelationNode.Selection selection -> selection.outputs();
            case RelationNode.Aggregation aggregation -> aggregation.listGroupKeys();
        };
        List<Expression> predicates = Scalars.concatenate(chain.predicates(), listChecks(target));
        return new ChainRequest(
                target,
                outputs,
                predicates,
                predicates.stream().filter(ErrorChecks::isCheck).toList(),
                chain.temporalFilters(),
                factorsProducts);
    }

    /** A selection that defers errors has its checks among its outputs. */
    private static List<Expression> listChecks(RelationNode.Chained target) {
        if (target instanceof RelationNode.Aggregation aggregation) {
            return ErrorChecks.listChecks(target.chain(), aggregation.listGroupKeys());
        }
        return target.chain().defersErrors() ? List.of() : ErrorChecks.listChecks(target.chain(), List.of());
    }

    /** Returns whether an error in a join key or bound shows only in the group keys of this aggregation. */
    boolean checksByGroupKeys() {
        return !ErrorChecks.listChecks(getChain(), List.of()).equals(ErrorChecks.listChecks(getChain(), outputs))
                || !getChain().matchTests().isEmpty();
    }

    JoinChain getChain() {
        return target.chain();
    }

    boolean isAggregation() {
        return target instanceof RelationNode.Aggregation;
    }

    boolean isJoinedAt(int level) {
        return getChain().steps().size() == level;
    }

    List<AggregateCall> getCalls() {
        return target instanceof RelationNode.Aggregation aggregation ? aggregation.calls() : List.of();
    }

    /** Returns whether this is a grouped aggregation that compares counts only with 0, and sums only measures of {@code needs}. */
    boolean sumsOnlyMeasures(Needs needs) {
        List<@Nullable Expression> terms = needs.measures().stream()
                .<@Nullable Expression>map(MeasureDefinition::term)
                .toList();
        return isAggregation()
                && !outputs.isEmpty()
                && getCalls().stream().allMatch(call -> call.function() == AggregateFunction.SUM)
                && listMeasures().stream()
                        .allMatch(measure -> measure.term() == null
                                || listFactorizations(measure.term())
                                        .map(Factorization::base)
                                        .anyMatch(terms::contains));
    }

    /** Returns whether an error in {@code value} is an error of this aggregation, unless it rejects the row. */
    boolean raisesErrorOf(Expression value) {
        return !getChain().mayBeError(value)
                || ErrorChecks.reachesAny(getChain(), value, Scalars.concatenate(outputs, openPredicates));
    }

    /** Returns every expression over the chain's columns. */
    List<Expression> listExpressions() {
        List<Expression> expressions = new ArrayList<>(
                Scalars.concatenate(target.listOutputExpressions(), getChain().listFilterExpressions()));
        getChain().steps().forEach(step -> expressions.addAll(step.getChainExpressions()));
        return expressions;
    }

    /** Returns the open predicates by which {@code stream} could be filtered further. */
    List<Expression> findUnappliedPredicates(RowStream stream) {
        return openPredicates.stream()
                .filter(predicate -> !prefiltered.contains(predicate) && stream.canBind(predicate))
                .toList();
    }

    ChainRequest markFiltered(List<Expression> enforcedPredicates, List<Expression> prefilteredPredicates) {
        return new ChainRequest(
                target,
                outputs,
                openPredicates.stream()
                        .filter(predicate -> !enforcedPredicates.contains(predicate))
                        .toList(),
                Scalars.concatenate(prefiltered, prefilteredPredicates),
                openTemporalFilters,
                factorsProducts);
    }

    /** Replaces the open predicates that can only be true or an error in {@code stream} by one, which takes one column. */
    ChainRequest mergeCheckedPredicates(RowStream stream) {
        List<Expression> checked = openPredicates.stream()
                .filter(predicate -> prefiltered.contains(predicate)
                        && stream.canBind(predicate)
                        && !(isAggregation() && getGroupPredicates().contains(predicate)))
                .toList();
        if (checked.size() < 2 || (!isAggregation() && getChain().defersErrors())) {
            return this;
        }
        // Not flattened, because an operand that is a conjunction itself may be a column by now.
        List<Expression> merged = List.of(new Expression.And(checked));
        return new ChainRequest(
                target,
                outputs,
                Scalars.concatenate(markFiltered(checked, List.of()).openPredicates, merged),
                Scalars.concatenate(prefiltered, merged),
                openTemporalFilters,
                factorsProducts);
    }

    ChainRequest markApplied(Operator.TemporalFilter applied) {
        return new ChainRequest(
                target,
                outputs,
                openPredicates,
                prefiltered,
                openTemporalFilters.stream()
                        .filter(filter -> !filter.equals(applied))
                        .toList(),
                factorsProducts);
    }

    /** Returns the open predicates of an aggregation that its group keys determine, and that can filter its output. */
    List<Expression> getGroupPredicates() {
        return outputs.isEmpty()
                ? List.of()
                : openPredicates.stream()
                        .filter(predicate -> Scalars.isComputable(predicate, outputs::contains))
                        .toList();
    }

    /** Returns the count of a group's rows that satisfy the other open predicates. */
    MeasureDefinition getRowCount() {
        List<Expression> groupPredicates = getGroupPredicates();
        return new MeasureDefinition(
                openPredicates.stream()
                        .filter(predicate -> !groupPredicates.contains(predicate))
                        .collect(toImmutableSet()),
                null);
    }

    /** Returns the count of the rows that {@code call} does not ignore. */
    MeasureDefinition getArgumentCount(AggregateCall call) {
        ImmutableSet.Builder<Expression> conditions =
                ImmutableSet.<Expression>builder().addAll(getRowCount().conditions());
        for (Expression argument : listOperands(call)) {
            if (call.function() == AggregateFunction.COUNT && getChain().mayBeError(argument)) {
                conditions.add(SumExpansion.createCheckedIsNotNull(argument, getChain()));
            } else if (!getChain().isNonNull(argument)) {
                conditions.addAll(Expressions.splitConjuncts(SumExpansion.createIsNotNull(argument, getChain())));
            }
        }
        return new MeasureDefinition(conditions.build(), null);
    }

    /** Returns the expressions that are not NULL in the rows that {@code call} includes. */
    List<Expression> listOperands(AggregateCall call) {
        return call.function() == AggregateFunction.SUM && factorsProducts
                ? Factorization.listOperands(call.arguments().getFirst())
                : call.arguments();
    }

    /** Returns the terms of a sum. Splitting pays only below a join. */
    List<SumTerm> listTerms(AggregateCall call) {
        Expression argument = call.arguments().getFirst();
        return getChain().steps().isEmpty()
                ? List.of(new SumTerm(List.of(), argument, false))
                : SumTerm.split(argument).stream()
                        .flatMap(term ->
                                factorsProducts ? SumExpansion.expandTerm(term, getChain()).stream() : Stream.of(term))
                        .toList();
    }

    MeasureDefinition getSum(SumTerm term) {
        return new MeasureDefinition(
                ImmutableSet.copyOf(Scalars.concatenate(getRowCount().conditions(), term.conditions())), term.value());
    }

    /** Returns the measures of an aggregation whose sources are all joined. */
    List<MeasureDefinition> listMeasures() {
        Set<MeasureDefinition> measures = new LinkedHashSet<>(List.of(getRowCount()));
        for (AggregateCall call : getCalls()) {
            measures.add(getArgumentCount(call));
            if (call.function() == AggregateFunction.SUM) {
                listTerms(call).forEach(term -> measures.add(getSum(term)));
            }
        }
        return measures.stream().filter(measure -> !measure.isWeight()).toList();
    }

    /**
     * Adds what the rest of the chain needs from the sources up to {@code level}, as measures where {@code sumsEarly} allows.
     * An open predicate becomes a boolean key, so that a later branch can still filter by it, and so does a sign test.
     */
    void collectNeeds(int level, boolean sumsEarly, Needs needs) {
        Consumer<Expression> addKeys = expression -> Scalars.collectAvailableParts(expression, level, needs.keys());
        getChain().steps().stream()
                .skip(level)
                .forEach(step -> step.getChainExpressions().forEach(addKeys));
        outputs.forEach(addKeys);
        openTemporalFilters.forEach(filter -> addKeys.accept(filter.bound()));
        openPredicates.forEach(addKeys);
        if (!isAggregation()) {
            return;
        }
        listMeasures().forEach(measure -> collectMeasure(measure, level, sumsEarly, needs));
    }

    /** Adds the part of {@code measure} that the sources up to {@code level} can sum, and the keys that the rest needs. */
    private void collectMeasure(MeasureDefinition measure, int level, boolean sumsEarly, Needs needs) {
        Consumer<Expression> addKeys = expression -> Scalars.collectAvailableParts(expression, level, needs.keys());
        Expression term = measure.term();
        Optional<Factorization> product = Stream.ofNullable(term)
                .flatMap(this::listFactorizations)
                .filter(candidate -> Scalars.isAvailable(candidate.base(), level))
                .findFirst();
        product.ifPresent(chosen -> chosen.factors().forEach(addKeys));
        MeasureDefinition summed = new MeasureDefinition(
                measure.conditions(), product.map(Factorization::base).orElse(term));
        if (sumsEarly && openTemporalFilters.isEmpty() && (term == null || product.isPresent())) {
            boolean filtersEarly =
                    product.map(Factorization::allowsFilteredBase).orElse(true);
            MeasureDefinition partial = summed.retainConditions(condition -> filtersEarly
                    && Scalars.isAvailable(condition, level)
                    && !openPredicates.contains(condition)
                    && (term == null || !SumTerm.isSignTest(condition, term)));
            Sets.difference(summed.conditions(), partial.conditions()).forEach(addKeys);
            if (!partial.isWeight()) {
                needs.measures().add(partial);
            }
        } else {
            summed.getExpressions().forEach(addKeys);
        }
    }

    private Stream<Factorization> listFactorizations(Expression term) {
        return Factorization.listAll(term).stream().limit(factorsProducts ? Long.MAX_VALUE : 1);
    }
}
