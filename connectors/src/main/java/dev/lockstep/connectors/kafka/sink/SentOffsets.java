package dev.lockstep.connectors.kafka.sink;

import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Finds the range of offsets that one transaction's records have in each partition. */
final class SentOffsets {
    private static final class Range {
        final Future<RecordMetadata> first;
        Future<RecordMetadata> last;
        long recordCount;

        Range(Future<RecordMetadata> first) {
            this.first = first;
            this.last = first;
        }
    }

    private final String topic;
    private final long[] previousEndOffsets;
    private final Map<Integer, Range> rangesByPartition = new HashMap<>();

    /** A partition without records gets an empty range at its element of previousEndOffsets. */
    SentOffsets(String topic, long[] previousEndOffsets) {
        this.topic = topic;
        this.previousEndOffsets = previousEndOffsets;
    }

    void addRecord(int partition, Future<RecordMetadata> result) {
        Range range = rangesByPartition.computeIfAbsent(partition, _ -> new Range(result));
        range.last = result;
        range.recordCount++;
    }

    long[] awaitStartOffsets() {
        long[] offsets = previousEndOffsets.clone();
        rangesByPartition.forEach((partition, range) -> offsets[partition] = awaitOffset(range.first));
        return offsets;
    }

    /** Throws unless each range has only this transaction's records. */
    long[] awaitEndOffsets() {
        long[] offsets = previousEndOffsets.clone();
        rangesByPartition.forEach((partition, range) -> {
            offsets[partition] = awaitOffset(range.last) + 1;
            if (offsets[partition] - awaitOffset(range.first) != range.recordCount) {
                throw ConnectorException.createTransient(
                        "another producer writes to partition=%d of topic \"%s\"", partition, topic);
            }
        });
        return offsets;
    }

    private static long awaitOffset(Future<RecordMetadata> result) {
        return KafkaFutures.awaitResult(result).offset();
    }
}
