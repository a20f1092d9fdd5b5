package dev.lockstep.sequencer.leader;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogMember.State;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Derives the log nodes' next membership view from the heartbeats.
 *
 * <p>Transitions: a heartbeat makes an absent or down node active; silence makes an active node down; an operator makes
 * any node draining; and silence removes a draining node.
 */
final class LogMembership {
    private LogMembership() {}

    /** Returns the members that the heartbeats call for, in address order. */
    static List<LogMember> computeMembers(LogView view, NodeDirectory directory, Duration timeout) {
        Predicate<Address> isSilent =
                node -> directory.getSilenceMillis(node) > timeout.toMillis() + directory.getIntervalMillis();
        NavigableMap<Address, LogMember> members = new TreeMap<>();
        for (LogMember member : view.members()) {
            if (!isSilent.test(member.address())) {
                members.put(member.address(), member);
            } else if (member.state() != State.DRAINING) {
                members.put(member.address(), member.withState(State.DOWN));
            }
        }
        for (NodeStatus node : directory.getNodes()) {
            NodeDescriptor descriptor = node.descriptor();
            if (descriptor.role() == NodeRole.LOG && !isSilent.test(node.address())) {
                State state = view.isDraining(node.address()) ? State.DRAINING : State.ACTIVE;
                members.put(
                        node.address(),
                        new LogMember(
                                node.address(), descriptor.zone(), descriptor.machine(), node.incarnation(), state));
            }
        }
        return List.copyOf(members.values());
    }

    /** Returns the members with {@code node} draining, or refuses if too few active ones would remain. */
    static List<LogMember> drainMember(LogView view, Address node) {
        if (view.members().stream().noneMatch(member -> member.address().equals(node))) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "address=%s is not a log node", node);
        }
        List<LogMember> members = view.members().stream()
                .map(member -> member.address().equals(node) ? member.withState(State.DRAINING) : member)
                .toList();
        long activeCount = members.stream().filter(LogMember::isActive).count();
        if (activeCount < view.copyCount()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "draining address=%s would leave activeCount=%d log nodes for copyCount=%d; add a log node first",
                    node,
                    activeCount,
                    view.copyCount());
        }
        return members;
    }

    /** Returns {@code node} with the state {@code DRAINING} or {@code DRAINED} if it is a draining log node. */
    static NodeStatus addDrainState(LogView view, NodeStatus node) {
        if (node.state() != NodeStatus.State.UP || !view.isDraining(node.address())) {
            return node;
        }
        boolean isDrained = Boolean.parseBoolean(node.attributes().get(LogService.DRAINED_ATTRIBUTE));
        NodeStatus.State state = isDrained ? NodeStatus.State.DRAINED : NodeStatus.State.DRAINING;
        return new NodeStatus(
                node.address(), node.descriptor(), node.incarnation(), state, node.silenceMillis(), node.attributes());
    }
}
