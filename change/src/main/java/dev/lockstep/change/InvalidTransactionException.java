package dev.lockstep.change;

import dev.lockstep.core.LockstepException;

/** A well-formed segment holds a transaction that its table cannot accept. The transactions before it are valid. */
public final class InvalidTransactionException extends LockstepException {
    private static final long serialVersionUID = 1;

    private final int transactionIndex;

    InvalidTransactionException(int transactionIndex, int changeIndex, LockstepException cause) {
        super(
                cause.getCode(),
                "transaction index=%d, change index=%d: %s"
                        .formatted(transactionIndex, changeIndex, cause.getMessage()),
                cause);
        this.transactionIndex = transactionIndex;
    }

    /** Returns the index, from 0, of the first invalid transaction of the segment. */
    public int getTransactionIndex() {
        return transactionIndex;
    }
}
