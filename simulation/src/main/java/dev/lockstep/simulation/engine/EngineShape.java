package dev.lockstep.simulation.engine;

import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.worker.StorageOptions;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The size and the settings of a simulated cluster with all roles.
 *
 * @param bufferBytes the workers' exchange and history buffers; small ones force restores and history uploads
 * @param resizing how an operator adds and drains nodes during the run
 */
public record EngineShape(
        SimulatedCluster.Settings settings,
        CoordinatorConfiguration coordinator,
        int workerCount,
        int threadCount,
        int gatewayCount,
        long bufferBytes,
        Resizing resizing,
        StorageOptions storage) {
    /** When nodes are added and drained. */
    public enum Resizing {
        NONE,
        AT_RANDOM_MOMENTS,
        SWITCHING_LAYOUTS_AT_FIRST_FAULTS
    }

    /** Creates a shape with the default storage options, under which no state of a simulation is large enough to be offloaded. */
    public EngineShape(
            SimulatedCluster.Settings settings,
            CoordinatorConfiguration coordinator,
            int workerCount,
            int threadCount,
            int gatewayCount,
            long bufferBytes,
            Resizing resizing) {
        this(
                settings,
                coordinator,
                workerCount,
                threadCount,
                gatewayCount,
                bufferBytes,
                resizing,
                StorageOptions.DEFAULT);
    }

    public EngineShape withResizing(Resizing newResizing) {
        return new EngineShape(
                settings, coordinator, workerCount, threadCount, gatewayCount, bufferBytes, newResizing, storage);
    }

    public EngineShape withStorage(StorageOptions newStorage) {
        return new EngineShape(
                settings, coordinator, workerCount, threadCount, gatewayCount, bufferBytes, resizing, newStorage);
    }

    /** Returns a cluster of up to 3 groups, or rarely of 10 to 18, because that costs several times as much. */
    public static EngineShape createRandom(RandomGenerator random) {
        return random.nextInt(30) == 0
                ? createLarge(random, 10, 18)
                : createRandom(random, random.nextInt(1, 4), random.nextInt(8) == 0 ? 1 : 2);
    }

    public static EngineShape createSingleGroup(RandomGenerator random) {
        return createSingleGroup(random, 1);
    }

    public static EngineShape createSingleGroup(RandomGenerator random, int replicaCount) {
        return createRandom(random, 1, replicaCount).withResizing(Resizing.NONE);
    }

    /** Returns a cluster of one group whose uncommitted input expires within seconds. */
    public static EngineShape createWithShortRetention(RandomGenerator random) {
        return createRandom(random, 1, 2, Duration.ofSeconds(random.nextInt(4, 10)));
    }

    /** Returns a cluster that exchanges in several hops, and relays through trees. */
    public static EngineShape createMultiHop(RandomGenerator random) {
        return createLarge(random, 14, 18);
    }

    /** Returns a cluster of one of the largest sizes that exchange directly. */
    public static EngineShape createLargeSingleHop(RandomGenerator random) {
        return createLarge(random, 10, 13);
    }

    private static EngineShape createLarge(RandomGenerator random, int minGroupCount, int maxGroupCount) {
        return createRandom(random, random.nextInt(minGroupCount, maxGroupCount + 1), random.nextInt(1, 3));
    }

    private static EngineShape createRandom(RandomGenerator random, int groupCount, int replicaCount) {
        return createRandom(random, groupCount, replicaCount, Duration.ofSeconds(15));
    }

    private static EngineShape createRandom(
            RandomGenerator random, int groupCount, int replicaCount, Duration retention) {
        int workerCount = groupCount * replicaCount + random.nextInt(replicaCount);
        return new EngineShape(
                new SimulatedCluster.Settings(
                        random.nextInt(4) == 0 ? 5 : 3,
                        random.nextInt(3, 5),
                        Duration.ofMillis(random.nextInt(20, 100)),
                        retention,
                        random.nextInt(50, 300)),
                new CoordinatorConfiguration(
                        replicaCount,
                        0,
                        Duration.ofMillis(random.nextInt(500, 5_000)),
                        Duration.ofSeconds(1),
                        Duration.ofMillis(random.nextInt(2_000, 6_000)),
                        Duration.ofSeconds(5)),
                workerCount,
                random.nextInt(4) == 0 ? 2 : 1,
                2,
                random.nextBoolean() ? 64 << 20 : 1 << random.nextInt(14, 19),
                random.nextInt(4) == 0 ? Resizing.AT_RANDOM_MOMENTS : Resizing.NONE,
                StorageOptions.DEFAULT);
    }
}
