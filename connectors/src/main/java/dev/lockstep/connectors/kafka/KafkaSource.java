package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Applies each record of a topic as one transaction, in the order of its partition. The position of a partition is the
 * offset of its next record. Kafka stores nothing for the source.
 */
public final class KafkaSource implements Connector {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);
    private static final Duration METADATA_INTERVAL = Duration.ofSeconds(5);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

    private final ConnectorContext context;
    private final String topic;
    private final Map<Integer, Long> startOffsets = new HashMap<>();

    public KafkaSource(ConnectorContext context) {
        this.context = context;
        this.topic = context.getOption("topic");
        for (String item : context.getOption("start_offsets").split(",")) {
            if (!item.isEmpty()) {
                String[] parts = item.strip().split(":");
                startOffsets.put(Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
            }
        }
    }

    @Override
    public void runAttempt() {
        try (SourceWriter writer = SourceWriter.open(context);
                Admin admin = Admin.create(KafkaSettings.createClientSettings(context));
                Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                        KafkaSettings.createConsumerSettings(context),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            copyRecords(consumer, writer, new TopicIdentity(admin, topic, writer));
        } catch (OffsetOutOfRangeException failure) {
            throw ConnectorException.createPermanent(
                    "Kafka does not have the next offsets %s: unread records were deleted, or the topic was replaced",
                    failure.offsetOutOfRangePartitions());
        }
    }

    private void copyRecords(Consumer<byte[], byte[]> consumer, SourceWriter writer, TopicIdentity identity) {
        RecordApplier applier = new RecordApplier(context, writer);
        IntervalTimer metadataTimer = new IntervalTimer(METADATA_INTERVAL);
        IntervalTimer reportTimer = new IntervalTimer(REPORT_INTERVAL);
        assignPartitions(consumer, writer, identity);
        while (!Thread.currentThread().isInterrupted()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            if (!records.isEmpty()) {
                identity.checkUnchanged();
                records.forEach(applier::applyRecord);
            }
            if (metadataTimer.restartIfElapsed()) {
                writer.saveCommitted();
                assignPartitions(consumer, writer, identity);
            }
            writer.sendIfIdle();
            if (reportTimer.restartIfElapsed()) {
                context.reportPosition(formatOffsets(writer.getSavedPositions()));
            }
        }
    }

    /** Adds new partitions, and moves positions past offsets without a record, such as transaction markers. */
    private void assignPartitions(Consumer<byte[], byte[]> consumer, SourceWriter writer, TopicIdentity identity) {
        List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList();
        if (partitions.isEmpty()) {
            throw ConnectorException.createTransient("topic \"%s\" does not exist", topic);
        }
        // The consumer retries fetches silently, so this request is also what reveals an unreachable broker.
        Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(partitions);
        Map<TopicPartition, Long> offsets = new HashMap<>();
        consumer.assignment().forEach(partition -> offsets.put(partition, consumer.position(partition)));
        identity.checkUnchanged();
        consumer.assign(partitions);
        for (TopicPartition partition : partitions) {
            String positionName = Integer.toString(partition.partition());
            Long position = writer.getPosition(positionName);
            Long offset = offsets.get(partition);
            if (offset == null) {
                offset = Objects.requireNonNullElse(
                        position, startOffsets.getOrDefault(partition.partition(), firstOffsets.get(partition)));
                consumer.seek(partition, offset);
            }
            if (!offset.equals(position)) {
                writer.commitTransaction(positionName, offset);
            }
        }
    }

    /** Uses the syntax of the option {@code start_offsets}. */
    static String formatOffsets(Map<String, Long> positions) {
        return positions.keySet().stream()
                .filter(name -> name.matches("\\d+"))
                .map(Integer::parseInt)
                .sorted()
                .map(partition -> partition + ":" + positions.get(partition.toString()))
                .collect(Collectors.joining(","));
    }
}
