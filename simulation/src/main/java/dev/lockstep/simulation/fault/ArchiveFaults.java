package dev.lockstep.simulation.fault;

import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Kills and pauses an archive's agents, and makes its store slow, unreliable or unreachable. */
public final class ArchiveFaults {
    private final Simulation simulation;
    private final SimulatedArchiveStore store;
    private final List<SimulatedNode> agents;
    private boolean hasEnded;

    public ArchiveFaults(Simulation simulation, SimulatedArchiveStore store, List<SimulatedNode> agents) {
        this.simulation = simulation;
        this.store = store;
        this.agents = agents;
    }

    /** Continues at random intervals until {@link #endFaults}. */
    public void injectFaults() {
        if (hasEnded) {
            return;
        }
        RandomGenerator random = simulation.getRandom();
        for (SimulatedNode agent : agents) {
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> recoverAgent(agent);
                case 3 -> agent.pause();
                case 4 -> agent.kill();
                default -> {}
            }
        }
        store.setFailureProbability(List.of(0.0, 0.0, 0.05, 1.0).get(random.nextInt(4)));
        simulation.schedule(Duration.ofMillis(random.nextInt(2_000)), this::injectFaults);
    }

    public void endFaults() {
        hasEnded = true;
        store.setFailureProbability(0);
        agents.forEach(ArchiveFaults::recoverAgent);
    }

    private static void recoverAgent(SimulatedNode agent) {
        agent.resume();
        if (!agent.isRunning()) {
            agent.start();
        }
    }
}
