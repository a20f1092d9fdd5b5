package dev.lockstep.plan.physical;

import dev.lockstep.expression.Expression;

/**
 * One additive output column of a {@link Operator.Combine}: {@code term} if {@code condition} is true, and 0 if it is
 * false or NULL. An error in the condition or in the term counts as that error, as many times as the row's weight.
 */
public record Measure(Expression condition, Term term) {
    /** What a row adds to the measure. */
    public sealed interface Term {}

    /** The row's weight; the measure is a bigint count. */
    public record Weight() implements Term {}

    /** {@code expression} times the row's weight, or 0 if it is NULL. The measure has the type of SQL's sum of it. */
    public record Value(Expression expression) implements Term {}

    /** The input's measure number {@code index}, counted from its first measure. */
    public record InputMeasure(int index) implements Term {}

    /**
     * The input's fixed-point measure number {@code index} times the fixed-point {@code factor}, or 0 if that is NULL. Errors in
     * the measure stay, and an error in the factor counts as many times as the row's weight.
     */
    public record Product(int index, Expression factor) implements Term {}
}
