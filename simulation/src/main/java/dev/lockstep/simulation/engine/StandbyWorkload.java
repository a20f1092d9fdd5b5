package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.Switchover;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A standby of an {@link EngineWorkload}, with readers and subscribers. Both clusters and the archive have faults. At the end the
 * standby is promoted: after a demotion and then back, or while the primary runs on behind a partition.
 */
public final class StandbyWorkload implements Workload {
    private static final String STANDBY_PREFIX = "standby-";

    /** How the standby becomes the primary. */
    public enum Ending {
        SWITCHOVER,
        FAILOVER,
        SYNCHRONOUS_FAILOVER
    }

    private final Simulation simulation;
    private final Ending ending;
    private final Optional<PoolOperator> pools;
    private final EngineWorkload primary;
    private final EngineCluster standby;
    private final SimulatedArchiveStore store;
    private final BackupTools primaryTools;
    private final BackupTools standbyTools;
    private final List<SimulatedNode> agents = new ArrayList<>();
    private final ArchiveFaults faults;
    private final BankSubscriber subscriber;
    private @Nullable SuccessorClients clients;
    private @Nullable HistoryClient snapshotClient;

    public StandbyWorkload(Simulation simulation, EngineShape shape, Ending ending) {
        simulation.allowBlockingTasks();
        this.simulation = simulation;
        this.ending = ending;
        boolean isSynchronous = ending == Ending.SYNCHRONOUS_FAILOVER;
        this.primary = new EngineWorkload(
                simulation, EnvironmentDecorator.NONE, shape, new SimulatedCluster.Site("", null, () -> isSynchronous));
        this.standby = primary.getEngine()
                .startSuccessor(
                        EngineShape.createRandom(simulation.getRandom()).withStorage(shape.storage()),
                        new SimulatedCluster.Site(STANDBY_PREFIX, Standby.FOLLOWING, () -> isSynchronous));
        this.pools = simulation.getRandom().nextInt(3) == 0 ? Optional.of(primary.addPools()) : Optional.empty();
        pools.ifPresent(operator -> operator.addWorkersTo(standby.getCluster()));
        this.store = new SimulatedArchiveStore(simulation);
        this.primaryTools = new BackupTools(primary.getCluster(), store);
        this.standbyTools = new BackupTools(standby.getCluster(), store);
        this.faults = new ArchiveFaults(simulation, store, agents);
        this.subscriber = new BankSubscriber(simulation, primary.getOracle(), primary.getEngine()::pickGateway, 0);
        subscriber.start();
        startAgents(primaryTools);
    }

    /** Lets the primary create and drop named snapshots once the standby runs, and expects them after the promotion. */
    public StandbyWorkload addSnapshots() {
        snapshotClient = new HistoryClient(simulation, primary.getOracle(), primary.getEngine()::pickGateway, false);
        return this;
    }

    @Override
    public SimulatedCluster getCluster() {
        return standby.getCluster();
    }

    @Override
    public BooleanSupplier expectProgress() {
        BooleanSupplier primaryProgress = primary.expectProgress();
        long timestamp = simulation.getWallMillis();
        return () -> primaryProgress.getAsBoolean() && (clients == null || clients.hasPassed(timestamp));
    }

    @Override
    public void prepareFaults() {
        pools.ifPresent(operator -> operator.startOperationsAndAwaitBase(primaryTools.openArchive()));
        BankOracle oracle = primary.getOracle().createFollower();
        waitUntil("the archive", () -> primaryTools.findArchivedTimestamp() >= oracle.getCheckedTimestamp());
        startAgents(standbyTools);
        waitUntil("the import", () -> standby.getPublishedTimestamps().anyMatch(timestamp -> timestamp > 0));
        clients = new SuccessorClients(standby, oracle);
        moveSubscriber();
        if (snapshotClient != null) {
            snapshotClient.start();
            waitUntil("a snapshot", snapshotClient::hasSnapshots);
        }
        primary.prepareFaults();
        faults.injectFaults();
        new FaultInjector(primary.getCluster()).runEpisode(Duration.ofSeconds(5));
        faults.endFaults();
        waitUntil("both clusters", expectProgress());
        moveSubscriber();
    }

    @Override
    public void checkHistory() {
        pools.ifPresent(PoolOperator::stopOperations);
        Optional<HistoryClient> snapshotReader =
                Optional.ofNullable(snapshotClient).map(this::createSnapshotReader);
        if (ending == Ending.SWITCHOVER) {
            moveSubscriber();
        }
        long timestamp =
                ending == Ending.SWITCHOVER ? switchOver(primaryTools, primary.getOracle(), standbyTools) : failOver();
        SuccessorClients successors = requireNonNull(clients);
        BankOracle oracle = successors.getOracle();
        Scenario.waitUntil(
                simulation,
                Invariant.RECORD_AGREEMENT,
                "equal logs",
                () -> oracle.agreesWith(primary.getOracle(), timestamp));
        oracle.detachSubmissions();
        if (ending == Ending.SYNCHRONOUS_FAILOVER) {
            moveSubscriber();
        }
        successors.checkPrimary();
        snapshotReader.ifPresent(reader -> {
            reader.start();
            Scenario.waitUntil(simulation, Invariant.AS_OF_WINDOW, "the successor's snapshots", reader.expectReads());
        });

        long checkedTimestamp = oracle.getCheckedTimestamp();
        waitUntil("the new primary's archive", () -> standbyTools.findArchivedTimestamp() > checkedTimestamp);
        if (ending == Ending.SWITCHOVER) {
            long endTimestamp = switchOver(standbyTools, oracle, primaryTools);
            new SuccessorClients(primary.getEngine(), oracle.forkAt(endTimestamp)).checkPrimary();
        }
        Invariant.ACKNOWLEDGED_IS_SAVED.check(
                ending != Ending.SYNCHRONOUS_FAILOVER
                        || primary.getOracle().getSeenTimestamp(Duration.ZERO) <= timestamp,
                "a client of the fenced primary saw a timestamp after %d",
                timestamp);
        List<ArchiveVerifier.RestorableRange> ranges = ArchiveVerifier.verifyArchive(standbyTools.openArchive());
        Invariant.ARCHIVED_IS_RESTORABLE.check(ranges.size() == 1, "the archive has ranges=%s", ranges);
    }

    /** A failover keeps only the snapshots of the newest base, whereas a demotion waits for a base by itself. */
    private HistoryClient createSnapshotReader(HistoryClient writer) {
        writer.stopChangingSnapshots();
        HistoryClient reader = writer.createSuccessor(requireNonNull(clients).getOracle(), standby::pickGateway);
        if (ending != Ending.SWITCHOVER) {
            long timestamp = simulation.getWallMillis() + 2_000;
            waitUntil(
                    "a new base",
                    () -> primaryTools.openArchive().findBase(Long.MAX_VALUE).timestamp() > timestamp);
        }
        return reader;
    }

    /** Returns the last timestamp of the old primary. */
    private long switchOver(BackupTools source, BankOracle sourceOracle, BackupTools target) {
        long endTimestamp = source.runCommand((cluster, archive) -> new Switchover(cluster, archive).demotePrimary());
        waitUntil("the oracle", () -> sourceOracle.getCheckedTimestamp() >= endTimestamp);
        simulation.runFor(Duration.ofSeconds(1));
        Invariant.ACKNOWLEDGED_IS_SAVED.check(
                sourceOracle.getSeenTimestamp(Duration.ZERO) <= endTimestamp,
                "a client of the demoted primary saw a timestamp after %d",
                endTimestamp);
        sourceOracle.closeLog();
        long timestamp = promoteCluster(target, null);
        Invariant.ACKNOWLEDGED_IS_SAVED.check(
                timestamp == endTimestamp, "timestamp=%d was promoted instead of %d", timestamp, endTimestamp);
        return timestamp;
    }

    /** The partition heals at a random moment, so the primary may race with the fence. */
    private long failOver() {
        store.setUnreachableFrom(address -> !address.host().startsWith(STANDBY_PREFIX));
        simulation.runFor(Duration.ofSeconds(2));
        simulation.schedule(
                Duration.ofMillis(simulation.getRandom().nextInt(2_000)), () -> store.setUnreachableFrom(_ -> false));
        simulation.runFor(Duration.ofSeconds(1));
        return promoteCluster(standbyTools, ending == Ending.FAILOVER ? primaryTools.findArchivedTimestamp() : null);
    }

    private static long promoteCluster(BackupTools tools, @Nullable Long discardAfterTimestamp) {
        return tools.runCommand((cluster, archive) -> new Switchover(cluster, archive)
                .promoteStandby(discardAfterTimestamp, false, UnaryOperator.identity()));
    }

    /** The cursor is ahead of the standby, which must not take it for a foreign one. */
    private void moveSubscriber() {
        subscriber.savePosition().ifPresent(requireNonNull(clients)::startSubscriber);
    }

    private void startAgents(BackupTools tools) {
        agents.addAll(tools.startAgents(Duration.ofSeconds(40), Duration.ofSeconds(5)));
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        Scenario.waitUntil(simulation, Invariant.RECOVERY, description, condition);
    }
}
