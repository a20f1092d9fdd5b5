package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.kafka.format.DebeziumWriter;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.TableDefinition;

/**
 * Finds the chunk of an incremental snapshot that Debezium has read before a truncation, and sent after it. Those are the table's first
 * incremental rows after the truncation, and the table has none of their keys, since Debezium removes a changed key from the chunk. A
 * current row has a change of its own after the truncation, so its key is absent only if the source has missed or expired that. The
 * lookup of each partition's first row thus tells the two apart, except in that case, so an absent key is a gap.
 */
record TruncatedChunks(
        GatewayAccess cluster, SourceState state, OpenPositions positions, AppliedChanges appliedChanges) {
    /** Precedes a partition in the position that is the LSN of the last truncation after which its first row was current. */
    private static final String CHECKED_PREFIX = "checked truncation lsn in ";

    /** These precede a topic in the positions of its last gap: the LSNs of the truncation and the chunk, and the time in microseconds. */
    private static final String GAP_TRUNCATION_PREFIX = "chunk gap truncation lsn in ";

    private static final String GAP_LSN_PREFIX = "chunk gap lsn in ";
    private static final String GAP_TIME_PREFIX = "chunk gap time in ";

    /**
     * Returns whether row, which is at the head of queue and not outdated, must be omitted. It saves and throws a gap unless one has
     * covered the row.
     */
    boolean checkRow(PartitionQueue queue, SnapshotRow row, DebeziumWriter target) {
        String topic = queue.getTopic();
        long truncationLsn = appliedChanges.getTruncationLsn(topic);
        String checkedName = CHECKED_PREFIX + queue.getCursor().getPartition();
        if (!row.isIncremental() || truncationLsn == 0 || positions.getPosition(checkedName) == truncationLsn) {
            return false;
        }
        long rowMicros = AppliedChanges.getTimeMicros(row.change(), row.recordMillis());
        if (positions.getPosition(GAP_TRUNCATION_PREFIX + topic) == truncationLsn) {
            if (row.getStreamLsn() > positions.getPosition(GAP_LSN_PREFIX + topic)) {
                return false;
            } else if (rowMicros <= positions.getPosition(GAP_TIME_PREFIX + topic)) {
                return true;
            }
        }
        positions.saveCommitted();
        TableDefinition table = target.getTable();
        if (new TableScan(cluster, table, target.formatKeyPredicate(row.change()), table.primaryKey()).fetchBatch()
                != null) {
            positions.putPosition(checkedName, truncationLsn);
            return false;
        }
        throw positions.saveGap(
                state,
                queue.describeFirstRecord()
                        + " is an incremental snapshot's row that Debezium may have read before the table's last truncation;"
                        + " its chunk is omitted, so repeat the snapshot afterward if it was to add rows",
                () -> {
                    positions.putPosition(GAP_TRUNCATION_PREFIX + topic, truncationLsn);
                    positions.putPosition(GAP_LSN_PREFIX + topic, row.getStreamLsn());
                    positions.putPosition(
                            GAP_TIME_PREFIX + topic, Math.max(rowMicros, System.currentTimeMillis() * 1000));
                });
    }
}
