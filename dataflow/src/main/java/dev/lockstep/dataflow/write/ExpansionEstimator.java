package dev.lockstep.dataflow.write;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes that an expression produces by the magnitude of a number, such as the count of {@code repeat}, which the size
 * of its input does not show. It evaluates only that number and the conditions around it, and neither if its own estimate is large.
 */
@FunctionalInterface
interface ExpansionEstimator {
    /** A longer text is an error. */
    long MAX_TEXT_BYTES = 1 << 24;

    long MAX_DIGIT_COUNT = 1 << 14;

    /** The size of an operand whose word holds its text. */
    long INLINE_BYTES = 8;

    /** An expression with a larger estimate is not evaluated for another estimate. */
    long MAX_EVALUATED_BYTES = 1 << 12;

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
            List<Expression> operands = new ArrayList<>(expression.getChildren());
            if (magnitude != null) {
                parts.add(createForCall((Call) expression, magnitude, pool));
                operands.remove(magnitude);
            }
            ExpansionEstimator operandSize = create(operands, pool);
            if (operandSize != null) {
                parts.add(operandSize);
            }
        }
        if (parts.size() <= 1) {
            return parts.isEmpty() ? null : parts.getFirst();
        }
        return (row, inputBytes) -> {
            long sizeBytes = 0;
            for (ExpansionEstimator part : parts) {
                sizeBytes += part.estimateBytes(row, inputBytes);
            }
            return sizeBytes;
        };
    }

    /** Covers the result of {@code call} and the computation of its {@code magnitude}. */
    private static ExpansionEstimator createForCall(Call call, Expression magnitude, ValuePool pool) {
        Evaluator evaluator = Evaluator.create(magnitude, pool);
        ExpansionEstimator magnitudeSize = createOrZero(magnitude, pool);
        return (row, inputBytes) -> {
            long magnitudeBytes = magnitudeSize.estimateBytes(row, inputBytes);
            if (magnitudeBytes > MAX_EVALUATED_BYTES
                    || !(Values.toObject(evaluator.evaluate(row), magnitude.type(), pool) instanceof Number number)) {
                return magnitudeBytes;
            }
            double value = number.doubleValue();
            long operandBytes = call.arguments().getFirst() instanceof Literal(String text, DataType _)
                    ? text.length()
                    : inputBytes + INLINE_BYTES;
            return magnitudeBytes
                    + switch (call.function()) {
                        case REPEAT -> Math.clamp((long) (value * operandBytes), 0, MAX_TEXT_BYTES);
                        case LPAD, RPAD -> Math.clamp((long) value, 0, MAX_TEXT_BYTES);
                        default -> Math.min((long) Math.abs(value), MAX_DIGIT_COUNT);
                    };
        };
    }

    /** A condition that is not cheap is evaluated only if the results among which it chooses are large. Otherwise they all count. */
    private static ExpansionEstimator createForCase(Case conditional, ValuePool pool) {
        record Branch(
                ExpansionEstimator conditionSize,
                Evaluator condition,
                boolean isCheap,
                ExpansionEstimator resultSize) {}
        record Candidate(Evaluator condition, long resultBytes) {}
        List<Branch> branches = Stream.concat(
                        conditional.branches().stream(), Stream.of(new When(Expressions.TRUE, conditional.otherwise())))
                .map(branch -> new Branch(
                        createOrZero(branch.condition(), pool),
                        Evaluator.create(branch.condition(), pool),
                        ExpressionCosts.hasBoundedCost(branch.condition()),
                        createOrZero(branch.result(), pool)))
                .toList();
        return (row, inputBytes) -> {
            long conditionBytes = 0;
            List<Candidate> candidates = new ArrayList<>();
            for (Branch branch : branches) {
                conditionBytes += branch.conditionSize.estimateBytes(row, inputBytes);
                if (!branch.isCheap || branch.condition.evaluate(row) == Words.TRUE) {
                    candidates.add(new Candidate(branch.condition, branch.resultSize.estimateBytes(row, inputBytes)));
                    if (branch.isCheap) {
                        break;
                    }
                }
            }
            long resultBytes =
                    candidates.stream().mapToLong(Candidate::resultBytes).sum();
            if (resultBytes > MAX_EVALUATED_BYTES && conditionBytes <= MAX_EVALUATED_BYTES) {
                resultBytes = candidates.stream()
                        .filter(candidate -> candidate.condition.evaluate(row) == Words.TRUE)
                        .mapToLong(Candidate::resultBytes)
                        .findFirst()
                        .orElseThrow();
            }
            return conditionBytes + resultBytes;
        };
    }

    private static ExpansionEstimator createOrZero(Expression expression, ValuePool pool) {
        ExpansionEstimator estimator = create(List.of(expression), pool);
        return estimator == null ? (_, _) -> 0 : estimator;
    }

    /** Returns the operand whose value decides the size of the result of {@code node}, if it has one. */
    private static @Nullable Expression findMagnitude(Expression node) {
        if (!(node instanceof Call call) || call.type().isFloatingPoint()) {
            return null;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case REPEAT, LPAD, RPAD, POWER -> arguments.get(1);
            case ROUND, TRUNC -> arguments.size() == 2 && !call.type().isFixedPoint() ? arguments.get(1) : null;
            case EXP -> arguments.getFirst();
            default -> null;
        };
    }
}
