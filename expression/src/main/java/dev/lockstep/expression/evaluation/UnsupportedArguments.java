package dev.lockstep.expression.evaluation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.Invocation;
import dev.lockstep.expression.function.Lowering;

/** Refuses unsupported constant arguments while a statement is bound, because an error word cannot name the construct. */
public final class UnsupportedArguments {
    private static final ImmutableSet<ScalarFunction> PATTERN_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.REGEXP_LIKE,
            ScalarFunction.REGEXP_ILIKE,
            ScalarFunction.REGEXP_REPLACE,
            ScalarFunction.SUBSTRING,
            ScalarFunction.TO_CHAR);

    private UnsupportedArguments() {}

    /** Throws FEATURE_NOT_SUPPORTED if {@code node} is a call with an unsupported constant pattern or template. */
    public static void checkPattern(Expression node) {
        if (node instanceof Call call
                && PATTERN_FUNCTIONS.contains(call.function())
                && call.arguments().get(1) instanceof Literal(String _, DataType _)) {
            checkCall(call);
        }
    }

    /** Evaluates {@code call} with the word 0 for each argument that is not constant, and throws only FEATURE_NOT_SUPPORTED. */
    public static void checkCall(Call call) {
        ValuePool pool = new ValuePool();
        Invocation invocation = Lowering.lowerCall(call);
        Evaluator[] operands = invocation.operands().stream()
                .<Evaluator>map(operand -> operand instanceof Literal ? Evaluator.create(operand, pool) : _ -> 0)
                .toArray(Evaluator[]::new);
        InvocationEvaluator evaluator = new InvocationEvaluator(invocation, operands, pool);
        if (evaluator.evaluate(new long[0]) == Words.fromError(ErrorCode.FEATURE_NOT_SUPPORTED)) {
            throw requireNonNull(evaluator.getLastFailure());
        }
    }
}
