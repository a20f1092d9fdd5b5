package dev.lockstep.expression.function;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** Bounds what one call of a text function can allocate, whatever a row holds. */
public final class TextLimits {
    private static final int MAX_RESULT_LENGTH = 1 << 24;
    private static final int MAX_TEMPLATE_LENGTH = 10_000;

    private TextLimits() {}

    /** Throws unless a function may return {@code length} UTF-16 code units. Call it before allocating them. */
    public static void checkResultLength(long length) {
        checkLength("text", length, MAX_RESULT_LENGTH);
    }

    static void checkTemplateLength(String template) {
        checkLength("template", template.length(), MAX_TEMPLATE_LENGTH);
    }

    private static void checkLength(String subject, long length, int maxLength) {
        if (length > maxLength) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "%s length=%d exceeds the limit of %d", subject, length, maxLength);
        }
    }
}
