package dev.lockstep.sql;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** The errors that the parser and the binder share. */
public final class SqlErrors {
    private SqlErrors() {}

    public static LockstepException createUnsupported(String construct) {
        return LockstepException.format(ErrorCode.FEATURE_NOT_SUPPORTED, "%s is not supported", construct);
    }

    /** Returns a syntax error that names the line and column of {@code offset} in {@code text}. */
    public static LockstepException createSyntaxError(String message, String text, int offset) {
        long line = text.chars()
                        .limit(offset)
                        .filter(character -> character == '\n')
                        .count()
                + 1;
        int column = offset - text.lastIndexOf('\n', offset - 1);
        return LockstepException.format(ErrorCode.SYNTAX_ERROR, "%s (line %d, column %d)", message, line, column);
    }

    /** Returns the refusal of a statement that has overflowed its session's stack. */
    public static LockstepException createTooDeep(Throwable overflow) {
        return new LockstepException(ErrorCode.LIMIT_EXCEEDED, "statement is nested too deeply", overflow);
    }
}
