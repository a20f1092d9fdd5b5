package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Keeps a copy of a Kafka sink's views, by the procedure in the manual, and checks each transaction's records. */
final class SinkConsumer implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    /** The key, weight and row of each data record so far. */
    final List<String> changes = new ArrayList<>();

    final List<JsonNode> progressRecords = new ArrayList<>();
    private final String topic;
    private final Consumer<String, String> consumer;
    private final Map<TopicPartition, Deque<ConsumerRecord<String, String>>> queues = new HashMap<>();
    private final Map<String, Map<JsonNode, Long>> weightsByView = new HashMap<>();
    private final Runnable invariant;

    /** invariant runs after each transaction. */
    SinkConsumer(
            KafkaBroker broker, String topic, int partitionCount, java.util.function.Consumer<SinkConsumer> invariant) {
        this.topic = topic;
        this.invariant = () -> invariant.accept(this);
        queues.put(new TopicPartition(topic + ".progress", 0), new ArrayDeque<>());
        IntStream.range(0, partitionCount)
                .forEach(index -> queues.put(new TopicPartition(topic, index), new ArrayDeque<>()));
        consumer = broker.createConsumer();
        consumer.assign(queues.keySet());
    }

    Map<JsonNode, Long> getWeights(String viewName) {
        return weightsByView.computeIfAbsent(viewName, _ -> new HashMap<>());
    }

    long sumColumn(String viewName, String columnName) {
        return getWeights(viewName).entrySet().stream()
                .mapToLong(row -> row.getKey().get(columnName).asLong() * row.getValue())
                .sum();
    }

    long countSnapshots() {
        return progressRecords.stream()
                .filter(progress -> progress.get("snapshot").asBoolean())
                .count();
    }

    void applyUntil(BooleanSupplier condition) throws IOException {
        Instant deadline = Instant.now().plus(Database.TIMEOUT.multipliedBy(2));
        while (!condition.getAsBoolean()) {
            applyTransaction(
                    MAPPER.readTree(takeRecord(new TopicPartition(topic + ".progress", 0), deadline)
                            .value()),
                    deadline);
        }
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void applyTransaction(JsonNode progress, Instant deadline) throws IOException {
        long previousTimestamp = 0;
        if (progress.get("snapshot").asBoolean()) {
            weightsByView.clear();
        } else if (!progressRecords.isEmpty()) {
            assertThat(progress.get("previous_cursor"))
                    .isEqualTo(progressRecords.getLast().get("cursor"));
            previousTimestamp = progressRecords.getLast().get("timestamp").asLong();
        }
        for (int partition = 0; partition < progress.get("end_offsets").size(); partition++) {
            long endOffset = progress.get("end_offsets").get(partition).asLong();
            for (long offset = progress.get("start_offsets").get(partition).asLong(); offset < endOffset; offset++) {
                ConsumerRecord<String, String> record = takeRecord(new TopicPartition(topic, partition), deadline);
                JsonNode change = MAPPER.readTree(record.value());
                assertThat(record.offset()).as("the next committed record").isEqualTo(offset);
                assertThat(change.get("timestamp").asLong())
                        .isBetween(
                                previousTimestamp + 1, progress.get("timestamp").asLong());
                getWeights(change.get("view").asText())
                        .merge(
                                change.get("row"),
                                change.get("weight").asLong(),
                                (left, right) -> left + right == 0 ? null : left + right);
                changes.add(record.key() + " " + change.get("weight") + " " + change.get("row"));
            }
        }
        progressRecords.add(progress);
        invariant.run();
    }

    private ConsumerRecord<String, String> takeRecord(TopicPartition partition, Instant deadline) {
        while (queues.get(partition).isEmpty()) {
            assertThat(Instant.now()).as("the time of a poll of %s", partition).isBefore(deadline);
            consumer.poll(POLL_TIMEOUT)
                    .forEach(record -> queues.get(new TopicPartition(record.topic(), record.partition()))
                            .add(record));
        }
        return queues.get(partition).remove();
    }
}
