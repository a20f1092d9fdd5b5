package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Pools;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads of a block whose timestamp becomes older than the undo logs. */
class HeldTimestampTest {
    private static final Map<List<Long>, Long> FIRST_TOTAL = Map.of(List.of(300L), 1L);

    private final ScriptedEngine cluster = new ScriptedEngine(1);
    private CoordinatorClient coordinator;
    private long timestamp;

    @BeforeEach
    void createView() {
        cluster.simulation.addNode(new Address("operator", 1), environment -> {
            Messenger messenger = new Messenger(environment);
            coordinator = new CoordinatorClient(
                    messenger,
                    new SequencerClient(messenger, cluster.engine.getCluster().getSequencerAddresses()));
        });
        cluster.runStatement("CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(10,0))");
        cluster.writeRow("accounts", 1, 300);
        cluster.runStatement("CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS amount FROM accounts");
        timestamp = cluster.gateway.getPublishedTimestamp();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void refusesRewindAcrossReplacementsThatRestoreTheScale() {
        cluster.runSeconds(80);
        Snapshot snapshot = acquireSnapshot();
        assertThat(cluster.readRows(snapshot, "total")).isEqualTo(FIRST_TOTAL);
        replaceViewTwice();
        assertThatThrownBy(() -> cluster.readRows(snapshot, "total")).hasMessageContaining("got other columns");
    }

    @Test
    void readsHeldRowsAcrossReplacementWithAnotherScale() {
        Snapshot snapshot = acquireSnapshot();
        cluster.gateway.holdSnapshot(snapshot);
        cluster.replaceView("total", "SELECT sum(balance - 0.5) AS amount FROM accounts");
        assertThat(cluster.readRows(snapshot, "total")).isEqualTo(FIRST_TOTAL);
        replaceViewTwice();
        cluster.runSeconds(80);
        assertThat(cluster.readRows(snapshot, "total")).isEqualTo(FIRST_TOTAL);
    }

    /** The delays place the block at different distances from the next regular renewal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6})
    void holdsTimestampThatIsAboutToLeaveTheUndoLogs(int delaySeconds) {
        cluster.runSeconds(delaySeconds);
        timestamp = cluster.gateway.getPublishedTimestamp();
        cluster.writeRow("accounts", 1, 400);
        cluster.runSeconds(59);
        Snapshot snapshot = acquireSnapshot();
        cluster.gateway.holdSnapshot(snapshot);
        cluster.runSeconds(30);
        assertThat(cluster.readRows(snapshot, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
    }

    @Test
    void holdsTimestampWhileWorkersAreAdded() {
        Snapshot snapshot = acquireSnapshot();
        cluster.gateway.holdSnapshot(snapshot);
        cluster.writeRow("accounts", 1, 400);
        cluster.runSeconds(80);
        cluster.engine.getCluster().addNode(NodeRole.WORKER, Pools.DEFAULT);
        cluster.runSeconds(60);
        assertThat(cluster.readRows(snapshot, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
    }

    /** The first block has no lease yet when the new layout has caught up. The second becomes older than the undo logs while that waits. */
    @Test
    void addsWorkersOnceTheBlocksBeforeTheirCheckpointHaveEnded() {
        Runnable firstRelease = cluster.gateway.holdSnapshot(acquireSnapshot());
        while (getStatus().checkpointTimestamp() <= timestamp) {
            cluster.runSeconds(1);
        }
        cluster.engine.getCluster().addNode(NodeRole.WORKER, Pools.DEFAULT);
        cluster.runSeconds(10);
        timestamp = cluster.gateway.getPublishedTimestamp();
        Snapshot second = acquireSnapshot();
        cluster.gateway.holdSnapshot(second);
        cluster.writeRow("accounts", 1, 400);
        cluster.runSeconds(330);
        assertThat(getStatus().groupCount()).isEqualTo(1);
        assertThat(getStatus().isRescalingHeld()).isTrue();

        firstRelease.run();
        cluster.runSeconds(2);

        assertThat(getStatus().groupCount()).isEqualTo(2);
        cluster.runSeconds(80);
        assertThat(cluster.readRows(second, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
        assertThat(cluster.readRows(second, "total")).isEqualTo(FIRST_TOTAL);
    }

    @Test
    void drainsAllWorkersOntoSuccessorsOnceTheEarlierBlocksHaveEnded() {
        Runnable firstRelease = cluster.gateway.holdSnapshot(acquireSnapshot());
        Snapshot first = acquireSnapshot();
        cluster.writeRow("accounts", 1, 400);
        cluster.runSeconds(15);
        List<SimulatedNode> workers = List.copyOf(cluster.engine.getCluster().getNodes(NodeRole.WORKER));
        workers.forEach(worker -> cluster.waitFor(coordinator.setDraining(worker.getAddress(), true)));
        workers.forEach(_ -> cluster.engine.getCluster().addNode(NodeRole.WORKER, Pools.DEFAULT));
        cluster.runSeconds(10);
        timestamp = cluster.gateway.getPublishedTimestamp();
        Snapshot second = acquireSnapshot();
        cluster.gateway.holdSnapshot(second);
        cluster.writeRow("accounts", 1, 500);
        workers.forEach(SimulatedNode::pause);
        cluster.runSeconds(2);
        workers.forEach(SimulatedNode::resume);
        cluster.runSeconds(80);
        assertThat(cluster.readRows(first, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
        assertThat(getStatus().isRescalingHeld()).isTrue();

        firstRelease.run();
        cluster.runSeconds(2);

        assertThat(workers)
                .map(worker -> getStatus().findWorker(worker.getAddress()).state())
                .containsOnly(WorkerClusterStatus.State.DRAINED);
        assertThat(getStatus().isRescalingHeld()).isFalse();
        assertThat(cluster.readRows(second, "accounts")).isEqualTo(Map.of(List.of(1L, 400L), 1L));
    }

    /** The gateway is paused, so that a new leader hears from the workers first. */
    @ParameterizedTest
    @CsvSource({"false, 15", "true, 1"})
    void holdsTimestampWhileAGrowthWaitsThroughAFault(boolean restartsLeader, int pauseSeconds) {
        Snapshot snapshot = acquireSnapshot();
        cluster.gateway.holdSnapshot(snapshot);
        cluster.writeRow("accounts", 1, 400);
        cluster.runSeconds(15);
        cluster.engine.getCluster().addNode(NodeRole.WORKER, Pools.DEFAULT);
        cluster.runSeconds(10);
        assertThat(getStatus().isRescalingHeld()).isTrue();

        List<SimulatedNode> gateways = cluster.engine.getCluster().getNodes(NodeRole.GATEWAY);
        gateways.forEach(SimulatedNode::pause);
        if (restartsLeader) {
            cluster.engine.getCluster().getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::kill);
            cluster.engine.getCluster().getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::start);
            getStatus();
        }
        cluster.runSeconds(pauseSeconds);
        gateways.forEach(SimulatedNode::resume);
        cluster.runSeconds(10);

        assertThat(getStatus().isRescalingHeld()).isTrue();
        assertThat(cluster.readRows(snapshot, "accounts")).isEqualTo(Map.of(List.of(1L, 300L), 1L));
    }

    @Test
    @KnownBug(id = "R422", failure = "has no contents at timestamp")
    void readsViewWithinItsRetentionAfterAColumnWasAppended() {
        cluster.replaceView("total", "SELECT sum(balance) AS amount, count(*) FROM accounts");
        cluster.runSeconds(80);
        assertThat(cluster.readRows(acquireSnapshot(), "total")).isEqualTo(FIRST_TOTAL);
    }

    private void replaceViewTwice() {
        cluster.replaceView("total", "SELECT sum(balance - 1.00) AS amount FROM accounts");
        cluster.replaceView("total", "SELECT sum(balance - 70) AS amount FROM accounts");
    }

    private WorkerClusterStatus getStatus() {
        return cluster.waitFor(coordinator.getClusterStatus());
    }

    private Snapshot acquireSnapshot() {
        return cluster.waitFor(cluster.gateway.acquireSnapshot(new ReadOptions(timestamp, null, 0)));
    }
}
