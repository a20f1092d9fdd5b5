package dev.lockstep.connectors.kafka.sink;

import com.google.common.base.Throwables;
import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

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

    private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();

    /** A partition without records gets an empty range at its element of previousEndOffsets. */
    SentOffsets(String topic, long[] previousEndOffsets) {
        this.topic = topic;
        this.previousEndOffsets = previousEndOffsets;
    }

    void sendRecord(Producer<byte[], byte[]> producer, int partition, byte @Nullable [] key, byte[] value) {
        Future<RecordMetadata> result = producer.send(
                new ProducerRecord<>(topic, partition, key, value),
                (_, failure) -> firstFailure.compareAndSet(null, failure));
        Range range = rangesByPartition.computeIfAbsent(partition, _ -> new Range(result));
        range.last = result;
        range.recordCount++;
    }

    /** Throws the first failure of any record. The producer must be flushed. */
    long[] awaitStartOffsets() {
        Exception failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw new KafkaException(failure);
        }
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
