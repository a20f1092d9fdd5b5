package dev.lockstep.simulation;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.simulation.fault.ArchiveFaults;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The engine's invariants while keyless tables and join state of any size are read from runs. */
class OffloadingSimulationTest {
    private static final long LARGE_BYTES = 1L << 40;

    @Test
    void keepsInvariantsWithCachesOfAnySize() {
        Seeds.assertSeedsPass(
                3, simulation -> createWorkload(simulation, EngineShape.createRandom(simulation.getRandom())));
    }

    /** The exchange never spools, so the workers' disks hold only their caches, and can fail while the workers run. */
    @Test
    void keepsInvariantsThroughARescalingWithOldEmptyCorruptAndFullCaches() {
        Seeds.assertSeedsPass(3, simulation -> {
            EngineShape shape = EngineShape.createRandom(simulation.getRandom());
            Workload workload = createWorkload(
                    simulation,
                    new EngineShape(
                            shape.settings(),
                            shape.coordinator(),
                            shape.workerCount(),
                            shape.threadCount(),
                            shape.gatewayCount(),
                            LARGE_BYTES,
                            EngineShape.Resizing.SWITCHING_LAYOUTS_AT_FIRST_FAULTS));
            scheduleCacheFault(simulation, workload.getCluster(), new ArrayList<>());
            return workload;
        });
    }

    @Test
    void keepsInvariantsWhileRunsAndHistoryMoveToUnreliableColdStorage() {
        Seeds.assertSeedsPass(3, simulation -> {
            Workload workload = createWorkload(simulation, EngineShape.createRandom(simulation.getRandom()));
            SimulatedArchiveStore store = new SimulatedArchiveStore(simulation);
            workload.getCluster().enableColdStorage(store, Duration.ofSeconds(1));
            return new ColdStorageWorkload(workload, store, new ArchiveFaults(simulation, store, List.of()));
        });
    }

    private static Workload createWorkload(Simulation simulation, EngineShape shape) {
        return new EngineWorkload(simulation, EnvironmentDecorator.NONE, enableOffloading(simulation, shape));
    }

    static EngineShape enableOffloading(Simulation simulation, EngineShape shape) {
        RandomGenerator random = simulation.getRandom();
        long minLargeBytes = 1L << random.nextInt(12);
        StorageOptions storage = new StorageOptions(
                minLargeBytes, random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(20_000), minLargeBytes);
        simulation.allowBlockingTasks();
        return shape.withStorage(storage);
    }

    /** A snapshot of one worker's disk may replace that of another. */
    private static void scheduleCacheFault(
            Simulation simulation, SimulatedCluster cluster, List<SimulatedDisk.Snapshot> snapshots) {
        RandomGenerator random = simulation.getRandom();
        simulation.schedule(Duration.ofMillis(random.nextInt(1_000)), () -> {
            List<SimulatedNode> workers = cluster.getNodes(NodeRole.WORKER);
            SimulatedDisk disk = workers.get(random.nextInt(workers.size())).getDisk();
            disk.setCapacityBytes(LARGE_BYTES);
            switch (snapshots.isEmpty() ? 0 : random.nextInt(8)) {
                case 0 -> snapshots.add(disk.takeSnapshot());
                case 1 -> disk.rollBack(snapshots.remove(random.nextInt(snapshots.size())));
                case 2 -> disk.wipe();
                case 3 -> disk.setCapacityBytes(disk.getUsedBytes());
                default -> IntStream.range(0, 10).forEach(_ -> disk.corruptRandomFile());
            }
            scheduleCacheFault(simulation, cluster, snapshots);
        });
    }
}
