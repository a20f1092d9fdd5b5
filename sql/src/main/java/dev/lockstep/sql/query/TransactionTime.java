package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.sql.SqlErrors;
import java.util.function.LongSupplier;

/** Gives the binder the value of {@code now()} in the writes of the transaction whose statement it binds. */
public final class TransactionTime {
    /** Supplies milliseconds since the epoch, and may block. */
    public static final ScopedValue<LongSupplier> CURRENT = ScopedValue.newInstance();

    private TransactionTime() {}

    public static Expression bindNow(Expression expression) {
        return Expressions.containsNow(expression)
                ? Expressions.bindNow(
                        expression,
                        CURRENT.orElseThrow(() -> SqlErrors.createUnsupported("now() outside a transaction"))
                                .getAsLong())
                : expression;
    }
}
