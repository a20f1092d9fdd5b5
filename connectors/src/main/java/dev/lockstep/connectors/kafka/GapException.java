package dev.lockstep.connectors.kafka;

import com.google.errorprone.annotations.FormatMethod;

/** The topic no longer continues the records that the source has applied. */
final class GapException extends RuntimeException {
    @FormatMethod
    GapException(String format, Object... arguments) {
        super(String.format(format, arguments));
    }
}
