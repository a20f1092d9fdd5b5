package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What must hold, besides the success of every statement, for a conditional transaction to commit.
 *
 * @param formatVersion the version of the {@link ChangeSegment} that carries the conditions
 * @param reportedStatementCount the number of leading statements whose row counts the client has received
 * @param reportedOffsets the row counts of those statements
 * @param maxGrowthBytes the limit on the memory of the values that the timestamp's statements compute
 * @param rowCheck null unless the transaction has also run a query
 */
public record CommitConditions(
        int formatVersion,
        int reportedStatementCount,
        RowCountOffsets reportedOffsets,
        long maxGrowthBytes,
        @Nullable RowCheck rowCheck) {
    /** The version without a row check, whose transactions are decided as if an aborted TRUNCATE had emptied its table. */
    public static final int FIRST_VERSION = 2;

    public static final int CURRENT_VERSION = 3;

    /**
     * The rows that the reported statements have changed, which a row lock would have protected until the commit.
     *
     * @param lockedStatementCount the number of leading statements that a query has followed
     * @param lockedDigest covers the whole rows of those statements
     * @param laterDigest covers what the other reported statements overwrite
     */
    public record RowCheck(int lockedStatementCount, long lockedDigest, long laterDigest) {
        void writeTo(ByteWriter writer) {
            writer.writeVarint(lockedStatementCount).writeLong(lockedDigest).writeLong(laterDigest);
        }

        static RowCheck readFrom(ByteReader reader) {
            return new RowCheck(reader.readVarintAsInt(), reader.readLong(), reader.readLong());
        }
    }

    public CommitConditions(int reportedStatementCount, RowCountOffsets reportedOffsets, long maxGrowthBytes) {
        this(CURRENT_VERSION, reportedStatementCount, reportedOffsets, maxGrowthBytes, null);
    }

    /** Writes all but {@link #formatVersion}. */
    public void writeTo(ByteWriter writer) {
        reportedOffsets.writeTo(writer.writeVarint(reportedStatementCount));
        writer.writeVarint(maxGrowthBytes);
        if (formatVersion > FIRST_VERSION) {
            writer.writeNullable(rowCheck, RowCheck::writeTo);
        }
    }

    public static CommitConditions readFrom(ByteReader reader, int formatVersion) {
        return new CommitConditions(
                formatVersion,
                reader.readVarintAsInt(),
                RowCountOffsets.readFrom(reader),
                reader.readVarint(),
                formatVersion > FIRST_VERSION ? reader.readNullable(RowCheck::readFrom) : null);
    }
}
