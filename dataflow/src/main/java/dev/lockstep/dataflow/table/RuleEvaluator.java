package dev.lockstep.dataflow.table;

import dev.lockstep.change.RowRule;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.function.ReleasedFunctions;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates a {@link RowRule} at one timestamp. The rules of a committed conditional transaction never fail. In the log of
 * release 0.1.0 they may: an assignment that fails, yields NULL for a NOT NULL column, or whose predicate fails stores an
 * error in its cell, and a delete keeps a row for which its predicate fails.
 */
final class RuleEvaluator {
    private final TableDefinition table;
    private final ApplyContext context;
    private final Expression boundPredicate;
    private final Evaluator predicate;
    private final int[] columns;
    private final Evaluator[] values;
    private final long[] results;

    RuleEvaluator(RowRule rule, TableDefinition table, ValuePool pool, ApplyContext context) {
        List<RowRule.Assignment> assignments = rule.assignments();
        this.table = table;
        this.context = context;
        this.boundPredicate = bindExpression(rule.predicate(), context);
        this.predicate = Evaluator.create(boundPredicate, pool);
        this.columns =
                assignments.stream().mapToInt(RowRule.Assignment::columnIndex).toArray();
        this.values = new Evaluator[columns.length];
        this.results = new long[columns.length];
        Arrays.setAll(
                values,
                index -> Evaluator.create(bindExpression(assignments.get(index).value(), context), pool));
    }

    Expression getPredicate() {
        return boundPredicate;
    }

    boolean matches(long[] row) {
        return predicate.evaluate(row) == Words.TRUE;
    }

    /** Applies the assignments to {@code row} in place, and returns whether that changed it. */
    boolean assign(long[] row) {
        long condition = predicate.evaluate(row);
        if (condition != Words.TRUE && !Words.isError(condition)) {
            return false;
        }
        for (int index = 0; index < columns.length; index++) {
            long word = Words.isError(condition) ? condition : values[index].evaluate(row);
            boolean violatesNotNull =
                    word == Words.NULL && !table.columns().get(columns[index]).nullable();
            results[index] = violatesNotNull ? Words.fromError(ErrorCode.NOT_NULL_VIOLATION) : word;
        }
        boolean isChanged = false;
        for (int index = 0; index < columns.length; index++) {
            if (context.isAssignable(row[columns[index]])) {
                isChanged |= row[columns[index]] != results[index];
                row[columns[index]] = results[index];
            }
        }
        return isChanged;
    }

    /** Only the segments of release 0.1.0 have permanent overflows. */
    private static Expression bindExpression(Expression expression, ApplyContext context) {
        Expression bound = Expressions.bindNow(expression, context.timestamp());
        return context.hasPermanentOverflows() ? ReleasedFunctions.substituteCalls(bound) : bound;
    }
}
