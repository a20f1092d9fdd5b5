package dev.lockstep.dataflow.write;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/**
 * The reason for which a conditional transaction aborts.
 *
 * @param statementIndex the statement that failed, or {@link #COMMIT_INDEX}
 * @param rowHash chooses among the failing rows of one statement, whatever the order in which they are found
 */
public record WriteFailure(int statementIndex, long rowHash, ErrorCode code, String message) {
    /** The statement index of a failure of the transaction as a whole. */
    public static final int COMMIT_INDEX = -1;

    /** The failure of a transaction whose row counts differ from those that its client has received. */
    public static final WriteFailure ROW_COUNT_CONFLICT = forConflict("the row count of a statement has changed");

    /** The failure of a transaction that has run a query, and whose changed rows another transaction has changed too. */
    public static final WriteFailure ROW_CONFLICT =
            forConflict("a row that the transaction has changed was changed again");

    /** The failure of a transaction whose expensive statements meet far more than its gateway has metered. */
    public static final WriteFailure INPUT_CONFLICT =
            forConflict("the rows of an expensive statement have grown since max_write_work was checked");

    /** Returns the conflict of a transaction in which the id of a written table no longer means that table. */
    public static WriteFailure forCatalogConflict(String tableName) {
        return forConflict("a concurrent transaction has changed the catalog under table \"%s\"".formatted(tableName));
    }

    /** Returns the failure of a transaction whose reported outcome a concurrent write has made false. */
    public static WriteFailure forConflict(String cause) {
        return new WriteFailure(
                COMMIT_INDEX,
                0,
                ErrorCode.SERIALIZATION_FAILURE,
                "could not serialize access due to concurrent update: %s; retry the transaction".formatted(cause));
    }

    public LockstepException toException() {
        return new LockstepException(code, message);
    }

    void writeTo(ByteWriter writer) {
        writer.writeSignedVarint(statementIndex)
                .writeLong(rowHash)
                .writeVarint(code.getId())
                .writeString(message);
    }

    static WriteFailure readFrom(ByteReader reader) {
        return new WriteFailure(
                (int) reader.readSignedVarint(),
                reader.readLong(),
                ErrorCode.fromId(reader.readVarintAsInt()),
                reader.readString());
    }
}
