package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What must hold, besides the success of every statement, for a conditional transaction to commit.
 *
 * @param formatVersion the version of the {@link ChangeSegment} that carries the conditions
 * @param reportedStatementCount the number of leading statements whose row counts the client has received
 * @param reportedOffsets the row counts of those statements
 * @param maxGrowthBytes the limit on the memory of the values that the timestamp's statements compute
 * @param rowCheck null unless the transaction has also run a query
 * @param locks null unless a query has followed a statement that changed rows
 * @param inputLimit null unless the gateway has metered statements
 */
public record CommitConditions(
        int formatVersion,
        int reportedStatementCount,
        RowCountOffsets reportedOffsets,
        long maxGrowthBytes,
        @Nullable RowCheck rowCheck,
        @Nullable Locks locks,
        @Nullable InputLimit inputLimit) {
    /** The version without the nullable components, whose transactions are decided as if an aborted TRUNCATE had emptied its table. */
    public static final int FIRST_VERSION = 2;

    /** The last version whose {@link RowCheck} covers the initial values of added columns, and so fails after ADD COLUMN. */
    public static final int LAST_FULL_WIDTH_VERSION = 3;

    public static final int CURRENT_VERSION = 4;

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

    /**
     * Orders the transactions that use a row as a lock, which need not change its values.
     *
     * @param checkedIds the locks that no other transaction may have acquired after {@code readTimestamp}
     * @param acquiredIds the locks that the commit acquires
     */
    public record Locks(long readTimestamp, List<Long> checkedIds, List<Long> acquiredIds) {
        void writeTo(ByteWriter writer) {
            writer.writeVarint(readTimestamp)
                    .writeList(checkedIds, (id, _) -> writer.writeLong(id))
                    .writeList(acquiredIds, (id, _) -> writer.writeLong(id));
        }

        static Locks readFrom(ByteReader reader) {
            return new Locks(
                    reader.readVarint(), reader.readList(ByteReader::readLong), reader.readList(ByteReader::readLong));
        }
    }

    /**
     * Bounds the rows that expensive statements may meet, beyond those on which the gateway has metered their work.
     *
     * @param costlyAssignments the indexes of the statements whose assignments have no bounded cost
     * @param costlyPredicates those whose predicate has none
     * @param slackUnits the units by which all counters together may exceed {@code allowedUnitsByCounter}
     */
    public record InputLimit(
            BitSet costlyAssignments,
            BitSet costlyPredicates,
            Map<Integer, Long> allowedUnitsByCounter,
            long slackUnits) {
        public static void writeUnits(Map<Integer, Long> unitsByCounter, ByteWriter writer) {
            writer.writeVarint(unitsByCounter.size());
            new TreeMap<>(unitsByCounter)
                    .forEach((counter, units) -> writer.writeVarint(counter).writeVarint(units));
        }

        public static Map<Integer, Long> readUnits(ByteReader reader) {
            Map<Integer, Long> unitsByCounter = new HashMap<>();
            for (int remainingCount = reader.readVarintAsInt(); remainingCount > 0; remainingCount--) {
                unitsByCounter.put(reader.readVarintAsInt(), reader.readVarint());
            }
            return unitsByCounter;
        }

        void writeTo(ByteWriter writer) {
            writer.writeBytes(costlyAssignments.toByteArray()).writeBytes(costlyPredicates.toByteArray());
            writeUnits(allowedUnitsByCounter, writer);
            writer.writeVarint(slackUnits);
        }

        static InputLimit readFrom(ByteReader reader) {
            return new InputLimit(
                    BitSet.valueOf(reader.readBytes()),
                    BitSet.valueOf(reader.readBytes()),
                    readUnits(reader),
                    reader.readVarint());
        }
    }

    public CommitConditions(int reportedStatementCount, RowCountOffsets reportedOffsets, long maxGrowthBytes) {
        this(CURRENT_VERSION, reportedStatementCount, reportedOffsets, maxGrowthBytes, null, null, null);
    }

    /** Writes all but {@link #formatVersion}. */
    public void writeTo(ByteWriter writer) {
        reportedOffsets.writeTo(writer.writeVarint(reportedStatementCount));
        writer.writeVarint(maxGrowthBytes);
        if (formatVersion > FIRST_VERSION) {
            writer.writeNullable(rowCheck, RowCheck::writeTo)
                    .writeNullable(locks, Locks::writeTo)
                    .writeNullable(inputLimit, InputLimit::writeTo);
        }
    }

    public static CommitConditions readFrom(ByteReader reader, int formatVersion) {
        return new CommitConditions(
                formatVersion,
                reader.readVarintAsInt(),
                RowCountOffsets.readFrom(reader),
                reader.readVarint(),
                formatVersion > FIRST_VERSION ? reader.readNullable(RowCheck::readFrom) : null,
                formatVersion > FIRST_VERSION ? reader.readNullable(Locks::readFrom) : null,
                formatVersion > FIRST_VERSION ? reader.readNullable(InputLimit::readFrom) : null);
    }
}
