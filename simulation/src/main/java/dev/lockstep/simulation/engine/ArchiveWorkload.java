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
import dev.lockstep.simulation.fault.ArchiveFaults;
import dev.lockstep.simulation.fault.FaultInjector;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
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
    private final Optional<PoolOperator> pools;
    private long minRestoredTimestamp;
    private final BankSubscriber subscriber;
    private final NavigableMap<Long, BankSubscriber.Position> positions = new TreeMap<>();
    private final ArchiveFaults faults;

    public ArchiveWorkload(Simulation simulation, EngineShape shape) {
        simulation.allowBlockingTasks();
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.shape = shape;
        this.original = new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
        this.pools = random.nextInt(3) == 0 ? Optional.of(original.addPools()) : Optional.empty();
        this.store = new SimulatedArchiveStore(simulation);
        this.tools = new BackupTools(original.getCluster(), store);
        this.retention = Duration.ofSeconds(random.nextInt(5, 60));
        this.agents = tools.startAgents(retention, Duration.ofSeconds(random.nextInt(1, 15)));
        this.faults = new ArchiveFaults(simulation, store, agents);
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
        minRestoredTimestamp = pools.map(operator -> operator.startOperationsAndAwaitBase(tools.openArchive()))
                .orElse(original.getOracle().getFirstSeenTimestamp());
        original.prepareFaults();
        faults.injectFaults();
        savePositions();
    }

    @Override
    public void checkHistory() {
        pools.ifPresent(PoolOperator::stopOperations);
        original.checkHistory();
        faults.endFaults();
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
                        : random.nextLong(Math.max(firstTimestamp, minRestoredTimestamp), endTimestamp));
    }

    private long waitUntilArchived() {
        long timestamp = original.getOracle().getSeenTimestamp(Duration.ZERO);
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "the archive", () -> tools.findArchivedTimestamp() >= timestamp);
        return timestamp;
    }

    private void savePositions() {
        subscriber
                .savePosition()
                .ifPresent(position -> positions.putIfAbsent(position.cursor().timestamp(), position));
        simulation.schedule(Duration.ofMillis(random.nextInt(2_000)), this::savePositions);
    }

    private void checkRestore(long timestamp) {
        EngineCluster restored = original.getEngine()
                .startSuccessor(
                        EngineShape.createRandom(random).withStorage(shape.storage()),
                        new SimulatedCluster.Site("restored-", Standby.RESTORING));
        pools.ifPresent(operator -> operator.addWorkersTo(restored.getCluster()));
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
