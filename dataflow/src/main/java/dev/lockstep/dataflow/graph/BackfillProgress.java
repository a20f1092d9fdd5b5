package dev.lockstep.dataflow.graph;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;

/**
 * A backfill's part of a checkpoint, besides its operators' tables.
 *
 * @param scanIds by component; empty before format 4, in which all components shared their scans
 * @param postponedViewIds the views of the active catalog that are still being backfilled
 * @param hashesAddedColumns whether the cursors have format 4; see {@link TableSource}
 */
public record BackfillProgress(
        List<Long> cursors, List<Integer> scanIds, List<Integer> postponedViewIds, boolean hashesAddedColumns) {
    public static final BackfillProgress NONE = new BackfillProgress(List.of(), List.of(), List.of(), false);

    void writeTo(ByteWriter writer) {
        writer.writeList(cursors, (cursor, _) -> writer.writeLong(cursor))
                .writeIntList(scanIds)
                .writeIntList(postponedViewIds);
    }

    static BackfillProgress readFrom(ByteReader reader, int formatVersion) {
        List<Long> cursors = reader.readList(ByteReader::readLong);
        return formatVersion < 4
                ? new BackfillProgress(cursors, List.of(), List.of(), false)
                : new BackfillProgress(cursors, reader.readIntList(), reader.readIntList(), formatVersion < 5);
    }
}
