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
import java.util.function.LongSupplier;
import java.util.stream.Stream;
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
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ofMillis(1500), Duration.ofSeconds(20));
            assertThat(sampleMaximum(() -> Math.max(gateway.getStallMillis(), gateway.getOutageMillis()), 10))
                    .isLessThan(5000);
        }
    }

    @Test
    void reportsNoOutageWhenTheGatewaysMessagesBecomeSlow() {
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ofSeconds(2), Duration.ZERO);
            assertThat(sampleMaximum(gateway::getOutageMillis, 10)).isLessThanOrEqualTo(5000);
        }
    }

    /** A publication takes three delayed messages of 2 s. */
    @Test
    void keepsPublishingWhenTheGatewaysMessagesBecomeSlow() {
        try (SimulatedCluster _ = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ofSeconds(2), Duration.ZERO);
            long maxStallMillis = sampleMaximum(gateway::getStallMillis, 30);
            assertThat(maxStallMillis).isLessThan(7000);
        }
    }

    @Test
    @KnownBug(id = "H66", failure = "the longest time since a publication")
    void publishesWithin5SecondsWhenTheGatewaysMessagesBecomeSlow() {
        try (SimulatedCluster _ = engine.getCluster()) {
            assertPublishesWithin5Seconds(startDelayedGateway(Duration.ofSeconds(2), Duration.ZERO), 10);
        }
    }

    @Test
    @KnownBug(id = "H66", failure = "the longest time since a publication")
    void publishesWithin5SecondsWhenTheSequencersDisksBecomeSlow() {
        try (SimulatedCluster cluster = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ZERO, Duration.ZERO);
            cluster.getNodes(NodeRole.SEQUENCER).forEach(node -> node.getDisk().setLatency(Duration.ofMillis(1300)));
            assertPublishesWithin5Seconds(gateway, 60);
        }
    }

    /** A Java client moves to another gateway once the reported outage exceeds 1 s. */
    @Test
    void reportsNoOutageWhenTheSequencersDisksBecomeSlow() {
        try (SimulatedCluster cluster = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ZERO, Duration.ZERO);
            cluster.getNodes(NodeRole.SEQUENCER).forEach(node -> node.getDisk().setLatency(Duration.ofMillis(650)));
            assertThat(sampleMaximum(gateway::getOutageMillis, 60)).isLessThanOrEqualTo(1000);
        }
    }

    @Test
    void reportsAStallOfAllWorkersOnlyAfterAGracePeriod() {
        try (SimulatedCluster cluster = engine.getCluster()) {
            Gateway gateway = startDelayedGateway(Duration.ZERO, Duration.ZERO);
            cluster.getNodes(NodeRole.WORKER).forEach(SimulatedNode::pause);
            assertThat(sampleMaximum(gateway::getOutageMillis, 24)).isLessThanOrEqualTo(1000);
            assertThat(sampleMaximum(gateway::getOutageMillis, 7)).isGreaterThan(5000);
        }
    }

    @Test
    void reportsAnOutageWhileOnlyOtherGatewaysPublish() {
        try (SimulatedCluster _ = engine.getCluster()) {
            startDelayedGateway(Duration.ZERO, Duration.ofSeconds(1));
            simulation
                    .getNetwork()
                    .partition(listAddresses(NodeRole.GATEWAY).subList(0, 1), listAddresses(NodeRole.WORKER));
            simulation.runFor(Duration.ofMillis(1300));
            assertThat(Stream.generate(engine::pickGateway).distinct().limit(2))
                    .map(gateway -> gateway.getOutageMillis() > 1000)
                    .containsExactlyInAnyOrder(true, false);
        }
    }

    private void assertPublishesWithin5Seconds(Gateway gateway, int durationSeconds) {
        assertThat(sampleMaximum(gateway::getStallMillis, durationSeconds))
                .as("the longest time since a publication")
                .isLessThan(5000);
    }

    private long sampleMaximum(LongSupplier value, int durationSeconds) {
        long maximum = 0;
        for (int sampleIndex = 0; sampleIndex < 10 * durationSeconds; sampleIndex++) {
            simulation.runFor(Duration.ofMillis(100));
            maximum = Math.max(maximum, value.getAsLong());
        }
        return maximum;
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
