package dev.lockstep.connectors.runtime;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Ends one attempt of a connector. The failure is transient if a later attempt can succeed without an operator. */
public final class ConnectorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isTransient;

    public ConnectorException(String message, boolean isTransient) {
        super(message);
        this.isTransient = isTransient;
    }

    @FormatMethod
    public static ConnectorException createTransient(String format, @Nullable Object... arguments) {
        return new ConnectorException(String.format(format, arguments), true);
    }

    @FormatMethod
    public static ConnectorException createPermanent(String format, @Nullable Object... arguments) {
        return new ConnectorException(String.format(format, arguments), false);
    }

    public boolean isTransient() {
        return isTransient;
    }
}
