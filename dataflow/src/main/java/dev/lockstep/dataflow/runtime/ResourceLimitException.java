package dev.lockstep.dataflow.runtime;

/** Thrown by an operator that exceeds one of its {@link ResourceLimits}, which makes it fail. */
public final class ResourceLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ResourceLimitException(String limitName, long limit, long value) {
        super("the value %d exceeds %s=%d".formatted(value, limitName, limit));
    }
}
