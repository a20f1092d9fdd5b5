package dev.lockstep.expression.function;

import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.ScalarFunction;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a public static method as overloads of a SQL function. The method is strict: it never sees NULL or an
 * error. Each Java parameter and result type is a {@link Representation}, and a last parameter may be the pool. The
 * method reports a runtime error by throwing {@link LockstepException} or by returning an error word.
 *
 * <p>A {@code SqlTimeZone} parameter after those that the signature declares receives the session's zone if the
 * signature contains timestamptz, and otherwise UTC.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface SqlFunction {
    ScalarFunction value();

    /**
     * The signatures in {@link TypeKind} names, such as {@code "date, integer -> date"}. By default there is one,
     * with the SQL types that correspond to the Java types.
     */
    String[] types() default {};

    /** Whether some arguments cause a runtime error. */
    boolean fallible() default true;
}
