package dev.lockstep.dataflow.index;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.BoundsFilter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogIndex;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The values that a predicate allows in each column, and the lookups that follow from them. A row with an error in an indexed column always needs evaluating. */
public final class IndexConditions {
    private static final int MAX_RANGE_COUNT = 1 << 13;

    private final ValuePool pool;
    private final List<Expression> conjuncts;
    private final boolean includesFailingRows;
    private final boolean hasOuterConjuncts;
    private final Map<Integer, RangeSet<IndexValue>> valuesByColumn = new HashMap<>();

    /** The values of an index's first columns. Only the last may have ranges that are not points. */
    record Lookup(CatalogIndex index, List<RangeSet<IndexValue>> values) {
        int getScore() {
            return 2 * values.size() - (IndexValue.arePoints(values.getLast()) ? 0 : 1);
        }
    }

    private IndexConditions(
            Expression predicate, boolean includesFailingRows, boolean hasOuterConjuncts, ValuePool pool) {
        this.pool = pool;
        this.conjuncts = Expressions.splitConjuncts(predicate);
        this.includesFailingRows = includesFailingRows;
        this.hasOuterConjuncts = hasOuterConjuncts;
        for (Expression conjunct : conjuncts) {
            Set<ColumnReference> columns = new HashSet<>();
            Expressions.forEachNode(conjunct, node -> {
                if (node instanceof ColumnReference column) {
                    columns.add(column);
                }
            });
            if (columns.size() == 1) {
                addConjunct(conjunct, columns.iterator().next());
            }
        }
    }

    /** Describes the rows for which {@code filter} is true. */
    public static IndexConditions forRead(Expression filter, ValuePool pool) {
        return new IndexConditions(filter, false, false, pool);
    }

    /** Describes the rows for which {@code predicate} is true or fails, so that replicas with and without an index agree. */
    public static IndexConditions forWrite(Expression predicate, ValuePool pool) {
        return new IndexConditions(predicate, true, false, pool);
    }

    /** Returns the column that {@code operand} compares as: itself, normalized, or under a cast that keeps its words. */
    public static @Nullable ColumnReference findColumn(Expression operand) {
        return switch (operand) {
            case ColumnReference column -> column;
            case Call call
            when call.function() == ScalarFunction.NORMALIZE ->
                findColumn(call.arguments().getFirst());
            case Expression.Cast cast when keepsWords(cast) -> findColumn(cast.operand());
            default -> null;
        };
    }

    /** Returns whether the predicate allows only a list of values in the column. */
    public boolean fixesColumn(int column) {
        RangeSet<IndexValue> values = valuesByColumn.get(column);
        return values != null && IndexValue.arePoints(values);
    }

    @Nullable
    RangeSet<IndexValue> findValues(int column) {
        return valuesByColumn.get(column);
    }

    /** Returns the ways to find the rows, the most promising first. Each is the union of some lookups. */
    List<List<Lookup>> listPlans(List<CatalogIndex> indexes, Predicate<Lookup> isSupported) {
        List<List<Lookup>> plans = indexes.stream()
                .map(this::createLookup)
                .filter(lookup -> !lookup.values.isEmpty() && isSupported.test(lookup))
                .sorted(Comparator.comparingInt(Lookup::getScore).reversed())
                .map(List::of)
                .collect(Collectors.toCollection(ArrayList::new));
        for (Expression conjunct : conjuncts) {
            if (plans.isEmpty()
                    && removeGuard(conjunct) instanceof Expression.Or(List<Expression> alternatives)
                    && alternatives.size() <= MAX_RANGE_COUNT) {
                List<List<List<Lookup>>> plansByAlternative = alternatives.stream()
                        .map(alternative -> new IndexConditions(
                                        alternative,
                                        includesFailingRows || Expressions.isFallible(alternative),
                                        needsNulls(conjunct),
                                        pool)
                                .listPlans(indexes, isSupported))
                        .takeWhile(found -> !found.isEmpty())
                        .toList();
                if (plansByAlternative.size() == alternatives.size()) {
                    plans.add(plansByAlternative.stream()
                            .flatMap(found -> found.getFirst().stream())
                            .toList());
                }
            }
        }
        return plans;
    }

    private Lookup createLookup(CatalogIndex index) {
        List<RangeSet<IndexValue>> prefix = new ArrayList<>();
        long rangeCount = 1;
        for (int column : index.getColumns()) {
            RangeSet<IndexValue> values = valuesByColumn.get(column);
            if (values == null
                    || rangeCount * values.asRanges().size() > MAX_RANGE_COUNT
                    || !(prefix.isEmpty() || IndexValue.arePoints(prefix.getLast()))) {
                break;
            }
            rangeCount *= values.asRanges().size();
            prefix.add(values);
        }
        return new Lookup(index, prefix);
    }

    private void addConjunct(Expression conjunct, ColumnReference column) {
        LongComparator order = IndexValue.createOrder(column.type(), pool);
        RangeSet<IndexValue> values = findTrueValues(removeGuard(conjunct), order);
        if (values != null) {
            if (needsNulls(conjunct)) {
                values.add(IndexValue.selectWord(Words.NULL, order));
            }
            valuesByColumn.merge(column.index(), values, IndexConditions::intersectValues);
        }
    }

    /** A false conjunct hides the errors of the others, but a NULL one does not. */
    private boolean needsNulls(Expression conjunct) {
        return includesFailingRows && (hasOuterConjuncts || conjuncts.size() > 1) && !isGuarded(conjunct);
    }

    /** Returns at least the values for which a condition on one column is true, if it cannot fail and is NULL only for NULL. */
    private @Nullable RangeSet<IndexValue> findTrueValues(Expression condition, LongComparator order) {
        if (!(condition instanceof Expression.Connective)) {
            Range<IndexValue> range = findTrueRange(condition, order);
            return range == null ? null : TreeRangeSet.create(List.of(range));
        }
        RangeSet<IndexValue> result = null;
        for (Expression operand : condition.getChildren()) {
            RangeSet<IndexValue> values = findTrueValues(operand, order);
            if (values == null) {
                return null;
            } else if (result == null) {
                result = values;
            } else if (condition instanceof Expression.Or) {
                result.addAll(values);
            } else {
                intersectValues(result, values);
            }
        }
        return result;
    }

    private @Nullable Range<IndexValue> findTrueRange(Expression condition, LongComparator order) {
        boolean isNegated = condition instanceof Call call && call.function() == ScalarFunction.NOT;
        Expression test = isNegated ? condition.getChildren().getFirst() : condition;
        if (test instanceof ColumnReference) {
            return IndexValue.selectWord(Words.fromBoolean(!isNegated), order);
        }
        if (test instanceof Call call
                && call.function() == ScalarFunction.IS_NULL
                && findColumn(call.arguments().getFirst()) != null) {
            return isNegated ? IndexValue.selectValues(order) : IndexValue.selectWord(Words.NULL, order);
        }
        for (Call comparison : Expressions.listOrientations(condition)) {
            Expression constant = comparison.arguments().getLast();
            if (findColumn(comparison.arguments().getFirst()) != null && BoundsFilter.isCheapConstant(constant)) {
                return findComparedRange(
                        comparison.function(), new IndexValue(Evaluator.evaluateConstant(constant, pool), order));
            }
        }
        return null;
    }

    private static @Nullable Range<IndexValue> findComparedRange(ScalarFunction function, IndexValue value) {
        if (Words.isNullOrError(value.word())) {
            return null;
        }
        IndexValue lastError = new IndexValue(IndexValue.LAST_ERROR, value.order());
        return switch (function) {
            case EQUAL, IS_NOT_DISTINCT_FROM -> Range.singleton(value);
            case LESS -> Range.open(lastError, value);
            case LESS_OR_EQUAL -> Range.openClosed(lastError, value);
            case GREATER -> Range.greaterThan(value);
            case GREATER_OR_EQUAL -> Range.atLeast(value);
            default -> null;
        };
    }

    private static RangeSet<IndexValue> intersectValues(RangeSet<IndexValue> target, RangeSet<IndexValue> other) {
        target.removeAll(other.complement());
        return target;
    }

    private static boolean isGuarded(Expression conjunct) {
        return conjunct instanceof Expression.Coalesce coalesce
                && coalesce.operands().size() == 2
                && coalesce.operands().getLast().equals(Expressions.FALSE);
    }

    private static Expression removeGuard(Expression conjunct) {
        return isGuarded(conjunct) ? conjunct.getChildren().getFirst() : conjunct;
    }

    private static boolean keepsWords(Expression.Cast cast) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        return target.equals(DataType.TEXT)
                ? source.isText() && !source.isPaddedText()
                : source.isInteger() && target.isInteger() && !Expressions.isFallible(cast);
    }
}
