package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Passes applied records to {@link RecordHandler#addAppliedRecord} again, since a reconnection has discarded their {@link RowVersions}.
 *
 * <p>Invariant: before a new record is applied, the handler has had each applied one that is not earlier, within its partition's share of
 * {@link RowVersions#MAX_ROW_COUNT}.
 */
final class HistoryReader {
    private static final Duration MARGIN = Duration.ofMinutes(1);

    private final TopicMetadata metadata;
    private final BatchReader batchReader;
    /** By partition, the offset before which applied records have not been read again. */
    private final Map<TopicPartition, Long> unreadEndOffsets = new HashMap<>();

    private long coveredFromMillis;
    private int readCount;

    HistoryReader(TopicMetadata metadata, BatchReader batchReader) {
        this.metadata = metadata;
        this.batchReader = batchReader;
    }

    /** Precedes the first record, with the partitions' positions. */
    void setUnreadEndOffsets(Map<TopicPartition, Long> positions) {
        unreadEndOffsets.putAll(positions);
        coveredFromMillis = positions.values().stream().allMatch(offset -> offset == 0) ? 0 : Long.MAX_VALUE;
    }

    /** Returns whether the invariant holds for a record with timeMillis. */
    boolean coversTime(long timeMillis) {
        return Math.max(0, timeMillis) >= coveredFromMillis;
    }

    /** Reads the applied records from timeMillis on. The second call begins earlier, and the third reads all for which there is room. */
    void readRecords(RecordFetcher fetcher, Map<TopicPartition, PartitionCursor> cursors, long timeMillis) {
        coveredFromMillis = switch (readCount++) {
            case 0 -> Math.max(0, timeMillis);
            case 1 -> Math.max(0, timeMillis - MARGIN.toMillis());
            default -> 0;
        };
        Map<TopicPartition, ListOffsetsResultInfo> startOffsets =
                metadata.fetchOffsets(cursors.keySet(), OffsetSpec.forTimestamp(coveredFromMillis));
        Map<TopicPartition, PartitionCursor> pendingCursors = new HashMap<>();
        cursors.forEach((partition, cursor) -> {
            // The offset is -1 if all records are earlier.
            long offset = requireNonNull(startOffsets.get(partition)).offset();
            if (offset >= 0 && offset < requireNonNull(unreadEndOffsets.get(partition))) {
                unreadEndOffsets.put(partition, offset);
                // A row's last record may be a newer one of this partition, so the cursor reads up to the position.
                long lowestOffset = cursor.getNextOffset() - Math.ceilDiv(RowVersions.MAX_ROW_COUNT, cursors.size());
                pendingCursors.put(partition, cursor.createHistoryCursor(Math.max(offset, lowestOffset)));
            }
        });
        try {
            while (!pendingCursors.isEmpty()) {
                Map<TopicPartition, FetchResponseData.PartitionData> fetches =
                        fetcher.pollPartitions(pendingCursors.values());
                boolean isEmpty = fetches.values().stream().allMatch(data -> FetchResponse.recordsSize(data) == 0);
                fetches.forEach((partition, data) -> {
                    PartitionCursor cursor = requireNonNull(pendingCursors.get(partition));
                    batchReader.applyFetch(cursor, data);
                    if (isEmpty || cursor.getReadOffset() >= cursor.getNextOffset()) {
                        pendingCursors.remove(partition);
                    }
                });
            }
        } catch (GapException _) {
            throw ConnectorException.createTransient(
                    "applied records of topic \"%s\" were deleted while the source read them again",
                    metadata.formatTopics());
        }
    }
}
