package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/** Detects a topic that was deleted and created again, in which the saved offsets name other records. */
record TopicIdentity(Admin admin, String topic, SourceWriter writer) {
    static final String POSITION_NAME = "topic_id";

    /** Saves the topic's id on first use. Ids are never reused, so all records fetched before a success are valid. */
    void checkUnchanged() {
        Uuid id = fetchId();
        long idHash = id.getMostSignificantBits() ^ id.getLeastSignificantBits();
        Long savedHash = writer.getPosition(POSITION_NAME);
        if (savedHash == null) {
            writer.commitTransaction(POSITION_NAME, idHash);
        } else if (savedHash != idHash) {
            throw ConnectorException.createPermanent(
                    "topic \"%s\" was replaced by one with id=%s; create the source again", topic, id);
        }
    }

    private Uuid fetchId() {
        try {
            var topics = admin.describeTopics(List.of(topic)).allTopicNames().get();
            return Objects.requireNonNull(topics.get(topic)).topicId();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ConnectorException.createTransient("interrupted while describing topic \"%s\"", topic);
        }
    }
}
