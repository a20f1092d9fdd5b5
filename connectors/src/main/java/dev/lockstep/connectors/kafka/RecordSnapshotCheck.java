package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.TableDefinition;
import java.util.List;

/**
 * Finds the gaps among Debezium's snapshots for a source with {@code atomicity = record}. A snapshot reports no deleted rows, so it must be
 * the only one, begin with an empty table, and precede all changes. The partitions have no order, so a snapshot is identified by its position in the
 * upstream's log, and is ordered among the changes by the times at which Debezium created the events.
 */
record RecordSnapshotCheck(GatewayAccess cluster, TableDefinition table, SourceWriter writer, SourceState state) {
    /** The fields of {@code source} that have that position, in the connectors for PostgreSQL, MySQL, SQL Server, Db2 and Oracle. */
    private static final List<String> LOG_POSITION_FIELDS = List.of("lsn", "file", "pos", "commit_lsn", "scn");

    private static final String FIRST_ID_NAME = "first snapshot id";
    /** Precedes the id of a snapshot whose gap is saved. */
    private static final String GAP_PREFIX = "snapshot after gap ";
    /** The lowest time of the applied changes, or {@link #EARLIER_ROWS_TIME}. */
    private static final String CHANGE_TIME_NAME = "first change time";
    /** The time of rows that the table had before the first checked event. */
    private static final long EARLIER_ROWS_TIME = -1;

    /** Notes event in the open transaction, to which it must not be added yet. Saves and throws a gap if it begins one. */
    void checkEvent(PartitionCursor cursor, JsonNode event, long recordMillis) {
        Long savedChangeMillis = writer.getPosition(CHANGE_TIME_NAME);
        long changeMillis = savedChangeMillis == null ? fetchInitialChangeMillis() : savedChangeMillis;
        long eventMillis = event.path("ts_ms").asLong(recordMillis);
        JsonNode source = event.path("source");
        if (event.path("op").asText().equals("r")
                && !source.path("snapshot").asText().equals("incremental")) {
            checkSnapshotRow(cursor, computeSnapshotId(source), changeMillis, eventMillis);
        } else {
            changeMillis = Math.min(changeMillis, eventMillis);
        }
        if (savedChangeMillis == null || changeMillis < savedChangeMillis) {
            writer.putPosition(CHANGE_TIME_NAME, changeMillis);
        }
    }

    private void checkSnapshotRow(PartitionCursor cursor, long snapshotId, long changeMillis, long rowMillis) {
        Long firstId = writer.getPosition(FIRST_ID_NAME);
        if ((changeMillis < rowMillis || (firstId != null && firstId != snapshotId))
                && writer.getPosition(GAP_PREFIX + snapshotId) == null) {
            throw state.saveGap(
                    "the record at partition=%s offset=%d is of a new snapshot, but table \"%s\" has earlier rows, which would stay even if the upstream lacks them"
                            .formatted(cursor.getPartition(), cursor.getReadOffset(), table.name()),
                    () -> writer.putPosition(GAP_PREFIX + snapshotId, 1));
        }
        if (firstId == null) {
            // The table was empty, or the operator has accepted its rows.
            state.takeOverPartialTables();
            writer.putPosition(FIRST_ID_NAME, snapshotId);
        }
    }

    private long fetchInitialChangeMillis() {
        boolean hasRows = new TableScan(cluster, table, "true", table.primaryKey()).fetchBatch() != null;
        return hasRows ? EARLIER_ROWS_TIME : Long.MAX_VALUE;
    }

    private static long computeSnapshotId(JsonNode source) {
        List<String> position = LOG_POSITION_FIELDS.stream()
                .map(name -> source.path(name).asText())
                .toList();
        return Hashing.murmur3_128().hashString(position.toString(), UTF_8).asInt();
    }
}
