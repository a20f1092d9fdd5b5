package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.backup.Switchover;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.ObjectSeries;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives in the states that release 0.2.0 leaves. */
class EarlierArchiveTest extends ArchiveFixture {
    @Test
    void refusesEmptyLocationAfterUpgradeOfArchivedCluster() {
        String leaseName = ArchiveProtocol.formatLeaseName(ArchiveProtocol.CONTINUOUS_OWNER, "input");
        SequencerNode sequencer = cluster.getSequencers().getFirst();
        writeBackup(tools, null);
        removeRetention(Base::firstSegmentNumber);
        Lease lease = new Lease(List.of(), BlobRanges.EMPTY, sequencer.getLatestTimestamp());
        simulation.runUntilComplete(
                sequencer.updateLeases(LeaseUpdate.forAddition(leaseName, lease, BlobRanges.EMPTY)), TIMEOUT);
        store.setUnmountedOn(_ -> true);

        tools.startAgents(Duration.ZERO, Duration.ofSeconds(2));
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(fetchStatus().archive().error()).contains("has lost this cluster's archive");
        store.setUnmountedOn(_ -> false);
        simulation.runUntil(() -> tools.openArchive().getBases().findLastNumber() >= 4, TIMEOUT);
        assertThat(tools.openArchive().listBaseNumbers())
                .as("the backup, and the continuous bases that have not expired")
                .contains(0L)
                .doesNotContain(1L);
    }

    @Test
    void keepsEarlierBackupWhenContinuousArchiveBegins() {
        long timestamp = writeBackup(tools, null);
        removeRetention(Base::firstSegmentNumber);

        tools.startAgents(Duration.ZERO, Duration.ofSeconds(1));
        simulation.runFor(Duration.ofSeconds(8));

        assertThat(tools.openArchive().listBaseNumbers()).contains(0L).doesNotContain(1L);
        assertThat(RestorePoint.read(tools.openArchive(), timestamp).getTimestamp())
                .isEqualTo(timestamp);
    }

    @Test
    void expiresEarlierContinuousBasesAfterPromotion() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        waitUntilArchived();
        agents.forEach(SimulatedNode::kill);

        assertThat(listBaseNumbersAfterPromotion()).doesNotContain(0L);
    }

    @Test
    void keepsEarlierBackupOfArchivedClusterAfterPromotion() {
        new BackupTools(cluster, new SimulatedArchiveStore(simulation))
                .startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(3));
        writeBackup(tools, null);

        assertThat(listBaseNumbersAfterPromotion()).contains(0L).doesNotContain(1L);
    }

    private List<Long> listBaseNumbersAfterPromotion() {
        removeRetention(Base::firstSegmentNumber);
        store.getObjects().remove("head/identity");
        BackupTools standby = startPausedStandby();
        promoteStandby(standby, 0L);
        standby.startAgents(Duration.ZERO, Duration.ofSeconds(1));
        simulation.runFor(Duration.ofSeconds(12));
        return tools.openArchive().listBaseNumbers();
    }

    @Test
    void restoresBaseWhoseInputPrecedesItsFirstSegment() {
        writeBackup(tools, null);
        writeBackup(tools, null);
        assertThat(removeRetention(Base::segmentNumber).firstSegmentNumber()).isPositive();

        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void restoresForkedArchiveFromItsFirstBaseAfterTheHole() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofSeconds(5));
        ObjectSeries<LogSegment> segments = tools.openArchive().getSegments();
        simulation.runUntil(() -> segments.findHeadNumber() > 6, TIMEOUT);
        store.getObjects()
                .subMap(segments.formatName(2), segments.formatName(6))
                .clear();
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(fetchStatus().archive().error()).contains("is missing");

        simulation.runUntil(
                () -> tools.openArchive().findBase(Long.MAX_VALUE).firstSegmentNumber() >= 6, TIMEOUT.multipliedBy(2));

        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void dropsUnmarkedSnapshotOfStandbyOnlyIfPrimaryHadIt() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        simulation.runUntilComplete(snapshots.createSnapshot("nightly", null, () -> {}), TIMEOUT);
        BackupTools standby = startPausedStandby();
        SequencerNode sequencer = standby.cluster().getSequencers().getFirst();
        String name =
                sequencer.getLeases().findLeases(LeaseTable.SNAPSHOT_PREFIX).firstKey();
        Lease unmarked =
                new Lease(sequencer.getLeases().findLeases(name).get(name).roots(), BlobRanges.EMPTY);
        simulation.runUntilComplete(
                sequencer.updateLeases(new LeaseUpdate(
                        new TreeMap<>(Map.of(name, unmarked, name + "_own", unmarked)),
                        List.of(),
                        Map.of(),
                        BlobRanges.EMPTY)),
                TIMEOUT);
        simulation.runUntilComplete(snapshots.dropSnapshot("nightly", () -> {}), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(3));

        standby.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(8));

        assertThat(sequencer.getLeases().findLeases(LeaseTable.SNAPSHOT_PREFIX)).containsOnlyKeys(name + "_own");
    }

    /** The promotion is like that of release 0.2.0, which imported no snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsUnmarkedSnapshotThatSuccessorNeverHad(boolean followsBeforeFirstBaseOfSuccessor) {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        BackupTools successor = startPausedStandby();
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        simulation.runUntilComplete(snapshots.createSnapshot("year_end", null, () -> {}), TIMEOUT);
        // The workload's clients do not expect a standby's refusals.
        cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
        tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        agents.forEach(SimulatedNode::kill);
        SequencerNode sequencer = cluster.getSequencers().getFirst();
        Map<String, Lease> unmarked = unmarkSnapshots(sequencer);
        removeRetention(Base::firstSegmentNumber);
        successor.runCommand((connection, archive) -> new Switchover(connection, archive)
                .withoutSnapshots()
                .promoteStandby(null, false, UnaryOperator.identity()));
        if (followsBeforeFirstBaseOfSuccessor) {
            agents.forEach(SimulatedNode::start);
            simulation.runFor(Duration.ofSeconds(8));
            agents.forEach(SimulatedNode::kill);
        }
        successor.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runUntil(() -> tools.openArchive().findBase(Long.MAX_VALUE).namedSnapshotHash() == 0, TIMEOUT);
        long timestamp = simulation.getWallMillis() + 3_000;

        agents.forEach(SimulatedNode::start);
        simulation.runUntil(() -> sequencer.getLatestTimestamp() > timestamp, TIMEOUT);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(sequencer.getLeases().findLeases(LeaseTable.SNAPSHOT_PREFIX))
                .hasSize(1)
                .isEqualTo(unmarked);
    }

    /** After a switchover, only the successor's first base shows that it has the snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksSnapshotOfStandbyOnceItsPrimaryIsKnownToHaveIt(boolean followsSwitchover) {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        simulation.runUntilComplete(snapshots.createSnapshot("year_end", null, () -> {}), TIMEOUT);
        BackupTools standby = startPausedStandby();
        SequencerNode sequencer = standby.cluster().getSequencers().getFirst();
        cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
        agents.forEach(SimulatedNode::kill);
        if (followsSwitchover) {
            tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
            promoteStandby(tools, null);
        }
        unmarkSnapshots(sequencer);
        removeRetention(Base::firstSegmentNumber);

        standby.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(8));
        if (followsSwitchover) {
            tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
            // Without gateways nothing is sealed, so the standby trails by 30 segments.
            simulation.runFor(Duration.ofSeconds(45));
        }

        assertThat(sequencer.getLeases().findLeases(LeaseTable.SNAPSHOT_PREFIX).values())
                .map(Lease::isMirrored)
                .containsExactly(true);
    }

    private Map<String, Lease> unmarkSnapshots(SequencerNode sequencer) {
        Map<String, Lease> unmarked = new TreeMap<>(Maps.transformValues(
                sequencer.getLeases().findLeases(LeaseTable.SNAPSHOT_PREFIX),
                lease -> new Lease(lease.roots(), BlobRanges.EMPTY)));
        simulation.runUntilComplete(
                sequencer.updateLeases(new LeaseUpdate(unmarked, List.of(), Map.of(), BlobRanges.EMPTY)), TIMEOUT);
        return unmarked;
    }

    /** Rewrites the newest base without a retention, and returns it. */
    private Base removeRetention(ToLongFunction<Base> firstSegmentSelector) {
        Base base = tools.openArchive().findBase(Long.MAX_VALUE);
        Base earlier = new Base(
                base.number(),
                base.clusterId(),
                base.timestamp(),
                base.uptimeMillis(),
                firstSegmentSelector.applyAsLong(base),
                base.segmentNumber(),
                base.segmentId(),
                base.poolLineages(),
                base.snapshotPacks(),
                base.statePacks(),
                base.namedSnapshotHash(),
                null);
        ObjectSeries<Base> bases = tools.openArchive().getBases();
        store.getObjects().remove(bases.formatName(base.number()));
        bases.createObject(base.number(), earlier);
        return earlier;
    }
}
