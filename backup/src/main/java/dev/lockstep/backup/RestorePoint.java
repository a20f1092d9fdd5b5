package dev.lockstep.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.lockstep.backup.BackupManifest.Pack;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.HistoryPosition;
import dev.lockstep.sequencer.state.StateImage;
import dev.lockstep.server.AdminClient;
import dev.lockstep.worker.coordinator.StoredTopology;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A cluster's data at one timestamp: the last backup up to then, and the records that the next backup has after it. */
public final class RestorePoint {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1500);

    private final BackupRepository repository;
    private final StateImage image;
    private final Set<Pack> packs = new LinkedHashSet<>();

    /** Finds the data at {@code timestamp}, or at the newest backup if that is null. */
    public RestorePoint(BackupRepository repository, @Nullable Long timestamp) throws IOException {
        this.repository = repository;
        NavigableSet<Long> timestamps = repository.listTimestamps();
        if (timestamps.isEmpty()) {
            throw new LockstepException(ErrorCode.UNDEFINED_OBJECT, "the location has no complete backup");
        }
        long target = requireNonNullElse(timestamp, timestamps.last());
        Long earlier = timestamps.floor(target);
        Long later = timestamps.ceiling(target);
        if (earlier == null || later == null) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "timestamp=%d is outside the backups, which reach from %d to %d",
                    target,
                    timestamps.first(),
                    timestamps.last());
        }
        image = loadBackup(earlier);
        if (target > earlier) {
            StateImage next = loadBackup(later);
            if (next.getTruncatedTimestamp() > earlier
                    || !next.getHistory()
                            .containsPosition(
                                    new HistoryPosition(image.getHistory().getEpochId(), earlier), later)) {
                throw LockstepException.format(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "no backup has the log between the timestamps %d and %d; restore one of those",
                        earlier,
                        later);
            }
            image.advanceTo(target, next);
        }
    }

    /** Returns the last timestamp that the cluster had by the requested one. */
    public long getTimestamp() {
        return image.getTimestamp();
    }

    /** Copies the data to a cluster that awaits it, which then starts. After a failure, the cluster still awaits it. */
    public void restoreCluster(AdminClient admin) throws InterruptedException {
        ClusterConnection cluster = new ClusterConnection(admin);
        cluster.setLogView(awaitLogNodes(cluster));
        Set<BlobId> needed = image.listBlobs();
        ParallelTasks.runAll(packs.stream()
                .filter(pack -> pack.containsAny(needed))
                .<Callable<?>>map(pack -> () -> {
                    cluster.writeBlobs(Maps.filterKeys(repository.readPack(pack), needed::contains));
                    return pack;
                })
                .toList());
        image.createRestoreCommands(StoredTopology::removeWorkers).forEach(cluster::restoreChunk);
    }

    private StateImage loadBackup(long timestamp) throws IOException {
        BackupManifest manifest = repository.readManifest(timestamp);
        packs.addAll(manifest.packs());
        return manifest.createImage();
    }

    /** Waits until there are enough log nodes, and no further one is starting. */
    private static LogView awaitLogNodes(ClusterConnection cluster) throws InterruptedException {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        for (LogView previous = LogView.EMPTY; Instant.now().isBefore(deadline); Thread.sleep(POLL_INTERVAL)) {
            try {
                LogView view = cluster.fetchRestoreView();
                if (view.equals(previous) && view.members().size() >= view.copyCount()) {
                    return view;
                }
                previous = view;
            } catch (LockstepException failure) {
                if (failure.getCode() != ErrorCode.UNAVAILABLE) {
                    throw failure;
                }
            }
        }
        throw LockstepException.format(
                ErrorCode.UNAVAILABLE,
                "the sequencers, and a log node for each copy, are not running after %s",
                START_TIMEOUT);
    }
}
