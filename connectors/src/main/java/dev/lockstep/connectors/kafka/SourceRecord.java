package dev.lockstep.connectors.kafka;

import org.jspecify.annotations.Nullable;

/**
 * What a source uses of a Kafka record.
 *
 * @param hasOldKey whether it has the header with which Debezium marks the insert that ends an update of a primary key
 */
@SuppressWarnings("ArrayRecordComponent")
record SourceRecord(
        long timeMillis, byte @Nullable [] key, byte @Nullable [] value, boolean hasOldKey, boolean hasNewKey) {
    static final String OLD_KEY_HEADER = "__debezium.oldkey";
    /** Marks the delete of an updated primary key, which an insert with {@link #OLD_KEY_HEADER} follows. */
    static final String NEW_KEY_HEADER = "__debezium.newkey";
}
