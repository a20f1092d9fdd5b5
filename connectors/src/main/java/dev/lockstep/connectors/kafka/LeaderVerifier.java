package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Confirms that the leaders which the source reads are still the leaders. A broker that has lost its controller keeps answering
 * with its old metadata and end offsets. Its successor is one of the other replicas, so those are asked for their epochs.
 */
record LeaderVerifier(BrokerClient client, String topicName) {
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    /**
     * Returns true if no later leader than those of epochs had taken a record before this call, and false if a replica does not
     * answer.
     *
     * @throws LeaderChangeException if a replica knows a later leader or a new partition
     */
    boolean confirmEpochs(TopicMetadata.Description topic, Map<TopicPartition, Integer> epochs) {
        Set<Node> unrequested = new HashSet<>(topic.followers());
        Set<Node> unanswered = new HashSet<>(topic.followers());
        boolean isConfirmed = true;
        IntervalTimer timer = new IntervalTimer(TIMEOUT);
        while (!unanswered.isEmpty() && !timer.restartIfElapsed()) {
            for (Node broker : List.copyOf(unrequested)) {
                if (!client.isPending(broker)) {
                    client.addRequest(broker, new MetadataRequest.Builder(List.of(topicName), false));
                    unrequested.remove(broker);
                }
            }
            for (BrokerClient.Response response : client.pollResponses(POLL_TIMEOUT)) {
                boolean agrees = response.body() instanceof MetadataResponse metadata
                        && compareEpochs(response.broker(), metadata, topic, epochs);
                // The response to an earlier call's request confirms nothing.
                if (!unrequested.contains(response.broker()) && unanswered.remove(response.broker())) {
                    isConfirmed &= agrees;
                }
            }
        }
        return isConfirmed && unanswered.isEmpty();
    }

    /** Returns false if broker does not know the topic. */
    private static boolean compareEpochs(
            Node broker,
            MetadataResponse response,
            TopicMetadata.Description topic,
            Map<TopicPartition, Integer> epochs) {
        for (MetadataResponse.TopicMetadata metadata : response.topicMetadata()) {
            if (metadata.topicId().equals(topic.id())) {
                for (MetadataResponse.PartitionMetadata partition : metadata.partitionMetadata()) {
                    Integer epoch = epochs.get(partition.topicPartition);
                    if (epoch == null || (epoch >= 0 && partition.leaderEpoch.orElse(epoch) > epoch)) {
                        throw new LeaderChangeException(broker);
                    }
                }
                return true;
            }
        }
        return false;
    }
}
