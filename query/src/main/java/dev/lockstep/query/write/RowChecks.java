package dev.lockstep.query.write;

import dev.lockstep.change.CommitConditions.RowCheck;
import dev.lockstep.dataflow.write.RowDigests;
import dev.lockstep.dataflow.write.WriteFailure;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for PostgreSQL's row locks in a transaction that has both queries and awaited writes. There, no other transaction
 * can change a row from its UPDATE or DELETE until the commit, and a later query sees the earlier holders of the lock. Here,
 * the transaction fails if either would be false.
 */
final class RowChecks {
    private boolean hasQuery;
    private int lockedStatementCount;
    private long lockedDigest;

    /** The digests of the statements since the last query: if another query follows, and if none does. */
    private long nextLockedDigest;

    private long laterDigest;
    private boolean hasRowNewerThanQueries;

    void addPrediction(RowDigests digests) {
        nextLockedDigest += digests.getLockedDigest();
        laterDigest += digests.getLaterDigest();
    }

    /** Notes that a write has found a row in another state than it has at the snapshot of the queries. */
    void markRowNewerThanQueries() {
        hasRowNewerThanQueries = true;
    }

    /** Notes a query that follows {@code statementCount} reported writes. */
    void addQuery(int statementCount) {
        if (hasRowNewerThanQueries) {
            throw WriteFailure.forConflict(
                            "a row that the transaction has changed is newer than the timestamp of its queries")
                    .toException();
        }
        hasQuery = true;
        lockedStatementCount = statementCount;
        lockedDigest += nextLockedDigest;
        nextLockedDigest = 0;
        laterDigest = 0;
    }

    @Nullable
    RowCheck findCheck() {
        return hasQuery ? new RowCheck(lockedStatementCount, lockedDigest, laterDigest) : null;
    }
}
