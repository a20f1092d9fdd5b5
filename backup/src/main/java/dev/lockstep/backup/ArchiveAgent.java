package dev.lockstep.backup;

import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs beside each log node. The one that the sequencers' leader elects writes the continuous archive. No failure ends it. */
public final class ArchiveAgent {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveAgent.class);
    private static final long STEP_INTERVAL_MILLIS = 1_000;

    private final Environment environment;
    private final ArchiveSettings settings;
    private final ClusterConnection cluster;
    private final Executor executor;
    private final Executor baseExecutor;
    private final Threads baseThreads;
    private volatile @Nullable Archiver archiver;
    private volatile @Nullable String error;

    /** Starts the agent. Call it on the event loop. */
    public ArchiveAgent(Messenger messenger, List<Address> sequencers, ArchiveSettings settings) {
        this.environment = messenger.getEnvironment();
        this.settings = settings;
        this.executor = environment.createComputeExecutor("archive");
        this.baseExecutor = environment.createComputeExecutor("archive-base");
        this.baseThreads = Threads.create(environment, "archive-base-transfer");
        this.cluster = new ClusterConnection(messenger, sequencers, ArchiveProtocol.CONTINUOUS_OWNER, this::getStatus);
        environment.getScheduler().execute(() -> executor.execute(this::runStep));
    }

    private ArchiveStatus getStatus() {
        Archiver current = archiver;
        return current != null
                ? current.getStatus(error)
                : new ArchiveStatus(settings.location().formatLocation(), 0, null, error);
    }

    private void runStep() {
        long startMillis = cluster.getMonotonicMillis();
        boolean isCaughtUp = true;
        try {
            isCaughtUp = advanceArchive();
            error = null;
        } catch (RuntimeException failure) {
            String message = LockstepException.from(failure).getMessage();
            if (!message.equals(error)) {
                LOGGER.warn("The archive is not advancing: {}", message);
            }
            error = message;
            Optional.ofNullable(archiver).ifPresent(Archiver::discardPosition);
        }
        Duration delay = Duration.ofMillis(
                isCaughtUp ? Math.max(0, startMillis + STEP_INTERVAL_MILLIS - cluster.getMonotonicMillis()) : 0);
        Scheduler scheduler = environment.getScheduler();
        scheduler.execute(() -> scheduler.schedule(delay, () -> executor.execute(this::runStep)));
    }

    private boolean advanceArchive() {
        Archiver current = archiver != null ? archiver : new Archiver(cluster, settings, baseExecutor, baseThreads);
        archiver = current;
        ArchiveProtocol.ClusterState state = cluster.fetchState();
        if (!state.isElected()) {
            current.discardPosition();
            return true;
        }
        return current.advanceArchive(state);
    }
}
