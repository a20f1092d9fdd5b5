package dev.lockstep.query.write;

import dev.lockstep.change.CommitConditions.Locks;
import dev.lockstep.change.CommitConditions.RowCheck;
import dev.lockstep.dataflow.write.LockSet;
import dev.lockstep.dataflow.write.RowDigests;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.query.Snapshot;
import java.util.Set;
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
    private final LockSet lockedRows = new LockSet();
    private final LockSet laterRows = new LockSet();

    /** Returns the digests for a prediction of the statements from {@code fromIndex} on. */
    RowDigests beginPrediction(int fromIndex) {
        return RowDigests.forPrediction(fromIndex, laterRows);
    }

    void finishPrediction(RowDigests digests) {
        nextLockedDigest += digests.getLockedDigest();
        laterDigest += digests.getLaterDigest();
    }

    /** Notes that a write has found a row in another state than it has at the snapshot of the queries. */
    void markRowNewerThanQueries() {
        hasRowNewerThanQueries = true;
    }

    boolean hasRowNewerThanQueries() {
        return hasRowNewerThanQueries;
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
        lockedRows.takeRows(laterRows);
    }

    @Nullable
    RowCheck findCheck() {
        return hasQuery ? new RowCheck(lockedStatementCount, lockedDigest, laterDigest) : null;
    }

    Set<Integer> getLockedTableIds() {
        return lockedRows.getTableIds();
    }

    /** {@code readSnapshot} is that of the queries. */
    @Nullable
    Locks findLocks(@Nullable Snapshot readSnapshot) {
        return readSnapshot == null || getLockedTableIds().isEmpty()
                ? null
                : lockedRows.createLocks(readSnapshot.timestamp());
    }
}
