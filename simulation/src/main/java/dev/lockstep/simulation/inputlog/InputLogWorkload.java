package dev.lockstep.simulation.inputlog;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Exercises the sequencers and log nodes alone, with stand-ins for the workers and gateways. A seed costs a fraction of
 * one with the whole cluster, and covers more snapshots and more garbage collection.
 */
public final class InputLogWorkload implements Workload {
    private final Simulation simulation;
    private final InputLogOracle oracle;
    private final SimulatedCluster cluster;
    private final Map<Address, LogProducer> producers = new HashMap<>();

    public InputLogWorkload(Simulation simulation, EnvironmentDecorator decorator) {
        RandomGenerator random = simulation.getRandom();
        this.simulation = simulation;
        this.oracle = new InputLogOracle(simulation);
        SimulatedCluster.Settings settings = new SimulatedCluster.Settings(
                random.nextInt(3) == 0 ? 5 : 3,
                random.nextInt(3, 6),
                Duration.ofMillis(random.nextInt(5, 40)),
                Duration.ofSeconds(random.nextInt(3, 8)),
                random.nextInt(20, 300));
        this.cluster = new SimulatedCluster(
                simulation,
                settings,
                decorator,
                (process, sequencer) -> LogCheckpointer.start(process, sequencer, oracle, this::isGarbage));
        cluster.addNodes(NodeRole.WORKER, 2, process -> new LogConsumer(process, oracle));
        cluster.addNodes(
                NodeRole.GATEWAY,
                2,
                process -> producers.put(process.messenger().getLocalAddress(), new LogProducer(process, oracle)));
    }

    @Override
    public SimulatedCluster getCluster() {
        return cluster;
    }

    @Override
    public BooleanSupplier expectProgress() {
        long startTimestamp = oracle.getNewestTimestamp();
        return () -> oracle.getConsumedTimestamp() > startTimestamp
                && getProducers().allMatch(producer -> producer.getAcknowledgedTimestamp() > startTimestamp);
    }

    @Override
    public void checkHistory() {
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the last operations",
                () -> getProducers().allMatch(LogProducer::stopOperations));
        long lastTimestamp = oracle.getNewestTimestamp();
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "the last input", () -> oracle.getConsumedTimestamp() >= lastTimestamp);
        oracle.checkChain();
        List<BlobId> writtenBlobs = List.copyOf(oracle.getWrittenBlobs());
        Scenario.waitUntil(
                simulation,
                Invariant.REPAIR,
                "3 copies of each pinned blob",
                () -> getPinnedBlobs().stream().allMatch(blob -> countCopies(blob) == 3));
        Scenario.waitUntil(simulation, Invariant.BOUNDED_STORAGE, "the deletion of the other blobs", () -> {
            List<BlobId> pinnedBlobs = getPinnedBlobs();
            return writtenBlobs.stream().allMatch(blob -> pinnedBlobs.contains(blob) || countCopies(blob) == 0);
        });
    }

    private Stream<LogProducer> getProducers() {
        return cluster.getNodes(NodeRole.GATEWAY).stream()
                .map(node -> requireNonNull(producers.get(node.getAddress())));
    }

    private List<BlobId> getPinnedBlobs() {
        return LogCheckpointer.State.decode(cluster.getSequencers().getFirst().getWorkerState(Pools.DEFAULT))
                .listBlobs();
    }

    private boolean isGarbage(BlobId blob) {
        return cluster.getLogNodes().stream().anyMatch(node -> node.isGarbage(blob));
    }

    private long countCopies(BlobId blob) {
        return cluster.getLogNodes().stream()
                .filter(node -> node.containsBlob(blob))
                .count();
    }
}
