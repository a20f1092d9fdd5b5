package dev.lockstep.simulation;

import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.Backup;
import dev.lockstep.backup.Restore;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.Switchover;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.ObjectSeries;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.StorageOptions;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A small cluster under load, and a store for its archive. */
abstract class ArchiveFixture {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final Duration LOG_RETENTION = Duration.ofSeconds(4);
    static final Duration ARCHIVE_RETENTION = Duration.ofDays(1);

    final Simulation simulation = new Simulation(1);
    final SimulatedArchiveStore store = new SimulatedArchiveStore(simulation);
    final EngineShape shape = new EngineShape(
            new SimulatedCluster.Settings(1, 3, Duration.ofMillis(200), LOG_RETENTION, 100),
            CoordinatorConfiguration.DEFAULT.withReplicaCount(1).withCheckpointInterval(Duration.ofSeconds(2)),
            1,
            1,
            1,
            64 << 20,
            EngineShape.Resizing.NONE,
            new StorageOptions(1_024, Long.MAX_VALUE));
    boolean isSynchronous;
    final EngineWorkload workload = new EngineWorkload(
            simulation, EnvironmentDecorator.NONE, shape, new SimulatedCluster.Site("", null, () -> isSynchronous));
    final SimulatedCluster cluster = workload.getCluster();
    final BackupTools tools = new BackupTools(cluster, store);

    @BeforeEach
    void startCluster() {
        simulation.allowBlockingTasks();
        simulation.runFor(Duration.ofSeconds(10));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    void restartSequencer(boolean withSynchronousArchive) {
        isSynchronous = withSynchronousArchive;
        SimulatedNode sequencer = cluster.getNodes(NodeRole.SEQUENCER).getFirst();
        sequencer.kill();
        sequencer.start();
        simulation.runFor(Duration.ofSeconds(10));
    }

    boolean isArchiveSynchronous() {
        return tools.openArchive()
                .getSegments()
                .findLastObject()
                .orElseThrow()
                .excerpt()
                .isSynchronous();
    }

    /** Returns a standby that has followed the archive, and whose agents are dead. */
    BackupTools startPausedStandby() {
        BackupTools standby = new BackupTools(
                workload.getEngine()
                        .startSuccessor(shape, new SimulatedCluster.Site("standby-", Standby.FOLLOWING))
                        .getCluster(),
                store);
        List<SimulatedNode> agents = standby.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(12));
        agents.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(1));
        return standby;
    }

    static void promoteStandby(BackupTools standby, Long discardAfterTimestamp) {
        standby.runCommand((connection, archive) -> new Switchover(connection, archive)
                .promoteStandby(discardAfterTimestamp, false, UnaryOperator.identity()));
    }

    static long promoteWithoutArchive(BackupTools standby, long discardAfterTimestamp) {
        return standby.runCommand((connection, _) ->
                Switchover.promoteWithoutArchive(connection, discardAfterTimestamp, UnaryOperator.identity()));
    }

    /** Replaces {@code segment} by an intact object whose records have no transactions. */
    void removeInput(LogSegment segment) {
        segment.excerpt().records().forEach(logged -> logged.record().entries().clear());
        ObjectSeries<LogSegment> segments = tools.openArchive().getSegments();
        store.getObjects().remove(segments.formatName(segment.number()));
        segments.createObject(segment.number(), segment);
    }

    /** Returns a timestamp after the call whose input only an archive's lease can retain. */
    long waitUntilWorkersReleaseInput() {
        long timestamp = simulation.getWallMillis() + 1_000;
        SequencerNode sequencer = cluster.getSequencers().getFirst();
        simulation.runUntil(
                () -> sequencer.getWorkerState(Pools.DEFAULT).replayFloorTimestamp() > timestamp,
                TIMEOUT.multipliedBy(2));
        simulation.runFor(LOG_RETENTION.multipliedBy(2));
        return timestamp;
    }

    void waitUntilArchived() {
        long timestamp = simulation.getWallMillis();
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "the archive", () -> tools.findArchivedTimestamp() > timestamp);
    }

    Set<String> listArchiveLeases() {
        return cluster.getSequencers()
                .getFirst()
                .getLeases()
                .findLeases(ArchiveProtocol.LEASE_PREFIX)
                .keySet();
    }

    ClusterStatus fetchStatus() {
        return simulation.runUntilComplete(startSequencerClient().getClusterStatus(), TIMEOUT);
    }

    SequencerClient startSequencerClient() {
        List<SequencerClient> clients = new ArrayList<>();
        cluster.addTool(
                machine -> clients.add(new SequencerClient(new Messenger(machine), cluster.getSequencerAddresses())));
        return clients.getFirst();
    }

    List<ArchiveVerifier.RestorableRange> verifyArchive() {
        return ArchiveVerifier.verifyArchive(tools.openArchive());
    }

    static long writeBackup(BackupTools source, Duration retention) {
        return source.runCommand((connection, archive) -> new Backup(connection, archive).writeBackup(retention));
    }

    EngineCluster startEmptyCluster() {
        return workload.getEngine().startSuccessor(shape, new SimulatedCluster.Site("restored-", Standby.RESTORING));
    }

    Restore.Result restoreCluster(EngineCluster target, Long timestamp) {
        return new BackupTools(target.getCluster(), store)
                .runCommand((connection, archive) -> new Restore(connection, RestorePoint.read(archive, timestamp))
                        .restoreCluster(false, UnaryOperator.identity()));
    }
}
