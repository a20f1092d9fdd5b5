package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Selection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a client saw. It is checked once the reference feed has reached {@link #timestamp}. */
public sealed interface Observation {
    /** Describes the client and its gateway. */
    String source();

    long timestamp();

    /**
     * The contents of relations at one timestamp.
     *
     * @param lowerTimestamp the lowest timestamp that the read was permitted to use
     * @param digests empty for a relation that was reported to be in error
     */
    record Contents(String source, long lowerTimestamp, long timestamp, Map<Selection, Optional<Digest>> digests)
            implements Observation {}

    /** Two consecutive events of a feed that does not merge timestamps. */
    record Succession(String source, long previousTimestamp, long timestamp) implements Observation {}

    /**
     * A refusal of {@code requestedTimestamp} as too old.
     *
     * @param timestamp that of a strict read after the refusal, so at least the cluster's time at the refusal
     */
    record Expiry(String source, Retention retention, long requestedTimestamp, long timestamp) implements Observation {}

    /** An expiry of a feed of {@code selections} that the gateway has attributed to the move of a view. */
    record MoveExpiry(Expiry expiry, List<Selection> selections) implements Observation {
        @Override
        public String source() {
            return expiry.source();
        }

        @Override
        public long timestamp() {
            return expiry.timestamp();
        }
    }

    /** A read that failed for good, so one of its views must be in error between the two timestamps. */
    record Failure(String source, long lowerTimestamp, long timestamp, List<Selection> selections, String message)
            implements Observation {}
}
