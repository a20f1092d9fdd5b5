package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;

/** Receives the outcomes of an {@link IngestStream}'s transactions, in order, on the event loop. */
public interface CommitListener {
    /** The next transactionCount transactions of one segment are saved, at consecutive indexes of timestamp. */
    void handleCommit(int transactionCount, long timestamp, int firstIndex);

    /** Ends the stream. It applies none of its remaining transactions, unless the code is OUTCOME_UNKNOWN. */
    void handleFailure(LockstepException failure);
}
