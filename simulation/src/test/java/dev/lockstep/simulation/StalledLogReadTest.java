package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a cluster whose log has stopped, while another cluster's may have continued. */
class StalledLogReadTest extends ArchiveFixture {
    @Test
    void refusesStrictReadOfSynchronousPrimaryThatIssuesNoTimestamps() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        restartSequencer(true);
        SimulatedDisk disk = cluster.getNodes(NodeRole.SEQUENCER).getFirst().getDisk();
        Gateway gateway = workload.getEngine().pickGateway();
        simulation.runUntilComplete(gateway.acquireSnapshot(ReadOptions.STRICT), TIMEOUT);
        disk.setCapacityBytes(0);
        simulation.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(() -> simulation.runUntilComplete(gateway.acquireSnapshot(ReadOptions.STRICT), TIMEOUT))
                .hasMessageContaining("was not published");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesCatalogOfFencedSynchronousPrimary(boolean isDiskFull) {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        restartSequencer(true);
        Gateway gateway = workload.getEngine().pickGateway();
        SnapshotService snapshots = gateway.findSnapshotService().orElseThrow();
        BackupTools standby = startPausedStandby();
        if (isDiskFull) {
            cluster.getNodes(NodeRole.SEQUENCER).getFirst().getDisk().setCapacityBytes(0);
        } else {
            simulation.runUntilComplete(gateway.fetchCatalog(), Duration.ofSeconds(1));
        }

        promoteStandby(standby, null);

        for (CompletableFuture<?> read : List.of(
                gateway.fetchCatalog(),
                gateway.fetchConfirmedSnapshot(),
                snapshots.listSnapshots(),
                gateway.getIngest().getLastSequence("desk/job"))) {
            assertThatThrownBy(() -> simulation.runUntilComplete(read, TIMEOUT))
                    .extracting(failure -> LockstepException.from(failure).getCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void readsCatalogOfSynchronousPrimaryWhileInputIsPaused() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        restartSequencer(true);
        SequencerClient client = startSequencerClient();
        simulation.runUntilComplete(client.pauseInput(), TIMEOUT);
        long timestamp = cluster.getSequencers().getFirst().getLatestTimestamp();

        simulation.runUntilComplete(workload.getEngine().pickGateway().fetchCatalog(), TIMEOUT);

        assertThat(cluster.getSequencers().getFirst().getLatestTimestamp()).isEqualTo(timestamp);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTimeSinceLastImportAsStalenessOfStandbyWithLateClocks(boolean restartsGateway) {
        EngineCluster standby = startStalledStandby();

        standby.getCluster().getNodes().forEach(node -> node.jumpClock(Duration.ofMinutes(-5)));
        simulation.runFor(Duration.ofSeconds(10));
        if (restartsGateway) {
            standby.getCluster().getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
            standby.getCluster().getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::start);
            simulation.runFor(Duration.ofSeconds(4));
        }

        simulation.runUntilComplete(standby.pickGateway().acquireSnapshot(new ReadOptions(null, 60_000L, 0)), TIMEOUT);
        assertThatThrownBy(() -> simulation.runUntilComplete(
                        standby.pickGateway().acquireSnapshot(new ReadOptions(null, 5_000L, 0)), TIMEOUT))
                .hasMessageContaining("above max_staleness_ms");
    }

    @Test
    void endsStrictReadOfPoolInStandbyThatImportsNothing() {
        EngineCluster standby = startStalledStandby();

        assertThatThrownBy(() -> simulation.runUntilComplete(
                        standby.pickGateway().acquireSnapshot(new ReadOptions(null, null, 0, 0, null, Set.of("risk"))),
                        TIMEOUT))
                .hasMessageContaining("standby");
    }

    @Test
    void endsWaitsForLaterCatalogInStandbyThatImportsNothing() {
        Gateway gateway = startStalledStandby().pickGateway();
        long version = gateway.getCachedCatalog().getVersion();

        for (long awaitedVersion : List.of(Long.MAX_VALUE, version)) {
            assertThatThrownBy(() -> simulation.runUntilComplete(gateway.awaitCatalogVersion(awaitedVersion), TIMEOUT))
                    .hasMessageContaining("this standby imports nothing");
        }
    }

    private EngineCluster startStalledStandby() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        EngineCluster standby =
                workload.getEngine().startSuccessor(shape, new SimulatedCluster.Site("standby-", Standby.FOLLOWING));
        new BackupTools(standby.getCluster(), store).startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(12));
        agents.forEach(SimulatedNode::kill);
        return standby;
    }
}
