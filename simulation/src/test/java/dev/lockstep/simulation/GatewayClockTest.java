package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatewayClockTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OUTAGE = Duration.ofHours(2);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, EnvironmentDecorator.NONE, EngineShape.createWithShortRetention(simulation.getRandom()));

    /** Only the sequencers' clocks show the outage, so the gateways' clocks are behind by its length. */
    @Test
    void refusesBoundedReadsWhileTimestampsCatchUpWithTheSequencersClocks() {
        try (SimulatedCluster cluster = engine.getCluster()) {
            simulation.runFor(Duration.ofSeconds(1));
            simulation.runUntil(() -> engine.pickGateway().isServing(), TIMEOUT);
            long stopTimestamp = engine.getPublishedTimestamps().max().orElseThrow();
            cluster.getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::kill);
            simulation.runFor(Duration.ofSeconds(2));
            for (SimulatedNode sequencer : cluster.getNodes(NodeRole.SEQUENCER)) {
                sequencer.jumpClock(OUTAGE);
                sequencer.start();
            }

            CompletableFuture<Snapshot> read = CompletableFuture.failedFuture(new IllegalStateException());
            for (int attemptIndex = 0; read.state() != CompletableFuture.State.SUCCESS; attemptIndex++) {
                assertThat(attemptIndex).isLessThan(5_000);
                read = engine.pickGateway().acquireSnapshot(new ReadOptions(null, 1_000L, 0));
                simulation.runFor(Duration.ofMillis(20));
            }

            assertThat(read.join().timestamp()).isGreaterThan(stopTimestamp + OUTAGE.toMillis());
        }
    }
}
