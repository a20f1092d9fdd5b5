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

/** Passes applied records to {@link RecordHandler#addAppliedRecord} again, since a reconnection has discarded their {@link RowVersions}. */
record HistoryReader(TopicMetadata metadata, RecordFetcher fetcher, BatchReader batchReader) {
    /** Allows for records that are delayed more than the first one. */
    private static final Duration MARGIN = Duration.ofMinutes(1);

    /** Reads the applied records from before timeMillis on, or the last ones for which there is room. */
    void readRecords(Map<TopicPartition, PartitionCursor> cursors, long timeMillis) {
        Map<TopicPartition, ListOffsetsResultInfo> startOffsets = metadata.fetchOffsets(
                cursors.keySet(), OffsetSpec.forTimestamp(Math.max(0, timeMillis - MARGIN.toMillis())));
        Map<TopicPartition, PartitionCursor> pendingCursors = new HashMap<>();
        cursors.forEach((partition, cursor) -> {
            // The offset is -1 if all records are earlier.
            long offset = requireNonNull(startOffsets.get(partition)).offset();
            if (offset >= 0 && offset < cursor.getNextOffset()) {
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
