package dev.lockstep.sequencer.protocol;

import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import java.util.List;

/**
 * One call of {@link SequencerClient#submit}. A session's submissions apply in number order and at most once.
 *
 * @param firstPendingNumber the client has given up on, or has the outcome of, every lower number
 * @param catalogVersion the version against which the entries were validated
 */
public record Submission(
        long sessionId, long number, long firstPendingNumber, long catalogVersion, List<InputEntry> entries) {
    public long getSizeBytes() {
        return entries.stream().mapToLong(InputEntry::getSizeBytes).sum();
    }

    /** Returns this submission without its entries. Logged in its place, it uses up the number, so that no copy can apply. */
    public Submission withoutEntries() {
        return new Submission(sessionId, number, firstPendingNumber, catalogVersion, List.of());
    }
}
