package dev.lockstep.backup;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.storage.archive.ArchiveLocation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a continuous archive.
 *
 * @param retention how far back timestamps stay restorable
 * @param baseInterval the uptime between two bases, which is the most that a restore replays
 * @param abandonedToken that of the binding to an archive that the operator has given up
 */
public record ArchiveSettings(
        ArchiveLocation location,
        Duration retention,
        Duration baseInterval,
        @Nullable Long abandonedToken) {
    public ArchiveSettings {
        checkArgument(baseInterval.toSeconds() >= 1, "archive-base-interval=%s is below 1 s", baseInterval);
    }
}
