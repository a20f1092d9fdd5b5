package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.backup.Switchover;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.ProducerEpoch;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write counts only in the archive or cold storage whose id the sequencers store. */
class ArchiveBindingTest extends ArchiveFixture {
    private static final Duration BASE_INTERVAL = Duration.ofHours(1);

    private final SimulatedArchiveStore otherStore = new SimulatedArchiveStore(simulation, "other");
    private final BackupTools otherTools = new BackupTools(cluster, otherStore);

    @Test
    void refusesEmptyMountPointAfterRestartAndContinuesWithoutGap() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        agents.forEach(SimulatedNode::kill);
        store.setUnmountedOn(_ -> true);
        agents.forEach(SimulatedNode::start);

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(fetchStatus().archive().error()).contains("has lost this cluster's archive");
        assertThat(fetchStatus().archive().archivedTimestamp()).isLessThanOrEqualTo(tools.findArchivedTimestamp());
        store.setUnmountedOn(_ -> false);
        waitUntilArchived();
        assertThat(verifyArchive()).hasSize(1);
    }

    @Test
    void beginsNewArchiveInEmptiedLocationOnlyOnceAbandoned() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();

        LogSegment last = tools.openArchive().getSegments().findLastObject().orElseThrow();
        store.getObjects().clear();
        simulation.runFor(Duration.ofSeconds(3));
        long token = readAbandonmentToken();
        agents.forEach(SimulatedNode::kill);
        tools.openArchive().getSegments().createObject(last.number(), last);

        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL, token);

        waitUntilArchived();
        assertThat(verifyArchive()).hasSize(1);
        store.setUnmountedOn(_ -> true);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(fetchStatus().archive().error()).contains("has lost");
    }

    /** The segment may be a promoted standby's fence, so no writer may continue after it. */
    @Test
    void reportsCorruptNewestSegmentAndContinuesInNewLocation() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        agents.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(1));
        Map.Entry<String, byte[]> segment = store.getObjects().lowerEntry("log0");
        segment.getValue()[0] ^= 1;

        agents.forEach(SimulatedNode::start);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(store.getObjects().lowerKey("log0")).isEqualTo(segment.getKey());
        assertThat(fetchStatus().archive().error()).contains(segment.getKey() + " is corrupt", "use a new location");
        agents.forEach(SimulatedNode::kill);
        otherTools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        long timestamp = simulation.getWallMillis();
        simulation.runUntil(() -> otherTools.findArchivedTimestamp() > timestamp, TIMEOUT);
    }

    @Test
    void marksOnlyBoundArchiveAsSynchronous() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        restartSequencer(true);

        writeBackup(otherTools, null);

        assertThat(isArchiveSynchronous()).isTrue();
        assertThat(otherTools
                        .openArchive()
                        .getSegments()
                        .findLastObject()
                        .orElseThrow()
                        .excerpt()
                        .isSynchronous())
                .isFalse();
    }

    @Test
    void leavesSynchronousArchiveOnlyOnceAbandoned() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        restartSequencer(true);
        agents.forEach(SimulatedNode::kill);

        agents = otherTools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(fetchStatus().archive().error()).contains("relies on the synchronous mode");
        assertThat(workload.getSeenTimestamp()).isLessThanOrEqualTo(tools.findArchivedTimestamp());
        agents.forEach(SimulatedNode::kill);
        otherTools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL, readAbandonmentToken());
        long timestamp = simulation.getWallMillis();
        simulation.runUntil(() -> workload.getSeenTimestamp() > timestamp, TIMEOUT);
    }

    @Test
    void appliesAbandonmentOnlyOnceIfArchiveKeepsItsId() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        store.setUnmountedOn(_ -> true);
        simulation.runFor(Duration.ofSeconds(3));
        long token = readAbandonmentToken();
        agents.forEach(SimulatedNode::kill);
        store.setUnmountedOn(_ -> false);
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL, token);
        waitUntilArchived();

        store.setUnmountedOn(_ -> true);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(readAbandonmentToken()).isNotEqualTo(token);
        assertThat(fetchStatus().archive().archivedTimestamp()).isLessThanOrEqualTo(tools.findArchivedTimestamp());
    }

    /** Agents restart and lose the volume at random, while the synchronous cluster serves clients. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void revealsOnlyRestorableTimestamps(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofSeconds(3));
        restartSequencer(true);

        for (int round = 0; round < 12; round++) {
            SimulatedNode agent = agents.get(random.nextInt(agents.size()));
            switch (random.nextInt(4)) {
                case 0 -> store.setUnmountedOn(_ -> true);
                case 1 -> store.setUnmountedOn(agent.getAddress()::equals);
                case 2 -> store.setUnmountedOn(_ -> false);
                default -> {
                    agent.kill();
                    agent.start();
                }
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
            assertThat(workload.getSeenTimestamp()).isLessThanOrEqualTo(tools.findArchivedTimestamp());
        }

        store.setUnmountedOn(_ -> false);
        waitUntilArchived();
        assertThat(verifyArchive()).hasSize(1);
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void acknowledgesSnapshotOnlyOnceSynchronousArchiveHasIt() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        restartSequencer(true);
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();

        simulation.runUntilComplete(snapshots.createSnapshot("closing", null, () -> {}), TIMEOUT);
        assertThat(tools.openArchive().findBase(Long.MAX_VALUE).namedSnapshotHash())
                .isNotZero();
        simulation.runUntilComplete(snapshots.dropSnapshot("closing", () -> {}), TIMEOUT);
        assertThat(tools.openArchive().findBase(Long.MAX_VALUE).namedSnapshotHash())
                .isZero();
    }

    @Test
    void revealsChangeOfSnapshotsOnlyOnceSynchronousArchiveHasIt() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        restartSequencer(true);
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        LeaseTable leases = cluster.getSequencers().getFirst().getLeases();

        for (Supplier<CompletableFuture<?>> change : List.<Supplier<CompletableFuture<?>>>of(
                () -> snapshots.createSnapshot("closing", null, () -> {}),
                () -> snapshots.dropSnapshot("closing", () -> {}))) {
            long previousHash = leases.hashSnapshots();
            store.setRefusedPrefix("base/");
            var _ = change.get();
            simulation.runUntil(() -> leases.hashSnapshots() != previousHash, TIMEOUT);
            List<CompletableFuture<?>> requests = List.of(change.get(), snapshots.listSnapshots());
            simulation.runFor(Duration.ofSeconds(3));

            assertThat(requests).noneMatch(CompletableFuture::isDone);
            store.setRefusedPrefix(null);
            requests.forEach(request -> simulation.runUntilComplete(request, TIMEOUT));
        }
    }

    @Test
    void refusesSnapshotThatWouldCommitAfterDemotion() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        SimulatedNode gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        LeaseTable leases = cluster.getSequencers().getFirst().getLeases();
        CompletableFuture<?> creation = snapshots.createSnapshot("closing", null, () -> {});
        simulation.runUntil(
                () -> leases.findLeases("export/").keySet().stream().anyMatch(name -> name.contains("closing")),
                TIMEOUT);

        gateway.pause();
        tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        gateway.resume();

        assertThatThrownBy(() -> simulation.runUntilComplete(creation, TIMEOUT))
                .hasMessageContaining("this cluster is a standby");
        assertThat(leases.hashSnapshots()).isZero();
    }

    /** The drop has listed the snapshots, and waits for the same base as the demotion. */
    @Test
    void refusesDropOfSnapshotThatSpansDemotion() {
        EngineCluster idle = startIdlePrimary(true);
        BackupTools primary = new BackupTools(idle.getCluster(), store);
        SimulatedNode gateway = primary.cluster().getNodes(NodeRole.GATEWAY).getFirst();
        SnapshotService snapshots = idle.pickGateway().findSnapshotService().orElseThrow();
        LeaseTable leases = primary.cluster().getSequencers().getFirst().getLeases();
        store.setRefusedPrefix("base/");
        var _ = snapshots.createSnapshot("closing", null, () -> {});
        simulation.runUntil(() -> leases.hashSnapshots() != 0, TIMEOUT);
        CompletableFuture<?> drop = snapshots.dropSnapshot("closing", () -> {});
        simulation.runFor(Duration.ofSeconds(1));

        gateway.pause();
        store.setRefusedPrefix(null);
        primary.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        gateway.resume();

        assertThatThrownBy(() -> simulation.runUntilComplete(drop, TIMEOUT))
                .hasMessageContaining("this cluster is a standby");
        assertThat(leases.hashSnapshots()).isNotZero();
    }

    /** From the 15th second, snapshots also expire at the rate at which they are created. */
    @Test
    void demotesWhileSnapshotsChangeFasterThanBasesAreWritten() {
        EngineCluster idle = startIdlePrimary(false);
        BackupTools primary = new BackupTools(idle.getCluster(), store);
        SnapshotService snapshots = idle.pickGateway().findSnapshotService().orElseThrow();
        LeaseTable leases = primary.cluster().getSequencers().getFirst().getLeases();
        Runnable createSnapshot = () -> {
            var _ = snapshots.createSnapshot("at_" + simulation.getNanos(), Duration.ofSeconds(15), () -> {});
            simulation.runFor(Duration.ofMillis(200));
        };
        for (int index = 0; index < 80; index++) {
            createSnapshot.run();
        }

        CompletableFuture<Long> demotion =
                primary.startCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        for (int index = 0; index < 50 && !demotion.isDone(); index++) {
            createSnapshot.run();
        }

        assertThat(demotion).isCompleted();
        assertThat(leases.hashSnapshots())
                .isNotZero()
                .isEqualTo(tools.openArchive().findBase(Long.MAX_VALUE).namedSnapshotHash());
        assertThat(leases.findLeases("").keySet()).noneMatch(ArchiveProtocol::isDemotionLease);
    }

    @Test
    void changesSnapshotsAgainAfterDemotionIsInterrupted() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        SnapshotService snapshots =
                workload.getEngine().pickGateway().findSnapshotService().orElseThrow();
        store.setRefusedPrefix("base/");
        simulation.runUntilComplete(snapshots.createSnapshot("closing", null, () -> {}), TIMEOUT);
        SimulatedNode command = cluster.addTool(machine -> {
            ClusterConnection connection =
                    new ClusterConnection(new Messenger(machine), cluster.getSequencerAddresses());
            machine.createComputeExecutor("command")
                    .execute(() -> new Switchover(connection, connection.openArchive(store.getLocation(machine)))
                            .demotePrimary());
        });
        simulation.runFor(Duration.ofSeconds(15));
        assertThatThrownBy(() -> simulation.runUntilComplete(snapshots.dropSnapshot("closing", () -> {}), TIMEOUT))
                .hasMessageContaining("is being demoted");

        command.kill();
        simulation.runFor(Duration.ofSeconds(12));

        assertThat(simulation.runUntilComplete(snapshots.dropSnapshot("closing", () -> {}), TIMEOUT))
                .isTrue();
    }

    @Test
    void refusesNewSnapshotInDemotedCluster() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        waitUntilArchived();
        Gateway gateway = workload.getEngine().pickGateway();
        tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        simulation.runUntilComplete(gateway.fetchCatalog(), TIMEOUT);

        CompletableFuture<?> creation =
                gateway.findSnapshotService().orElseThrow().createSnapshot("closing", null, () -> {});

        assertThatThrownBy(() -> simulation.runUntilComplete(creation, TIMEOUT))
                .hasMessageContaining("this cluster was demoted");
    }

    @Test
    void refusesSnapshotThatSpansPromotionAndDemotion() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        EngineCluster successor =
                workload.getEngine().startSuccessor(shape, new SimulatedCluster.Site("standby-", Standby.FOLLOWING));
        BackupTools standby = new BackupTools(successor.getCluster(), store);
        standby.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        simulation.runFor(Duration.ofSeconds(12));
        LeaseTable leases = standby.cluster().getSequencers().getFirst().getLeases();
        CompletableFuture<?> creation =
                successor.pickGateway().findSnapshotService().orElseThrow().createSnapshot("closing", null, () -> {});
        simulation.runUntil(
                () -> leases.findLeases("export/").keySet().stream().anyMatch(name -> name.contains("closing")),
                TIMEOUT);
        SimulatedNode gateway = standby.cluster().getNodes(NodeRole.GATEWAY).getFirst();

        gateway.pause();
        promoteStandby(standby, 0L);
        standby.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());
        gateway.resume();

        assertThatThrownBy(() -> simulation.runUntilComplete(creation, TIMEOUT))
                .hasMessageContaining("this cluster is a standby");
        assertThat(leases.hashSnapshots()).isZero();
    }

    @Test
    void acknowledgesRetirementOnlyOnceSynchronousArchiveHasIt() {
        tools.startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        restartSequencer(true);
        SequencerClient client = startSequencerClient();
        simulation.runUntilComplete(
                client.openProducerEpoch(new Command.OpenProducerEpoch("desk/job", 7, ProducerEpoch.NO_ID, 1L)),
                TIMEOUT);

        simulation.runUntilComplete(client.retireProducers("desk/"), TIMEOUT);

        assertThat(tools.openArchive().getSegments().listNumbers())
                .flatMap(number -> tools.openArchive()
                        .getSegments()
                        .readObject(number)
                        .excerpt()
                        .retirements())
                .map(LogExcerpt.Retirement::prefix)
                .contains("desk/");
    }

    @Test
    void keepsNewLogNodeFromUsingEmptyMountPointAsColdStorage() {
        cluster.enableColdStorage(store, Duration.ofSeconds(1));
        simulation.runFor(Duration.ofSeconds(10));
        Set<Address> mounted =
                cluster.getNodes().stream().map(SimulatedNode::getAddress).collect(Collectors.toSet());
        store.setUnmountedOn(address -> !mounted.contains(address));

        Address added = cluster.addNode(NodeRole.LOG).getAddress();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(fetchStatus().nodes())
                .filteredOn(node -> node.attributes().containsKey(LogService.COLD_OUTAGE_ATTRIBUTE))
                .map(NodeStatus::address)
                .containsExactly(added);
    }

    @Test
    void usesEmptiedColdStorageOnceItHasTheNamedObject() {
        cluster.enableColdStorage(store, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(5));
        store.getObjects().clear();
        simulation.runFor(Duration.ofSeconds(4));
        Matcher name = Pattern.compile("create the empty object (\\S+)")
                .matcher(listColdOutages().getFirst());
        assertThat(name.find()).isTrue();

        store.getObjects().put(name.group(1), new byte[0]);
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(listColdOutages()).isEmpty();
    }

    @Test
    @KnownBug(id = "R847", failure = "(?s)the outages of the new location.*lacks this cluster's objects")
    void usesNewColdStorageAfterItWasTurnedOff() {
        cluster.enableColdStorage(store, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(5));
        cluster.disableColdStorage();
        simulation.runFor(Duration.ofSeconds(5));

        cluster.enableColdStorage(otherStore, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(listColdOutages()).as("the outages of the new location").isEmpty();
    }

    /** Starts a cluster that writes the archive, and has none of the workload's clients, which do not expect a standby's refusals. */
    private EngineCluster startIdlePrimary(boolean hasSynchronousArchive) {
        cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
        EngineCluster idle = workload.getEngine()
                .startSuccessor(shape, new SimulatedCluster.Site("idle-", null, () -> hasSynchronousArchive));
        new BackupTools(idle.getCluster(), store).startAgents(ARCHIVE_RETENTION, BASE_INTERVAL);
        simulation.runFor(Duration.ofSeconds(5));
        return idle;
    }

    private List<String> listColdOutages() {
        return fetchStatus().nodes().stream()
                .map(node -> node.attributes().get(LogService.COLD_OUTAGE_ATTRIBUTE))
                .filter(Objects::nonNull)
                .toList();
    }

    private long readAbandonmentToken() {
        String error = fetchStatus().archive().error();
        return HexFormat.fromHexDigitsToLong(
                error.substring(error.indexOf("abandon-archive=") + "abandon-archive=".length()));
    }
}
