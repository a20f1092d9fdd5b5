package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.LogClient;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogLifecycleTest {
    @Test
    void deletesOnlyBlobsThatAreNeitherRetainedNorPinned() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry sequenced = cluster.createEntry("producer", 1, 1, 0);
        BlobId sequencedBlob = sequenced.chunks().getFirst().blob();
        ObjectClient writer = cluster.createWriter();
        BlobId pinned = cluster.writeManifest(writer, List.of());
        long timestamp = ((EntryOutcome.Accepted) cluster.submitEntry(sequenced)).timestamp();
        assertThat(cluster.leaseAsRoot(cluster.writeManifest(writer, List.of(pinned))))
                .isTrue();
        writer.releaseWrites();
        InputEntry abandoned = cluster.createEntry(null, 0, 1, 0);

        cluster.simulation.runFor(TestCluster.RETENTION.multipliedBy(2));
        assertThat(cluster.submitEntry(abandoned)).isEqualTo(new EntryOutcome.Expired());
        assertThat(cluster.countCopies(sequencedBlob)).isEqualTo(3);

        assertThat(advanceReplayFloor(cluster, timestamp)).isTrue();
        cluster.waitUntil(() -> cluster.countCopies(sequencedBlob) == 0
                && cluster.countCopies(abandoned.chunks().getFirst().blob()) == 0);
        assertThat(cluster.countCopies(pinned)).isEqualTo(3);
        assertThat(cluster.waitForFailure(cluster.client.fetchRecords(0, 1))).isEqualTo(ErrorCode.TIMESTAMP_COMPACTED);
        assertThat(cluster.waitFor(cluster.client.getProducer("producer", 1, 1)))
                .isEqualTo(new ProducerHistory(1, 0, 0, List.of()));
        assertThat(cluster.leaseAsRoot(sequencedBlob)).isFalse();
    }

    @Test
    void retainsInputBelowTheReplayFloorForALease() {
        TestCluster cluster = new TestCluster(1, 3);
        LeaseUpdate addition =
                LeaseUpdate.forAddition("reader", new Lease(List.of(), BlobRanges.EMPTY, 0L), BlobRanges.EMPTY);
        assertThat(cluster.updateLeases(addition)).isTrue();
        InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
        BlobId blob = entry.chunks().getFirst().blob();
        advanceReplayFloor(cluster, ((EntryOutcome.Accepted) cluster.submitEntry(entry)).timestamp());

        cluster.simulation.runFor(TestCluster.RETENTION.multipliedBy(2));
        assertThat(cluster.countCopies(blob)).isEqualTo(3);
        assertThat(cluster.waitFor(cluster.client.fetchRecords(0, 1))).hasSize(1);

        cluster.updateLeases(LeaseUpdate.forRemoval(List.of("reader")));
        cluster.waitUntil(() -> cluster.countCopies(blob) == 0);
        assertThat(cluster.updateLeases(addition)).isFalse();
    }

    @Test
    void pinsTheBlobsOfACheckpointThatTookLongerThanTheRetention() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        BlobId blob = cluster.writeBlob(BlobKind.CHECKPOINT);
        cluster.simulation.runFor(TestCluster.RETENTION.multipliedBy(3));

        assertThat(cluster.countCopies(blob)).isEqualTo(3);
        assertThat(cluster.leaseAsRoot(blob)).isTrue();
    }

    @Test
    void deletesAReleasedBlobBeforeTheRetentionEndsAndNeverPinsItAgain() {
        TestCluster cluster = new TestCluster(1, 3);
        ObjectClient writer = cluster.createWriter();
        BlobId blob = cluster.writeManifest(writer, List.of());
        cluster.leaseAsRoot(blob);
        writer.releaseWrites();

        cluster.updateLeases(LeaseUpdate.forRemoval(List.of("root")));

        cluster.simulation.runUntil(() -> cluster.countCopies(blob) == 0, TestCluster.RETENTION.dividedBy(4));
        assertThat(cluster.leaseAsRoot(blob)).isFalse();
    }

    @Test
    void keepsSpaceForTheCheckpointOfTheInputThatNoneCovers() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.logMachines.forEach(machine -> machine.getDisk().setCapacityBytes((256 + 9) << 20));
        LogClient log = cluster.client.getLogClient();
        for (int count = 0; count < 4; count++) {
            cluster.waitFor(log.write(new byte[1 << 20], BlobKind.INPUT));
        }

        assertThat(cluster.waitForFailure(log.write(new byte[2 << 20], BlobKind.INPUT)))
                .isEqualTo(ErrorCode.DISK_FULL);

        cluster.simulation.runFor(Duration.ofSeconds(1));
        advanceReplayFloor(cluster, cluster.getLeader().getLatestTimestamp());
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.waitFor(log.write(new byte[2 << 20], BlobKind.INPUT));
    }

    @Test
    void keepsItsReserveDuringConcurrentWritesOfSeveralKinds() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.logMachines.getFirst().getDisk().setCapacityBytes((32 << 20) + (300 << 10));
        cluster.logMachines.getFirst().getDisk().setLatency(Duration.ofMillis(100));
        LogClient log = cluster.client.getLogClient();

        List<CompletableFuture<BlobId>> writes = Stream.of(BlobKind.HISTORY, BlobKind.CHECKPOINT, BlobKind.CHECKPOINT)
                .map(kind -> log.write(new byte[200 << 10], kind))
                .toList();
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(writes)
                .filteredOn(write -> write.state() == Future.State.SUCCESS)
                .hasSize(1);
    }

    @Test
    void restoresThreeCopiesAfterALogNodeDies() {
        TestCluster cluster = new TestCluster(1, 4);
        List<BlobId> blobs = writePinnedBlobs(cluster);

        cluster.logMachines.getFirst().kill();

        assertThat(blobs).anyMatch(blob -> cluster.countCopies(blob) == 2);
        cluster.waitUntil(() -> blobs.stream().allMatch(blob -> cluster.countCopies(blob) == 3));
    }

    @Test
    void drainsALogNodeOnlyIfThreeOthersRemain() {
        TestCluster cluster = new TestCluster(1, 3);
        List<BlobId> blobs = writePinnedBlobs(cluster);
        SimulatedNode leaving = cluster.logMachines.getFirst();
        assertThat(cluster.waitForFailure(cluster.client.drainLogNode(leaving.getAddress())))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        cluster.addLogNode();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.waitFor(cluster.client.drainLogNode(leaving.getAddress()));
        cluster.waitUntil(() ->
                cluster.getLeader().getNodes().stream().anyMatch(node -> node.state() == NodeStatus.State.DRAINED));
        leaving.kill();

        assertThat(blobs).allMatch(blob -> cluster.countCopies(blob) == 3);
    }

    /** The command line polls by repeating the request. One pass of repair takes several polls here. */
    @Test
    void drainsALogNodeWhileTheRequestIsRepeated() {
        TestCluster cluster = new TestCluster(1, 4);
        List<BlobId> blobs = new ArrayList<>();
        for (int count = 0; count < 3_000; count++) {
            cluster.createWriter()
                    .writeObject(new byte[1], BlobKind.CHECKPOINT, object -> blobs.addAll(object.blobs()));
        }
        cluster.waitUntil(() -> blobs.size() == 3_000);
        cluster.logMachines.forEach(machine -> machine.getDisk().setLatency(Duration.ofMillis(40)));
        SimulatedNode leaving = cluster.logMachines.getFirst();

        for (int pollCount = 0; pollCount < 40; pollCount++) {
            cluster.waitFor(cluster.client.drainLogNode(leaving.getAddress()));
            cluster.simulation.runFor(Duration.ofMillis(250));
        }

        assertThat(cluster.logNodes.get(leaving.getAddress()).isDrained()).isTrue();
        assertThat(blobs).allMatch(blob -> cluster.countCopies(blob) == 3);
    }

    @Test
    void refusesToServeAnotherClusterFromTheSameDirectory() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        cluster.simulation.getNodes().forEach(SimulatedNode::kill);
        cluster.sequencerMachines.forEach(machine -> machine.getDisk().wipe());

        cluster.simulation.getNodes().forEach(SimulatedNode::start);

        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining("the data directory belongs to cluster-");
    }

    private static List<BlobId> writePinnedBlobs(TestCluster cluster) {
        return IntStream.range(0, 30)
                .mapToObj(_ -> cluster.writeBlob(BlobKind.CHECKPOINT))
                .toList();
    }

    private static boolean advanceReplayFloor(TestCluster cluster, long replayFloorTimestamp) {
        long version = cluster.getLeader().getWorkerState(Pools.DEFAULT).version() + 1;
        return cluster.waitFor(cluster.getLeader()
                .compareAndSetWorkerState(
                        Pools.DEFAULT, new WorkerState(version, new byte[0], replayFloorTimestamp), LeaseUpdate.NONE));
    }
}
