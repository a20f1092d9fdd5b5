package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks a segment as a chunk of a conditional transaction, and divides its changes into SQL statements. In such a
 * transaction an {@link ChangeKind#INSERT} of an existing key fails, and so does a change that would store an error.
 *
 * @param transactionId the same in all chunks, and unique within a timestamp
 * @param firstStatementIndex the statement of the chunk's first change, which an earlier chunk may have begun
 * @param changeCounts the chunk's number of changes of each statement; all changes of a statement are of one table
 * @param conditions in the last chunk only
 */
public record StatementHeader(
        long transactionId,
        int firstStatementIndex,
        List<Integer> changeCounts,
        @Nullable CommitConditions conditions) {
    void writeTo(ByteWriter writer) {
        writer.writeLong(transactionId)
                .writeVarint(firstStatementIndex)
                .writeIntList(changeCounts)
                .writeNullable(conditions, CommitConditions::writeTo);
    }

    static StatementHeader readFrom(ByteReader reader, int formatVersion) {
        return new StatementHeader(
                reader.readLong(),
                reader.readVarintAsInt(),
                reader.readIntList(),
                reader.readNullable(_ -> CommitConditions.readFrom(reader, formatVersion)));
    }
}
