package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;

/**
 * What must hold, besides the success of every statement, for a conditional transaction to commit.
 *
 * @param reportedStatementCount the number of leading statements whose row counts the client has received
 * @param reportedOffsets the row counts of those statements
 * @param maxGrowthBytes the limit on the memory of the values that the timestamp's statements compute
 */
public record CommitConditions(int reportedStatementCount, RowCountOffsets reportedOffsets, long maxGrowthBytes) {
    public void writeTo(ByteWriter writer) {
        reportedOffsets.writeTo(writer.writeVarint(reportedStatementCount));
        writer.writeVarint(maxGrowthBytes);
    }

    public static CommitConditions readFrom(ByteReader reader) {
        return new CommitConditions(reader.readVarintAsInt(), RowCountOffsets.readFrom(reader), reader.readVarint());
    }
}
