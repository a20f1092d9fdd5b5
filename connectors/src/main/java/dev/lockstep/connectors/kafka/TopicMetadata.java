package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/** Blocking requests about one topic. */
record TopicMetadata(Admin admin, String topic) {
    /**
     * One broker's view of the topic.
     *
     * @param id changes when the topic is deleted and created again
     * @param followers the running brokers that have a replica which they do not lead
     */
    record Description(Uuid id, Map<TopicPartition, Node> leaders, Set<Node> followers) {
        long getIdHash() {
            return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
        }

        String getName() {
            return getPartitions().iterator().next().topic();
        }

        Set<TopicPartition> getPartitions() {
            return leaders.keySet();
        }
    }

    Description fetchDescription() {
        TopicDescription description = requireNonNull(
                KafkaFutures.awaitResult(admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
        Map<TopicPartition, Node> leaders = new HashMap<>();
        Set<Node> followers = new HashSet<>();
        for (TopicPartitionInfo info : description.partitions()) {
            TopicPartition partition = new TopicPartition(topic, info.partition());
            if (info.leader() == null || info.leader().isEmpty()) {
                throw ConnectorException.createTransient("partition=%s has no leader", partition);
            }
            leaders.put(partition, info.leader());
            info.replicas().stream()
                    .filter(replica ->
                            !replica.isEmpty() && replica.id() != info.leader().id())
                    .forEach(followers::add);
        }
        return new Description(description.topicId(), leaders, followers);
    }

    /** The latest offsets come with the epochs of the leaders that have answered. */
    Map<TopicPartition, ListOffsetsResultInfo> fetchOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
        return KafkaFutures.awaitResult(
                admin.listOffsets(Maps.toMap(partitions, _ -> spec)).all());
    }
}
