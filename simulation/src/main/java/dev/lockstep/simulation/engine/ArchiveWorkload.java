package dev.lockstep.simulation.engine;

import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.Backup;
import dev.lockstep.backup.Restore;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.fault.FaultInjector;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * An {@link EngineWorkload} that is archived while the agents and the store fail too. At the end all its machines are lost, and the
 * clients continue on a cluster of another shape, which is restored to a random timestamp under faults.
 */
public final class ArchiveWorkload implements Workload {
    private final Simulation simulation;
    private final RandomGenerator random;
    private final EngineWorkload original;
    private final SimulatedArchiveStore store;
    private final BackupTools tools;
    private final Duration retention;
    private final List<SimulatedNode> agents;
    private final EngineShape shape;
    private final BankSubscriber subscriber;
    private final NavigableMap<Long, BankSubscriber.Position> positions = new TreeMap<>();
    private boolean hasArchiveFaults = true;

    public ArchiveWorkload(Simulation simulation, EngineShape shape) {
        simulation.allowBlockingTasks();
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.shape = shape;
        this.original = new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
        this.store = new SimulatedArchiveStore(simulation);
        this.tools = new BackupTools(original.getCluster(), store);
        this.retention = Duration.ofSeconds(random.nextInt(5, 60));
        this.agents = tools.startAgents(retention, Duration.ofSeconds(random.nextInt(1, 15)));
        this.subscriber = new BankSubscriber(simulation, original.getOracle(), original.getEngine()::pickGateway, 0);
        subscriber.start();
    }

    @Override
    public SimulatedCluster getCluster() {
        return original.getCluster();
    }

    @Override
    public BooleanSupplier expectProgress() {
        return original.expectProgress();
    }

    @Override
    public void prepareFaults() {
        waitUntilArchived();
        original.prepareFaults();
        injectArchiveFault();
    }

    @Override
    public void checkHistory() {
        original.checkHistory();
        hasArchiveFaults = false;
        store.setFailureProbability(0);
        agents.forEach(ArchiveWorkload::recoverAgent);
        if (random.nextBoolean()) {
            tools.runCommand((cluster, archive) -> new Backup(cluster, archive).writeBackup(null));
        }
        long archivedTimestamp = waitUntilArchived();
        agents.forEach(SimulatedNode::kill);
        long endTimestamp = tools.findArchivedTimestamp();
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the oracle",
                () -> original.getOracle().getCheckedTimestamp() >= endTimestamp);
        simulation.getNodes().forEach(SimulatedNode::kill);

        List<ArchiveVerifier.RestorableRange> ranges = ArchiveVerifier.verifyArchive(tools.openArchive());
        long firstTimestamp = ranges.getFirst().firstTimestamp();
        Invariant.ARCHIVED_IS_RESTORABLE.check(
                ranges.size() == 1
                        && ranges.getFirst().lastTimestamp() >= archivedTimestamp
                        && (tools.openArchive().listBaseNumbers().getFirst() == 0
                                || firstTimestamp <= endTimestamp - retention.toMillis()),
                "the archive has ranges=%s with retention=%s",
                ranges,
                retention);
        checkRestore(
                random.nextInt(4) == 0
                        ? endTimestamp
                        : random.nextLong(
                                Math.max(firstTimestamp, original.getOracle().getFirstSeenTimestamp()), endTimestamp));
    }

    private long waitUntilArchived() {
        long timestamp = original.getOracle().getSeenTimestamp(Duration.ZERO);
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "the archive", () -> tools.findArchivedTimestamp() >= timestamp);
        return timestamp;
    }

    private static void recoverAgent(SimulatedNode agent) {
        agent.resume();
        if (!agent.isRunning()) {
            agent.start();
        }
    }

    private void injectArchiveFault() {
        if (!hasArchiveFaults) {
            return;
        }
        subscriber
                .savePosition()
                .ifPresent(position -> positions.put(position.cursor().timestamp(), position));
        for (SimulatedNode agent : agents) {
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> recoverAgent(agent);
                case 3 -> agent.pause();
                case 4 -> agent.kill();
                default -> {}
            }
        }
        store.setFailureProbability(List.of(0.0, 0.0, 0.05, 1.0).get(random.nextInt(4)));
        simulation.schedule(Duration.ofMillis(random.nextInt(2_000)), this::injectArchiveFault);
    }

    private void checkRestore(long timestamp) {
        EngineCluster restored = new EngineCluster(
                simulation,
                EngineShape.createRandom(random).withStorage(shape.storage()),
                new SimulatedCluster.Site("restored-", Standby.RESTORING));
        BackupTools restoreTools = new BackupTools(restored.getCluster(), store);
        CompletableFuture<Restore.Result> restore = restoreTools.startCommand(
                (cluster, archive) -> new Restore(cluster, RestorePoint.read(archive, timestamp))
                        .restoreCluster(false, UnaryOperator.identity()));
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the new sequencers",
                () -> restored.getCluster().getSequencers().stream().allMatch(SequencerNode::isCaughtUp));
        new FaultInjector(restored.getCluster()).runEpisode(Duration.ofSeconds(3));
        Restore.Result result = restoreTools.awaitCommand(restore);

        boolean hasLimitedView = shape.resizing() != EngineShape.Resizing.NONE;
        BankOracle oracle = original.getOracle().forkAt(timestamp);
        Invariant.ARCHIVED_IS_RESTORABLE.check(
                result.timestamp() == oracle.getCheckedTimestamp()
                        && (result.check() == SealCheck.MATCHED || hasLimitedView),
                "a restore to timestamp=%d has %s",
                timestamp,
                result);
        SuccessorClients clients = new SuccessorClients(restored, oracle);
        positions.headMap(timestamp, true).descendingMap().values().stream()
                .limit(2)
                .forEach(clients::startSubscriber);
        clients.checkPrimary();
    }
}
