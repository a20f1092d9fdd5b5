package dev.lockstep.storage.cold;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.storage.archive.ArchiveLocation;
import java.time.Duration;

/**
 * Where and when log nodes offload the blobs that no step reads.
 *
 * @param minAge the cluster uptime for which a blob stays on the log nodes
 * @param deletionDelay the cluster uptime for which an object outlasts its leases, for the sake of a snapshot of the disks
 */
public record ColdStorageSettings(ArchiveLocation location, Duration minAge, Duration deletionDelay) {
    public ColdStorageSettings {
        checkArgument(minAge.toSeconds() >= 1, "cold-storage-age=%s is below 1 s", minAge);
    }
}
