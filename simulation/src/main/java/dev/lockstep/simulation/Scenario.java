package dev.lockstep.simulation;

import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.fault.FaultInjector;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** One seeded run: a healthy start, episodes of faults that each end in a checked recovery, and the final checks. */
public final class Scenario {
    private static final int EPISODE_COUNT = 2;
    private static final Duration EPISODE_DURATION = Duration.ofSeconds(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The time within which log nodes hear of a restart and start to repair. */
    private static final Duration REPAIR_START_DELAY = Duration.ofSeconds(5);

    private Scenario() {}

    /** Returns the simulated duration, which repeats exactly for a seed. A failure lists the seed and its faults. */
    public static Duration runSeed(long seed, Function<Simulation, Workload> workloadFactory) {
        Simulation simulation = new Simulation(seed);
        Workload workload = workloadFactory.apply(simulation);
        FaultInjector injector = new FaultInjector(workload.getCluster());
        try (SimulatedCluster cluster = workload.getCluster()) {
            waitUntil(simulation, Invariant.RECOVERY, "the first progress", workload.expectProgress());
            workload.prepareFaults();
            for (int episode = 0; episode < EPISODE_COUNT; episode++) {
                injector.runEpisode(EPISODE_DURATION);
                waitForRecovery(workload, cluster);
                waitForRepair(cluster);
            }
            workload.checkHistory();
        } catch (AssertionError | RuntimeException failure) {
            String faults = String.join("\n", injector.getHistory());
            throw new AssertionError(
                    "seed=%d failed at millis=%d: %s\n%s"
                            .formatted(seed, simulation.getNanos() / 1_000_000, failure, faults),
                    failure);
        }
        return Duration.ofNanos(simulation.getNanos());
    }

    /** Runs {@code simulation} until {@code condition} holds; {@code invariant} is violated if that takes too long. */
    public static void waitUntil(
            Simulation simulation, Invariant invariant, String description, BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanos() + RECOVERY_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            invariant.check(simulation.getNanos() < deadlineNanos, "timed out waiting for %s", description);
            simulation.runFor(POLL_INTERVAL);
        }
    }

    private static void waitForRecovery(Workload workload, SimulatedCluster cluster) {
        Simulation simulation = cluster.getSimulation();
        waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the sequencers to catch up",
                () -> cluster.findLeader().isPresent()
                        && cluster.getSequencers().stream().allMatch(SequencerNode::isCaughtUp));

        waitUntil(simulation, Invariant.RECOVERY, "the clients' progress", workload.expectProgress());
    }

    private static void waitForRepair(SimulatedCluster cluster) {
        cluster.getSimulation().runFor(REPAIR_START_DELAY);
        waitUntil(
                cluster.getSimulation(),
                Invariant.REPAIR,
                "the log nodes to verify their copies",
                () -> cluster.getLogNodes().stream().allMatch(node -> node.getUnverifiedCount() == 0));
    }
}
