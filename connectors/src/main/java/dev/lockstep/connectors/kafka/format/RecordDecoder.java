package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import org.jspecify.annotations.Nullable;

/** Decodes the keys or the values of one topic. Decimals, bytes and temporal values become text that SQL parses. One thread owns it. */
public interface RecordDecoder {
    int MAX_NESTING_DEPTH = 64;
    int MAX_VALUE_COUNT = 500_000;

    /** Throws a LockstepException if bytes is malformed or exceeds a limit. Any other exception says nothing about the record. */
    JsonNode decodeBytes(byte[] bytes);

    /** Returns false only if bytes has the schema of a record, and no field has its default there. It throws like {@link #decodeBytes}. */
    boolean mayHaveDefault(byte[] bytes);

    /** Returns a hash of what, besides its values, decides bytes: the schema, or else the fields' names and types. It throws like {@link #decodeBytes}. */
    int computeEncodingHash(byte[] bytes);

    @FormatMethod
    static LockstepException createError(String format, @Nullable Object... arguments) {
        return new LockstepException(ErrorCode.INVALID_REQUEST, String.format(format, arguments));
    }
}
