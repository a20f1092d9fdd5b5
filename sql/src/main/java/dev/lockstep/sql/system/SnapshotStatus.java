package dev.lockstep.sql.system;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code lockstep.snapshots}.
 *
 * @param expiryTimestamp null if the snapshot has no retention
 */
public record SnapshotStatus(
        String name, long timestamp, @Nullable Long expiryTimestamp) {}
