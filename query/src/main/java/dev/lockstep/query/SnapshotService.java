package dev.lockstep.query;

import dev.lockstep.sql.system.SnapshotStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A cluster's named snapshots. Methods are thread-safe and never block. */
public interface SnapshotService {
    /** @param unreadableNames the relations that had no rows at {@code timestamp}, because they were in error or backfilling */
    record Creation(long timestamp, List<String> unreadableNames) {}

    /** Stores all relations at a strict timestamp. The result is empty if the name is in use, and canceling it abandons the snapshot. */
    CompletableFuture<Optional<Creation>> createSnapshot(String name, @Nullable Duration retention);

    /** Returns whether the snapshot existed. */
    CompletableFuture<Boolean> dropSnapshot(String name);

    CompletableFuture<List<SnapshotStatus>> listSnapshots();
}
