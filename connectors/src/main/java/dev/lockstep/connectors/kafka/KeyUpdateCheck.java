package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.source.SourceState;

/**
 * Finds an update of a primary key that lacks its insert. Debezium resumes after the whole update if it has stopped at its delete, and
 * the END record then does not count the insert.
 */
record KeyUpdateCheck(SourceState state, OpenPositions positions) {
    /** The number of the open transaction's deletes of updated keys, minus that of their inserts. */
    private static final String MISSING_COUNT_NAME = "missing key update count";
    /** The commit LSN of the last transaction whose gap is saved. */
    private static final String GAP_LSN_NAME = "key update gap lsn";

    static boolean isPartOfKeyUpdate(Change change) {
        return change.hasNewKey() || change.change().operation() == DebeziumChange.Operation.KEY_UPDATE;
    }

    /** Notes a part of a key update that is no repetition. */
    void addPart(Change change) {
        positions.putPosition(
                MISSING_COUNT_NAME, positions.getPosition(MISSING_COUNT_NAME) + (change.hasNewKey() ? 1 : -1));
    }

    /** Follows the last change of commit. Saves and throws a gap if an insert is missing, unless that gap was accepted. */
    void checkTransaction(Commit commit) {
        long missingCount = positions.getPosition(MISSING_COUNT_NAME);
        if (missingCount > 0 && positions.getPosition(GAP_LSN_NAME) != commit.lsn()) {
            throw positions.saveGap(
                    state,
                    ("transaction %d updates a primary key, but Debezium has restarted and omitted the row with the new key;"
                                    + " take an incremental snapshot of the table afterward")
                            .formatted(commit.transactionId()),
                    () -> positions.putPosition(GAP_LSN_NAME, commit.lsn()));
        } else if (missingCount != 0) {
            positions.putPosition(MISSING_COUNT_NAME, 0);
        }
    }
}
