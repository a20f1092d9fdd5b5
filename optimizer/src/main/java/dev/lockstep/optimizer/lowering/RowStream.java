package dev.lockstep.optimizer.lowering;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.TemporalPredicates;
import dev.lockstep.plan.physical.Distribution;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of a physical node, and how to compute a relation's or chain's expressions from it. Filters and projections
 * stay pending until an operator needs them, so that they merge and a sink can evaluate them. Methods take logical
 * expressions, and return new streams.
 *
 * @param bindings for a logical column or a precomputed expression, its expression over the node's columns
 * @param measures what each measure column of the node sums
 * @param predicates pending conjuncts over the node's columns
 * @param prefilters pending conjuncts that only save work: they keep errors, and a later predicate repeats them
 */
record RowStream(
        PhysicalPlanBuilder builder,
        PhysicalNode node,
        Map<Expression, Expression> bindings,
        List<MeasureDefinition> measures,
        List<Expression> predicates,
        List<Expression> prefilters) {
    /** Larger pending projections are evaluated, so that stacked views cannot grow expressions exponentially. */
    private static final int MAX_PENDING_EXPRESSION_SIZE = 200;

    /** Returns the stream in which logical column i is column i of {@code node}. */
    static RowStream of(PhysicalPlanBuilder builder, PhysicalNode node) {
        return of(builder, node, Scalars.createColumns(0, node.valueTypes()), List.of());
    }

    /** Returns the stream in which {@code values.get(i)} is column i of {@code node}. */
    static RowStream of(
            PhysicalPlanBuilder builder, PhysicalNode node, List<Expression> values, List<MeasureDefinition> measures) {
        return new RowStream(
                builder,
                node,
                createBindings(values, Scalars.createColumns(0, node.valueTypes())),
                measures,
                List.of(),
                List.of());
    }

    private static Map<Expression, Expression> createBindings(
            List<Expression> values, List<Expression> physicalValues) {
        Map<Expression, Expression> bindings = new LinkedHashMap<>();
        for (int index = 0; index < values.size(); index++) {
            bindings.putIfAbsent(toBindingKey(values.get(index)), physicalValues.get(index));
        }
        return bindings;
    }

    /** References to one column may differ in their type modifiers, as above a union. */
    private static Expression toBindingKey(Expression expression) {
        return expression instanceof ColumnReference column
                ? new ColumnReference(column.index(), DataType.UNKNOWN)
                : expression;
    }

    /** Also binds each of {@code values} to the element of {@code physicalValues} at its index. */
    RowStream addBindings(List<Expression> values, List<Expression> physicalValues) {
        Map<Expression, Expression> extended = createBindings(values, physicalValues);
        extended.putAll(bindings);
        return new RowStream(builder, node, extended, measures, predicates, prefilters);
    }

    boolean canBind(Expression expression) {
        return Scalars.isComputable(expression, part -> bindings.containsKey(toBindingKey(part)));
    }

    /** Returns {@code expression} over the node's columns. */
    Expression bind(Expression expression) {
        TemporalPredicates.checkClockFree(expression);
        return Scalars.replace(expression, part -> {
            Expression bound = bindings.get(toBindingKey(part));
            if (bound == null && part instanceof ColumnReference) {
                throw new IllegalStateException(
                        "column=%s is not among bindings=%s".formatted(part, bindings.keySet()));
            }
            return bound instanceof ColumnReference column ? new ColumnReference(column.index(), part.type()) : bound;
        });
    }

    /** Returns for each expression the node's column that holds it, or -1. */
    List<Integer> findColumns(List<Expression> expressions) {
        return Scalars.mapAll(
                expressions,
                expression -> canBind(expression) && bind(expression) instanceof ColumnReference column
                        ? column.index()
                        : -1);
    }

    /** Returns whether rows that agree on {@code keys} are on one shard. */
    boolean isColocated(List<Expression> keys) {
        return node.distribution().isHashedWithin(findColumns(keys));
    }

    RowStream filter(List<Expression> conjuncts) {
        return new RowStream(builder, node, bindings, measures, appendConjuncts(predicates, conjuncts), prefilters);
    }

    RowStream prefilter(List<Expression> conjuncts) {
        return new RowStream(
                builder,
                node,
                bindings,
                measures,
                predicates,
                appendConjuncts(prefilters, conjuncts).stream()
                        .filter(conjunct -> !ErrorChecks.isCheck(conjunct))
                        .toList());
    }

    private List<Expression> appendConjuncts(List<Expression> pending, List<Expression> conjuncts) {
        return Stream.concat(
                        pending.stream(),
                        conjuncts.stream()
                                .flatMap(conjunct ->
                                        Expressions.splitConjuncts(ErrorChecks.simplify(bind(conjunct))).stream()))
                .distinct()
                .toList();
    }

    /** Returns the stream whose logical column i is {@code outputs.get(i)}. */
    RowStream select(List<Expression> outputs) {
        List<Expression> bound = Scalars.mapAll(outputs, this::bind);
        if (bound.stream().anyMatch(output -> Scalars.countNodes(output) > MAX_PENDING_EXPRESSION_SIZE)) {
            return of(builder, project(outputs));
        }
        List<Expression> columns = Scalars.createColumns(0, Scalars.mapAll(outputs, Expression::type));
        return new RowStream(builder, node, createBindings(columns, bound), measures, predicates, prefilters);
    }

    /** Adds the operators of the pending filters. A prefilter comes first, since it may discard a row that would fail. */
    RowStream flushFilters() {
        PhysicalNode filtered = node;
        if (!prefilters.isEmpty()) {
            filtered = builder.add(new Operator.Filter(Expressions.and(prefilters), true), filtered);
        }
        if (!predicates.isEmpty()) {
            filtered = builder.add(new Operator.Filter(Expressions.and(predicates), false), filtered);
        }
        return moveTo(filtered);
    }

    /** Returns these bindings, without pending filters, over a node that starts with the same value columns. */
    RowStream moveTo(PhysicalNode successor) {
        return new RowStream(
                builder,
                successor,
                bindings,
                successor.measureTypes().isEmpty() ? List.of() : measures,
                List.of(),
                List.of());
    }

    /** Adds an operator that keeps the value columns where they are. */
    RowStream apply(Operator operator) {
        return moveTo(builder.add(operator, flushFilters().node()));
    }

    /** Returns a node with exactly {@code outputs}, in order. */
    PhysicalNode project(List<Expression> outputs) {
        PhysicalNode filtered = flushFilters().node();
        List<Expression> bound = Scalars.mapAll(outputs, this::bind);
        List<Expression> columns = Scalars.createColumns(0, node.valueTypes());
        if (bound.equals(columns)) {
            return filtered;
        }
        // Only a projection that drops columns can make the two rows of an update equal.
        return builder.add(
                bound.containsAll(columns)
                        ? new Operator.Project(bound)
                        : new Operator.Combine(bound, List.of(), false),
                filtered);
    }

    /** Returns a stream whose node has exactly the value columns {@code keys} and the measures {@code sums}, in any order. */
    RowStream combine(List<Expression> keys, List<MeasureDefinition> sums, boolean hashed) {
        RowStream filtered = flushFilters();
        boolean keepsColumns = findColumns(keys).stream()
                .sorted()
                .toList()
                .equals(Scalars.listIndexes(node.valueTypes().size()));
        if (!hashed && keepsColumns && sums.size() == measures.size() && measures.containsAll(sums)) {
            return filtered;
        }
        Operator combine = new Operator.Combine(
                Scalars.mapAll(keys, this::bind),
                Scalars.mapAll(
                        sums,
                        sum -> requireNonNull(
                                deriveMeasure(sum),
                                () -> "measure=%s is not derivable from measures=%s and bindings=%s"
                                        .formatted(sum, measures, bindings.keySet()))),
                hashed);
        return of(builder, builder.add(combine, filtered.node()), keys, sums);
    }

    /** Returns how to compute {@code sum} from a measure with fewer conditions or from the value columns, or null. */
    @Nullable
    Measure deriveMeasure(MeasureDefinition sum) {
        int exactIndex = measures.indexOf(sum);
        if (exactIndex >= 0) {
            return new Measure(Expressions.TRUE, new Measure.InputMeasure(exactIndex));
        }
        for (int index = 0; index < measures.size(); index++) {
            MeasureDefinition partial = measures.get(index);
            Set<Expression> missing = Sets.difference(sum.conditions(), partial.conditions());
            Measure.Term derived = deriveTerm(sum.term(), index);
            if (derived != null
                    && sum.conditions().containsAll(partial.conditions())
                    && missing.stream().allMatch(this::canBind)) {
                return new Measure(Expressions.and(Scalars.mapAll(missing, this::bind)), derived);
            }
        }
        if (!sum.getExpressions().stream().allMatch(this::canBind)) {
            return null;
        }
        Expression term = sum.term();
        return new Measure(
                Expressions.and(Scalars.mapAll(sum.conditions(), this::bind)),
                term == null ? new Measure.Weight() : new Measure.Value(bind(term)));
    }

    /** Returns how to compute the sum of {@code term}, or without one the count, from measure number {@code index}, or null. */
    private Measure.@Nullable Term deriveTerm(@Nullable Expression term, int index) {
        Expression summed = measures.get(index).term();
        if (Objects.equals(summed, term)) {
            return new Measure.InputMeasure(index);
        }
        return Stream.ofNullable(term)
                .flatMap(product -> Factorization.listAll(product).stream())
                .filter(product -> product.base().equals(summed)
                        && (product.allowsFilteredBase()
                                || measures.get(index).conditions().isEmpty())
                        && product.factors().stream().allMatch(this::canBind))
                .findFirst()
                .map(product -> new Measure.Product(
                        index,
                        Scalars.mapAll(product.factors(), this::bind).stream()
                                .reduce((left, right) -> Calls.bind(ScalarFunction.MULTIPLY, left, right))
                                .orElseThrow()))
                .orElse(null);
    }

    /** Returns the stream hashed on exactly {@code keys}, which are columns of the node. */
    RowStream exchange(List<Expression> keys) {
        List<Integer> columns = findColumns(keys);
        return node.distribution().equals(Distribution.hashedOn(columns))
                ? this
                : apply(new Operator.Exchange(columns));
    }

    /** Returns the stream hashed on any subset of {@code keys}, which are columns of the node. */
    RowStream colocate(List<Expression> keys) {
        return isColocated(keys) ? this : exchange(keys);
    }
}
