package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway that is cut off from the sequencers stops authorizing reads, and says so to its clients. */
class GatewayPartitionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final ReadOptions BOUNDED =
            new ReadOptions(null, Duration.ofHours(1).toMillis(), 0);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, EnvironmentDecorator.NONE, EngineShape.createWithShortRetention(simulation.getRandom()));

    private List<Address> listAddresses(NodeRole role) {
        return engine.getCluster().getNodes(role).stream()
                .map(SimulatedNode::getAddress)
                .toList();
    }

    @Test
    void servesNoReadUnderAnOldCatalog() {
        try (SimulatedCluster _ = engine.getCluster()) {
            simulation.runFor(Duration.ofSeconds(1));
            Gateway gateway = engine.pickGateway();
            simulation.runUntil(gateway::isServing, TIMEOUT);
            long timestamp = simulation
                    .runUntilComplete(gateway.acquireSnapshot(BOUNDED), TIMEOUT)
                    .timestamp();

            simulation.getNetwork().partition(listAddresses(NodeRole.GATEWAY), listAddresses(NodeRole.SEQUENCER));
            simulation.runFor(Duration.ofSeconds(6));
            CompletableFuture<Snapshot> bounded = gateway.acquireSnapshot(BOUNDED);
            CompletableFuture<Snapshot> earlier = gateway.acquireSnapshot(new ReadOptions(timestamp, null, 0));
            CompletableFuture<Void> cursor = gateway.awaitRecentCatalog();
            simulation.runFor(Duration.ofSeconds(1));

            assertThat(bounded).isCompletedExceptionally();
            assertThat(earlier).isNotDone();
            assertThat(cursor).isNotDone();
            assertThat(gateway.getOutageMillis()).isGreaterThanOrEqualTo(7000);
            assertThat(gateway.getSequencerOutageMillis()).isGreaterThan(5000);
            simulation.getNetwork().heal();
            simulation.runUntilComplete(cursor, TIMEOUT);
            simulation.runUntilComplete(gateway.acquireSnapshot(BOUNDED), TIMEOUT);
        }
    }

    @Test
    void authorizesAReadAlthoughEachConfirmationIsSlowerThanTheCatalogsMaxAge() {
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ofSeconds(3), Duration.ofSeconds(20));

            CompletableFuture<Void> confirmation = gateway.awaitRecentCatalog();
            assertThat(confirmation).isNotDone();
            simulation.runFor(Duration.ofSeconds(30));

            assertThat(confirmation).isCompleted();
        }
    }

    @Test
    void authorizesNoWaitingReadByAQuorumReadThatBeganBeforeIt() {
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ofSeconds(2), Duration.ofSeconds(20));
            simulation.runUntil(() -> !gateway.awaitRecentCatalog().isDone(), TIMEOUT);

            CompletableFuture<Void> confirmation = gateway.awaitRecentCatalog();
            simulation.runFor(Duration.ofMillis(3900));

            assertThat(confirmation)
                    .as("a confirmation within the round trip of 4 s")
                    .isNotDone();
            simulation.runUntilComplete(confirmation, TIMEOUT);
        }
    }

    /** HTTP and Java feeds are closed once the reported outage exceeds 5 s. */
    @Test
    void reportsNoOutageWhileSlowQuorumReadsSucceed() {
        assertNoOutage(Duration.ofMillis(1500), Duration.ofSeconds(20));
    }

    @Test
    @KnownBug(id = "H66", failure = "the time since a publication")
    void reportsNoOutageWhenTheSequencersBecomeSlow() {
        assertNoOutage(Duration.ofSeconds(2), Duration.ZERO);
    }

    private void assertNoOutage(Duration extraDelay, Duration warmUpDuration) {
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(extraDelay, warmUpDuration);

            long maxOutageMillis = 0;
            for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
                simulation.runFor(Duration.ofMillis(100));
                assertThat(gateway.getStallMillis())
                        .as("the time since a publication")
                        .isLessThan(5000);
                maxOutageMillis = Math.max(maxOutageMillis, gateway.getOutageMillis());
            }

            assertThat(maxOutageMillis).as("the longest reported outage").isLessThanOrEqualTo(5000);
        }
    }

    private Gateway startDelayedGateway(Duration extraDelay, Duration warmUpDuration) {
        simulation.runFor(Duration.ofSeconds(1));
        Gateway gateway = engine.pickGateway();
        simulation.runUntil(gateway::isServing, TIMEOUT);
        listAddresses(NodeRole.GATEWAY)
                .forEach(address -> simulation.getNetwork().setExtraDelay(address, extraDelay));
        simulation.runFor(warmUpDuration);
        return gateway;
    }
}
