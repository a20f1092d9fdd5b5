package dev.lockstep.dataflow.write;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes that an expression produces by the magnitude of a number, such as the count of {@code repeat}, which the size
 * of its input does not show. It evaluates only that number and the conditions around it, and only if those are cheap.
 */
@FunctionalInterface
interface ExpansionEstimator {
    /** A longer text is an error. */
    long MAX_TEXT_BYTES = 1 << 24;

    long MAX_DIGIT_COUNT = 1 << 14;

    /** The size of an operand whose word holds its text. */
    long INLINE_BYTES = 8;

    /** @param inputBytes the size of the long values in {@code row} that the rule reads */
    long estimateBytes(long[] row, long inputBytes);

    /** Returns null if none of the {@code expressions} has a call whose result grows with a number. */
    static @Nullable ExpansionEstimator create(List<Expression> expressions, ValuePool pool) {
        List<ExpansionEstimator> parts = new ArrayList<>();
        for (Expression expression : expressions) {
            if (!Expressions.containsNode(expression, node -> findMagnitude(node) != null)) {
                continue;
            }
            if (expression instanceof Case conditional) {
                parts.add(createForCase(conditional, pool));
                continue;
            }
            Expression magnitude = findMagnitude(expression);
            if (magnitude != null) {
                parts.add(createForCall((Call) expression, magnitude, pool));
            }
            ExpansionEstimator operands = create(expression.getChildren(), pool);
            if (operands != null) {
                parts.add(operands);
            }
        }
        return parts.isEmpty()
                ? null
                : (row, inputBytes) -> parts.stream()
                        .mapToLong(part -> part.estimateBytes(row, inputBytes))
                        .sum();
    }

    private static ExpansionEstimator createForCall(Call call, Expression magnitude, ValuePool pool) {
        Evaluator evaluator = Evaluator.create(magnitude, pool);
        return (row, inputBytes) -> {
            long word = evaluator.evaluate(row);
            if (!(Values.toObject(word, magnitude.type(), pool) instanceof Number number)) {
                return 0;
            }
            double value = number.doubleValue();
            return switch (call.function()) {
                case REPEAT -> Math.clamp((long) (value * (inputBytes + INLINE_BYTES)), 0, MAX_TEXT_BYTES);
                case LPAD, RPAD -> Math.clamp((long) value, 0, MAX_TEXT_BYTES);
                default -> Math.min((long) Math.abs(value), MAX_DIGIT_COUNT);
            };
        };
    }

    /** A branch whose condition is not cheap counts, and so do those after it. */
    private static ExpansionEstimator createForCase(Case conditional, ValuePool pool) {
        record Branch(
                ExpansionEstimator conditionSize, @Nullable Evaluator condition, ExpansionEstimator resultSize) {}
        List<Branch> branches = conditional.branches().stream()
                .map(branch -> new Branch(
                        createOrZero(branch.condition(), pool),
                        isCheap(branch.condition()) ? Evaluator.create(branch.condition(), pool) : null,
                        createOrZero(branch.result(), pool)))
                .toList();
        ExpansionEstimator otherwiseSize = createOrZero(conditional.otherwise(), pool);
        return (row, inputBytes) -> {
            long sizeBytes = 0;
            for (Branch branch : branches) {
                sizeBytes += branch.conditionSize.estimateBytes(row, inputBytes);
                if (branch.condition == null) {
                    sizeBytes += branch.resultSize.estimateBytes(row, inputBytes);
                } else if (branch.condition.evaluate(row) == Words.TRUE) {
                    return sizeBytes + branch.resultSize.estimateBytes(row, inputBytes);
                }
            }
            return sizeBytes + otherwiseSize.estimateBytes(row, inputBytes);
        };
    }

    private static ExpansionEstimator createOrZero(Expression expression, ValuePool pool) {
        ExpansionEstimator estimator = create(List.of(expression), pool);
        return estimator == null ? (_, _) -> 0 : estimator;
    }

    /** Returns the cheap operand whose value decides the size of the result of {@code node}, if it has one. */
    private static @Nullable Expression findMagnitude(Expression node) {
        if (!(node instanceof Call call) || call.type().isFloatingPoint()) {
            return null;
        }
        List<Expression> arguments = call.arguments();
        Expression operand = switch (call.function()) {
            case REPEAT, LPAD, RPAD, POWER -> arguments.get(1);
            case ROUND, TRUNC -> arguments.size() == 2 && !call.type().isFixedPoint() ? arguments.get(1) : null;
            case EXP -> arguments.getFirst();
            default -> null;
        };
        return operand != null && isCheap(operand) ? operand : null;
    }

    private static boolean isCheap(Expression expression) {
        return ExpressionCosts.hasBoundedCost(expression instanceof Cast cast ? cast.operand() : expression);
    }
}
