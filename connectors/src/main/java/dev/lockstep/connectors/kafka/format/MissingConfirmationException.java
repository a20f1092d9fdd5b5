package dev.lockstep.connectors.kafka.format;

import com.google.errorprone.annotations.FormatMethod;

/** A change that may be valid, depending on an upstream property that an option must confirm. It stops a source whatever {@code on_error} is. */
public final class MissingConfirmationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @FormatMethod
    MissingConfirmationException(String format, Object... arguments) {
        super(String.format(format, arguments));
    }
}
