package dev.lockstep.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs beside each log node. The one that the sequencers' leader elects writes the continuous archive of a primary, or imports that
 * of a standby. No failure ends it.
 */
public final class ArchiveAgent {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveAgent.class);
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ArchiveSettings settings;
    private final ClusterConnection cluster;
    private final Executor executor;
    private final Executor baseExecutor;
    private final Threads baseThreads;
    private @Nullable Archive location;

    /** Null until the location has been compared with the sequencers' binding, which each failure repeats. */
    private @Nullable Archive archive;

    private @Nullable ArchiveFollower follower;
    private @Nullable Archiver archiver;
    private @Nullable SnapshotImporter snapshotImporter;
    private CompletableFuture<?> snapshotImport = completedFuture(true);
    private long nextImportMillis = Long.MIN_VALUE;
    private volatile @Nullable String importError;
    private volatile Supplier<ArchiveStatus> progress;
    private volatile @Nullable String error;

    /** Starts the agent. Call it on the event loop. */
    public ArchiveAgent(Messenger messenger, List<Address> sequencers, ArchiveSettings settings) {
        this.environment = messenger.getEnvironment();
        this.settings = settings;
        this.executor = environment.createComputeExecutor("archive");
        this.baseExecutor = environment.createComputeExecutor("archive-base");
        this.baseThreads = Threads.create(environment, "archive-base-transfer");
        this.progress = describeProgress(0);
        this.cluster = new ClusterConnection(
                messenger,
                sequencers,
                ArchiveProtocol.CONTINUOUS_OWNER,
                () -> progress.get().withError(error));
        environment.getScheduler().execute(() -> executor.execute(this::runStep));
    }

    private void runStep() {
        long startMillis = cluster.getMonotonicMillis();
        Duration interval = STEP_INTERVAL;
        try {
            interval = advanceArchive();
            error = null;
        } catch (RuntimeException failure) {
            String message = LockstepException.from(failure).getMessage();
            if (!message.equals(error)) {
                LOGGER.warn("Cannot write or follow the archive: {}", message);
            }
            error = message;
            discardPosition();
        }
        Duration delay =
                Duration.ofMillis(Math.max(0, startMillis + interval.toMillis() - cluster.getMonotonicMillis()));
        Scheduler scheduler = environment.getScheduler();
        scheduler.execute(() -> scheduler.schedule(delay, () -> executor.execute(this::runStep)));
    }

    /** Returns the time from the start of this step to that of the next. */
    private Duration advanceArchive() {
        if (location == null) {
            location = cluster.openArchive(settings.location());
        }
        ClusterState state = cluster.fetchState();
        Standby standby = state.history().standby();
        if (!state.isElected() || Standby.RESTORING.equals(standby)) {
            discardPosition();
            return STEP_INTERVAL;
        }
        boolean hasChangedRole = (standby != null) == (follower == null);
        if (archive == null || hasChangedRole || !archive.getBinding().equals(state.archive())) {
            discardPosition();
            archive = new ArchiveBinder(cluster, location, settings.abandonedToken()).bindArchive(state);
        }
        if (standby != null) {
            return followArchive(state, archive);
        }
        if (archiver == null || !archiver.getBinding().equals(archive.getBinding())) {
            archiver = new Archiver(cluster, archive, settings, baseExecutor, baseThreads);
        }
        progress = archiver::getStatus;
        return archiver.advanceArchive(state);
    }

    private Duration followArchive(ClusterState state, Archive followed) {
        if (follower == null) {

            new Switchover(cluster, followed).closeArchive(state);
            follower = new ArchiveFollower(cluster, followed, false);
        }
        followed.checkIdentity();
        boolean isAtEnd = follower.importRecords(false);
        Supplier<ArchiveStatus> logProgress = describeProgress(follower.findArchivedTimestamp());
        progress = () -> logProgress.get().withError(importError);
        startSnapshotImport(followed);
        return isAtEnd ? ClusterConnection.POLL_INTERVAL : Duration.ZERO;
    }

    /** A large snapshot must not delay the log. */
    private void startSnapshotImport(Archive followed) {
        if (snapshotImporter == null) {
            snapshotImporter = new SnapshotImporter(cluster, followed.withThreads(baseThreads));
        }
        if (snapshotImport.isDone() && cluster.getMonotonicMillis() >= nextImportMillis) {
            nextImportMillis = cluster.getMonotonicMillis() + STEP_INTERVAL.toMillis();
            snapshotImport = CompletableFuture.runAsync(snapshotImporter::importSnapshots, baseExecutor)
                    .whenComplete((_, failure) -> importError = failure == null
                            ? null
                            : "importing the named snapshots failed: "
                                    + LockstepException.from(failure).getMessage());
        }
    }

    private void discardPosition() {
        progress = describeProgress(0);
        archive = null;
        follower = null;
        snapshotImporter = null;
        if (archiver != null) {
            archiver.discardPosition();
        }
    }

    private Supplier<ArchiveStatus> describeProgress(long archivedTimestamp) {
        ArchiveBinding binding = archive != null
                ? archive.getBinding()
                : new ArchiveBinding(settings.location().formatLocation(), 0);
        return () -> new ArchiveStatus(binding, archivedTimestamp, 0, 0, null, null);
    }
}
