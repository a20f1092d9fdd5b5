package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.postgres.source.PgoutputDecoder.Begin;
import dev.lockstep.connectors.postgres.source.PgoutputDecoder.Commit;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides after which upstream transactions a source commits. A partition that is attached with rows and detached again leaves
 * no trace in the stream or in a later catalog. With a partitioned table, a state is therefore known to be right only at a
 * snapshot under which the catalog was verified, the boundary, and the transactions between two boundaries are merged. The
 * same holds for a table that has had an INHERITS child.
 */
final class TransactionMerger {
    private final TransactionSplitter transactions;
    private final RecentRows recentRows;
    private final boolean mayHaveHadDescendants;
    private @Nullable Commit deferredCommit;
    private @Nullable Probe boundary;

    /** The stream has delivered every transaction that the boundary sees once it reaches this LSN. */
    private long boundaryLsn;

    TransactionMerger(TransactionSplitter transactions, RecentRows recentRows, boolean mayHaveHadDescendants) {
        this.transactions = transactions;
        this.recentRows = recentRows;
        this.mayHaveHadDescendants = mayHaveHadDescendants;
    }

    void endTransaction(Commit commit) {
        deferredCommit = commit;
        if (!mayHaveHadDescendants) {
            commitTransactions();
        }
    }

    /** Returns whether the writer's open transaction holds complete upstream transactions. */
    boolean isMerging() {
        return deferredCommit != null;
    }

    boolean needsBoundary() {
        return isMerging() && boundary == null;
    }

    /** probe must see all transactions that have begun in the stream. */
    void setBoundary(Probe probe) {
        boundary = probe;
        boundaryLsn = probe.insertedLsn();
    }

    void addProbe(Probe probe) {
        if (boundary != null) {
            boundaryLsn = Math.min(boundaryLsn, boundary.findCoveringLsn(probe));
        }
    }

    /** Commits if the boundary precedes the transaction that is about to begin. */
    void commitBefore(Begin next) {
        if (boundary != null
                && (next.commitLsn() >= boundary.insertedLsn() || !boundary.areVisible(Set.of(next.xid())))) {
            commitTransactions();
        }
    }

    /** Commits if the stream has reached the boundary at receivedLsn, which is between two transactions. */
    void commitAt(long receivedLsn) {
        if (boundary != null && receivedLsn >= boundaryLsn) {
            commitTransactions();
        }
    }

    private void commitTransactions() {
        Commit commit = requireNonNull(deferredCommit);
        deferredCommit = null;
        boundary = null;
        recentRows.endTransaction();
        transactions.commitTransaction(commit.endLsn(), commit.commitTime());
    }
}
