package dev.lockstep.sequencer;

import dev.lockstep.core.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A producer's newest epoch. No earlier one applies a transaction. Its encoding is part of the sequencers' file format.
 *
 * @param id a random number other than {@link #NO_ID}, so that a restored cluster does not issue it again
 * @param startSequence the producer's last sequence number when the epoch was opened
 * @param unmatchedRanges the transactions of earlier epochs that this one must repeat before it applies any, in ascending order
 * @param end null while the epoch is open
 */
public record ProducerEpoch(
        long id,
        long startSequence,
        List<SequenceRange> unmatchedRanges,
        @Nullable End end) {
    public static final long NO_ID = 0;

    /** An inclusive range of sequence numbers. */
    public record SequenceRange(long firstSequence, long lastSequence) {}

    /** The refusal of sequence with the {@link ErrorCode} that has errorId. */
    public record End(long sequence, int errorId) {
        /** The end of the epochs that were open when the cluster was copied or backed up. */
        public static final End INCARNATION = new End(0, ErrorCode.PRODUCER_FENCED.getId());
    }

    /** Returns an open epoch whose client numbers its transactions from firstSequence. */
    public static ProducerEpoch create(long id, long firstSequence, long lastSequence) {
        return new ProducerEpoch(
                id,
                lastSequence,
                firstSequence > lastSequence ? List.of() : List.of(new SequenceRange(firstSequence, lastSequence)),
                null);
    }

    /** Returns whether this is the epoch with epochId, and has not ended. */
    public boolean isOpenAs(long epochId) {
        return id == epochId && end == null;
    }

    public ProducerEpoch withMatch(SequenceRange matched) {
        List<SequenceRange> remainingRanges = unmatchedRanges.stream()
                .flatMap(range -> Stream.of(
                        new SequenceRange(range.firstSequence, Math.min(range.lastSequence, matched.firstSequence - 1)),
                        new SequenceRange(Math.max(range.firstSequence, matched.lastSequence + 1), range.lastSequence)))
                .filter(range -> range.firstSequence <= range.lastSequence)
                .toList();
        return new ProducerEpoch(id, startSequence, remainingRanges, end);
    }

    public ProducerEpoch withEnd(End newEnd) {
        return new ProducerEpoch(id, startSequence, List.of(), newEnd);
    }
}
