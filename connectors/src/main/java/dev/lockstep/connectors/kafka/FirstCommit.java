package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;

/**
 * The first END record after start_offsets without an {@link AppliedCommit}, which is saved among the positions of commits. It tells a replay of the transactions that
 * start_offsets omit from new ones. An old LSN with a later commit time is of a restored upstream.
 */
record FirstCommit(PartitionQueue commits) {
    private static final String LSN_NAME = "first commit lsn";
    private static final String TIME_NAME = "first commit time";
    private static final String TRANSACTION_NAME = "first commit transaction";
    private static final String RECORD_TIME_NAME = "first commit record time";

    /** Notes the END record that the cursor of commits is reading. */
    void addCommit(Commit commit) {
        if (commits.getPosition(LSN_NAME) == null) {
            commits.putPosition(LSN_NAME, commit.lsn());
            commits.putPosition(TIME_NAME, commit.timeMillis());
            commits.putPosition(TRANSACTION_NAME, commit.transactionId());
            commits.putPosition(RECORD_TIME_NAME, commit.recordMillis());
        }
    }

    boolean followsCommit(Commit commit) {
        return commit.lsn() < getPosition(LSN_NAME) && commit.timeMillis() <= getPosition(TIME_NAME);
    }

    /** An earlier change that was also sent earlier is no repetition, and lacks its commit. */
    boolean followsOriginal(Change change) {
        return change.previousCommitLsn() < getPosition(LSN_NAME)
                && change.transactionId() != getPosition(TRANSACTION_NAME)
                && change.commitMillis() <= getPosition(TIME_NAME)
                && change.recordMillis() > getPosition(RECORD_TIME_NAME);
    }

    private long getPosition(String name) {
        return requireNonNullElse(commits.getPosition(name), 0L);
    }
}
