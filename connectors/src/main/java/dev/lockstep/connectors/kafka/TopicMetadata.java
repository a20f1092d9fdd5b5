package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Blocking requests about the topics of a source. */
record TopicMetadata(Admin admin, List<String> topics, AdvertisedHosts hosts) {
    /**
     * One broker's view of the topics.
     *
     * @param ids by name; one changes when its topic is deleted and created again
     * @param followers the running brokers that have a replica which they do not lead
     */
    record Description(ImmutableMap<String, Uuid> ids, Map<TopicPartition, Node> leaders, Set<Node> followers) {
        long getIdHash() {
            return ids.values().stream()
                    .mapToLong(id -> id.getMostSignificantBits() ^ id.getLeastSignificantBits())
                    .sum();
        }

        Uuid getId(TopicPartition partition) {
            return requireNonNull(ids.get(partition.topic()));
        }

        String getName(Uuid id) {
            return Maps.filterValues(ids, id::equals).keySet().iterator().next();
        }

        Set<TopicPartition> getPartitions() {
            return leaders.keySet();
        }
    }

    /** Returns the name of partition in positions and options: its index, after the topic and a slash if there are several topics. */
    String formatPartition(TopicPartition partition) {
        return (topics.size() == 1 ? "" : partition.topic() + "/") + partition.partition();
    }

    String formatTopics() {
        return String.join(", ", topics);
    }

    Description fetchDescription() {
        Map<String, Uuid> ids = new HashMap<>();
        Map<TopicPartition, Node> leaders = new HashMap<>();
        Set<Node> followers = new HashSet<>();
        admin.describeTopics(topics).topicNameValues().forEach((topic, result) -> {
            TopicDescription description;
            try {
                description = KafkaFutures.awaitResult(result);
            } catch (UnknownTopicOrPartitionException _) {
                throw ConnectorException.createTransient("topic \"%s\" does not exist", topic);
            }
            ids.put(topic, description.topicId());
            for (TopicPartitionInfo info : description.partitions()) {
                TopicPartition partition = new TopicPartition(topic, info.partition());
                if (info.leader() == null || info.leader().isEmpty()) {
                    throw ConnectorException.createTransient("partition=%s has no leader", partition);
                }
                hosts.checkBrokers(info.replicas());
                leaders.put(partition, info.leader());
                info.replicas().stream()
                        .filter(replica -> !replica.isEmpty()
                                && replica.id() != info.leader().id())
                        .forEach(followers::add);
            }
        });
        return new Description(ImmutableMap.copyOf(ids), leaders, followers);
    }

    /** Returns {@code delete.retention.ms} of the only topic. */
    long fetchTombstoneRetentionMillis() {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, Iterables.getOnlyElement(topics));
        try {
            Config config = requireNonNull(KafkaFutures.awaitResult(
                            admin.describeConfigs(List.of(topic)).all())
                    .get(topic));
            return Long.parseLong(
                    config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
        } catch (TopicAuthorizationException _) {
            throw ConnectorException.createPermanent(
                    "allow_compaction needs the permission DESCRIBE_CONFIGS on topic \"%s\", to read its delete.retention.ms",
                    topic.name());
        }
    }

    /** The latest offsets come with the epochs of the leaders that have answered. */
    Map<TopicPartition, ListOffsetsResultInfo> fetchOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
        return KafkaFutures.awaitResult(
                admin.listOffsets(Maps.toMap(partitions, _ -> spec)).all());
    }
}
