package dev.lockstep.state.memory;

/**
 * Thrown by any access to a shard's state when the spill file does not return what was written to it, or its runs cannot be read. No byte of the affected
 * page has been used, but the interrupted operation is half done, so the shard must be closed and restored from a checkpoint.
 */
public final class CorruptStateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptStateException(String message) {
        super(message);
    }

    CorruptStateException(String problem, long fileOffset) {
        super("%s at offset=%d of the spill file".formatted(problem, fileOffset));
    }
}
