package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Selection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A read of several relations at one timestamp.
 *
 * @param timestamp the {@code AS OF} timestamp or the {@code min_timestamp}; unused by a strict read
 */
public record ReadRequest(List<Selection> selections, Mode mode, long timestamp, Duration maxStaleness) {
    public enum Mode {
        STRICT,
        BOUNDED,
        AS_OF
    }

    public record Result(long timestamp, Map<Selection, Optional<Digest>> digests) {}

    public static ReadRequest createStrict(List<Selection> selections) {
        return new ReadRequest(selections, Mode.STRICT, 0, Duration.ZERO);
    }
}
