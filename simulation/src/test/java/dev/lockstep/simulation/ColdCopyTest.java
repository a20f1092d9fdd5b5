package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster starts on a snapshot of its disks, after the original has released a blob that the snapshot has in cold storage. */
class ColdCopyTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration DELETION_DELAY = Duration.ofSeconds(30);

    private static final byte[] DATA = new byte[2 << 20];

    private final Simulation simulation = new Simulation(1);
    private final SimulatedArchiveStore store = new SimulatedArchiveStore(simulation);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            new SimulatedCluster.Settings(1, 3, Duration.ofMillis(200), Duration.ofSeconds(4), 100),
            EnvironmentDecorator.NONE,
            (_, _) -> {});
    private SequencerClient client;
    private ObjectClient objects;
    private BlobId blob;
    private Map<SimulatedNode, SimulatedDisk.Snapshot> disks;

    @BeforeEach
    void copyDisksAndReleaseBlob() {
        simulation.allowBlockingTasks();
        cluster.enableColdStorage(store, Duration.ofSeconds(1), DELETION_DELAY);
        cluster.addNodes(NodeRole.GATEWAY, 1, process -> {
            client = new SequencerClient(process.messenger(), process.sequencers(), process.descriptor());
            client.followRecords(record -> client.reportProgress(record.timestamp()));
            Environment environment = process.messenger().getEnvironment();
            objects = new ObjectClient(
                    environment,
                    new LogObjectStore(client.getLogClient()),
                    new WriteLease(environment, client.getLeaseService(), "writer", 0, () -> {}));
        });
        simulation.runFor(Duration.ofSeconds(10));
        blob = offloadBlob("table");
        updateLeases(LeaseUpdate.forRemoval(List.of("writer")));
        // A restart finds an evicted blob again until its file is sealed and compacted.
        cluster.getNodes(NodeRole.LOG).forEach(SimulatedNode::kill);
        cluster.getNodes(NodeRole.LOG).forEach(SimulatedNode::start);
        simulation.runUntil(
                () -> cluster.getNodes(NodeRole.LOG).stream()
                        .allMatch(node -> node.getDisk().getUsedBytes() < DATA.length),
                TIMEOUT);
        disks = Maps.toMap(cluster.getNodes(), node -> node.getDisk().takeSnapshot());
        updateLeases(LeaseUpdate.forRemoval(List.of("table")));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void readsBlobWithinDeletionDelay() {
        startCopyAfter(DELETION_DELAY.minusSeconds(5));

        assertThat(simulation.runUntilComplete(client.getLogClient().read(blob, Lane.BULK), TIMEOUT))
                .isEqualTo(DATA);
        assertThat(listMissingCounts()).isEmpty();
    }

    @Test
    void reportsMissingBlobAfterDeletionDelay() {
        startCopyAfter(DELETION_DELAY.plusSeconds(15));

        assertThat(listMissingCounts()).containsExactly("1", "1", "1");
    }

    @Test
    void recallsNoBlobThatTheOriginalHasWrittenAfterTheSnapshot() {
        BlobId foreignBlob = startCopyBesideForeignBlob();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getLogNodes()).noneMatch(node -> node.containsBlob(foreignBlob));
    }

    @Test
    @KnownBug(id = "R1540", failure = "the log nodes after a later claim")
    void recallsNoBlobOfTheOriginalThatALaterClaimCovers() {
        BlobId foreignBlob = startCopyBesideForeignBlob();
        simulation.runFor(Duration.ofSeconds(60));

        restartNodes(NodeRole.SEQUENCER);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getLogNodes())
                .as("the log nodes after a later claim")
                .noneMatch(node -> node.containsBlob(foreignBlob));
    }

    /** Both histories issue the same writer number, so the copy's write lease covers the returned blob of the original. */
    private BlobId startCopyBesideForeignBlob() {
        restartNodes(NodeRole.GATEWAY);
        simulation.runFor(Duration.ofSeconds(60));
        BlobId foreignBlob = offloadBlob("later");
        startCopyAfter(Duration.ZERO);
        assertThat(offloadBlob("own").getWriterNumber()).isEqualTo(foreignBlob.getWriterNumber());
        return foreignBlob;
    }

    private void restartNodes(NodeRole role) {
        cluster.getNodes(role).forEach(SimulatedNode::kill);
        cluster.getNodes(role).forEach(SimulatedNode::start);
    }

    /** Writes a cold blob under the lease {@code leaseName}, and waits until no log node has it. */
    private BlobId offloadBlob(String leaseName) {
        CompletableFuture<BlobId> written = new CompletableFuture<>();
        CompletableFuture<ManifestTree> tree = new CompletableFuture<>();
        objects.writeObject(DATA, BlobKind.CHECKPOINT, locator -> {
            written.complete(locator.blobs().getFirst());
            ManifestTree.EMPTY.writeVersion(
                    objects,
                    new ManifestTree.Content(new byte[1], List.of(), List.of(), List.of(written.join())),
                    tree::complete);
        });
        Lease lease =
                new Lease(List.of(simulation.runUntilComplete(tree, TIMEOUT).getRoot()), BlobRanges.EMPTY);
        updateLeases(LeaseUpdate.forAddition(leaseName, lease, BlobRanges.EMPTY));
        simulation.runUntil(
                () -> cluster.getLogNodes().stream().noneMatch(node -> node.containsBlob(written.join())), TIMEOUT);
        return written.join();
    }

    private void startCopyAfter(Duration delay) {
        simulation.runFor(delay);
        cluster.getNodes().forEach(SimulatedNode::kill);
        disks.forEach((node, disk) -> node.getDisk().rollBack(disk));
        cluster.getNodes().forEach(SimulatedNode::start);
        simulation.runFor(Duration.ofSeconds(20));
    }

    private List<String> listMissingCounts() {
        return cluster.getSequencers().getFirst().getNodes().stream()
                .map(node -> node.attributes().get("cold_missing_blob_count"))
                .filter(Objects::nonNull)
                .toList();
    }

    private void updateLeases(LeaseUpdate update) {
        assertThat(simulation.runUntilComplete(client.getLeaseService().updateLeases(update), TIMEOUT))
                .isTrue();
    }
}
