package dev.lockstep.expression.evaluation;

import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.function.Invocation;
import dev.lockstep.expression.function.InvocationErrors;
import dev.lockstep.expression.function.Representation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Calls an {@link Invocation}'s method reflectively. */
final class InvocationEvaluator implements Evaluator {
    private final Invocation invocation;
    private final Evaluator[] operands;
    private final ValuePool pool;
    private final Representation[] operandRepresentations;
    private final Representation resultRepresentation;

    /** The decoded operands, which each call overwrites, then the constants and the pool. */
    private final Object[] arguments;

    private final long[] words;
    private @Nullable LockstepException lastFailure;

    InvocationEvaluator(Invocation invocation, Evaluator[] operands, ValuePool pool) {
        this.invocation = invocation;
        this.operands = operands;
        this.pool = pool;
        operandRepresentations = new Representation[operands.length];
        Arrays.setAll(operandRepresentations, invocation::getOperandRepresentation);
        resultRepresentation = invocation.getResultRepresentation();
        arguments = new Object[invocation.method().getParameterCount()];
        words = new long[operands.length];
        Arrays.fill(arguments, pool);
        for (int index = 0; index < invocation.constants().size(); index++) {
            arguments[operands.length + index] = invocation.constants().get(index);
        }
    }

    @Override
    public long evaluate(long[] row) {
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
        boolean hasNullOperand = false;
        for (int index = 0; index < operands.length; index++) {
            words[index] = operands[index].evaluate(row);
            if (invocation.strict() && Words.isError(words[index])) {
                return words[index];
            }
            hasNullOperand |= invocation.strict() && words[index] == Words.NULL;
        }
        return hasNullOperand ? Words.NULL : invokeMethod();
    }

    /** Returns the latest exception that became an error word. */
    @Nullable
    LockstepException getLastFailure() {
        return lastFailure;
    }

    private long invokeMethod() {
        try {
            for (int index = 0; index < words.length; index++) {
                DataType type = invocation.operands().get(index).type();
                arguments[index] = operandRepresentations[index].decode(words[index], type, pool);
            }
            return resultRepresentation.encode(invocation.method().invoke(null, arguments), invocation.type(), pool);
        } catch (RuntimeException exception) {
            return handleException(exception);
        } catch (ReflectiveOperationException exception) {
            if (exception.getCause() instanceof RuntimeException cause) {
                return handleException(cause);
            }
            if (exception.getCause() instanceof Error error) {
                throw error;
            }
            throw new LinkageError("cannot invoke method=" + invocation.method(), exception);
        }
    }

    private long handleException(RuntimeException exception) {
        long word = InvocationErrors.toErrorWord(exception);
        lastFailure = LockstepException.from(exception);
        return word;
    }
}
