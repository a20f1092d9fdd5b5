package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;

/** Receives the outcomes of an {@link IngestStream}'s transactions, in order, on the event loop. */
public interface CommitListener {
    /** The next transactionCount transactions of one segment are saved, at consecutive indexes of timestamp. */
    void handleCommit(int transactionCount, long timestamp, int firstIndex);

    /**
     * The next transactionCount transactions of one segment were applied earlier, at positions that are no longer kept.
     * Only a stream with a {@link ClientStream} continues after that; any other ends with ALREADY_APPLIED.
     */
    default void handleEarlierCommit(int transactionCount) {
        throw new IllegalStateException("the stream has no ClientStream");
    }

    /**
     * Ends the stream. Neither this nor an earlier attempt has applied the next transaction, and the stream applies none
     * of the later ones, unless the code is OUTCOME_UNKNOWN or ALREADY_APPLIED.
     */
    void handleFailure(LockstepException failure);
}
