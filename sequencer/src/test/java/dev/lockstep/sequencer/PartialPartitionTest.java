package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client lacks its link to the leader, and a log node its links to the followers, so the leadership stays. */
class PartialPartitionTest {
    private static final List<Address> CLIENT = List.of(new Address("client", 0));

    private final TestCluster cluster = new TestCluster(1, 3);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final SimulatedNode leader = cluster.getLeaderMachine();
    private final List<SimulatedNode> followers = cluster.getFollowerMachines();

    @BeforeEach
    void cutLinksOfLogNode() {
        network.partition(
                followers.stream().map(SimulatedNode::getAddress).toList(),
                List.of(cluster.logMachines.getFirst().getAddress()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsAndReceivesRecordsWithOneDirectionCut(boolean isClientSending) {
        List<Address> leaders = List.of(leader.getAddress());
        network.blockOneWay(isClientSending ? CLIENT : leaders, isClientSending ? leaders : CLIENT);
        List<TimestampRecord> records = new ArrayList<>();
        cluster.client.followRecords(records::add);
        assertCommitWithin(Duration.ofSeconds(5));

        for (int round = 0; round < 4; round++) {
            cluster.simulation.runFor(Duration.ofSeconds(7));
            records.clear();
            assertCommitWithin(Duration.ofSeconds(1));
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(records).isNotEmpty();
        }

        assertThat(cluster.getLeaderMachine()).isSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void changesTheRelayWhenAFollowerDies(int followerIndex) {
        network.partition(CLIENT, List.of(leader.getAddress()));
        assertCommitWithin(Duration.ofSeconds(5));

        followers.get(followerIndex).kill();

        assertCommitWithin(Duration.ofSeconds(5));
    }

    @Test
    void usesTheDirectLinkOnceItIsRepaired() {
        network.partition(CLIENT, List.of(leader.getAddress()));
        assertCommitWithin(Duration.ofSeconds(5));

        network.heal();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        network.partition(
                CLIENT, followers.stream().map(SimulatedNode::getAddress).toList());

        assertCommitWithin(Duration.ofMillis(500));
    }

    private void assertCommitWithin(Duration limit) {
        InputEntry entry = cluster.createEntry(null, 0, 1, 0);
        long startNanos = cluster.simulation.getNanos();
        assertThat(cluster.submitEntry(entry)).isInstanceOf(EntryOutcome.Accepted.class);
        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos)).isLessThan(limit);
    }
}
