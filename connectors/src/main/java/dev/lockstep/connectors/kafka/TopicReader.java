package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** Applies a topic's records from the saved positions on, and throws a {@link GapException} if any are missing. */
final class TopicReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);
    private static final String TOPIC_ID_NAME = "topic_id";

    private final Consumer<byte[], byte[]> consumer;
    private final TopicMetadata metadata;
    private final CompactionDetector compaction;
    private final SourceWriter writer;
    private final RecordApplier applier;
    private final boolean allowsCompaction;
    private final Metric connectionCount;
    private final Map<Integer, Long> startOffsets = new HashMap<>();
    private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
    private Object verifiedConnectionCount;

    /** For each partition, the offset up to which the log was found complete after the last poll. */
    private final Map<TopicPartition, Long> intactOffsets = new HashMap<>();

    TopicReader(
            ConnectorContext context,
            Consumer<byte[], byte[]> consumer,
            TopicMetadata metadata,
            CompactionDetector compaction,
            SourceWriter writer) {
        this.compaction = compaction;
        this.consumer = consumer;
        this.metadata = metadata;
        this.writer = writer;
        applier = new RecordApplier(context, writer);
        allowsCompaction =
                Boolean.parseBoolean(context.getDefinition().options().get("allow_compaction"));
        connectionCount = consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                .findFirst()
                .orElseThrow();
        verifiedConnectionCount = connectionCount.metricValue();
        for (String item : context.getOption("start_offsets").split(",")) {
            if (!item.isEmpty()) {
                String[] parts = item.strip().split(":");
                startOffsets.put(Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
            }
        }
    }

    /** Moves each position to the nearest offset that exists, and commits the open transaction. */
    void acceptGap() {
        TopicMetadata.Description topic = metadata.fetchDescription();
        boolean isReplaced = !Long.valueOf(topic.idHash()).equals(writer.getPosition(TOPIC_ID_NAME));
        Map<TopicPartition, Long> firstOffsets = metadata.fetchOffsets(topic.partitions(), OffsetSpec.earliest());
        if (isReplaced) {
            writer.getSavedPositions().keySet().stream()
                    .filter(name -> name.matches("(.* of )?\\d+"))
                    .forEach(writer::removePosition);
        }
        metadata.fetchOffsets(topic.partitions(), OffsetSpec.latest()).forEach((partition, endOffset) -> {
            long offset = isReplaced
                    ? 0
                    : requireNonNullElse(writer.getPosition(PartitionCursor.getOffsetName(partition)), 0L);
            new PartitionCursor(partition, writer)
                    .acceptGap(Math.clamp(offset, requireNonNull(firstOffsets.get(partition)), endOffset), endOffset);
        });
        writer.commitTransaction(TOPIC_ID_NAME, topic.idHash());
    }

    /** Starts reading the partitions that are new, and returns the end offsets of all. */
    Map<TopicPartition, Long> refreshPartitions() {
        TopicMetadata.Description topic = fetchUnchangedTopic();
        if (!cursors.keySet().containsAll(topic.partitions())) {
            addPartitions(topic.partitions());
            writer.commitTransaction(TOPIC_ID_NAME, topic.idHash());
            consumer.assign(cursors.keySet());
            rewindPartitions();
        }
        Map<TopicPartition, Long> endOffsets = metadata.fetchOffsets(cursors.keySet(), OffsetSpec.latest());
        endOffsets.forEach((partition, endOffset) -> getCursor(partition).checkEndOffset(endOffset));
        return endOffsets;
    }

    boolean hasReached(Map<TopicPartition, Long> offsets) {
        return offsets.entrySet().stream()
                .allMatch(entry -> getCursor(entry.getKey()).hasReached(entry.getValue()));
    }

    /** Applies the records of one poll. */
    void applyRecords() {
        ConsumerRecords<byte[], byte[]> records = pollRecords();
        // A broker that lost records without a new leader epoch has restarted, so its connection is new.
        if (!verifiedConnectionCount.equals(connectionCount.metricValue())) {
            rewindPartitions();
            return;
        }
        if (records.nextOffsets().isEmpty()) {
            return;
        }
        TopicMetadata.Description topic = fetchUnchangedTopic();
        intactOffsets.clear();
        records.nextOffsets().forEach((partition, next) -> {
            PartitionCursor cursor = getCursor(partition);
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                if (!cursor.verifyRepetition(record)) {
                    checkSkip(topic, partition, record.offset());
                    applier.addRecord(record);
                    cursor.commitRecord(record);
                }
            }
            if (next.offset() > cursor.getNextOffset()) {
                checkSkip(topic, partition, next.offset());
                cursor.commitSkip(next.offset());
            }
        });
    }

    private ConsumerRecords<byte[], byte[]> pollRecords() {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException failure) {
            fetchUnchangedTopic();
            throw new GapException(
                    "Kafka does not have the offsets %s: %sthe log was truncated",
                    failure.offsetOutOfRangePartitions(),
                    failure instanceof LogTruncationException ? "" : "unread records were deleted, or ");
        }
    }

    /** Only the partitions of the source's first start may lack their oldest records. */
    private void addPartitions(List<TopicPartition> partitions) {
        Map<TopicPartition, Long> firstOffsets =
                writer.getPosition(PartitionCursor.getOffsetName(partitions.getFirst())) == null
                        ? metadata.fetchOffsets(partitions, OffsetSpec.earliest())
                        : Map.of();
        for (TopicPartition partition : partitions) {
            cursors.put(partition, new PartitionCursor(partition, writer));
            String name = PartitionCursor.getOffsetName(partition);
            if (writer.getPosition(name) == null) {
                writer.putPosition(
                        name,
                        startOffsets.getOrDefault(partition.partition(), firstOffsets.getOrDefault(partition, 0L)));
            }
        }
    }

    private void rewindPartitions() {
        verifiedConnectionCount = connectionCount.metricValue();
        metadata.fetchOffsets(cursors.keySet(), OffsetSpec.earliest())
                .forEach((partition, firstOffset) ->
                        consumer.seek(partition, getCursor(partition).rewindToLastRecord(firstOffset)));
    }

    /** Topic ids are never reused, so all records fetched before a success belong to the saved topic. */
    private TopicMetadata.Description fetchUnchangedTopic() {
        TopicMetadata.Description topic = metadata.fetchDescription();
        if (requireNonNullElse(writer.getPosition(TOPIC_ID_NAME), topic.idHash()) != topic.idHash()) {
            throw new GapException("topic \"%s\" was replaced", metadata.topic());
        }
        return topic;
    }

    /** Throws unless only transaction markers and aborted records lie between the position and offset. */
    private void checkSkip(TopicMetadata.Description topic, TopicPartition partition, long offset) {
        if (allowsCompaction || offset <= getCursor(partition).getFirstRequiredOffset()) {
            return;
        }
        Node leader = topic.leaders().get(partition.partition());
        if (leader == null) {
            throw ConnectorException.createTransient("partition=%s has no leader", partition);
        }
        long intactOffset = Math.max(
                intactOffsets.getOrDefault(partition, 0L), getCursor(partition).getFirstRequiredOffset());
        while (intactOffset < offset) {
            long endOffset = compaction.findIntactEnd(leader, partition, intactOffset);
            if (endOffset == intactOffset) {
                throw new GapException(
                        "partition=%s has no records from offset=%d to %d, which compaction may have deleted;"
                                + " set allow_compaction = true if each record supersedes the earlier ones of its key",
                        partition, intactOffset, offset - 1);
            }
            intactOffset = endOffset;
        }
        intactOffsets.put(partition, intactOffset);
    }

    private PartitionCursor getCursor(TopicPartition partition) {
        return requireNonNull(cursors.get(partition));
    }
}
