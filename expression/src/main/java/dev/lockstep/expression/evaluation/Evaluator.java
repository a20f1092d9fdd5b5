package dev.lockstep.expression.evaluation;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;

/**
 * Interprets an expression row by row, with no compilation. It is for constants and short inputs; long-running work
 * uses generated code. An evaluator belongs to the thread that owns its pool, and holds no handles between calls.
 */
@FunctionalInterface
public interface Evaluator {
    /** Returns the expression's word for a row of words, which may be an error word. */
    long evaluate(long[] row);

    /** Parameters and {@code now()} must have been substituted. */
    static Evaluator create(Expression expression, ValuePool pool) {
        return new EvaluatorFactory(pool).createEvaluator(expression);
    }

    /** Returns the word of an expression without column references. */
    static long evaluateConstant(Expression expression, ValuePool pool) {
        return create(expression, pool).evaluate(new long[0]);
    }
}
