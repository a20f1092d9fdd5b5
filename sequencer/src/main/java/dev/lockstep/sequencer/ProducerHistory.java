package dev.lockstep.sequencer;

import java.util.List;

/**
 * A producer's last applied sequence number (0 if none) and those of the requested entries that are still retained.
 *
 * @param streamId the stream that has applied the numbers from {@code streamFirstSequence} to {@code lastSequence}
 * @param gapTimestamp the highest {@link InputEntry#checkedAfterTimestamp} that may be fenced, or -1
 */
public record ProducerHistory(
        long lastSequence, long streamId, long streamFirstSequence, List<SequencedEntry> entries, long gapTimestamp) {
    public static final ProducerHistory EMPTY = new ProducerHistory(0, 0, 0, List.of());

    public ProducerHistory(long lastSequence, long streamId, long streamFirstSequence, List<SequencedEntry> entries) {
        this(lastSequence, streamId, streamFirstSequence, entries, -1);
    }

    public ProducerHistory withGapTimestamp(long timestamp) {
        return new ProducerHistory(lastSequence, streamId, streamFirstSequence, entries, timestamp);
    }

    public ProducerHistory withEntries(List<SequencedEntry> newEntries) {
        return new ProducerHistory(lastSequence, streamId, streamFirstSequence, newEntries, gapTimestamp);
    }
}
