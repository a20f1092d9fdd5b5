package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Applies each record of a topic as one transaction, in the order of its partition. The position of a partition is the
 * offset of its next record. Kafka stores nothing for the source.
 */
public final class KafkaSource implements Connector {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);

    private final ConnectorContext context;

    /** The end offsets of the partitions, read after {@code timestamp} was published. */
    private record Watermark(long timestamp, Map<TopicPartition, Long> endOffsets) {}

    public KafkaSource(ConnectorContext context) {
        this.context = context;
    }

    @Override
    public void runAttempt() {
        try (SourceWriter writer = SourceWriter.open(context)) {
            SourceState state = new SourceState(context, writer);
            try (Admin admin = Admin.create(KafkaSettings.createClientSettings(context));
                    CompactionDetector compaction =
                            new CompactionDetector(KafkaSettings.createClientSettings(context));
                    Consumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                            KafkaSettings.createConsumerSettings(context),
                            new ByteArrayDeserializer(),
                            new ByteArrayDeserializer())) {
                TopicReader reader = new TopicReader(
                        context, consumer, new TopicMetadata(admin, context.getOption("topic")), compaction, writer);
                if (state.isGapAccepted()) {
                    state.revealTables();
                    reader.acceptGap();
                }
                copyRecords(reader, writer);
            } catch (GapException gap) {
                throw state.saveGap(String.valueOf(gap.getMessage()));
            }
        }
    }

    private void copyRecords(TopicReader reader, SourceWriter writer) {
        IntervalTimer progressTimer = new IntervalTimer(PROGRESS_INTERVAL);
        Watermark newest = fetchWatermark(reader);
        Watermark pending = newest;
        while (!Thread.currentThread().isInterrupted()) {
            reader.applyRecords();
            if (progressTimer.restartIfElapsed()) {
                newest = fetchWatermark(reader);
                context.reportPosition(formatOffsets(writer.getSavedPositions()));
            }
            if (reader.hasReached(pending.endOffsets)) {
                writer.commitCurrentAsOf(pending.timestamp);
                pending = newest;
            }
            writer.sendIfIdle();
        }
    }

    private Watermark fetchWatermark(TopicReader reader) {
        return new Watermark(context.getCluster().gateway().getPublishedTimestamp(), reader.refreshPartitions());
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
