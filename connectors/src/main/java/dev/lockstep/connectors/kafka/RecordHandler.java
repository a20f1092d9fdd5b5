package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns a source's records into transactions. After a record is added or rejected, its cursor commits the next position. */
interface RecordHandler {
    void addRecord(PartitionCursor cursor, long recordMillis, byte @Nullable [] key, byte @Nullable [] value);

    /** Handles a record that cannot be read from its batch. */
    void rejectRecord(PartitionCursor cursor, String error);

    /** Commits that the source is current as of timestamp, now or after the open transaction. */
    void commitCurrentAsOf(long timestamp);

    /** Adds the end of an accepted gap to the open transaction. */
    void endGap();

    /** Precedes the first record. endOffsetsFetcher returns the partitions' current end offsets. */
    default void startReading(
            Collection<PartitionCursor> cursors, Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {}

    /** Returns whether cursor may read another record. */
    default boolean hasCapacity(PartitionCursor cursor) {
        return true;
    }

    /** Follows each poll of the brokers. */
    default void applyQueuedRecords() {}

    static ConnectorException createRecordError(TopicPartition partition, long offset, @Nullable String error) {
        return ConnectorException.createPermanent(
                "malformed record at topic=%s partition=%d offset=%d: %s",
                partition.topic(), partition.partition(), offset, error);
    }
}
