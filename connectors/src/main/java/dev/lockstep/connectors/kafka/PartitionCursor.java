package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.kafka.GapException.Reason;
import dev.lockstep.connectors.source.PositionStore;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * The saved position in one partition, with a fingerprint of the last applied record. Kafka reuses offsets after it has
 * lost records, so reading resumes at that record, and continues only if it is unchanged.
 */
final class PartitionCursor {
    /** A position that exists once all cursors record the deletion of their last records. */
    static final String RECORDS_DELETIONS_NAME = "records_deletions";

    private final TopicPartition partition;
    private final PositionStore writer;
    private final GroupOffsets groupOffsets;
    private final CompactionCheck compaction;

    /** Whether the cursor only verifies records, and leaves the position where it is. */
    private final boolean isDryRun;

    private final String offsetName;

    /** The last record's leader epoch and checksum, in 32 bits each. */
    private final String fingerprintName;

    /** The number of offsets without a record that follow the last record. */
    private final String skippedCountName;

    /** The offset before which an operator has accepted missing records. */
    private final String acceptedOffsetName;

    /** The offset of a last record that retention deleted while the source was connected, or before it had a fingerprint. */
    private final String deletedOffsetName;

    /** The offset that the brokers have acknowledged for {@link GroupOffsets}. Earlier releases recorded deletions without one. */
    private final String groupOffsetName;
    /** The incarnation whose group has that offset. */
    private final String groupIncarnationName;

    /** The offset of the last malformed record at which the source has stopped. */
    private final String malformedOffsetName;

    /** The offset before which a record may have superseded an unread one that compaction has removed. */
    private final String supersedingEndName;

    private PositionStore positions;
    /** The next offset to examine. It precedes the position until the last record is read again. */
    private long readOffset;

    /** The first offset of the log in the last fetch at a verified position. */
    private long fetchedFirstOffset;

    /** The end of the committed records in the last fetch. */
    private long fetchedEndOffset = Long.MAX_VALUE;

    private boolean isVerified;

    /** Whether this dry run reads applied records again, and verifies nothing. */
    private boolean isHistory;

    /** Whether a record has had the saved fingerprint. Without one, a refilled log may be verified too. */
    private boolean hasMatchedFingerprint;

    /** Whether the next fetch must check that the last record's leader epoch reaches {@link #readOffset}. */
    private boolean needsEpochCheck;

    PartitionCursor(
            TopicPartition partition,
            String offsetName,
            PositionStore writer,
            GroupOffsets groupOffsets,
            CompactionCheck compaction,
            boolean isDryRun) {
        this.partition = partition;
        this.writer = writer;
        this.positions = writer;
        this.groupOffsets = groupOffsets;
        this.compaction = compaction;
        this.isDryRun = isDryRun;
        this.offsetName = offsetName;
        fingerprintName = "fingerprint of " + offsetName;
        skippedCountName = "skipped count of " + offsetName;
        acceptedOffsetName = "accepted offset of " + offsetName;
        deletedOffsetName = "deleted offset of " + offsetName;
        groupOffsetName = "group offset of " + offsetName;
        groupIncarnationName = "group incarnation of " + offsetName;
        malformedOffsetName = "malformed offset of " + offsetName;
        supersedingEndName = "superseding end offset of " + offsetName;
    }

    PartitionCursor createDryRun() {
        return new PartitionCursor(partition, offsetName, writer, groupOffsets, compaction, true);
    }

    /** Returns a cursor at an offset before the position. */
    PartitionCursor createHistoryCursor(long offset) {
        PartitionCursor cursor = createDryRun();
        cursor.isHistory = true;
        cursor.readOffset = offset;
        return cursor;
    }

    /** Makes the cursor read ahead of the writer: it commits to queue, whose owner passes the positions on. */
    void deferPositions(PositionStore queue) {
        positions = queue;
    }

    TopicPartition getPartition() {
        return partition;
    }

    long getReadOffset() {
        return readOffset;
    }

    /** Returns the epoch that the broker must compare with its log, which detects most truncations without the record. */
    Optional<Integer> getUnverifiedEpoch() {
        return needsEpochCheck ? getLastEpoch() : Optional.empty();
    }

    /** Starts reading a partition that begins at {@code firstOffset}. Throws if the position cannot be verified. */
    void rewindToLastRecord(long firstOffset) {
        if (getNextOffset() < firstOffset) {
            throw new GapException(Reason.UNREAD_DELETED, partition);
        }
        if (getLastRecordOffset() < firstOffset && hasLostGroupOffset()) {
            throw new GapException(Reason.GROUP_OFFSET_LOST, partition);
        }
        boolean hasFingerprint = positions.getPosition(fingerprintName) != null;
        if (!hasFingerprint) {
            // A log that had deleted the record before the position, and now has that offset, may have been refilled.
            if (isDeletionRecorded() && getLastRecordOffset() >= firstOffset) {
                throw createTruncationError();
            }
            if (!isDryRun && firstOffset > 0) {
                recordFirstOffset(firstOffset);
            }
            // The record before the position becomes the last one.
            isVerified = true;
            readOffset = getNextOffset() > firstOffset ? getNextOffset() - 1 : getNextOffset();
            return;
        }
        isVerified = getLastRecordOffset() < firstOffset;
        if (isVerified && positions.getPosition(RECORDS_DELETIONS_NAME) == null) {
            recordFirstOffset(firstOffset);
        }
        if (isVerified && !isDeletionRecorded()) {
            throw new GapException(Reason.LAST_DELETED, partition);
        }
        readOffset = isVerified ? getNextOffset() : getLastRecordOffset();
        needsEpochCheck = !isVerified || getSkippedCount() == 0;
    }

    /** Notes a fetch without an error or a diverging epoch, from a partition with the offsets from firstOffset to before endOffset. */
    void recordFetch(long firstOffset, long endOffset) {
        fetchedEndOffset = endOffset;
        needsEpochCheck = false;
        if (!isVerified || isDryRun) {
            return;
        }
        fetchedFirstOffset = firstOffset;
        if (groupOffsets.isAcknowledged(partition, getDeletedEndOffset())
                && !(isGroupOffsetRecorded() && getGroupIncarnationId() == groupOffsets.getIncarnationId())) {
            positions.putPosition(groupIncarnationName, groupOffsets.getIncarnationId());
            positions.putPosition(deletedOffsetName, getLastRecordOffset());
            positions.commitTransaction(groupOffsetName, getDeletedEndOffset());
        }
    }

    /** Returns the offset after the last record if a fetch has shown that record's deletion, and else 0. */
    long getDeletedEndOffset() {
        return getLastRecordOffset() < fetchedFirstOffset ? getLastRecordOffset() + 1 : 0;
    }

    /** Verifies an applied record, or commits a new one with what {@code applier} adds to the open transaction. */
    void readRecord(long offset, long fingerprint, Runnable applier) {
        if (isHistory) {
            readOffset = Math.max(readOffset, offset + 1);
            return;
        }
        Long lastFingerprint = positions.getPosition(fingerprintName);
        if (offset < readOffset) {
            // A fetch returns whole batches, so it may include a last record that precedes the log's start.
            if (lastFingerprint != null && offset == getLastRecordOffset() && fingerprint != lastFingerprint) {
                throw createTruncationError();
            }
            return;
        }
        passDeletedOffsets(offset);
        if (offset >= getNextOffset()) {
            if (!isDryRun) {
                applier.run();
            }
            commitRecord(offset, fingerprint);
        } else if (lastFingerprint == null) {
            commitRecord(offset, fingerprint);
        } else if (isVerified || fingerprint != lastFingerprint) {
            throw createTruncationError();
        } else {
            hasMatchedFingerprint = true;
        }
        isVerified = true;
        readOffset = offset + 1;
    }

    /** Moves to endOffset past offsets that compaction has removed from the log. Throws if they may have been needed. */
    void passDeletedOffsets(long endOffset) {
        if (endOffset <= readOffset || isHistory) {
            readOffset = Math.max(readOffset, endOffset);
            return;
        }
        long requiredOffset =
                Math.max(getNextOffset(), requireNonNullElse(positions.getPosition(acceptedOffsetName), 0L));
        if (!compaction.isAllowed() && endOffset > requiredOffset) {
            throw new GapException(isVerified ? Reason.UNREAD_COMPACTED : Reason.LAST_AND_UNREAD_COMPACTED, partition);
        }
        if (!compaction.isAllowed() && !isVerified) {
            throw new GapException(Reason.LAST_COMPACTED, partition);
        }
        if (endOffset > requiredOffset && compaction.mayHaveRemovedTombstones()) {
            throw new GapException(Reason.TOMBSTONES_COMPACTED, partition);
        }
        if (!isDryRun && endOffset > getNextOffset() && fetchedEndOffset > getSupersedingEnd()) {
            positions.commitTransaction(supersedingEndName, fetchedEndOffset);
        }
        isVerified = true;
        readOffset = endOffset;
    }

    /**
     * Moves to endOffset past a transaction marker or aborted records. Their batch serves as the last record of a partition that has
     * no other before its position.
     */
    void passUnreadableOffsets(long endOffset, long fingerprint) {
        if (isHistory) {
            passDeletedOffsets(endOffset);
        } else if (endOffset > readOffset) {
            Long lastFingerprint = positions.getPosition(fingerprintName);
            if (lastFingerprint == null) {
                commitRecord(readOffset, fingerprint);
            } else if (!isVerified) {
                if (fingerprint != lastFingerprint) {
                    throw createTruncationError();
                }
                hasMatchedFingerprint = true;
            }
            isVerified = true;
            readOffset = endOffset;
        }
    }

    /** Commits the position past the offsets without a record that precede {@link #readOffset}. */
    void commitSkip() {
        if (!isDryRun && readOffset > getNextOffset()) {
            positions.putPosition(skippedCountName, readOffset - getLastRecordOffset() - 1);
            positions.commitTransaction(offsetName, readOffset);
        }
    }

    /** Commits that the source stops at the record that is being read. No transaction may be open. */
    void commitMalformedRecord() {
        commitSkip();
        if (!isAtMalformedRecord()) {
            positions.commitTransaction(malformedOffsetName, readOffset);
        }
    }

    /** Returns whether compaction may have removed an unread record with the key of the one that is being read. */
    boolean mayFollowCompactedRecord() {
        return readOffset < getSupersedingEnd();
    }

    boolean isAtMalformedRecord() {
        return Long.valueOf(getNextOffset()).equals(positions.getPosition(malformedOffsetName));
    }

    /** Returns false only if the cursor has reached the end offset of its last fetch. */
    boolean hasUnreadRecords() {
        return readOffset < fetchedEndOffset;
    }

    boolean isPositionVerified() {
        return isVerified && !needsEpochCheck;
    }

    /** Returns whether continuing at this verified position instead of resumeOffset skips no unread record. */
    boolean canKeepPosition(long resumeOffset) {
        return hasMatchedFingerprint || getNextOffset() <= resumeOffset;
    }

    boolean hasReached(long offset) {
        return isPositionVerified() && requireNonNull(writer.getPosition(offsetName)) >= offset;
    }

    /** Throws if the log of the partition's confirmed leader, which has leaderEpoch, lacks applied records. */
    void checkEndOffset(long endOffset, int leaderEpoch) {
        if (endOffset < getNextOffset() || (leaderEpoch >= 0 && getLastEpoch().orElse(0) > leaderEpoch)) {
            throw createTruncationError();
        }
    }

    /** Continues at offset from the open transaction on, whatever precedes it. */
    void resumeAt(long offset) {
        positions.removePosition(fingerprintName);
        positions.removePosition(skippedCountName);
        positions.removePosition(deletedOffsetName);
        positions.removePosition(groupOffsetName);
        positions.removePosition(malformedOffsetName);
        positions.removePosition(acceptedOffsetName);
        positions.putPosition(offsetName, offset);
    }

    /** Passes the compacted records before endOffset from the open transaction on. */
    void acceptCompaction(long endOffset) {
        positions.putPosition(acceptedOffsetName, endOffset);
    }

    GapException createTruncationError() {
        return new GapException(Reason.TRUNCATED, partition);
    }

    private void commitRecord(long offset, long fingerprint) {
        if (isDryRun) {
            return;
        }
        if (getSkippedCount() > 0) {
            positions.removePosition(skippedCountName);
        }
        positions.putPosition(fingerprintName, fingerprint);
        positions.commitTransaction(offsetName, offset + 1);
    }

    private void recordFirstOffset(long firstOffset) {
        if (getLastRecordOffset() < firstOffset && !isDeletionRecorded()) {
            positions.commitTransaction(deletedOffsetName, getLastRecordOffset());
        }
    }

    private boolean isDeletionRecorded() {
        return Long.valueOf(getLastRecordOffset()).equals(positions.getPosition(deletedOffsetName));
    }

    private boolean isGroupOffsetRecorded() {
        return Long.valueOf(getLastRecordOffset() + 1).equals(positions.getPosition(groupOffsetName));
    }

    private boolean hasLostGroupOffset() {
        long expectedOffset = getLastRecordOffset() + 1;
        return isGroupOffsetRecorded()
                && !groupOffsets.isAcknowledged(partition, expectedOffset)
                && !groupOffsets.hasInitialOffset(getGroupIncarnationId(), partition, expectedOffset);
    }

    private long getGroupIncarnationId() {
        return requireNonNullElse(positions.getPosition(groupIncarnationName), groupOffsets.getIncarnationId());
    }

    private Optional<Integer> getLastEpoch() {
        return Optional.ofNullable(positions.getPosition(fingerprintName))
                .map(fingerprint -> (int) (fingerprint >> Integer.SIZE))
                .filter(epoch -> epoch >= 0);
    }

    long getNextOffset() {
        return requireNonNull(positions.getPosition(offsetName));
    }

    private long getSupersedingEnd() {
        return requireNonNullElse(positions.getPosition(supersedingEndName), 0L);
    }

    private long getSkippedCount() {
        return requireNonNullElse(positions.getPosition(skippedCountName), 0L);
    }

    private long getLastRecordOffset() {
        return getNextOffset() - getSkippedCount() - 1;
    }
}
