package dev.lockstep.log.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogView;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogNodeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Simulation simulation = new Simulation(1);
    private final Random random = new Random(1);
    private final List<LogClient> clients = new ArrayList<>();
    private final List<Network> networks = new ArrayList<>();
    private final LogNode[] nodes = new LogNode[3];
    private final List<SimulatedNode> machines = IntStream.range(0, 3)
            .mapToObj(index -> simulation.addNode(new Address("log", index), environment -> {
                Messenger messenger = new Messenger(environment);
                networks.add(environment.getNetwork());
                nodes[index] = new LogNode(messenger, createClient(messenger));
            }))
            .toList();
    private Messenger clientMessenger;
    private LogClient client;
    private long viewVersion;

    @BeforeEach
    void startClient() {
        simulation.addNode(new Address("client", 0), environment -> {
            clientMessenger = new Messenger(environment);
            client = createClient(clientMessenger);
        });
        publishView();
    }

    @ParameterizedTest
    @EnumSource(BlobKind.class)
    void readsEverySliceAfterAllNodesLosePower(BlobKind kind) {
        Lane lane = kind.getLane();
        Map<BlobId, byte[]> blobs = new LinkedHashMap<>();
        for (int sizeBytes : new int[] {0, 1, 32_767, 32_768, 32_769, 200_000}) {
            byte[] data = createData(sizeBytes);
            blobs.put(waitFor(client.write(data, kind)), data);
        }

        for (int restart = 0; restart < 2; restart++) {
            machines.forEach(this::restartMachine);
            blobs.forEach((blob, data) -> {
                assertThat(waitFor(client.read(blob, lane))).isEqualTo(data);
                for (int offset : new int[] {0, data.length / 3, Math.min(data.length, 32_768), data.length}) {
                    int length = random.nextInt(data.length - offset + 1);
                    assertThat(waitFor(client.read(new BlobSlice(blob, offset, length), lane)))
                            .isEqualTo(Arrays.copyOfRange(data, offset, offset + length));
                }
            });
        }
    }

    @Test
    void readsInputWhileItsCacheWrapsAround() {
        Map<BlobId, byte[]> blobs = new LinkedHashMap<>();
        for (int index = 0; index < 24; index++) {
            byte[] data = createData(random.nextInt(4 << 20));
            blobs.put(waitFor(client.write(data, BlobKind.INPUT)), data);
        }

        blobs.forEach((blob, data) -> assertThat(Arrays.mismatch(waitFor(client.read(blob, Lane.LIVE)), data))
                .isEqualTo(-1));
    }

    @Test
    void masksOnePausedNode() {
        machines.getFirst().pause();
        long startMillis = simulation.getWallMillis();

        for (int index = 0; index < 50; index++) {
            byte[] data = createData(1_000);
            assertThat(waitFor(client.read(waitFor(client.write(data, BlobKind.INPUT)), Lane.LIVE)))
                    .isEqualTo(data);
        }

        assertThat(simulation.getWallMillis() - startMillis).isLessThan(250);
    }

    @Test
    void keepsReadsShortWhileANodeStaysPaused() {
        BlobSlice[] slices = Stream.generate(() -> waitFor(client.write(createData(1_000), BlobKind.INPUT)))
                .limit(50)
                .map(blob -> new BlobSlice(blob, 0, 1_000))
                .toArray(BlobSlice[]::new);
        machines.getFirst().pause();

        for (BlobSlice slice : slices) {
            long startMillis = simulation.getWallMillis();
            waitFor(client.read(slice, Lane.LIVE));
            assertThat(simulation.getWallMillis() - startMillis).isLessThan(20);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    @Test
    void refusesToAcknowledgeASingleCopy() {
        machines.get(0).kill();
        machines.get(1).kill();

        assertThatThrownBy(() -> waitFor(client.write(new byte[1], BlobKind.INPUT)))
                .hasMessageContaining("too few log nodes");
    }

    @Test
    void refusesInputButAcceptsCheckpointsOnNearlyFullDisks() {
        machines.forEach(machine -> machine.getDisk().setCapacityBytes(100 << 20));

        assertThatThrownBy(() -> waitFor(client.write(new byte[1], BlobKind.INPUT)))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
        assertThat(waitFor(client.read(waitFor(client.write(new byte[] {7}, BlobKind.CHECKPOINT)), Lane.BULK)))
                .containsExactly(7);
    }

    @Test
    void refusesSnapshotsBeforeInput() {
        machines.forEach(machine -> machine.getDisk().setCapacityBytes(300 << 20));

        assertThatThrownBy(() -> waitFor(client.write(new byte[1], BlobKind.SNAPSHOT)))
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
        assertThat(waitFor(client.read(waitFor(client.write(new byte[] {7}, BlobKind.INPUT)), Lane.BULK)))
                .containsExactly(7);
    }

    @Test
    void boundsItsResponsesToAClientThatDoesNotReadThem() {
        BlobId blob = writeBlobs(1, 1 << 20).getFirst();
        SimulatedNode clientMachine = simulation.getNodes().getLast();
        List<CompletableFuture<byte[]>> reads =
                Stream.generate(() -> client.read(blob, Lane.BULK)).limit(30).toList();

        clientMachine.pause();
        simulation.runFor(Duration.ofMillis(500));
        assertThat(networks)
                .allMatch(network -> network.getQueuedBytes(clientMachine.getAddress(), Lane.BULK) < 10 << 20);
        clientMachine.resume();

        reads.forEach(read -> assertThat(waitFor(read)).hasSize(1 << 20));
    }

    @Test
    void refillsASlowEmptyDiskWithFewFsyncs() {
        List<BlobId> blobs = writeBlobs(1_500, 100);
        simulation.runFor(Duration.ofSeconds(5));
        machines.getFirst().kill();
        machines.getFirst().getDisk().wipe();
        machines.getFirst().getDisk().setLatency(Duration.ofMillis(20));

        restartMachine(machines.getFirst());

        simulation.runUntil(() -> nodes[0].getBlobCount() == blobs.size(), Duration.ofSeconds(4));
    }

    @Test
    void scrubsAndRepairsACorruptCopy() {
        byte[] data = createData(100_000);
        BlobId blob = waitFor(client.write(data, BlobKind.CHECKPOINT));
        machines.getFirst().getDisk().corruptRandomFile();

        simulation.runUntil(() -> !nodes[0].containsBlob(blob), TIMEOUT);
        simulation.runUntil(() -> nodes[0].containsBlob(blob), TIMEOUT);
        machines.forEach(SimulatedNode::losePower);
        machines.getFirst().start();

        assertThat(waitFor(client.read(blob, Lane.BULK))).isEqualTo(data);
    }

    @Test
    void countsBlobsAsUnverifiedUntilItHasReadThemAfterAStart() {
        byte[] data = createData(1_000_000);
        BlobId blob = waitFor(client.write(data, BlobKind.CHECKPOINT));
        restartMachine(machines.getFirst());
        simulation.runFor(Duration.ofSeconds(5));
        machines.getFirst().kill();
        machines.getFirst().getDisk().corruptLargestFile();

        restartMachine(machines.getFirst());
        simulation.runFor(Duration.ofMillis(100));
        waitForRepair();

        machines.get(1).kill();
        machines.get(2).kill();
        assertThat(waitFor(client.read(blob, Lane.BULK))).isEqualTo(data);
    }

    @Test
    void countsBlobsAsUnverifiedAsSoonAsTheViewChanges() {
        writeBlobs(1, 100);
        simulation.runFor(Duration.ofSeconds(5));

        publishView();

        assertThat(nodes).allMatch(node -> node.getUnverifiedCount() > 0);
    }

    @Test
    void replacesACopyThatTheDiskCannotRead() {
        byte[] data = createData(100_000);
        BlobId blob = waitFor(client.write(data, BlobKind.CHECKPOINT));
        machines.getFirst().getDisk().failReadsOfLargestFile();

        simulation.runFor(TIMEOUT);
        waitForRepair();

        machines.get(1).kill();
        machines.get(2).kill();
        assertThat(waitFor(client.read(blob, Lane.BULK))).isEqualTo(data);
    }

    @Test
    void abandonsADamagedBlobOnlyOnceEveryNodeHasReportedItMissing() {
        machines.get(1).kill();
        machines.get(2).kill();
        client.write(createData(100_000), BlobKind.CHECKPOINT);
        simulation.runUntil(() -> machines.getFirst().getDisk().getUsedBytes() > 0, TIMEOUT);
        simulation.getNodes().getLast().kill();
        machines.getFirst().getDisk().corruptRandomFile();
        simulation.runUntil(() -> nodes[0].getBlobCount() == 0, TIMEOUT);

        restartMachine(machines.get(1));
        simulation.runFor(TIMEOUT);
        assertThat(nodes[0].getUnverifiedCount()).isOne();
        restartMachine(machines.get(2));

        simulation.runUntil(() -> nodes[0].getUnverifiedCount() == 0, TIMEOUT);
    }

    @Test
    void reclaimsTheSpaceAroundAPinnedBlob() {
        BlobId pinned = writeBlobs(50, 10_000).get(20);
        GarbageFence fence = new GarbageFence(1, pinned::equals);

        for (int round = 0; round < 3; round++) {
            Stream.of(nodes).forEach(node -> node.collectGarbage(fence));
            simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(machines).allMatch(machine -> machine.getDisk().getUsedBytes() < 11_000);
        assertThat(waitFor(client.read(pinned, Lane.BULK))).hasSize(10_000);
    }

    /** A checkpoint of release 0.1.0 holds passwords, and repair may copy it next to blobs that stay live. */
    @Test
    void erasesACopyOfAReleasedBlobOnceTheFenceHasPassedIt() {
        Set<BlobId> pinned = new LinkedHashSet<>(writeBlobs(9, 10_000));
        writeBlobs(1, 10_000);
        machines.getFirst().kill();
        machines.getFirst().getDisk().wipe();
        restartMachine(machines.getFirst());
        simulation.runFor(Duration.ofSeconds(5));

        for (int round = 0; round < 3; round++) {
            nodes[0].collectGarbage(new GarbageFence(1, pinned::contains));
            simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(nodes[0].getStoredBytes()).isEqualTo(9L * BlobFormat.getRecordBytes(10_000));
    }

    @Test
    void deletesAReleasedCheckpointWithoutCopyingTheHistory() {
        Set<BlobId> parts = new LinkedHashSet<>();
        for (int index = 0; index < 10; index++) {
            parts.addAll(writeBlobs(1, 10_000));
            waitFor(client.write(createData(1_000), BlobKind.HISTORY));
        }

        nodes[0].collectGarbage(new GarbageFence(0, blob -> !parts.contains(blob)));

        assertThat(nodes[0].getStoredBytes()).isEqualTo(10L * BlobFormat.getRecordBytes(1_000));
    }

    /** An added log node takes over a quarter of each other's blobs. */
    @Test
    void compactsAFileWithLittleGarbageOnlyOnAFullDisk() {
        List<BlobId> blobs = writeBlobs(16, 1 << 20);
        GarbageFence fence = new GarbageFence(0, blobs.subList(4, 16)::contains);
        machines.getFirst().getDisk().setCapacityBytes(200 << 20);

        for (int round = 0; round < 3; round++) {
            nodes[0].collectGarbage(fence);
            nodes[1].collectGarbage(fence);
            simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(nodes[0].getStoredBytes()).isEqualTo(12L * BlobFormat.getRecordBytes(1 << 20));
        assertThat(nodes[1].getStoredBytes()).isEqualTo(16L * BlobFormat.getRecordBytes(1 << 20));
        assertThat(blobs.subList(4, 16)).allMatch(nodes[0]::containsBlob);
    }

    private List<BlobId> writeBlobs(int count, int sizeBytes) {
        return IntStream.range(0, count)
                .mapToObj(_ -> waitFor(client.write(
                        createData(sizeBytes),
                        BlobKind.CHECKPOINT,
                        () -> BlobId.forWriter(1, 0, simulation.getRandom().nextLong()))))
                .toList();
    }

    private void waitForRepair() {
        simulation.runUntil(() -> Stream.of(nodes).allMatch(node -> node.getUnverifiedCount() == 0), TIMEOUT);
    }

    private void restartMachine(SimulatedNode machine) {
        machine.losePower();
        machine.start();
        publishView();
    }

    private LogClient createClient(Messenger messenger) {
        clients.add(new LogClient(messenger));
        return clients.getLast();
    }

    private void publishView() {
        LogView view = new LogView(
                ++viewVersion,
                3,
                machines.stream()
                        .map(machine ->
                                new LogMember(machine.getAddress(), "", "", viewVersion, LogMember.State.ACTIVE))
                        .toList());
        clients.forEach(each -> each.updateView(view));
    }

    private byte[] createData(int sizeBytes) {
        byte[] data = new byte[sizeBytes];
        random.nextBytes(data);
        return data;
    }

    private <T> T waitFor(CompletableFuture<T> future) {
        return simulation.runUntilComplete(future, TIMEOUT);
    }
}
