package dev.lockstep.core;

import com.google.errorprone.annotations.FormatMethod;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable {@link ErrorCode}. */
public class LockstepException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public LockstepException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public LockstepException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    @FormatMethod
    public static LockstepException format(ErrorCode code, String format, @Nullable Object... arguments) {
        return new LockstepException(code, String.format(format, arguments));
    }

    /** Returns the exception for an error value that has reached a result. */
    public static LockstepException fromErrorWord(long word) {
        ErrorCode code = Words.toError(word);
        return new LockstepException(code, code.getDescription());
    }

    /** Unwraps the failure of a future. Any other exception type becomes an INTERNAL_ERROR. */
    public static LockstepException from(Throwable failure) {
        if (failure instanceof LockstepException exception) {
            return exception;
        }
        if (failure instanceof AbortedException aborted) {
            return aborted.getReason();
        }
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return from(cause);
        }
        return new LockstepException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
