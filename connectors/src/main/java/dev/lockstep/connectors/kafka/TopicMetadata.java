package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/** Blocking requests about one topic. The consumer retries silently, so these also reveal an unreachable broker. */
record TopicMetadata(Admin admin, String topic) {
    /** {@code idHash} changes when the topic is deleted and created again. */
    record Description(long idHash, List<TopicPartition> partitions, Map<Integer, Node> leaders) {}

    Description fetchDescription() {
        TopicDescription description =
                requireNonNull(awaitResult(admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
        Uuid id = description.topicId();
        return new Description(
                id.getMostSignificantBits() ^ id.getLeastSignificantBits(),
                description.partitions().stream()
                        .map(partition -> new TopicPartition(topic, partition.partition()))
                        .toList(),
                description.partitions().stream()
                        .filter(partition -> partition.leader() != null)
                        .collect(Collectors.toMap(TopicPartitionInfo::partition, TopicPartitionInfo::leader)));
    }

    Map<TopicPartition, Long> fetchOffsets(Collection<TopicPartition> partitions, OffsetSpec spec) {
        return Maps.transformValues(
                awaitResult(admin.listOffsets(Maps.toMap(partitions, _ -> spec)).all()), ListOffsetsResultInfo::offset);
    }

    private <T> T awaitResult(KafkaFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ConnectorException.createTransient("interrupted while describing topic \"%s\"", topic);
        }
    }
}
