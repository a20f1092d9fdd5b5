package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.source.PgoutputDecoder.Begin;
import dev.lockstep.connectors.postgres.source.PgoutputDecoder.Commit;
import dev.lockstep.connectors.source.SourceWriter;
import org.jspecify.annotations.Nullable;

/**
 * Decides after which upstream transactions a source commits. A partition that is attached with rows and detached again leaves
 * no trace in the stream or in a later catalog. With a partitioned table, a state is therefore known to be right only at a
 * snapshot under which the catalog was verified, the boundary, and the transactions between two boundaries are merged.
 *
 * <p>A former INHERITS child leaves a flag in its parent's pg_class row, and once ANALYZE has cleared that, only a new version of
 * the row. So transactions are also merged while the flag is set, and from any new version of the row to the next boundary.
 */
final class TransactionMerger {
    private final TransactionSplitter transactions;
    private final RecentRows recentRows;
    private final CatalogVerifier catalog;
    private final SourceWriter writer;
    private @Nullable Commit deferredCommit;
    private @Nullable Probe boundary;

    /** The stream has delivered every transaction that the boundary sees once it reaches this LSN. */
    private long boundaryLsn;

    /** The {@link Positions#CLASS_VERSIONS} at the boundary. */
    private long boundaryVersions;

    /** Whether the last committed upstream transaction is unsent, and was not committed at a boundary. */
    private boolean hasUnmergedCommit;

    TransactionMerger(TransactionSplitter transactions, RecentRows recentRows, CatalogVerifier catalog) {
        this.transactions = transactions;
        this.recentRows = recentRows;
        this.catalog = catalog;
        writer = transactions.writer();
    }

    void endTransaction(Commit commit) {
        deferredCommit = commit;
        if (boundary == null && !isBoundaryDue() && !catalog.mayHaveHadDescendants()) {
            hasUnmergedCommit = true;
            commitDeferred(commit);
        }
    }

    /** Returns whether the writer's open transaction holds complete upstream transactions. */
    boolean isMerging() {
        return deferredCommit != null;
    }

    boolean hasBoundary() {
        return boundary != null;
    }

    boolean needsBoundary() {
        return boundary == null && (isMerging() || isBoundaryDue());
    }

    /**
     * Returns whether the committed transactions end in a state that the verified catalog has since put in doubt. They may be sent
     * only with the next boundary's, because a segment has one timestamp.
     */
    boolean mustWithholdCommits() {
        return hasUnmergedCommit && (boundary != null || isBoundaryDue());
    }

    /** Notes that the committed transactions are about to be sent, and throws if they must not be. */
    void checkSend() {
        if (mustWithholdCommits()) {
            throw new MergeRequiredException();
        }
        hasUnmergedCommit = false;
    }

    /** probe must see all transactions that have begun in the stream, and the catalog was last verified under it. */
    void setBoundary(Probe probe) {
        boundary = probe;
        boundaryLsn = probe.insertedLsn();
        boundaryVersions = catalog.getClassVersions();
    }

    void addProbe(Probe probe) {
        if (boundary != null) {
            boundaryLsn = Math.min(boundaryLsn, boundary.findCoveringLsn(probe));
        }
    }

    /** Commits if the boundary precedes the transaction that is about to begin. */
    void commitBefore(Begin next) {
        if (boundary != null && (next.commitLsn() >= boundary.insertedLsn() || !boundary.isVisible(next.xid()))) {
            commitBoundary();
        }
    }

    /** Commits if the stream has reached the boundary at receivedLsn, which is between two transactions. */
    void commitAt(long receivedLsn) {
        if (boundary != null && receivedLsn >= boundaryLsn) {
            commitBoundary();
        }
    }

    private boolean isBoundaryDue() {
        return catalog.getClassVersions() != Positions.getValue(writer, Positions.CLASS_VERSIONS);
    }

    private void commitBoundary() {
        boundary = null;
        hasUnmergedCommit = false;
        if (deferredCommit != null) {
            commitDeferred(deferredCommit);
        }
        if (boundaryVersions != Positions.getValue(writer, Positions.CLASS_VERSIONS)) {
            writer.commitTransaction(Positions.CLASS_VERSIONS, boundaryVersions);
            // Otherwise a later transaction and a newer version could withhold these again, without end.
            if (!catalog.mayHaveHadDescendants()) {
                writer.saveCommitted();
            }
        }
    }

    private void commitDeferred(Commit commit) {
        deferredCommit = null;
        recentRows.endTransaction();
        transactions.commitTransaction(commit.endLsn(), commit.commitTime());
    }
}
