package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lockstep.backup.Backup;
import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.backup.Restore;
import dev.lockstep.backup.RestorePoint;
import dev.lockstep.backup.SealCheck;
import dev.lockstep.backup.Switchover;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.cluster.BackupTools;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Single failures of an archive, of its writers and of its objects, on a small cluster under load. */
class ArchiveTest extends ArchiveFixture {
    @Test
    void namesEachMissingTruncatedCorruptOrForeignObject() {
        SimulatedArchiveStore otherStore = new SimulatedArchiveStore(simulation);
        for (int count = 0; count < 2; count++) {
            writeBackup(tools, null);
            writeBackup(new BackupTools(cluster, otherStore), null);
        }
        NavigableMap<String, byte[]> objects = store.getObjects();
        assertThat(objects.keySet().stream().map(name -> name.split("/")[0])).contains("base", "input", "log", "state");

        for (String name : List.copyOf(objects.keySet())) {
            byte[] intact = objects.get(name);
            byte[] corrupt = intact.clone();
            corrupt[corrupt.length / 2] ^= 1;
            List<byte[]> replacements =
                    Lists.newArrayList(corrupt, new byte[0], Arrays.copyOf(intact, intact.length - 1));
            if (!name.startsWith("head/")) {
                replacements.add(otherStore.getObjects().floorEntry(name).getValue());
                // The retention deletes the oldest base in the same way.
                replacements.add(name.equals(objects.firstKey()) ? corrupt : null);
            }
            for (byte[] replacement : replacements) {
                objects.compute(name, (_, _) -> replacement);
                assertThatThrownBy(this::verifyArchive)
                        .as(name)
                        .isInstanceOf(LockstepException.class)
                        .hasMessageContaining(name);
            }
            objects.put(name, intact);
        }
        assertThat(verifyArchive()).hasSize(1);
    }

    @Test
    void copiesOnlyNewBlobsAndDeletesThoseOfExpiredBackups() {
        writeBackup(tools, null);
        Base first = tools.openArchive().findBase(Long.MAX_VALUE);
        simulation.runFor(Duration.ofSeconds(3));
        writeBackup(tools, Duration.ZERO);
        Base second = tools.openArchive().findBase(0);

        assertThat(second.number()).isEqualTo(1);
        assertThat(second.listPackNames())
                .contains(first.statePacks().getFirst().name());
        assertThat(second.statePacks().stream().flatMap(pack -> pack.blobs().stream()))
                .doesNotHaveDuplicates();
        assertThat(store.getObjects().tailMap("state/").keySet())
                .containsExactlyInAnyOrderElementsOf(second.listPackNames());
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void retainsInputDuringOutageUntilLogSpaceIsShortAndThenReportsGap() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        waitUntilArchived();
        store.setFailureProbability(1);
        waitUntilWorkersReleaseInput();
        store.setFailureProbability(0);
        waitUntilArchived();
        assertThat(verifyArchive()).hasSize(1);

        store.setFailureProbability(1);
        long lostTimestamp = waitUntilWorkersReleaseInput();
        assertThat(fetchStatus().archive().error()).contains("cannot access archive object");
        assertThat(fetchStatus().archiveLagMillis()).isGreaterThan(LOG_RETENTION.toMillis());
        cluster.getNodes(NodeRole.LOG).getFirst().getDisk().setCapacityBytes(100 << 20);
        simulation.runUntil(() -> listArchiveLeases().isEmpty(), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(1));
        store.setFailureProbability(0);
        waitUntilArchived();

        assertThat(verifyArchive()).hasSize(2);
        simulation.runFor(Duration.ofSeconds(1));
        ArchiveStatus.Gap gap = fetchStatus().archive().gap();
        assertThat(lostTimestamp).isBetween(gap.startTimestamp(), gap.endTimestamp());
        assertThatThrownBy(() -> RestorePoint.read(tools.openArchive(), lostTimestamp))
                .hasMessageContainingAll("in a gap", "before it is " + gap.startTimestamp());
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void copiesBlobsOfMissingPacksAgain() {
        writeBackup(tools, null);
        store.getObjects().tailMap("state/").clear();
        writeBackup(tools, Duration.ZERO);

        assertThat(verifyArchive()).hasSize(1);
        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void copiesBlobsOfCorruptSharedPacksAgain() {
        writeBackup(tools, null);
        store.getObjects().tailMap("state/").values().forEach(bytes -> bytes[bytes.length / 2] ^= 1);

        writeBackup(tools, null);

        assertThat(restoreCluster(startEmptyCluster(), null).check()).isEqualTo(SealCheck.MATCHED);
    }

    @Test
    void failsBackupThatNeedsCorruptInputOfEarlierOne() {
        writeBackup(tools, null);
        Map.Entry<String, byte[]> pack =
                store.getObjects().headMap("log/", false).lastEntry();
        pack.getValue()[0] ^= 1;

        assertThatThrownBy(() -> writeBackup(tools, null)).hasMessageContaining(pack.getKey() + " is corrupt");
    }

    @Test
    void reportsUnmountedArchiveAndContinuesItWithoutGap() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        waitUntilArchived();
        Map<String, byte[]> objects = new TreeMap<>(store.getObjects());
        store.getObjects().clear();
        long unmountTimestamp = simulation.getWallMillis();
        simulation.runFor(Duration.ofSeconds(10));

        ArchiveStatus status = fetchStatus().archive();
        assertThat(status.error()).contains("has lost");
        assertThat(status.archivedTimestamp()).isLessThan(unmountTimestamp + 2_000);

        objects.forEach(store.getObjects()::putIfAbsent);
        waitUntilArchived();
        assertThat(verifyArchive()).hasSize(1);
    }

    @Test
    void repeatsCompletedRestoreWhileArchiveGrows() {
        writeBackup(tools, null);
        EngineCluster restored = startEmptyCluster();
        long timestamp = restoreCluster(restored, null).timestamp();
        writeBackup(tools, null);
        BiFunction<ClusterConnection, Archive, Restore.Result> repetition =
                (connection, archive) -> Restore.continueRestore(connection, RestorePoint.read(archive, null))
                        .restoreCluster(false, UnaryOperator.identity());

        assertThat(new BackupTools(restored.getCluster(), store)
                        .runCommand(repetition)
                        .timestamp())
                .isEqualTo(timestamp);
        assertThatThrownBy(() -> restoreCluster(restored, null)).hasMessageContaining("does not await a restore");
        assertThatThrownBy(() -> tools.runCommand(repetition)).hasMessageContaining("does not await a restore");
    }

    @Test
    void endsLeasesOfKilledBackup() {
        var _ = tools.startCommand((connection, archive) -> new Backup(connection, archive).writeBackup(null));
        simulation.runUntil(() -> listArchiveLeases().size() == 2, TIMEOUT);
        simulation.getNodes().getLast().kill();

        assertThatThrownBy(this::verifyArchive).hasMessageContaining("no complete backup");
        simulation.runUntil(() -> listArchiveLeases().isEmpty(), TIMEOUT);
    }

    @Test
    void keepsRestoredAndForeignClustersFromAppending() {
        writeBackup(tools, null);
        Map<String, byte[]> objects = new TreeMap<>(store.getObjects());
        EngineCluster restored = startEmptyCluster();
        restoreCluster(restored, null);
        EngineCluster foreign = workload.getEngine().startSuccessor(shape, new SimulatedCluster.Site("foreign-", null));

        assertThatThrownBy(() -> writeBackup(new BackupTools(restored.getCluster(), store), Duration.ZERO))
                .hasMessageContaining("belongs to another history");
        assertThatThrownBy(() -> writeBackup(new BackupTools(foreign.getCluster(), store), Duration.ZERO))
                .hasMessageContaining("belongs to another cluster");
        assertThatThrownBy(() -> restoreCluster(foreign, null)).hasMessageContaining("does not await a restore");
        assertThat(store.getObjects()).isEqualTo(objects);
    }

    @Test
    void servesNothingIfReplayContradictsSeal() {
        List<SimulatedNode> agents = tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        simulation.runFor(Duration.ofSeconds(8));
        agents.forEach(SimulatedNode::kill);
        removeInput(tools.openArchive().getSegments().readObject(5));
        EngineCluster restored = startEmptyCluster();

        assertThatThrownBy(() -> restoreCluster(restored, null)).hasMessageContaining("contradict the checksum");
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(restored.pickGateway().getCachedCatalog().getVersion()).isZero();
    }

    @Test
    void neitherFollowsNorFencesAfterStandbyContradictsSeal() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        BackupTools standby = startPausedStandby();
        long number = tools.openArchive().getSegments().findLastNumber() + 2;
        simulation.runFor(Duration.ofSeconds(5));
        removeInput(tools.openArchive().getSegments().readObject(number));

        assertThatThrownBy(() -> promoteStandby(standby, 0L)).hasMessageContaining("contradict the checksum");
        waitUntilArchived();
    }

    @Test
    void refusesToPromoteStandbyBehindRetentionExceptWithoutArchive() {
        tools.startAgents(Duration.ZERO, Duration.ofSeconds(5));
        BackupTools standby = startPausedStandby();
        long timestamp = standby.cluster().getSequencers().getFirst().getLatestTimestamp();
        simulation.runFor(Duration.ofSeconds(2));
        waitUntilWorkersReleaseInput();

        assertThatThrownBy(() -> promoteStandby(standby, timestamp)).hasMessageContaining("lacks the timestamps");
        assertThatThrownBy(() -> promoteWithoutArchive(standby, timestamp + 1))
                .hasMessageEndingWith("--discard-after " + timestamp);
        assertThat(promoteWithoutArchive(standby, timestamp)).isEqualTo(timestamp);
    }

    @Test
    void endsStandbyPasswordAtPromotion() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        BackupTools standby = startPausedStandby();
        CatalogCache cache = startCacheWithStandbyPassword(standby.cluster());
        assertThat(acceptsStandbyPassword(cache)).isTrue();

        promoteStandby(standby, 0L);

        assertThat(acceptsStandbyPassword(cache)).isFalse();
    }

    @Test
    void appliesStandbyPasswordFromDemotionUntilPromotion() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        waitUntilArchived();
        CatalogCache cache = startCacheWithStandbyPassword(cluster);
        // The workload's clients do not expect a standby's refusals.
        cluster.getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(acceptsStandbyPassword(cache)).isFalse();
        long version = cache.getCatalog().getVersion();

        tools.runCommand((connection, archive) -> new Switchover(connection, archive).demotePrimary());

        assertThat(acceptsStandbyPassword(cache)).isTrue();
        assertThat(cache.getCatalog().getVersion()).isEqualTo(version);
        promoteStandby(tools, null);
        assertThat(acceptsStandbyPassword(cache)).isFalse();
    }

    private static CatalogCache startCacheWithStandbyPassword(SimulatedCluster target) {
        List<CatalogCache> caches = new ArrayList<>();
        target.addTool(machine -> caches.add(new CatalogCache(
                machine, new SequencerClient(new Messenger(machine), target.getSequencerAddresses()), _ -> {})));
        caches.getFirst().setStandbyEditor(new AdministratorPassword("standby")::applyTo);
        return caches.getFirst();
    }

    private boolean acceptsStandbyPassword(CatalogCache cache) {
        Catalog catalog = simulation
                .runUntilComplete(cache.acquireStrictSnapshot(), TIMEOUT)
                .catalog();
        return Arrays.equals(
                CatalogCodec.encode(catalog),
                CatalogCodec.encode(new AdministratorPassword("standby").applyTo(catalog)));
    }

    @Test
    void staysSynchronousUntilArchiveKnowsOtherwise() {
        tools.startAgents(ARCHIVE_RETENTION, Duration.ofHours(1));
        restartSequencer(true);
        store.setFailureProbability(1);
        restartSequencer(false);
        assertThat(isArchiveSynchronous()).isTrue();
        assertThat(workload.getSeenTimestamp()).isLessThanOrEqualTo(tools.findArchivedTimestamp());

        store.setFailureProbability(0);
        simulation.runFor(Duration.ofSeconds(15));
        store.setFailureProbability(1);
        assertThat(isArchiveSynchronous()).isFalse();
        long timestamp = simulation.getWallMillis();
        simulation.runUntil(() -> workload.getSeenTimestamp() > timestamp, TIMEOUT);
    }
}
