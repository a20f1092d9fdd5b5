package dev.lockstep.expression.function;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expressions;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The static method call that computes a {@link Call} or {@link Cast}. The evaluator makes the call reflectively and
 * the code generator prints it, so each function has one implementation.
 *
 * @param method takes the operands, then the constants, then the pool if it declares that parameter
 * @param constants Integer, Long, enum or {@link DataType} values
 * @param strict whether a NULL or error operand is the result, without a call
 * @param fallible whether the method itself can cause a runtime error
 */
public record Invocation(
        Method method,
        List<Expression> operands,
        List<Object> constants,
        DataType type,
        boolean strict,
        boolean fallible) {
    private static final ClassValue<Map<String, Method>> METHODS_BY_NAME = new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> declaringClass) {
            return Arrays.stream(declaringClass.getMethods())
                    .filter(method -> method.getDeclaringClass() == declaringClass)
                    .collect(Collectors.toMap(Method::getName, method -> method));
        }
    };

    /** Returns a strict, infallible invocation of the class's only public method with that name. */
    static Invocation create(
            Class<?> declaringClass, String methodName, DataType type, List<Expression> operands, Object... constants) {
        Method method = requireNonNull(METHODS_BY_NAME.get(declaringClass).get(methodName), methodName);
        return new Invocation(method, operands, List.of(constants), type, true, false);
    }

    Invocation withFallible(boolean isFallible) {
        return new Invocation(method, operands, constants, type, strict, isFallible);
    }

    Invocation asNonStrict() {
        return new Invocation(method, operands, constants, type, false, fallible);
    }

    /** Returns whether the method or one of its operands can cause a runtime error. */
    public boolean canFail() {
        return fallible || Expressions.matchesAny(operands, Expressions::isFallible);
    }

    public boolean takesPool() {
        return method.getParameterCount() > operands.size() + constants.size();
    }

    public Representation getOperandRepresentation(int operandIndex) {
        return Representation.forJavaType(method.getParameterTypes()[operandIndex]);
    }

    public Representation getResultRepresentation() {
        return Representation.forJavaType(method.getReturnType());
    }
}
