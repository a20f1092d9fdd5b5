package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import dev.lockstep.backup.ArchiveVerifier;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.backup.Switchover;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.ObjectSeries;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.Pools;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.topology.HistoryHold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stays restorable while bases expire, are damaged, or come from another cluster. */
class ArchiveRetentionTest extends ArchiveFixture {
    private static final Duration BASE_INTERVAL = Duration.ofSeconds(3);

    @Test
    void keepsBackupsInContinuousArchiveUntilTheirOwnRetentionEnds() {
        long firstTimestamp = writeBackup(tools, null);
        tools.startAgents(Duration.ZERO, BASE_INTERVAL);
        waitUntilWorkersReleaseInput();
        long secondTimestamp = writeBackup(tools, null);
        waitUntilOneBaseFollowsBackups();

        assertThat(verifyArchive())
                .map(ArchiveVerifier.RestorableRange::lastTimestamp)
                .hasSize(3)
                .startsWith(firstTimestamp, secondTimestamp);
        assertThat(RestorePoint.read(tools.openArchive(), secondTimestamp).getTimestamp())
                .isEqualTo(secondTimestamp);
        assertThatThrownBy(() -> RestorePoint.read(tools.openArchive(), secondTimestamp + 1))
                .hasMessageContaining("in a gap");
        assertThat(restoreCluster(startEmptyCluster(), firstTimestamp).check()).isEqualTo(SealCheck.MATCHED);

        writeBackup(tools, Duration.ZERO);
        assertThat(verifyArchive().getFirst().firstTimestamp()).isGreaterThan(secondTimestamp);
    }

    @Test
    void keepsLogBetweenCloseBackupsInContinuousArchive() {
        tools.startAgents(Duration.ZERO, BASE_INTERVAL);
        List<Long> timestamps = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            simulation.runFor(BASE_INTERVAL.multipliedBy(2));
            timestamps.add(writeBackup(tools, null));
        }
        waitUntilOneBaseFollowsBackups();

        assertThat(verifyArchive().getFirst().lastTimestamp()).isEqualTo(timestamps.getLast());
        assertThat(RestorePoint.read(tools.openArchive(), timestamps.getFirst() + 1_000)
                        .getTimestamp())
                .isGreaterThan(timestamps.getFirst());
    }

    @Test
    void keepsContinuousArchiveBeyondRetentionOfBackup() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        long firstTimestamp = verifyArchive().getFirst().firstTimestamp();

        writeBackup(tools, Duration.ZERO);

        assertThat(verifyArchive())
                .map(ArchiveVerifier.RestorableRange::firstTimestamp)
                .containsExactly(firstTimestamp);
    }

    @Test
    void failsVerificationWhoseBasesAreDeletedWhileItRuns() {
        writeBackup(tools, null);
        Supplier<Long> replacement = Suppliers.memoize(() -> writeBackup(tools, Duration.ZERO));
        Executor delayedReader = read -> {
            var _ = replacement.get();
            read.run();
        };
        Archive archive = Archive.open(store.getLocation(null), new Threads(List.of(delayedReader), _ -> {}));

        assertThatThrownBy(() -> ArchiveVerifier.verifyArchive(archive)).hasMessageContaining("before it was verified");
        assertThat(verifyArchive()).hasSize(1);
    }

    @Test
    @KnownBug(id = "R1361", failure = "belongs to another history of this cluster")
    void continuesBackupsAfterCanceledSwitchover() {
        BackupTools nightly = new BackupTools(cluster, new SimulatedArchiveStore(simulation, "nightly"));
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        waitUntilArchived();
        long timestamp = writeBackup(nightly, null);
        // The workload's clients do not expect a standby's refusals.
        cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
        tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        promoteStandby(tools, null);

        assertThat(writeBackup(nightly, null)).isGreaterThan(timestamp);
    }

    @Test
    void deletesExpiredBasesOfFullArchive() {
        tools.startAgents(Duration.ofSeconds(8), BASE_INTERVAL);
        simulation.runUntil(() -> tools.openArchive().getBases().findLastNumber() >= 2, TIMEOUT);

        store.setCapacityBytes(0);

        simulation.runUntil(() -> tools.openArchive().listBaseNumbers().size() == 1, TIMEOUT);
        assertThat(verifyArchive()).hasSize(1);
    }

    @Test
    void reportsEndOfLogBeforeFirstOfTwoGapsAndRefusesDemotion() {
        writeBackup(tools, null);
        long restorableTimestamp = tools.findArchivedTimestamp();
        tools.startAgents(Duration.ZERO, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(4));
        simulation.getNodes().stream()
                .filter(node -> node.getAddress().host().startsWith("tool"))
                .forEach(SimulatedNode::kill);
        ObjectSeries<LogSegment> segments = tools.openArchive().getSegments();
        for (long number = segments.findLastNumber();
                segments.readObject(number).endTimestamp() > restorableTimestamp;
                number--) {
            LogSegment segment = segments.readObject(number);
            store.getObjects().remove(segments.formatName(number));
            segments.createObject(
                    number,
                    new LogSegment(
                            number,
                            segment.id(),
                            segment.previousId(),
                            segment.kind(),
                            segment.incarnationId(),
                            segment.startTimestamp(),
                            segment.endTimestamp(),
                            new ArchiveStatus.Gap(segment.startTimestamp(), segment.endTimestamp()),
                            segment.excerpt(),
                            segment.inputPacks()));
        }

        tools.startAgents(Duration.ZERO, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(fetchStatus().archive().archivedTimestamp()).isEqualTo(restorableTimestamp);
        var _ = tools.startCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(fetchStatus().isStandby()).isFalse();
    }

    @Test
    void promotesAndContinuesArchiveWhoseNewestBaseIsCorrupt() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        BackupTools standby = startPausedStandby();
        agents.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(1));
        ObjectSeries<Base> bases = tools.openArchive().getBases();
        long damagedNumber = bases.findLastNumber();
        store.getObjects().get(bases.formatName(damagedNumber))[0] ^= 1;

        promoteStandby(standby, 0L);
        standby.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);

        simulation.runUntil(() -> bases.findLastNumber() > damagedNumber, TIMEOUT);
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void promotesAndContinuesArchiveWhoseOnlyBaseIsCorrupt() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        BackupTools standby = startPausedStandby();
        agents.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(1));
        ObjectSeries<Base> bases = tools.openArchive().getBases();
        assertThat(bases.listNumbers()).containsExactly(0L);
        long archivedTimestamp = tools.findArchivedTimestamp();
        store.getObjects().get(bases.formatName(0))[0] ^= 1;

        long promotedTimestamp = standby.runCommand((connection, archive) -> new Switchover(connection, archive)
                .withoutSnapshots()
                .promoteStandby(0L, false, UnaryOperator.identity()));
        standby.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));

        assertThat(promotedTimestamp).isEqualTo(archivedTimestamp);
        simulation.runUntil(() -> bases.findLastNumber() > 0, TIMEOUT);
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void dropsSnapshotInStandbyAlthoughItsSuccessorCannotBeImported() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        simulation.runUntilComplete(snapshots.createSnapshot("monday", null, () -> {}), TIMEOUT);
        BackupTools standby = startPausedStandby();
        LeaseTable leases = standby.cluster().getSequencers().getFirst().getLeases();
        assertThat(leases.hashSnapshots()).isNotZero();
        simulation.runUntilComplete(snapshots.createSnapshot("tuesday", null, () -> {}), TIMEOUT);
        simulation.runUntilComplete(snapshots.dropSnapshot("monday", () -> {}), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(3));
        // This leaves room for input, but not for a snapshot.
        standby.cluster()
                .getNodes(NodeRole.LOG)
                .forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (290 << 20)));

        standby.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(leases.findLeases(LeaseTable.SNAPSHOT_PREFIX)).isEmpty();
    }

    @Test
    void promotesWithoutSnapshotsThatCannotBeImported() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        BackupTools standby = startPausedStandby();
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        simulation.runUntilComplete(snapshots.createSnapshot("closing", null, () -> {}), TIMEOUT);
        Archive archive = tools.openArchive();
        simulation.runUntil(() -> archive.findBase(Long.MAX_VALUE).namedSnapshotHash() != 0, TIMEOUT);
        waitUntilArchived();
        agents.forEach(SimulatedNode::kill);
        store.getObjects().get(archive.findBase(Long.MAX_VALUE).snapshotPacks().getFirst())[0] ^= 1;
        Supplier<LogSegment.Kind> lastKind =
                () -> archive.getSegments().findLastObject().orElseThrow().kind();
        assertThatThrownBy(() -> promoteStandby(standby, 0L)).hasMessageContaining("--without-snapshots");
        assertThat(lastKind.get()).isEqualTo(LogSegment.Kind.RECORDS);

        standby.runCommand((connection, location) -> new Switchover(connection, location)
                .withoutSnapshots()
                .promoteStandby(0L, false, UnaryOperator.identity()));

        assertThat(lastKind.get()).isEqualTo(LogSegment.Kind.FENCE);
        ArchiveProtocol.ClusterState state = standby.runCommand((connection, _) -> connection.fetchState());
        assertThat(state.history().isStandby()).isFalse();
        assertThat(state.namedSnapshotHash()).isZero();
    }

    @Test
    void restoresEachBackupWhileBaseOfAnotherIsCorrupt() {
        List<Long> timestamps =
                Stream.generate(() -> writeBackup(tools, null)).limit(5).toList();
        for (int damagedNumber = 0; damagedNumber < timestamps.size(); damagedNumber++) {
            byte[] base = store.getObjects().get(tools.openArchive().getBases().formatName(damagedNumber));
            base[0] ^= 1;
            for (int number = 0; number < timestamps.size(); number++) {
                long timestamp = timestamps.get(number);
                if (number != damagedNumber) {
                    assertThat(RestorePoint.read(tools.openArchive(), timestamp).getTimestamp())
                            .isEqualTo(timestamp);
                }
            }
            base[0] ^= 1;
        }
    }

    @Test
    void mirrorsHistoryHoldsOfSinksInStandby() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        BackupTools standby = startPausedStandby();
        standby.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        List<CoordinatorClient> clients = new ArrayList<>();
        cluster.addTool(machine -> {
            Messenger messenger = new Messenger(machine);
            clients.add(
                    new CoordinatorClient(messenger, new SequencerClient(messenger, cluster.getSequencerAddresses())));
        });
        SequencerNode sequencer = standby.cluster().getSequencers().getFirst();
        Supplier<Map<String, HistoryHold>> holds =
                () -> StoredTopology.fromState(Pools.DEFAULT, sequencer.getWorkerState(Pools.DEFAULT))
                        .topology()
                        .holds();
        HistoryHold hold = new HistoryHold(Set.of(7), sequencer.getLatestTimestamp());

        simulation.runUntilComplete(
                clients.getFirst().holdHistory("connector-1", hold.viewIds(), hold.afterTimestamp()), TIMEOUT);
        simulation.runUntil(() -> hold.equals(holds.get().get("connector-1")), TIMEOUT);
        simulation.runUntilComplete(clients.getFirst().releaseHistory("connector-1"), TIMEOUT);
        simulation.runUntil(() -> !holds.get().containsKey("connector-1"), TIMEOUT);
    }

    /** A lease like that of a stopped pool lets the standby retain input that the primary and the archive have released. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesOlderInputOfPromotedStandbyWithItsBases(boolean isPlanned) {
        tools.startAgents(Duration.ZERO, BASE_INTERVAL);
        waitUntilArchived();
        SimulatedCluster standby = workload.getEngine()
                .startSuccessor(shape, new SimulatedCluster.Site("standby-", Standby.FOLLOWING))
                .getCluster();
        BackupTools standbyTools = new BackupTools(standby, store);
        standbyTools.startAgents(Duration.ZERO, BASE_INTERVAL);
        simulation.runFor(Duration.ofSeconds(10));
        long heldTimestamp = standby.getSequencers().getFirst().getLatestTimestamp();
        Lease lease = new Lease(List.of(), BlobRanges.EMPTY, heldTimestamp);
        assertThat(simulation.runUntilComplete(
                        standby.getSequencers()
                                .getFirst()
                                .updateLeases(LeaseUpdate.forAddition("pool", lease, BlobRanges.EMPTY)),
                        TIMEOUT))
                .isTrue();
        waitUntilWorkersReleaseInput();
        simulation.runFor(BASE_INTERVAL.multipliedBy(2));
        assertThat(store.getObjects())
                .doesNotContainKey(tools.openArchive().getSegments().formatName(0));

        if (isPlanned) {
            // The workload's clients do not expect a standby's refusals.
            cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
            tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        }
        promoteStandby(standbyTools, isPlanned ? null : 0L);
        long timestamp = simulation.getWallMillis();
        simulation.runUntil(() -> tools.openArchive().findBase(Long.MAX_VALUE).timestamp() > timestamp, TIMEOUT);
        long restoredTimestamp = writeBackup(standbyTools, null);

        assertThat(verifyArchive()).isNotEmpty();
        assertThat(restoreCluster(startEmptyCluster(), restoredTimestamp).check())
                .isEqualTo(SealCheck.MATCHED);
    }

    /** Returns once the continuous archive has deleted all its bases but the newest, among them the last backup's successor. */
    private void waitUntilOneBaseFollowsBackups() {
        Archive archive = tools.openArchive();
        Set<Long> backupNumbers =
                archive.findBase(Long.MAX_VALUE).getRetention().backups().keySet();
        simulation.runUntil(
                () -> archive.listBaseNumbers().size() == backupNumbers.size() + 1
                        && archive.getBases().findLastNumber() > Collections.max(backupNumbers) + 1,
                TIMEOUT);
    }
}
