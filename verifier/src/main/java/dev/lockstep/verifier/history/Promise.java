package dev.lockstep.verifier.history;

/** The promises that a history can violate. */
public enum Promise {
    /** A view equals PostgreSQL's evaluation from scratch. */
    CORRECT_RESULTS,
    /** At every timestamp the tables hold exactly the whole acknowledged transactions, in their order. */
    ATOMIC_DURABLE_COMMITS,
    /** An acknowledgment's position is unique and follows everything that ended before the submission. */
    COMMIT_ORDER,
    /** Retries, gaps and malformed transactions get the documented replies. */
    EXACTLY_ONCE_INPUT,
    /** Each update of an absent key appears in the system view at its timestamp. */
    MISSED_UPDATES,
    /** Every read and feed agrees with every other at the same timestamp. */
    CONSISTENT_READS,
    /** Strict, freshness-bounded and AS OF reads use a permitted timestamp. */
    READ_TIMESTAMPS,
    /** A feed has each timestamp's consolidated delta once and in order, or ends with the documented error. */
    EXACTLY_ONCE_FEEDS,
    /** After a restore, the cursors, timestamps and Java clients of the discarded history are refused. */
    SINGLE_HISTORY,
    /** Acknowledged transactions are visible within the configured latency. */
    FRESHNESS,
    /** Missing and wrong credentials are refused. */
    ACCESS,
    /** No node exits by itself, valid requests fail only with retryable errors, and service resumes after faults. */
    RECOVERY
}
