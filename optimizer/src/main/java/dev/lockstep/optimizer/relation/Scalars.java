package dev.lockstep.optimizer.relation;

import dev.lockstep.core.DataType;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expression utilities for the optimizer. Within a {@link JoinChain}, a column index holds the number of a source in its
 * upper bits and a column of that source in its lower bits, so source 0 has the plain indexes.
 */
public final class Scalars {
    private static final int COLUMN_BITS = 16;

    private Scalars() {}

    /** Returns a reference to a column of the source with number {@code source}. */
    public static ColumnReference createColumn(int source, int column, DataType type) {
        return new ColumnReference(source << COLUMN_BITS | column, type);
    }

    /** Returns a reference to each column of the source with number {@code source}. */
    public static List<Expression> createColumns(int source, List<DataType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> createColumn(source, index, types.get(index)))
                .toList();
    }

    public static int getSource(ColumnReference reference) {
        return reference.index() >>> COLUMN_BITS;
    }

    public static int getColumn(ColumnReference reference) {
        return reference.index() & ((1 << COLUMN_BITS) - 1);
    }

    /** Returns the numbers of the sources that {@code expression} refers to. */
    public static BitSet getSources(Expression expression) {
        BitSet sources = new BitSet();
        forEachColumn(expression, reference -> sources.set(getSource(reference)));
        return sources;
    }

    /** Returns whether {@code expression} refers to no source after {@code lastSource}. */
    public static boolean isAvailable(Expression expression, int lastSource) {
        return getSources(expression).length() <= lastSource + 1;
    }

    /** Returns whether {@code expression} refers to {@code source} and to no other. */
    public static boolean refersOnlyTo(Expression expression, int source) {
        BitSet sources = getSources(expression);
        return sources.cardinality() == 1 && sources.get(source);
    }

    /** Returns the columns of {@code source} that {@code expressions} refer to, in ascending order. */
    public static List<Integer> getColumns(Collection<Expression> expressions, int source) {
        SortedSet<Integer> columns = new TreeSet<>();
        for (Expression expression : expressions) {
            forEachColumn(expression, reference -> {
                if (getSource(reference) == source) {
                    columns.add(getColumn(reference));
                }
            });
        }
        return List.copyOf(columns);
    }

    public static void forEachColumn(Expression expression, Consumer<ColumnReference> action) {
        if (expression instanceof ColumnReference reference) {
            action.accept(reference);
        }
        expression.getChildren().forEach(child -> forEachColumn(child, action));
    }

    /** Replaces each outermost subexpression for which {@code replacer} returns a value. */
    public static Expression replace(Expression expression, Function<Expression, @Nullable Expression> replacer) {
        Expression replacement = replacer.apply(expression);
        if (replacement != null) {
            return replacement;
        }
        return expression.withChildren(mapAll(expression.getChildren(), child -> replace(child, replacer)));
    }

    public static Expression mapColumns(Expression expression, Function<ColumnReference, Expression> mapper) {
        return replace(expression, node -> node instanceof ColumnReference reference ? mapper.apply(reference) : null);
    }

    /** Turns an expression over one source into an expression over that source's own columns. */
    public static Expression localize(Expression expression) {
        return mapColumns(expression, reference -> new ColumnReference(getColumn(reference), reference.type()));
    }

    /** Replaces each outermost occurrence of {@code columns.get(i)} by a reference to column i of source 0. */
    public static Expression referTo(Expression expression, List<Expression> columns) {
        return replace(expression, node -> {
            int index = columns.indexOf(node);
            return index < 0 ? null : new ColumnReference(index, node.type());
        });
    }

    /** Adds to {@code parts} the outermost non-constant subexpressions that refer to no source after {@code lastSource}. */
    public static void collectAvailableParts(Expression expression, int lastSource, Set<Expression> parts) {
        BitSet sources = getSources(expression);
        if (sources.length() > lastSource + 1 || isDeferred(expression)) {
            expression.getChildren().forEach(child -> collectAvailableParts(child, lastSource, parts));
        } else if (!sources.isEmpty()) {
            parts.add(expression);
        }
    }

    /** A cast to numeric is slow, and neither it nor a negation merges rows. */
    private static boolean isDeferred(Expression expression) {
        return (expression instanceof Cast cast && cast.type().equals(DataType.NUMERIC))
                || (expression instanceof Call call && call.function() == ScalarFunction.NOT);
    }

    /** Returns whether {@code expression} is a function of the values for which {@code isKnown} holds. */
    public static boolean isComputable(Expression expression, Predicate<Expression> isKnown) {
        return isKnown.test(expression)
                || (!(expression instanceof ColumnReference)
                        && expression.getChildren().stream().allMatch(child -> isComputable(child, isKnown)));
    }

    public static int countNodes(Expression expression) {
        return 1
                + expression.getChildren().stream()
                        .mapToInt(Scalars::countNodes)
                        .sum();
    }

    /** Returns the operand of a cast that leaves every word unchanged, and any other expression as it is. */
    public static Expression stripWideningCast(Expression expression) {
        if (expression instanceof Cast(Expression operand, DataType type)) {
            DataType source = operand.type();
            boolean widensInteger =
                    source.isInteger() && type.isInteger() && source.kind().compareTo(type.kind()) <= 0;
            if (widensInteger || (source.isText() && type.equals(DataType.TEXT))) {
                return stripWideningCast(operand);
            }
        }
        return expression;
    }

    public static Expression createPredicate(ScalarFunction function, Expression... operands) {
        return new Call(function, List.of(operands), DataType.BOOLEAN);
    }

    public static Expression createIsNotNull(Expression operand) {
        return Expressions.not(Expressions.isNull(operand));
    }

    public static Expression createIsTrue(Expression predicate) {
        return new Expression.Coalesce(List.of(predicate, Expressions.FALSE), DataType.BOOLEAN);
    }

    public static Expression createIsNotTrue(Expression predicate) {
        return Expressions.not(createIsTrue(predicate));
    }

    public static <T, R> List<R> mapAll(Collection<T> elements, Function<? super T, ? extends R> mapper) {
        WorkBudget.chargeCurrent(elements.size() * WorkBudget.UNITS_PER_ROW);
        return elements.stream().<R>map(mapper).toList();
    }

    public static <T> List<T> concatenate(Collection<? extends T> first, Collection<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    public static List<Integer> listIndexes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
