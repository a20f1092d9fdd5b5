package dev.lockstep.core;

/**
 * Unwinds a computation that was canceled or has exceeded a budget. It is no {@link LockstepException}, because those become
 * error values of single rows; {@link LockstepException#from} returns its reason.
 */
public class AbortedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final LockstepException reason;

    public AbortedException(LockstepException reason) {
        super(reason.getMessage(), reason, false, false);
        this.reason = reason;
    }

    public LockstepException getReason() {
        return reason;
    }
}
