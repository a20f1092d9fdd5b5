package dev.lockstep.sequencer;

import dev.lockstep.core.Pools;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that happens at one timestamp. The records form a chain in which the first has previous timestamp 0.
 *
 * @param entries the input, in the order in which it applies
 * @param catalog the catalog version that was committed at this timestamp, if any
 * @param checkpoint whether the default pool checkpoints its state at the end of this timestamp
 * @param control the default pool's decisions that take effect at this timestamp, opaque to the sequencers; usually empty
 * @param catchUpMillis the sequencers' clock if the timestamp is catching up with it after an outage, and otherwise 0
 * @param poolSteps those of the other pools that compute this timestamp; the default pool computes every one
 */
public record TimestampRecord(
        long timestamp,
        long previousTimestamp,
        List<InputEntry> entries,
        @Nullable StoredCatalog catalog,
        boolean checkpoint,
        @Tag(6) byte[] control,
        @Tag(7) long catchUpMillis,
        @Tag(250) List<PoolStep> poolSteps) {
    /** Returns the step of {@code pool}, or null if that pool does not compute its views at this timestamp. */
    public @Nullable PoolStep findStep(String pool) {
        return Pools.isDefault(pool)
                ? new PoolStep(pool, checkpoint, control)
                : poolSteps.stream()
                        .filter(step -> step.pool().equals(pool))
                        .findFirst()
                        .orElse(null);
    }

    public TimestampRecord withCatalog(@Nullable StoredCatalog newCatalog) {
        return new TimestampRecord(
                timestamp, previousTimestamp, entries, newCatalog, checkpoint, control, catchUpMillis, poolSteps);
    }

    /** Replaces the checkpoint flags. {@code isFlagged} gets the name of each pool that computes this timestamp once. */
    public TimestampRecord withCheckpoints(Predicate<String> isFlagged) {
        List<PoolStep> steps = poolSteps.stream()
                .map(step -> new PoolStep(step.pool(), isFlagged.test(step.pool()), step.control()))
                .toList();
        return new TimestampRecord(
                timestamp,
                previousTimestamp,
                entries,
                catalog,
                isFlagged.test(Pools.DEFAULT),
                control,
                catchUpMillis,
                steps);
    }
}
