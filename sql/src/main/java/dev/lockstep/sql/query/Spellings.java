package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * How the expressions of one SELECT were written. PostgreSQL matches an expression with a group key by its syntax, whereas
 * different syntax may bind alike, as {@code mod(a, 2)} and {@code a % 2} do.
 */
final class Spellings {
    /** An expression that was written as the tokens from {@code from} up to {@code to}. */
    private record Entry(Expression bound, int from, int to) {}

    /** One token for each node of the syntax, after those of its operands. */
    private final List<Object> tokens = new ArrayList<>();

    private final List<Entry> entries = new ArrayList<>();

    /** Returns the result of {@code binder}, which binds {@code syntax} and calls this method for its operands. */
    Expression recordBinding(ExpressionSyntax syntax, Supplier<Expression> binder) {
        int from = tokens.size();
        Expression bound = binder.get();
        tokens.add(
                switch (syntax) {
                    case ExpressionSyntax.ColumnName _ -> bound;
                    case ExpressionSyntax.OperatorCall call -> call.symbol();
                    case ExpressionSyntax.FunctionCall call -> call.name();
                    default -> syntax.getClass();
                });
        entries.add(new Entry(bound, from, tokens.size()));
        return bound;
    }

    /** Returns whether {@code key} was written in several ways, or is part of an expression in which it was not written. */
    boolean isAmbiguous(Expression key) {
        List<Entry> written =
                entries.stream().filter(entry -> entry.bound.equals(key)).toList();
        return written.stream()
                                .map(entry -> tokens.subList(entry.from, entry.to))
                                .distinct()
                                .count()
                        > 1
                || entries.stream()
                        .filter(entry -> Expressions.containsNode(entry.bound, key::equals))
                        .anyMatch(entry ->
                                written.stream().noneMatch(part -> entry.from <= part.from && part.to <= entry.to));
    }
}
