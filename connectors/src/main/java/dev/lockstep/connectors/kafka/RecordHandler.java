package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns a source's records into transactions. After a record is added or rejected, its cursor commits the next position. */
interface RecordHandler {
    void addRecord(PartitionCursor cursor, SourceRecord record);

    /** Handles a record that cannot be read from its batch. */
    void rejectRecord(PartitionCursor cursor, String error);

    /** Commits that the source is current as of timestamp, now or after the open transaction. */
    void commitCurrentAsOf(long timestamp);

    /** Adds the end of an accepted gap to the open transaction. */
    void endGap(boolean hasLostRecords);

    /** Precedes the first record. endOffsetsFetcher returns the partitions' current end offsets. */
    default void startReading(
            Collection<PartitionCursor> cursors, Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {}

    /** Returns whether the partitions need a {@link BatchMerger}. The result is fixed after {@link #startReading}. */
    default boolean needsTimeOrder() {
        return false;
    }

    /** Notes a record before the position of cursor, in a batch that a {@link BatchMerger} reads again. */
    default void addAppliedRecord(PartitionCursor cursor, SourceRecord record) {}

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
