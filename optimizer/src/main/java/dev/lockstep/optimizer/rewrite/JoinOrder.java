package dev.lockstep.optimizer.rewrite;

import com.google.common.collect.ComparisonChain;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator.RightAccess;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Orders joins from keys alone, without statistics. From each possible root it greedily adds the source that is cheapest
 * to join, and it keeps the order with the fewest cross products and then the fewest joins that can multiply rows. That
 * makes the fact table the root and each dimension a lookup.
 */
final class JoinOrder {
    /** Ordering from one root examines about n^2 joins, so beyond 40 sources only the first ones are tried as the root. */
    private static final long MAX_EXAMINED_JOIN_COUNT = 64_000;

    /** A source and the conjuncts that can join it: the graph's predicates if INNER, otherwise its ON condition. */
    record Source(Relation relation, JoinKind kind, List<Expression> conjuncts) {}

    /** A conjunct that equates an expression over one source with an expression over {@code otherSources}. */
    record Equality(Expression conjunct, Expression own, Expression other, BitSet otherSources, boolean nullsMatch) {
        int getOwnColumn() {
            return own instanceof ColumnReference column ? Scalars.getColumn(column) : -1;
        }
    }

    /** The join of {@code source} on {@code keys}. */
    record Choice(int source, List<Equality> keys, RightAccess access, boolean multipliesRows) {}

    /** A complete order. */
    record Order(int root, List<Choice> choices) {
        long countChoices(Predicate<Choice> condition) {
            return choices.stream().filter(condition).count();
        }
    }

    private final List<Source> sources;
    private final List<List<Integer>> probedKeys;
    private final List<List<Equality>> equalities;
    private final List<List<Integer>> fixedColumns;

    JoinOrder(List<Source> sources, boolean probesTables) {
        this.sources = sources;

        List<Integer> indexes = Scalars.listIndexes(sources.size());
        this.probedKeys = Scalars.mapAll(indexes, source -> probesTables ? findProbedKey(source) : List.of());
        this.equalities = Scalars.mapAll(indexes, this::findEqualities);
        this.fixedColumns = Scalars.mapAll(
                indexes,
                source -> Scalars.getColumns(
                        List.copyOf(ConstantEquality.listFixedColumns(
                                sources.get(source).conjuncts())),
                        source));
    }

    /** Returns the best order. Ties prefer a root in {@code summedSources}, whose rows can be summed before the joins. */
    Order findBestOrder(BitSet summedSources) {
        Comparator<Order> cost = Comparator.<Order>comparingLong(
                        order -> order.countChoices(choice -> choice.keys().isEmpty() && choice.multipliesRows()))
                .thenComparingLong(order -> order.countChoices(Choice::multipliesRows))
                .thenComparing(order -> !summedSources.get(order.root()))
                .thenComparingLong(order -> order.countChoices(choice -> choice.access() != RightAccess.TABLE))
                .thenComparingInt(Order::root);
        return IntStream.range(0, sources.size())
                .filter(root -> sources.get(root).kind() == JoinKind.INNER)
                .limit(Math.max(1, MAX_EXAMINED_JOIN_COUNT / ((long) sources.size() * sources.size())))
                .mapToObj(this::orderFrom)
                .min(cost)
                .orElseThrow();
    }

    private Order orderFrom(int root) {
        BitSet pending = new BitSet();
        pending.set(0, sources.size());
        pending.clear(root);
        List<Choice> choices = new ArrayList<>();
        while (!pending.isEmpty()) {
            Choice next = pending.stream()
                    .filter(source -> isReady(source, pending))
                    .mapToObj(source -> describeJoin(source, pending))
                    .min(this::compareChoices)
                    .orElseThrow();
            choices.add(next);
            pending.clear(next.source());
        }
        return new Order(root, choices);
    }

    /** A wider key suggests a larger dimension. Joining it first lets the later joins work on few, summed rows. */
    private int compareChoices(Choice first, Choice second) {
        return ComparisonChain.start()
                .compareFalseFirst(first.keys().isEmpty(), second.keys().isEmpty())
                .compareFalseFirst(first.multipliesRows(), second.multipliesRows())
                .compareTrueFirst(hasWideKey(first), hasWideKey(second))
                .compareTrueFirst(hasFixedColumn(first), hasFixedColumn(second))
                .compare(first.source(), second.source())
                .result();
    }

    private static boolean hasWideKey(Choice choice) {
        return choice.keys().stream().anyMatch(key -> Cardinality.isHigh(key.own()));
    }

    private boolean hasFixedColumn(Choice choice) {
        return !fixedColumns.get(choice.source()).isEmpty();
    }

    private boolean isReady(int source, BitSet pending) {
        return sources.get(source).kind() == JoinKind.INNER
                || sources.get(source).conjuncts().stream()
                        .allMatch(conjunct -> Scalars.getSources(conjunct).stream()
                                .allMatch(other -> other == source || !pending.get(other)));
    }

    private Choice describeJoin(int source, BitSet pending) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NEW_NODE);
        List<Equality> keys = equalities.get(source).stream()
                .filter(key -> !key.otherSources().intersects(pending))
                .toList();
        List<Integer> keyColumns = Scalars.mapAll(keys, Equality::getOwnColumn);
        List<Integer> primaryKey = probedKeys.get(source);
        if (!primaryKey.isEmpty() && keyColumns.containsAll(primaryKey)) {
            return new Choice(
                    source,
                    Scalars.mapAll(primaryKey, column -> keys.get(keyColumns.indexOf(column))),
                    RightAccess.TABLE,
                    false);
        }
        List<Integer> boundColumns = Scalars.concatenate(keyColumns, fixedColumns.get(source));
        boolean isUnique =
                sources.get(source).relation().getUniqueKeys().stream().anyMatch(boundColumns::containsAll);
        return new Choice(
                source,
                keys,
                isUnique ? RightAccess.UNIQUE : RightAccess.MULTIMAP,
                !isUnique && sources.get(source).kind().hasRightColumns());
    }

    /** Returns the primary key by which the source's table can be probed, or no columns. */
    private List<Integer> findProbedKey(int index) {
        Source source = sources.get(index);
        boolean needsFilteredCopy = source.conjuncts().stream()
                .anyMatch(conjunct -> Scalars.refersOnlyTo(conjunct, index)
                        && (Expressions.containsNode(conjunct, JoinOrder::readsText)
                                || (source.kind() != JoinKind.INNER && Expressions.containsNow(conjunct))));
        return !needsFilteredCopy && source.relation().getNode() instanceof RelationNode.Table table
                ? table.definition().primaryKey()
                : List.of();
    }

    /** Such a function, like a pattern match, costs more than the join, so it should run once per dimension row. */
    private static boolean readsText(Expression expression) {
        return expression instanceof Call call
                && !call.function().isComparison()
                && !isEquality(call.function())
                && call.function() != ScalarFunction.IS_NULL
                && call.arguments().stream()
                        .anyMatch(argument -> argument.type().isText());
    }

    private List<Equality> findEqualities(int source) {
        List<Equality> found = new ArrayList<>();
        for (Expression conjunct : sources.get(source).conjuncts()) {
            if (conjunct instanceof Call call && isEquality(call.function()) && !Expressions.containsNow(call)) {
                for (List<Expression> operands :
                        List.of(call.arguments(), call.arguments().reversed())) {
                    BitSet otherSources = Scalars.getSources(operands.getLast());
                    if (Scalars.refersOnlyTo(operands.getFirst(), source)
                            && !otherSources.isEmpty()
                            && !otherSources.get(source)) {
                        found.add(new Equality(
                                conjunct,
                                Scalars.stripWideningCast(operands.getFirst()),
                                Scalars.stripWideningCast(operands.getLast()),
                                otherSources,
                                call.function() != ScalarFunction.EQUAL));
                    }
                }
            }
        }
        return found;
    }

    static boolean isEquality(ScalarFunction function) {
        return function == ScalarFunction.EQUAL || function == ScalarFunction.IS_NOT_DISTINCT_FROM;
    }
}
