package dev.lockstep.connectors.kafka.sink;

import dev.lockstep.connectors.kafka.AdvertisedHosts;
import dev.lockstep.connectors.kafka.KafkaClients;
import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.kafka.KafkaSettings;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.sink.SinkClaim;
import dev.lockstep.connectors.sink.SinkIdentity;
import dev.lockstep.connectors.sink.SinkOwnership;
import dev.lockstep.connectors.sink.SinkTarget;
import dev.lockstep.core.Cursor;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.network.Selectable;
import org.jspecify.annotations.Nullable;

/**
 * Writes the views' changes to a topic, in Kafka transactions that each end with a {@link Progress} record. All sinks of a topic, in any
 * cluster, have the same transactional id, so the brokers accept only the last one that has connected.
 */
public final class TopicWriter implements SinkTarget {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final int DELIVERY_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_RECORD_BYTES = 32 << 20;
    private static final int MIN_BATCH_BYTES = 16 << 10;
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final String sinkName;
    private final String topic;
    private final long topicIdHash;
    private final SinkOwnership ownership;
    private final RecordBuffer buffer;
    private final KafkaProducer<byte[], byte[]> producer;
    private final TopicMonitor monitor;
    private @Nullable Progress lastProgress;
    private @Nullable Cursor cursor;
    /** By partition, the offset after the last committed data record, or 0. */
    private long[] endOffsets;

    private long lastProgressOffset;

    private TopicWriter(
            ConnectorContext context,
            List<CatalogView> views,
            SinkOwnership ownership,
            TopicDescription description,
            Map<String, Object> clientSettings) {
        this.ownership = ownership;
        sinkName = context.getDefinition().name();
        topic = description.name();
        topicIdHash = description.topicId().getLeastSignificantBits();
        endOffsets = new long[description.partitions().size()];
        buffer = new RecordBuffer(views, context.getDefinition());
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "lockstep_" + topic);
        settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, context.getOption("transaction_timeout_ms"));
        settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, DELIVERY_TIMEOUT_MILLIS);
        settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, DELIVERY_TIMEOUT_MILLIS);
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_RECORD_BYTES);
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, MAX_RECORD_BYTES);
        settings.put(
                ProducerConfig.BATCH_SIZE_CONFIG,
                Math.clamp(MAX_RECORD_BYTES / 2 / endOffsets.length, MIN_BATCH_BYTES, MAX_BATCH_BYTES));
        settings.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
        settings.put(ProducerConfig.SEND_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
        AdvertisedHosts hosts = new AdvertisedHosts(context);
        producer = KafkaClients.createProducer(settings, hosts);
        monitor = new TopicMonitor(clientSettings, description, hosts);
    }

    public static SinkTarget openTarget(ConnectorContext context, List<CatalogView> views) throws IOException {
        String topic = context.getOption("topic");
        Map<String, Object> settings =
                KafkaSettings.createClientSettings(context, context.getOption("bootstrap_servers"));
        AdvertisedHosts hosts = new AdvertisedHosts(context);
        hosts.checkCluster(settings);
        SinkOwnership ownership = new SinkOwnership(context, "delete the topic " + SinkTopics.getProgressTopic(topic));
        TopicWriter writer = null;
        try (SinkTopics topics = new SinkTopics(settings, hosts, topic)) {
            TopicDescription description = topics.createTopics();
            // A sink that may not take the topic must not fence its owner.
            ownership.checkClaims(listClaims(topics.readRecentProgress(), topic));
            writer = new TopicWriter(context, views, ownership, description, settings);
            writer.claimTopics(topics);
            return writer;
        } catch (IOException | RuntimeException failure) {
            if (writer != null) {
                writer.close();
            } else if (failure instanceof TimeoutException timeout) {
                throw KafkaSettings.explainTimeout(context, timeout);
            }
            throw failure;
        }
    }

    @Override
    public @Nullable Cursor getCursor() {
        return cursor;
    }

    @Override
    public boolean hasChanges() {
        return !buffer.isEmpty();
    }

    @Override
    public void addRows(long timestamp, int viewIndex, byte[] encodedRows) throws IOException, SQLException {
        buffer.addRows(timestamp, viewIndex, encodedRows);
    }

    @Override
    public void commitChanges(Cursor newCursor) throws IOException, SQLException {
        monitor.checkTopic(endOffsets);
        producer.beginTransaction();
        SentOffsets sent = new SentOffsets(topic, endOffsets);
        buffer.drainRecords((hash, key, value) -> sent.sendRecord(producer, hash % endOffsets.length, key, value));
        producer.flush();
        long[] startOffsets = sent.awaitStartOffsets();
        if (IntStream.range(0, endOffsets.length).anyMatch(index -> startOffsets[index] < endOffsets[index])) {
            producer.abortTransaction();
            resetCursor();
            throw ConnectorException.createTransient(
                    "topic \"%s\" has lost committed records; the sink takes a new snapshot", topic);
        }
        endOffsets = sent.awaitEndOffsets();
        commitProgress(newCursor, startOffsets);
    }

    @Override
    public void resetCursor() throws IOException {
        endOffsets = new long[endOffsets.length];
        producer.beginTransaction();
        commitProgress(null, endOffsets);
    }

    /** Aborts the open transaction, which an interrupted thread could not. */
    @Override
    public void close() throws IOException {
        boolean isInterrupted = Thread.interrupted();
        try (buffer;
                monitor) {
            producer.close(CLOSE_TIMEOUT);
        } finally {
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static List<SinkClaim> listClaims(@Nullable Progress progress, String topic) {
        return progress == null ? List.of() : List.of(progress.createClaim(topic));
    }

    /** Fences the previous writer, reads its last commit, and commits this sink as the owner. */
    private void claimTopics(SinkTopics topics) throws IOException {
        producer.initTransactions();
        // The offset of an acknowledged record follows every earlier commit, unlike an end offset, which a deposed
        // leader may report.
        producer.beginTransaction();
        lastProgressOffset = sendProgress(new byte[0]);
        producer.abortTransaction();
        Progress progress = topics.readProgressBefore(lastProgressOffset);
        lastProgress = progress;
        cursor = ownership.takeClaims(listClaims(progress, topic));
        if (progress != null && cursor != null && describesTopic(progress, topics)) {
            endOffsets = Arrays.copyOf(progress.endOffsets(), endOffsets.length);
            producer.beginTransaction();
            commitProgress(cursor, endOffsets);
        } else {
            resetCursor();
        }
    }

    private boolean describesTopic(Progress progress, SinkTopics topics) {
        return SinkIdentity.parseText(progress.owner()).contentHash() == topicIdHash
                && progress.endOffsets().length <= endOffsets.length
                && topics.endsAtOffsets(Arrays.copyOf(progress.endOffsets(), endOffsets.length), progress.timestamp());
    }

    /** Ends the open transaction. A null newCursor leaves the content's cursor, and makes the owner await a snapshot. */
    private void commitProgress(@Nullable Cursor newCursor, long[] startOffsets) throws IOException {
        String previousCursor = lastProgress == null ? null : lastProgress.cursor();
        long previousTimestamp = lastProgress == null ? 0 : lastProgress.timestamp();
        Progress progress = new Progress(
                newCursor == null ? previousTimestamp : newCursor.timestamp(),
                newCursor == null ? previousCursor : newCursor.toString(),
                previousCursor,
                cursor == null && newCursor != null,
                startOffsets,
                endOffsets,
                sinkName,
                ownership.createOwner(newCursor, topicIdHash).formatText());
        long offset = sendProgress(progress.formatJson());
        // Only the marker of the previous transaction lies between two progress records.
        if (offset != lastProgressOffset + 2) {
            throw ConnectorException.createTransient(
                    "topic \"%s\" continues at offset=%d instead of %d: it has lost records, or has another writer",
                    SinkTopics.getProgressTopic(topic), offset, lastProgressOffset + 2);
        }
        producer.commitTransaction();
        lastProgressOffset = offset;
        lastProgress = progress;
        cursor = newCursor;
    }

    private long sendProgress(byte[] value) {
        Future<RecordMetadata> result =
                producer.send(new ProducerRecord<>(SinkTopics.getProgressTopic(topic), 0, null, value));
        producer.flush();
        return KafkaFutures.awaitResult(result).offset();
    }
}
