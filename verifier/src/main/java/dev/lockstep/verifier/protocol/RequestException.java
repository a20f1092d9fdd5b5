package dev.lockstep.verifier.protocol;

import java.io.IOException;

/** An error reply from a gateway. A broken connection or a timeout is a plain {@link IOException}. */
public final class RequestException extends IOException {
    private static final long serialVersionUID = 1;

    private final String code;
    private final boolean isRetryable;

    /** {@code code} is an error code of the HTTP interface, or a SQLSTATE. */
    public RequestException(String code, String message, boolean isRetryable) {
        super(code + ": " + message);
        this.code = code;
        this.isRetryable = isRetryable;
    }

    public String getCode() {
        return code;
    }

    /** Returns the same error with a message that names the client. */
    public RequestException addSource(String source) {
        return new RequestException(code, source + ": " + getMessage(), isRetryable);
    }

    public static void throwIfPermanent(IOException failure) throws IOException {
        if (isPermanent(failure)) {
            throw failure;
        }
    }

    public static boolean isPermanent(IOException failure) {
        return failure instanceof RequestException exception && !exception.isRetryable;
    }
}
