package dev.lockstep.sequencer;

import java.util.List;

/**
 * A producer's last applied sequence number (0 if none) and those of the requested entries that are still retained.
 *
 * @param streamId the stream that has applied the numbers from {@code streamFirstSequence} to {@code lastSequence}
 */
public record ProducerHistory(
        long lastSequence, long streamId, long streamFirstSequence, List<SequencedEntry> entries) {
    public static final ProducerHistory EMPTY = new ProducerHistory(0, 0, 0, List.of());

    public ProducerHistory withEntries(List<SequencedEntry> newEntries) {
        return new ProducerHistory(lastSequence, streamId, streamFirstSequence, newEntries);
    }
}
