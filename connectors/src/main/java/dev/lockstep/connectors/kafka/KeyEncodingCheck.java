package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.SourceFreshness;

/**
 * Finds a change of the encoding of Debezium's record keys, as after a change of a key column's type, while a source loads a compacted
 * topic. Compaction compares bytes, so a later tombstone leaves its row's earlier record, and is then removed itself. A source that has
 * been current reads every later tombstone, or {@link CompactionCheck} finds a gap.
 */
record KeyEncodingCheck(RecordDecoder keyDecoder, SourceWriter writer, SourceState state) {
    private static final String HASH_NAME = "key encoding hash";
    /** Replaces the hash once the gap is saved. No int has this value. */
    private static final long GAP_HASH = Long.MAX_VALUE;

    /** Notes recordKey in the open transaction, to which its record must not be added yet. Saves and throws a gap if it shows one. */
    void checkKey(PartitionCursor cursor, byte[] recordKey) {
        Long savedHash = writer.getPosition(HASH_NAME);
        if (writer.getPosition(SourceFreshness.POSITION_NAME) != null || (savedHash != null && savedHash == GAP_HASH)) {
            return;
        }
        int hash;
        try {
            hash = keyDecoder.computeEncodingHash(recordKey);
        } catch (LockstepException _) {
            // Kafka Connect can have another converter for the keys.
            return;
        }
        if (savedHash == null) {
            writer.putPosition(HASH_NAME, hash);
        } else if (savedHash != hash) {
            throw state.saveGap(
                    ("the key of the record at partition=%s offset=%d has another schema than earlier ones, so compaction may have kept"
                                    + " the records of deleted rows; a new snapshot into a new topic has none of those")
                            .formatted(cursor.getPartition(), cursor.getReadOffset()),
                    () -> writer.putPosition(HASH_NAME, GAP_HASH));
        }
    }
}
