package dev.lockstep.sequencer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A producer's last applied sequence number (0 if none) and those of the requested entries that are still retained.
 *
 * @param streamId the stream that has applied the numbers from {@code streamFirstSequence} to {@code lastSequence}
 * @param epoch null if the producer has never opened one
 */
public record ProducerHistory(
        long lastSequence,
        long streamId,
        long streamFirstSequence,
        List<SequencedEntry> entries,
        @Nullable ProducerEpoch epoch) {
    public static final ProducerHistory EMPTY = new ProducerHistory(0, 0, 0, List.of());

    public ProducerHistory(long lastSequence, long streamId, long streamFirstSequence, List<SequencedEntry> entries) {
        this(lastSequence, streamId, streamFirstSequence, entries, null);
    }

    public ProducerHistory withEntries(List<SequencedEntry> newEntries) {
        return new ProducerHistory(lastSequence, streamId, streamFirstSequence, newEntries, epoch);
    }

    public long getEpochId() {
        return epoch == null ? ProducerEpoch.NO_ID : epoch.id();
    }

    /** Returns the last sequence number from before the newest epoch. */
    public long getStartSequence() {
        return epoch == null ? lastSequence : epoch.startSequence();
    }

    /** Returns the first sequence number that the newest epoch must still match or apply. */
    public long getNextSequence() {
        return epoch == null || epoch.unmatchedRanges().isEmpty()
                ? lastSequence + 1
                : epoch.unmatchedRanges().getFirst().firstSequence();
    }
}
