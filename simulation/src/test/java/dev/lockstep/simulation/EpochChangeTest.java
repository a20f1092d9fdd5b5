package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Cursor;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sequencers restart together, and so begin an epoch, while the gateways and workers keep running. */
class EpochChangeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int RESTART_COUNT = 12;

    @Test
    void publishesNoTimestampBeforeItKnowsItsEpoch() {
        Simulation simulation = new Simulation(1);
        EngineCluster engine = new EngineCluster(
                simulation, EnvironmentDecorator.NONE, EngineShape.createSingleGroup(simulation.getRandom()));
        try (SimulatedCluster cluster = engine.getCluster()) {
            simulation.runFor(Duration.ofSeconds(1));
            Gateway gateway = engine.pickGateway();
            simulation.runUntil(gateway::isServing, TIMEOUT);
            List<Cursor> cursors = new ArrayList<>();
            gateway.addPublicationListener(timestamp -> cursors.add(gateway.createCursor(timestamp)));

            for (int restartIndex = 0; restartIndex < RESTART_COUNT; restartIndex++) {
                cluster.getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::kill);
                simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2_000)));
                cluster.getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::start);
                simulation.runFor(Duration.ofSeconds(5));
            }

            assertThat(cursors).allMatch(gateway.getHistory()::containsCursor);
            assertThat(cursors.stream().map(Cursor::lineageId).distinct()).hasSizeGreaterThanOrEqualTo(RESTART_COUNT);
        }
    }
}
