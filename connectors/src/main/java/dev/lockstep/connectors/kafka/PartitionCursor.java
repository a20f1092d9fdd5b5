package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.Hashing;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * The saved position in one partition, with a fingerprint of the last applied record. Kafka reuses offsets after it has
 * lost records, so reading resumes at that record, and continues only if it is unchanged.
 */
final class PartitionCursor {
    private final TopicPartition partition;
    private final SourceWriter writer;
    private final String offsetName;

    /** The last record's leader epoch and checksum, in 32 bits each. */
    private final String fingerprintName;

    /** The number of offsets without a record that follow the last record. */
    private final String skippedCountName;

    /** The offset before which an operator has accepted missing records. */
    private final String acceptedOffsetName;

    private boolean isVerified;

    PartitionCursor(TopicPartition partition, SourceWriter writer) {
        this.partition = partition;
        this.writer = writer;
        offsetName = getOffsetName(partition);
        fingerprintName = "fingerprint of " + offsetName;
        skippedCountName = "skipped count of " + offsetName;
        acceptedOffsetName = "accepted offset of " + offsetName;
    }

    static String getOffsetName(TopicPartition partition) {
        return Integer.toString(partition.partition());
    }

    long getNextOffset() {
        return requireNonNull(writer.getPosition(offsetName));
    }

    /** Returns where reading must resume, in a partition that begins at {@code firstOffset}. */
    OffsetAndMetadata rewindToLastRecord(long firstOffset) {
        Long fingerprint = writer.getPosition(fingerprintName);
        isVerified = fingerprint == null || getLastRecordOffset() < firstOffset;
        // The client checks that the epoch reaches the offset, which detects most truncations without the record.
        Optional<Integer> leaderEpoch = Optional.ofNullable(fingerprint)
                .map(value -> (int) (value >> Integer.SIZE))
                .filter(epoch -> epoch >= 0 && isVerified && getSkippedCount() == 0);
        return new OffsetAndMetadata(isVerified ? getNextOffset() : getLastRecordOffset(), leaderEpoch, "");
    }

    /** Returns whether {@code record} is the last applied one, read again. */
    boolean verifyRepetition(ConsumerRecord<byte[], byte[]> record) {
        if (isVerified && record.offset() >= getNextOffset()) {
            return false;
        }
        if (isVerified
                || record.offset() != getLastRecordOffset()
                || computeFingerprint(record) != requireNonNull(writer.getPosition(fingerprintName))) {
            throw createTruncationError();
        }
        isVerified = true;
        return true;
    }

    /** Returns the first unread offset that no operator has accepted as missing. */
    long getFirstRequiredOffset() {
        return Math.max(getNextOffset(), requireNonNullElse(writer.getPosition(acceptedOffsetName), 0L));
    }

    boolean hasReached(long offset) {
        return isVerified && getNextOffset() >= offset;
    }

    void checkEndOffset(long endOffset) {
        if (endOffset < getNextOffset()) {
            throw createTruncationError();
        }
    }

    /** Commits the open transaction, which holds the changes of {@code record}. */
    void commitRecord(ConsumerRecord<byte[], byte[]> record) {
        if (getSkippedCount() > 0) {
            writer.removePosition(skippedCountName);
        }
        writer.putPosition(fingerprintName, computeFingerprint(record));
        writer.commitTransaction(offsetName, record.offset() + 1);
    }

    /** Moves past offsets without a record, such as transaction markers. */
    void commitSkip(long offset) {
        if (!isVerified) {
            throw createTruncationError();
        }
        writer.putPosition(skippedCountName, offset - getLastRecordOffset() - 1);
        writer.commitTransaction(offsetName, offset);
    }

    /** Continues at {@code offset} from the open transaction on, whatever is missing before {@code endOffset}. */
    void acceptGap(long offset, long endOffset) {
        writer.removePosition(fingerprintName);
        writer.putPosition(acceptedOffsetName, endOffset);
        writer.putPosition(offsetName, offset);
    }

    private long getSkippedCount() {
        return requireNonNullElse(writer.getPosition(skippedCountName), 0L);
    }

    private long getLastRecordOffset() {
        return getNextOffset() - getSkippedCount() - 1;
    }

    private GapException createTruncationError() {
        return new GapException(
                "the log of partition=%s was truncated: it no longer has the records before offset=%d that were applied",
                partition, getNextOffset());
    }

    private static long computeFingerprint(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = requireNonNullElse(record.value(), new byte[0]);
        int checksum = Hashing.computeChecksum(value, 0, value.length) ^ Long.hashCode(record.timestamp());
        return (long) record.leaderEpoch().orElse(-1) << Integer.SIZE | Integer.toUnsignedLong(checksum);
    }
}
