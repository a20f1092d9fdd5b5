package dev.lockstep.query;

/** Whether a session is inside a transaction block. */
public enum TransactionStatus {
    IDLE,
    IN_BLOCK,
    /** A statement of the block has failed, and only COMMIT or ROLLBACK ends it. */
    FAILED
}
