package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A block's timestamp precedes the checkpoint that one of two replicas has restored. */
class RestartedReplicaReadTest {
    @Test
    void awaitsThePausedPeerThatHoldsTheTimestamp() {
        try (ScriptedEngine cluster =
                new ScriptedEngine(new Simulation(1), Duration.ofMinutes(10), StorageOptions.DEFAULT, 2)) {
            cluster.runStatement("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)");
            cluster.writeRow("accounts", 1, 300);
            Snapshot snapshot = cluster.waitFor(cluster.gateway.fetchStrictSnapshot());
            cluster.gateway.holdSnapshot(snapshot);
            cluster.writeRow("accounts", 1, 400);
            cluster.runSeconds(15);
            List<SimulatedNode> workers = cluster.engine.getCluster().getNodes(NodeRole.WORKER);
            workers.getFirst().kill();
            workers.getFirst().start();
            cluster.runSeconds(10);

            workers.getLast().pause();
            cluster.simulation.addNode(
                    new Address("timer", 1),
                    environment ->
                            environment.getScheduler().schedule(Duration.ofSeconds(8), workers.getLast()::resume));

            assertThat(cluster.readRows(snapshot, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
        }
    }

    @Test
    @KnownBug(id = "R1600", failure = "the failure of the read after the peer's kill")
    void keepsTheTimestampOnAReplicaThatWasCutOffFromTheLog() {
        try (ScriptedEngine cluster =
                new ScriptedEngine(new Simulation(1), Duration.ofMinutes(10), StorageOptions.DEFAULT, 2)) {
            cluster.runStatement("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)");
            cluster.writeRow("accounts", 1, 300);
            Snapshot snapshot = cluster.waitFor(cluster.gateway.fetchStrictSnapshot());
            cluster.gateway.holdSnapshot(snapshot);
            List<SimulatedNode> workers = cluster.engine.getCluster().getNodes(NodeRole.WORKER);
            List<Address> logNodes = cluster.engine.getCluster().getNodes(NodeRole.LOG).stream()
                    .map(SimulatedNode::getAddress)
                    .toList();
            cluster.simulation.getNetwork().partition(List.of(workers.getFirst().getAddress()), logNodes);
            for (int second = 0; second < 20; second++) {
                cluster.writeRow("accounts", 1, second);
                cluster.runSeconds(1);
            }
            cluster.simulation.getNetwork().heal();
            cluster.runSeconds(15);
            assertThat(cluster.readRows(snapshot, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));

            workers.getLast().kill();

            Throwable failure = catchThrowable(() -> cluster.readRows(snapshot, "accounts"));
            if (failure != null) {
                assertThat(failure).hasMessageContaining("older than the oldest readable timestamp");
            }
            assertThat(failure)
                    .as("the failure of the read after the peer's kill")
                    .isNull();
        }
    }
}
