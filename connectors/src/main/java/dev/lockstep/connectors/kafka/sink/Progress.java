package dev.lockstep.connectors.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.sink.SinkClaim;
import dev.lockstep.connectors.sink.SinkIdentity;
import java.io.IOException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of the progress topic, which describes the data records of its Kafka transaction.
 *
 * @param cursor that of the views' content after this transaction, or null before the first snapshot
 * @param previousCursor that of the content to which the data records apply, unless they are a snapshot
 * @param startOffsets by partition, the offset of the first data record
 * @param endOffsets by partition, the offset after the last data record of this or an earlier transaction
 * @param owner the text of a {@link SinkIdentity}
 */
record Progress(
        long timestamp,
        @Nullable String cursor,
        @Nullable String previousCursor,
        boolean snapshot,
        long[] startOffsets,
        long[] endOffsets,
        String sink,
        String owner) {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    static Progress parseRecord(ConsumerRecord<byte[], byte[]> record) {
        try {
            return MAPPER.readValue(requireNonNullElse(record.value(), new byte[0]), Progress.class);
        } catch (IOException _) {
            throw ConnectorException.createPermanent(
                    "topic \"%s\" ends with a record that no sink has written, at offset=%d",
                    record.topic(), record.offset());
        }
    }

    byte[] formatJson() throws IOException {
        return MAPPER.writeValueAsBytes(this);
    }

    SinkClaim createClaim(String topic) {
        return new SinkClaim("topic \"%s\"".formatted(topic), sink, SinkIdentity.parseText(owner), timestamp);
    }
}
