package dev.lockstep.simulation.cluster;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.backup.ArchiveAgent;
import dev.lockstep.backup.ArchiveSettings;
import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the blocking code of the {@code backup} module against a simulated cluster, on machines of its own. */
public record BackupTools(SimulatedCluster cluster, SimulatedArchiveStore store) {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Starts two agents, of which the cluster elects one. */
    public List<SimulatedNode> startAgents(Duration retention, Duration baseInterval) {
        return startAgents(retention, baseInterval, null);
    }

    public List<SimulatedNode> startAgents(Duration retention, Duration baseInterval, @Nullable Long abandonedToken) {
        return Stream.generate(() -> cluster.addTool(machine -> new ArchiveAgent(
                        new Messenger(machine),
                        cluster.getSequencerAddresses(),
                        new ArchiveSettings(store.getLocation(machine), retention, baseInterval, abandonedToken))))
                .limit(2)
                .toList();
    }

    /** Starts {@code command}, and repeats it after a retryable failure, as an operator would. */
    public <T> CompletableFuture<T> startCommand(BiFunction<ClusterConnection, Archive, T> command) {
        CompletableFuture<T> result = new CompletableFuture<>();
        SimulatedNode node = cluster.addTool(machine -> {
            ClusterConnection connection =
                    new ClusterConnection(new Messenger(machine), cluster.getSequencerAddresses());
            var _ = result.completeAsync(
                    () -> command.apply(connection, connection.openArchive(store.getLocation(machine))),
                    machine.createComputeExecutor("command"));
        });
        return result.whenComplete((_, _) -> cluster.getSimulation().schedule(Duration.ZERO, node::kill))
                .exceptionallyCompose(
                        failure -> LockstepException.from(failure).getCode().isRetryable()
                                ? startCommand(command)
                                : failedFuture(failure));
    }

    public <T> T runCommand(BiFunction<ClusterConnection, Archive, T> command) {
        return awaitCommand(startCommand(command));
    }

    public <T> T awaitCommand(CompletableFuture<T> result) {
        return cluster.getSimulation().runUntilComplete(result, TIMEOUT);
    }

    /** Returns the archive as the simulation's own thread reads it. */
    public Archive openArchive() {
        return Archive.open(store.getLocation(null), new Threads(List.of(Runnable::run), _ -> {}));
    }

    /** Returns the newest timestamp that can be restored, or 0. */
    public long findArchivedTimestamp() {
        Archive archive = openArchive();
        return archive.getBases()
                .findLastObject()
                .map(base -> archive.findSegmentBeforeGap(
                                base, Long.MAX_VALUE, archive.getSegments().findLastNumber())
                        .endTimestamp())
                .orElse(0L);
    }
}
