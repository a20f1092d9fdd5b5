package dev.lockstep.query;

import dev.lockstep.sql.system.SnapshotStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's named snapshots. Methods are thread-safe and never block.
 *
 * <p>A {@code commitCheck} runs on any thread before each attempt to commit, and may throw. The attempt succeeds only if the backend's
 * cached catalog was still the newest.
 */
public interface SnapshotService {
    /** @param unreadableNames the relations that had no rows at {@code timestamp}, because they were in error or backfilling */
    record Creation(long timestamp, List<String> unreadableNames) {}

    /** Stores all relations at a strict timestamp. The result is empty if the name is in use, and canceling it abandons the snapshot. */
    CompletableFuture<Optional<Creation>> createSnapshot(
            String name, @Nullable Duration retention, Runnable commitCheck);

    /** Returns whether the snapshot existed. */
    CompletableFuture<Boolean> dropSnapshot(String name, Runnable commitCheck);

    CompletableFuture<List<SnapshotStatus>> listSnapshots();
}
