package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainQuorumTest {
    @Test
    void refusesDrainThatLeavesRunningNodesInOneZone() {
        List<Clock> clocks = new ArrayList<>();
        Simulation simulation = new Simulation(1);
        simulation.addNode(new Address("sequencer", 0), environment -> clocks.add(environment.getClock()));
        NodeDirectory directory = new NodeDirectory(clocks.getFirst());
        simulation.runFor(Duration.ofMinutes(1));
        List<String> zones = List.of("a", "a", "a", "b", "b", "c");
        List<LogMember> members = IntStream.range(0, zones.size())
                .mapToObj(index -> new LogMember(
                        new Address("log", index), zones.get(index), "machine-" + index, 1, LogMember.State.ACTIVE))
                .toList();
        members.subList(0, 4)
                .forEach(member -> directory.recordHeartbeat(
                        member.address(),
                        new SequencerProtocol.Heartbeat(
                                new NodeDescriptor(member.machine(), NodeRole.LOG, member.zone(), member.machine()),
                                1,
                                1,
                                1,
                                Map.of())));
        LogMembership membership = new LogMembership(
                directory, SequencerConfiguration.createDefault(List.of(new Address("sequencer", 0))));
        LogView view = new LogView(1, 3, members, List.of());

        assertThatThrownBy(() -> membership.drainMember(view, members.get(3).address()))
                .hasMessageContaining("write quorum");
        assertThat(membership
                        .drainMember(view, members.getFirst().address())
                        .isDraining(members.getFirst().address()))
                .isTrue();
    }
}
