package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.HashSet;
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
record LeaderVerifier(BrokerClient client) {
    /** Includes the handshakes of TCP, TLS and SASL, which take about 10 round trips. */
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    /**
     * Returns true if no later leader than those of epochs had taken a record before this call, and false if a replica does not
     * answer.
     *
     * @throws LeaderChangeException if a replica knows a later leader or a new partition
     */
    boolean confirmEpochs(TopicMetadata.Description topic, Map<TopicPartition, Integer> epochs) {
        // A response to an earlier call's request confirms nothing, and waiting for it again would delay the other
        // replicas' answers.
        client.pollResponses(Duration.ZERO).forEach(response -> compareEpochs(response, topic, epochs));
        Set<Node> unanswered = new HashSet<>();
        for (Node broker : topic.followers()) {
            if (!client.isPending(broker)) {
                client.addRequest(
                        broker, new MetadataRequest.Builder(topic.ids().keySet().asList(), false));
                unanswered.add(broker);
            }
        }
        boolean isConfirmed = unanswered.size() == topic.followers().size();
        IntervalTimer timer = new IntervalTimer(TIMEOUT);
        while (!unanswered.isEmpty() && !timer.restartIfElapsed()) {
            for (BrokerClient.Response response : client.pollResponses(POLL_TIMEOUT)) {
                boolean agrees = compareEpochs(response, topic, epochs);
                if (unanswered.remove(response.broker())) {
                    isConfirmed &= agrees;
                }
            }
        }
        return isConfirmed && unanswered.isEmpty();
    }

    /** Returns false if the request has failed, or the broker does not know a topic. */
    private static boolean compareEpochs(
            BrokerClient.Response response, TopicMetadata.Description topic, Map<TopicPartition, Integer> epochs) {
        if (!(response.body() instanceof MetadataResponse body)) {
            return false;
        }
        int knownCount = 0;
        for (MetadataResponse.TopicMetadata metadata : body.topicMetadata()) {
            if (metadata.topicId().equals(topic.ids().get(metadata.topic()))) {
                for (MetadataResponse.PartitionMetadata partition : metadata.partitionMetadata()) {
                    Integer epoch = epochs.get(partition.topicPartition);
                    if (epoch == null || (epoch >= 0 && partition.leaderEpoch.orElse(epoch) > epoch)) {
                        throw new LeaderChangeException(response.broker());
                    }
                }
                knownCount++;
            }
        }
        return knownCount == topic.ids().size();
    }
}
