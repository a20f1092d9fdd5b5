package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.source.BulkWriter;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;

/**
 * Commits each upstream transaction as one transaction. One that is too large for a timestamp is committed in parts, while
 * the tables are hidden.
 */
record TransactionSplitter(SourceWriter writer, SourceState state, BulkWriter bulkWriter) {
    private static final int MAX_CHANGE_COUNT = 1 << 20;
    private static final int MAX_SIZE_BYTES = 64 << 20;

    /** It must follow each change. */
    void sendIfFull() {
        if (state.isHidden()) {
            bulkWriter.sendIfFull();
            return;
        }
        writer.sendIfFull();
        if (writer.hasReachedSize(MAX_CHANGE_COUNT, MAX_SIZE_BYTES)) {
            commitPart();
        }
    }

    void commitPart() {
        state.hideUntilVerified("a large transaction is being applied", true);
        writer.commitPart();
    }

    void commitTransaction(long endLsn, long commitTime) {
        if (state.isHidden()) {
            state.revealTables();
        }
        writer.putPosition(Positions.LAST_COMMIT_LSN, endLsn);
        writer.putPosition(Positions.LAST_COMMIT_TIME, commitTime);
        writer.commitTransaction(Positions.LSN, endLsn);
    }
}
