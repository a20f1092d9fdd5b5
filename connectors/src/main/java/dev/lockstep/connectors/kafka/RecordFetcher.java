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
record RecordFetcher(BrokerClient client, Map<TopicPartition, Node> leaders, Map<TopicPartition, Integer> epochs) {
    /** The last version of the fetch request that identifies a topic by its name. */
    private static final short FETCH_VERSION = 12;

    private static final int MAX_PARTITION_BYTES = 1 << 20;
    private static final int MAX_TOTAL_BYTES = 16 << 20;
    private static final int MAX_WAIT_MILLIS = 100;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    /**
     * Requests the records at the cursors from the leaders without a pending request, and returns what has arrived. A cursor may
     * move only when its partition is returned.
     */
    Map<TopicPartition, FetchResponseData.PartitionData> pollPartitions(Collection<PartitionCursor> cursors) {
        ListMultimap<Node, PartitionCursor> cursorsByLeader = ArrayListMultimap.create();
        cursors.forEach(cursor -> cursorsByLeader.put(requireNonNull(leaders.get(cursor.getPartition())), cursor));
        for (Node leader : cursorsByLeader.keySet()) {
            if (!client.isPending(leader)) {
                client.addRequest(
                        leader,
                        createRequest(
                                cursorsByLeader.get(leader),
                                MAX_TOTAL_BYTES / cursorsByLeader.keySet().size()));
            }
        }
        Map<TopicPartition, FetchResponseData.PartitionData> partitions = new HashMap<>();
        for (BrokerClient.Response response : client.pollResponses(POLL_TIMEOUT)) {
            // A broker that has lost records without a new leader epoch has restarted, so each connection verifies the
            // cursors.
            if (!(response.body() instanceof FetchResponse fetched)) {
                throw ConnectorException.createTransient("the connection to broker=%s has failed", response.broker());
            }
            fetched.error().maybeThrow();
            fetched.data()
                    .responses()
                    .forEach(topic -> topic.partitions()
                            .forEach(data ->
                                    partitions.put(new TopicPartition(topic.topic(), data.partitionIndex()), data)));
        }
        return partitions;
    }

    private FetchRequest.Builder createRequest(List<PartitionCursor> cursors, int maxBytes) {
        // The broker fills its response in the order of the request.
        Collections.shuffle(cursors);
        Map<TopicPartition, FetchRequest.PartitionData> requests = new LinkedHashMap<>();
        for (PartitionCursor cursor : cursors) {
            requests.put(
                    cursor.getPartition(),
                    new FetchRequest.PartitionData(
                            Uuid.ZERO_UUID,
                            cursor.getReadOffset(),
                            FetchRequest.INVALID_LOG_START_OFFSET,
                            MAX_PARTITION_BYTES,
                            Optional.ofNullable(epochs.get(cursor.getPartition()))
                                    .filter(epoch -> epoch >= 0),
                            cursor.getUnverifiedEpoch()));
        }
        return FetchRequest.Builder.forConsumer(FETCH_VERSION, MAX_WAIT_MILLIS, 1, requests)
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(maxBytes);
    }
}
