package dev.lockstep.expression.function;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import java.lang.System.Logger.Level;
import java.time.DateTimeException;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Decides the result of an {@link Invocation} that throws, for the interpreter and for generated code alike. */
public final class InvocationErrors {
    private static final Set<Class<?>> LOGGED_CLASSES = ConcurrentHashMap.newKeySet();

    private InvocationErrors() {}

    /**
     * Returns the error word for an exception that the operands determine, and that every replica and replay therefore repeats.
     * Rethrows any other, such as a cancellation or a corrupt page, which must never become a value.
     */
    public static long toErrorWord(RuntimeException exception) {
        if (exception instanceof LockstepException failure) {
            return Words.fromError(failure.getCode());
        }
        if (!isCausedByOperands(exception)) {
            throw exception;
        }
        if (LOGGED_CLASSES.add(exception.getClass())) {
            System.getLogger(InvocationErrors.class.getName())
                    .log(
                            Level.ERROR,
                            "A function has thrown; later exceptions of this class are not logged",
                            exception);
        }
        return Words.fromError(ErrorCode.INTERNAL_ERROR);
    }

    private static boolean isCausedByOperands(RuntimeException exception) {
        return exception instanceof ArithmeticException
                || exception instanceof ClassCastException
                || exception instanceof DateTimeException
                || exception instanceof IllegalArgumentException
                || exception instanceof IndexOutOfBoundsException
                || exception instanceof NegativeArraySizeException
                || exception instanceof NoSuchElementException
                || exception instanceof NullPointerException
                || exception instanceof UnsupportedOperationException;
    }
}
