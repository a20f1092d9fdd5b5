package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Fetches raw record batches from fixed leaders. Unlike a consumer's records, they show whether an offset is a transaction
 * marker or was compacted, and they can be decompressed one record at a time.
 */
final class RecordFetcher {
    /** The first version of the fetch request that identifies a topic by its id. Brokers before release 3.1 use an earlier one. */
    private static final short TOPIC_ID_VERSION = 13;

    private static final short TOPIC_NAME_VERSION = 12;
    private static final int MIN_RESPONSE_BYTES = 256 << 10;
    private static final int MAX_TOTAL_BYTES = 16 << 20;
    static final int MAX_PARTITION_BYTES = 1 << 20;
    private static final int MAX_WAIT_MILLIS = 100;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    /** A fifth of the request timeout. */
    private static final Duration TARGET_FETCH_TIME = Duration.ofSeconds(2);

    private final BrokerClient client;
    private final TopicMetadata.Description topic;
    private final Map<TopicPartition, Integer> epochs;
    private final Runnable topicCheck;
    private final Map<Node, Long> requestNanos = new HashMap<>();

    /** What each leader's link has last been able to deliver in {@link #TARGET_FETCH_TIME}. */
    private final Map<Node, Long> deliverableBytes = new HashMap<>();

    /** topicCheck runs after records were fetched by the topic's name, and throws if that now means another topic. */
    RecordFetcher(
            BrokerClient client,
            TopicMetadata.Description topic,
            Map<TopicPartition, Integer> epochs,
            Runnable topicCheck) {
        this.client = client;
        this.topic = topic;
        this.epochs = epochs;
        this.topicCheck = topicCheck;
    }

    Map<TopicPartition, Integer> getEpochs() {
        return epochs;
    }

    /**
     * Requests the records at the cursors from the leaders without a pending request, and returns what has arrived. A cursor may
     * move only when its partition is returned.
     */
    Map<TopicPartition, FetchResponseData.PartitionData> pollPartitions(Collection<PartitionCursor> cursors) {
        return pollPartitions(cursors, MAX_PARTITION_BYTES, false);
    }

    /** With isUrgent, the leaders wait only briefly for new records, since other partitions may need their connections. */
    Map<TopicPartition, FetchResponseData.PartitionData> pollPartitions(
            Collection<PartitionCursor> cursors, int maxPartitionBytes, boolean isUrgent) {
        int waitMillis = isUrgent ? (int) POLL_TIMEOUT.toMillis() : MAX_WAIT_MILLIS;
        ListMultimap<Node, PartitionCursor> cursorsByLeader = ArrayListMultimap.create();
        cursors.forEach(
                cursor -> cursorsByLeader.put(requireNonNull(topic.leaders().get(cursor.getPartition())), cursor));
        for (Node leader : cursorsByLeader.keySet()) {
            if (!client.isPending(leader)) {
                int maxBytes = (int) Math.min(
                        Math.max(deliverableBytes.getOrDefault(leader, 0L), MIN_RESPONSE_BYTES),
                        MAX_TOTAL_BYTES / cursorsByLeader.keySet().size());
                client.addRequest(
                        leader, createRequest(cursorsByLeader.get(leader), maxBytes, maxPartitionBytes, waitMillis));
                requestNanos.put(leader, System.nanoTime());
            }
        }
        Map<TopicPartition, FetchResponseData.PartitionData> partitions = new HashMap<>();
        boolean needsTopicCheck = false;
        for (BrokerClient.Response response : client.pollResponses(POLL_TIMEOUT)) {
            // A broker that has lost records without a new leader epoch has restarted, so each connection verifies the
            // cursors.
            if (!(response.body() instanceof FetchResponse fetched)) {
                throw ConnectorException.createTransient("the connection to broker=%s has failed", response.broker());
            }
            fetched.error().maybeThrow();
            long sizeBytes = 0;
            for (FetchResponseData.FetchableTopicResponse topicResponse :
                    fetched.data().responses()) {
                boolean isByName = topicResponse.topicId().equals(Uuid.ZERO_UUID);
                String name = isByName ? topicResponse.topic() : topic.getName(topicResponse.topicId());
                for (FetchResponseData.PartitionData data : topicResponse.partitions()) {
                    partitions.put(new TopicPartition(name, data.partitionIndex()), data);
                    sizeBytes += FetchResponse.recordsSize(data);
                }
                needsTopicCheck |= sizeBytes > 0 && isByName;
            }
            long elapsedNanos = System.nanoTime() - requireNonNull(requestNanos.get(response.broker()));
            deliverableBytes.put(
                    response.broker(), sizeBytes * TARGET_FETCH_TIME.toNanos() / Math.max(1, elapsedNanos));
        }
        if (needsTopicCheck) {
            topicCheck.run();
        }
        return partitions;
    }

    private FetchRequest.Builder createRequest(
            List<PartitionCursor> cursors, int maxBytes, int maxPartitionBytes, int waitMillis) {
        // The broker fills its response in the order of the request.
        Collections.shuffle(cursors);
        Map<TopicPartition, FetchRequest.PartitionData> requests = new LinkedHashMap<>();
        for (PartitionCursor cursor : cursors) {
            requests.put(
                    cursor.getPartition(),
                    new FetchRequest.PartitionData(
                            topic.getId(cursor.getPartition()),
                            cursor.getReadOffset(),
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            maxPartitionBytes,
                            Optional.ofNullable(epochs.get(cursor.getPartition()))
                                    .filter(epoch -> epoch >= 0),
                            cursor.getUnverifiedEpoch()));
        }
        short maxVersion = topic.ids().containsValue(Uuid.ZERO_UUID) ? TOPIC_NAME_VERSION : TOPIC_ID_VERSION;
        return FetchRequest.Builder.forConsumer(maxVersion, waitMillis, 1, requests)
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(maxBytes);
    }
}
