package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogMembershipTest {
    private static final Duration SILENCE = Duration.ofSeconds(8);

    private final TestCluster cluster = new TestCluster(1, 4);
    private final SimulatedNode leaving = cluster.logMachines.getFirst();
    private final List<BlobId> blobs = IntStream.range(0, 30)
            .mapToObj(_ -> cluster.writeBlob(BlobKind.CHECKPOINT))
            .toList();

    @Test
    void keepsThreeCopiesAfterGrowingFromOneLogNode() {
        TestCluster small = new TestCluster(1, 1);
        BlobId early = small.writeBlob(BlobKind.CHECKPOINT);

        small.addLogNode();
        small.addLogNode();
        small.simulation.runFor(Duration.ofSeconds(5));

        assertThat(small.countCopies(early)).isEqualTo(3);
        small.logMachines.get(0).kill();
        small.logMachines.get(1).kill();
        small.simulation.runFor(SILENCE);
        assertThat(small.waitForFailure(small.client.getLogClient().write(new byte[1], BlobKind.INPUT)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void keepsADrainedNodeEmptyAfterSilenceAndRestarts() {
        drainNode(leaving);

        leaving.pause();
        cluster.simulation.runFor(SILENCE);
        leaving.resume();
        cluster.simulation.runFor(SILENCE);
        assertThat(getStatus(leaving).state()).isEqualTo(NodeStatus.State.DRAINED);

        leaving.kill();
        cluster.simulation.runFor(SILENCE);
        cluster.getLeaderMachine().kill();
        leaving.start();
        cluster.simulation.runFor(SILENCE);
        assertThat(getStatus(leaving).state()).isEqualTo(NodeStatus.State.DRAINED);
        leaving.kill();
        assertThat(blobs).allMatch(blob -> cluster.countCopies(blob) == 3);
    }

    @Test
    void admitsADrainedNodeAgainOnAnEmptyDirectory() {
        drainNode(leaving);
        leaving.kill();
        cluster.simulation.runFor(SILENCE);
        leaving.getDisk().wipe();

        leaving.start();

        cluster.waitUntil(() -> cluster.logNodes.get(leaving.getAddress()).getBlobCount() > 0);
    }

    @Test
    void drainsADeadNodeOnceTheOthersHaveAllCopies() {
        leaving.kill();

        drainNode(leaving);

        assertThat(blobs).allMatch(blob -> cluster.countCopies(blob) == 3);
    }

    @ParameterizedTest
    @EnumSource(names = {"INPUT", "CHECKPOINT"})
    void refusesTheDrainOfADeadNodeThatHasTheOnlyCopyOfABlob(BlobKind kind) {
        TestCluster small = new TestCluster(1, 1);
        SimulatedNode original = small.logMachines.getFirst();
        // The blob's record is beyond the first page of the search.
        small.simulation.runFor(Duration.ofMinutes(1));
        InputEntry entry = small.createEntry(null, 0, 1, 0);
        BlobId blob = kind == BlobKind.INPUT ? entry.chunks().getFirst().blob() : small.writeBlob(kind);
        if (kind == BlobKind.INPUT) {
            small.submitEntry(entry);
        } else {
            small.leaseAsRoot(blob);
        }
        original.kill();
        IntStream.range(0, 3).forEach(_ -> small.addLogNode());
        small.simulation.runFor(SILENCE);
        small.waitFor(small.client.drainLogNode(original.getAddress()));
        small.simulation.runFor(SILENCE);

        String outcome = small.waitFor(small.client
                .drainLogNode(original.getAddress())
                .handle((isDrained, failure) -> failure == null ? "isDrained=" + isDrained : failure.toString()));
        assertThat(outcome).contains("no running log node has blob=" + blob);

        original.start();
        small.simulation.runFor(SILENCE);
        original.kill();
        small.simulation.runFor(SILENCE);
        assertThat(small.waitFor(small.client.drainLogNode(original.getAddress())))
                .isTrue();
        assertThat(small.countCopies(blob)).isEqualTo(3);
    }

    @Test
    void refusesADrainWhileOnlyTwoOthersAreUp() {
        SimulatedNode dead = cluster.logMachines.getLast();
        dead.kill();
        cluster.waitUntil(() -> getStatus(dead).state() == NodeStatus.State.DOWN);

        assertThat(cluster.waitForFailure(cluster.client.drainLogNode(leaving.getAddress())))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void doesNotReportADeadNodeAsDrainedWhileAnotherIsDown() {
        cluster.addLogNode();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        leaving.kill();
        cluster.logMachines.get(1).kill();
        cluster.simulation.runFor(SILENCE);
        cluster.waitFor(cluster.client.drainLogNode(leaving.getAddress()));
        cluster.simulation.runFor(SILENCE);

        assertThat(cluster.waitForFailure(cluster.client.drainLogNode(leaving.getAddress())))
                .isEqualTo(ErrorCode.INVALID_REQUEST);

        drainNode(cluster.logMachines.get(1));
        drainNode(leaving);
    }

    /** A departed node does not count as down, so only the search for lost blobs refuses the second drain. */
    @Test
    void refusesTheDrainOfADeadNodeThatSharesItsBlobsWithDepartedNodes() {
        TestCluster small = new TestCluster(1, 2);
        List<SimulatedNode> originals = List.copyOf(small.logMachines);
        small.simulation.runFor(SILENCE);
        BlobId blob = small.writeBlob(BlobKind.CHECKPOINT);
        small.leaseAsRoot(blob);
        originals.forEach(SimulatedNode::kill);
        IntStream.range(0, 3).forEach(_ -> small.addLogNode());
        small.simulation.runFor(SILENCE);

        for (SimulatedNode original : originals) {
            small.waitFor(small.client.drainLogNode(original.getAddress()));
            small.simulation.runFor(SILENCE);
            assertThat(small.waitForFailure(small.client.drainLogNode(original.getAddress())))
                    .isEqualTo(ErrorCode.INVALID_REQUEST);
        }
    }

    @Test
    void reportsNoAttributesOfANodeThatIsDown() {
        SimulatedNode follower = cluster.getFollowerMachines().getFirst();
        follower.kill();

        cluster.waitUntil(() -> getStatus(follower).state() == NodeStatus.State.DOWN);

        assertThat(getStatus(follower).attributes()).isEmpty();
    }

    @Test
    void reportsUnverifiedBlobsUntilAnEmptiedNodeHasItsCopies() {
        leaving.kill();
        cluster.simulation.runFor(SILENCE.multipliedBy(2));
        leaving.getDisk().wipe();
        leaving.start();

        cluster.waitUntil(() -> cluster.logMachines.stream()
                .allMatch(machine -> getStatus(machine).state() == NodeStatus.State.UP
                        && "0".equals(getStatus(machine).attributes().get("unverified_blob_count"))));

        assertThat(cluster.logNodes.get(leaving.getAddress()).getBlobCount()).isPositive();
    }

    /** The delays vary the order of the nodes' heartbeats, so the emptied node's last one can precede the repair. */
    @ParameterizedTest
    @ValueSource(ints = {0, 125, 250, 375, 500, 625, 750, 875})
    void hasAllCopiesAtTheFirstStatusWithoutUnverifiedBlobs(int restartDelayMillis) {
        TestCluster small = new TestCluster(1, 3);
        List<BlobId> written = IntStream.range(0, 30)
                .mapToObj(_ -> small.writeBlob(BlobKind.CHECKPOINT))
                .toList();
        SimulatedNode emptied = small.logMachines.getFirst();
        emptied.kill();
        small.simulation.runFor(SILENCE.plusMillis(restartDelayMillis));
        emptied.getDisk().wipe();
        emptied.start();

        small.waitUntil(() -> small.getLeader().getNodes().stream()
                        .filter(node -> "0".equals(node.attributes().get(LogService.UNVERIFIED_COUNT_ATTRIBUTE)))
                        .count()
                == 3);

        assertThat(written).allMatch(blob -> small.countCopies(blob) == 3);
    }

    private void drainNode(SimulatedNode machine) {
        cluster.waitUntil(() -> {
            cluster.simulation.runFor(Duration.ofMillis(500));
            return cluster.waitFor(cluster.client.drainLogNode(machine.getAddress()));
        });
    }

    private NodeStatus getStatus(SimulatedNode machine) {
        return cluster.getLeader().getNodes().stream()
                .filter(node -> node.address().equals(machine.getAddress()))
                .findFirst()
                .orElseThrow();
    }
}
