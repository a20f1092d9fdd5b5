package dev.lockstep.connectors.postgres.source;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** The stream cannot keep the tables equal to the upstream's, so they need a new snapshot. */
final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean needsOperator;

    DivergenceException(String message, boolean needsOperator) {
        super(message);
        this.needsOperator = needsOperator;
    }

    /** Returns a failure after which the source takes a snapshot by itself. */
    static DivergenceException createUnreported(String tableName, String change) {
        return new DivergenceException("source table \"%s\" %s".formatted(tableName, change), false);
    }

    /** Returns a failure that waits for an operator, because a snapshot could discard data or be needed again. */
    @FormatMethod
    static DivergenceException createGap(String format, @Nullable Object... arguments) {
        return new DivergenceException(String.format(format, arguments), true);
    }

    boolean needsOperator() {
        return needsOperator;
    }
}
