package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.source.SourceWriter;

/**
 * Detects an upstream that was restored to an earlier state and has since written another log, on any timeline.
 *
 * <p>The stream starts at the slot's confirmed LSN, which a restore takes back to before the fork, and so repeats the
 * transactions up to the saved position. The histories agree on the published tables if and only if the last repeated
 * transaction is the last applied one.
 */
final class HistoryVerifier {
    private final SourceWriter writer;
    private final long confirmedLsn;
    private final long savedLsn;
    private long repeatedEndLsn;
    private long repeatedCommitTime;
    private boolean isVerified;

    HistoryVerifier(SourceWriter writer, long confirmedLsn, long flushedLsn) {
        this.writer = writer;
        this.confirmedLsn = confirmedLsn;
        savedLsn = Positions.getValue(writer, Positions.LSN);
        if (flushedLsn < savedLsn) {
            throw createFailure();
        }
    }

    boolean isVerified() {
        return isVerified;
    }

    void addRepeatedTransaction(long endLsn, long commitTime) {
        repeatedEndLsn = endLsn;
        repeatedCommitTime = commitTime;
    }

    /** Notes that every transaction whose commit record starts before lsn has arrived. Throws if the histories differ. */
    void advanceTo(long lsn) {
        if (isVerified || lsn < savedLsn) {
            return;
        }
        // Release 0.1.0 did not save the last transaction.
        Long appliedEndLsn = writer.getPosition(Positions.LAST_COMMIT_LSN);
        boolean isSameHistory = appliedEndLsn == null
                || (appliedEndLsn <= confirmedLsn
                        ? repeatedEndLsn == 0
                        : repeatedEndLsn == appliedEndLsn
                                && repeatedCommitTime == Positions.getValue(writer, Positions.LAST_COMMIT_TIME));
        if (!isSameHistory) {
            throw createFailure();
        }
        isVerified = true;
    }

    private DivergenceException createFailure() {
        return DivergenceException.createGap(
                "the upstream was restored or has failed over: its log lacks or differs from what was applied through lsn=%s",
                Positions.formatLsn(savedLsn));
    }
}
