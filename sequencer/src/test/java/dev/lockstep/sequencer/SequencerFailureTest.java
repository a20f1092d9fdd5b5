package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerFailureTest {
    @Test
    void failsOverWithin750SimulatedMillis() {
        for (int seed = 0; seed < 50; seed++) {
            TestCluster cluster = new TestCluster(seed, 3);
            InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
            long startMillis = cluster.simulation.getWallMillis();

            cluster.getLeaderMachine().pause();
            cluster.submitEntry(entry);

            assertThat(cluster.simulation.getWallMillis() - startMillis)
                    .as("seed=%d", seed)
                    .isLessThan(750);
        }
    }

    @Test
    void rarelyRepeatsAnElectionWhenVotesWaitForSlowDisks() {
        List<Long> durationsMillis = new ArrayList<>();
        for (int seed = 0; seed < 60; seed++) {
            TestCluster cluster = new TestCluster(seed, 5, 3);
            Random random = new Random(seed);
            for (SimulatedNode machine : cluster.sequencerMachines) {
                machine.getDisk().setLatency(Duration.ofMillis(25));
                // The pause shifts the phase of the member's timers.
                machine.pause();
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(60, 110)));
                machine.resume();
            }
            cluster.simulation.runFor(Duration.ofSeconds(1));
            InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
            long startMillis = cluster.simulation.getWallMillis();

            cluster.getFollowerMachines().getFirst().pause();
            cluster.getLeaderMachine().pause();
            cluster.submitEntry(entry);

            durationsMillis.add(cluster.simulation.getWallMillis() - startMillis);
        }

        assertThat(durationsMillis).filteredOn(millis -> millis >= 1_200).hasSizeLessThan(6);
    }

    @Test
    void restoresCommittedTimestampsBeforeAnElection() {
        TestCluster cluster = new TestCluster(1, 3);
        for (int sequence = 1; sequence <= 60; sequence++) {
            cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0));
        }
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);

        cluster.sequencerMachines.getFirst().start();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.sequencers.get(cluster.members.getFirst()).getLatestTimestamp())
                .isIn(cluster.records.stream().map(TimestampRecord::timestamp).toList());
        cluster.sequencerMachines.subList(1, 3).forEach(SimulatedNode::start);
        assertThat(cluster.waitFor(cluster.client.getProducer("producer", 1, 60))
                        .entries())
                .hasSize(60);
    }

    @Test
    void commitsWithoutWaitingForTheLeadersSlowDisk() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        cluster.getLeaderMachine().getDisk().setLatency(Duration.ofSeconds(5));
        long startMillis = cluster.simulation.getWallMillis();

        cluster.submitEntry(entry);

        assertThat(cluster.simulation.getWallMillis() - startMillis).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsAnAcknowledgedEntryWhenEveryMemberLosesPower(int sequencerCount) {
        TestCluster cluster = new TestCluster(1, sequencerCount, 3);
        cluster.submitEntry(cluster.createEntry("producer", 1, 7, 0));

        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(SimulatedNode::start);

        assertThat(cluster.submitEntry(cluster.createEntry("producer", 8, 1, 0)))
                .isInstanceOf(EntryOutcome.Accepted.class);
    }

    @Test
    void electsALeaderWhenEveryDiskIsSlow() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        cluster.sequencerMachines.forEach(machine -> machine.getDisk().setLatency(Duration.ofMillis(250)));

        cluster.getLeaderMachine().kill();

        assertThat(cluster.submitEntry(entry)).isInstanceOf(EntryOutcome.Accepted.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsItsLeaderWhenEveryDiskBecomesSlow(int sequencerCount) {
        TestCluster cluster = new TestCluster(1, sequencerCount, 3);
        cluster.submitEntry(cluster.createEntry("producer", 1, 1, 0));
        InputEntry entry = cluster.createEntry("producer", 2, 1, 0);
        SequencerNode leader = cluster.getLeader();

        cluster.sequencerMachines.forEach(machine -> machine.getDisk().setLatency(Duration.ofMillis(650)));
        CompletableFuture<?> submission = cluster.client.submit(List.of(entry), 0);

        for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(leader.isLeader())
                    .as("the leadership at sample %d", sampleIndex)
                    .isTrue();
        }
        assertThat(submission).isCompleted();
    }

    @Test
    void confirmsNothingAndResignsWhileItsFollowersDisksHang() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        SequencerNode leader = cluster.getLeader();
        cluster.getFollowerMachines().forEach(machine -> machine.getDisk().setLatency(Duration.ofDays(1)));

        CompletableFuture<?> submission = cluster.client.submit(List.of(entry), 0);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        CompletableFuture<?> read = cluster.client.getStrictTimestamp();
        cluster.simulation.runFor(Duration.ofSeconds(6));

        assertThat(List.of(submission, read)).noneMatch(CompletableFuture::isDone);
        assertThat(leader.isLeader()).isFalse();
    }

    @Test
    void stopsChangingLeadersOnMachinesThatKeepStalling() {
        TestCluster cluster = new TestCluster(1, 3);
        List<SimulatedNode> leaders = new ArrayList<>();

        for (int stall = 0; stall < 10; stall++) {
            leaders.add(cluster.getLeaderMachine());
            leaders.getLast().pause();
            cluster.simulation.runFor(Duration.ofMillis(500));
            leaders.getLast().resume();
            cluster.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(leaders.get(1)).isNotSameAs(leaders.get(0));
        assertThat(leaders.subList(4, 10)).containsOnly(leaders.getLast());
    }

    /** The entry is only on the leader and on a follower whose disk is then rolled back; the third member lacks it. */
    @Test
    void keepsAnEntryWhoseSecondCopyIsRolledBack() {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode leader = cluster.getLeaderMachine();
        SimulatedNode forgetful = cluster.getFollowerMachines().get(0);
        SimulatedNode lagging = cluster.getFollowerMachines().get(1);
        SimulatedDisk.Snapshot oldDisk = forgetful.getDisk().takeSnapshot();
        cluster.simulation.getNetwork().partition(List.of(leader.getAddress()), List.of(lagging.getAddress()));
        cluster.submitEntry(cluster.createEntry("producer", 1, 1, 0));
        leader.kill();
        forgetful.kill();
        forgetful.getDisk().rollBack(oldDisk);

        forgetful.start();
        assertThat(cluster.waitForFailure(cluster.client.getProducer("producer", 1, 1)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        cluster.simulation.getNetwork().heal();
        leader.start();

        assertThat(cluster.waitFor(cluster.client.getProducer("producer", 1, 1)).lastSequence())
                .isEqualTo(1);
    }

    @Test
    void rebuildsAnEmptyDiskFromASnapshotWithoutAnElection() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.submitEntry(cluster.createEntry("producer", 1, 7, 0));
        cluster.waitUntil(() -> cluster.records.size() > 250);
        SimulatedNode leader = cluster.getLeaderMachine();
        SimulatedNode follower = cluster.getFollowerMachines().getFirst();
        follower.kill();
        follower.getDisk().wipe();

        follower.start();
        cluster.waitUntil(() -> cluster.sequencers.get(follower.getAddress()).isCaughtUp());

        assertThat(cluster.getLeaderMachine()).isSameAs(leader);
        leader.kill();
        assertThat(cluster.waitFor(cluster.client.getProducer("producer", 1, 7)).entries())
                .hasSize(1);
    }

    @Test
    void replacesADeadMemberWhileAnotherRestartsAndRefusesItsReturn() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.submitEntry(cluster.createEntry("producer", 1, 1, 0));
        SimulatedNode restarting = cluster.getFollowerMachines().getFirst();
        SimulatedNode dead = cluster.getLeaderMachine();
        dead.kill();
        restarting.kill();
        restarting.start();
        Address successor = new Address("successor", 0);

        cluster.addSequencer(successor, dead.getAddress());

        assertThat(cluster.submitEntry(cluster.createEntry("producer", 2, 1, 0)))
                .isInstanceOf(EntryOutcome.Accepted.class);
        cluster.waitUntil(() -> !cluster.client.getSequencers().contains(dead.getAddress()));
        assertThat(cluster.client.getSequencers()).hasSize(3).contains(successor);
        dead.start();
        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining("has been replaced");
    }

    @Test
    void haltsAReplacedMemberThatHasKeptRunning() {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode replaced = cluster.getFollowerMachines().getFirst();
        replaced.pause();
        cluster.simulation
                .getNetwork()
                .blockOneWay(List.of(new Address("successor", 0)), List.of(replaced.getAddress()));
        cluster.addSequencer(new Address("successor", 0), replaced.getAddress());
        cluster.simulation.runFor(Duration.ofSeconds(5));

        replaced.resume();

        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining("has been replaced");
    }

    @Test
    void replacesAMemberOnlyOnceFromOneDirectory() {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode original = cluster.getFollowerMachines().getFirst();
        original.kill();
        SimulatedNode temporary = cluster.addSequencer(new Address("temporary", 0), original.getAddress());
        cluster.simulation.runFor(Duration.ofSeconds(5));
        temporary.kill();
        original.getDisk().wipe();
        cluster.replacedMembers.put(original.getAddress(), temporary.getAddress());
        original.start();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        for (int attempt = 0; attempt < 2; attempt++) {
            temporary.start();
            assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(5)))
                    .hasMessageContaining("address=temporary:0 is not one of sequencers");
            temporary.kill();
        }

        assertThat(cluster.waitFor(cluster.client.getClusterStatus()).nodes())
                .anyMatch(node -> node.address().equals(original.getAddress()) && node.state() == NodeStatus.State.UP);
    }

    @Test
    void transfersTheLeadershipToAMemberThatMoreNodesReach() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        SimulatedNode leader = cluster.getLeaderMachine();

        cluster.simulation.getNetwork().partition(List.of(leader.getAddress()), List.of(new Address("client", 0)));

        assertThat(cluster.submitEntry(entry)).isInstanceOf(EntryOutcome.Accepted.class);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getLeaderMachine()).isNotSameAs(leader);
    }

    /** The restarted member cannot tell whether its disk lacks an entry that only the paused one has too. */
    @Test
    @KnownBug(id = "H24", failure = "the commit after the restart.*no leader among sequencers")
    void commitsAfterARestartDuringAnotherMembersOutage() {
        TestCluster cluster = new TestCluster(1, 3);
        List<SimulatedNode> followers = cluster.getFollowerMachines();
        followers.getFirst().pause();
        followers.getLast().kill();
        followers.getLast().start();

        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        assertThatCode(() -> assertThat(cluster.submitEntry(entry)).isInstanceOf(EntryOutcome.Accepted.class))
                .as("the commit after the restart")
                .doesNotThrowAnyException();
    }

    @Test
    void rejoinsOnAnOldDiskThatListsOnlyReplacedPeers() {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode restored = cluster.sequencerMachines.getFirst();
        SimulatedDisk.Snapshot oldDisk = restored.getDisk().takeSnapshot();
        for (SimulatedNode dead : cluster.sequencerMachines.subList(1, 3)) {
            dead.kill();
            cluster.addSequencer(
                    new Address("successor", dead.getAddress().port()),
                    dead.getAddress(),
                    cluster.client.getSequencers());
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }
        restored.kill();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        restored.getDisk().rollBack(oldDisk);

        restored.start();

        cluster.waitUntil(cluster.sequencers.get(restored.getAddress())::isCaughtUp);
    }

    @Test
    void isNotCaughtUpWhileItsDiskIsFull() {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode follower = cluster.getFollowerMachines().getFirst();
        SequencerNode sequencer = cluster.sequencers.get(follower.getAddress());

        follower.getDisk().setCapacityBytes(0);
        cluster.waitUntil(() -> !sequencer.isCaughtUp());
        follower.getDisk().setCapacityBytes(1L << 30);
        cluster.waitUntil(sequencer::isCaughtUp);
    }

    /** No member reaches more nodes than the leader, so the leadership stays. */
    @Test
    void commitsWhileEveryMemberLacksALinkToSomeNode() {
        TestCluster cluster = new TestCluster(1, 3);
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        List<Address> followers = cluster.getFollowerMachines().stream()
                .map(SimulatedNode::getAddress)
                .toList();
        cluster.simulation
                .getNetwork()
                .partition(followers, List.of(cluster.logMachines.getFirst().getAddress()));
        cluster.simulation
                .getNetwork()
                .partition(List.of(cluster.getLeaderMachine().getAddress()), List.of(new Address("client", 0)));

        assertThatCode(() -> assertThat(cluster.submitEntry(entry)).isInstanceOf(EntryOutcome.Accepted.class))
                .as("the commit during the partitions")
                .doesNotThrowAnyException();
    }
}
