package dev.lockstep.sequencer;

import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that happens at one timestamp. The records form a chain in which the first has previous timestamp 0.
 *
 * @param entries the input, in the order in which it applies
 * @param catalog the catalog version that was committed at this timestamp, if any
 * @param checkpoint whether the workers checkpoint their state at the end of this timestamp
 * @param control the workers' decisions that take effect at this timestamp, opaque to the sequencers; usually empty
 * @param catchUpMillis the sequencers' clock if the timestamp is catching up with it after an outage, and otherwise 0
 */
public record TimestampRecord(
        long timestamp,
        long previousTimestamp,
        List<InputEntry> entries,
        @Nullable StoredCatalog catalog,
        boolean checkpoint,
        @Tag(6) byte[] control,
        @Tag(7) long catchUpMillis) {}
