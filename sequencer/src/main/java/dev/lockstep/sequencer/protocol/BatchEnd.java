package dev.lockstep.sequencer.protocol;

/**
 * Tells the leader that a gateway has submitted a batch of input.
 *
 * @param requestId that of the last {@link SequencerProtocol.BatchRequest} before the batch was closed, or 0
 */
public record BatchEnd(long requestId, Kind kind) {
    /** What a batch holds, which predicts the gateway's next batch. */
    public enum Kind {
        EMPTY,
        /** Single transactions, whose clients send nothing before the acknowledgment. */
        SYNCHRONOUS,
        /** Input of at least one client that keeps sending. */
        STREAM
    }
}
