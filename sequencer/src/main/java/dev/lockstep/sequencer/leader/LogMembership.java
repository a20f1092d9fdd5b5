package dev.lockstep.sequencer.leader;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogMember;
import dev.lockstep.log.LogMember.State;
import dev.lockstep.log.LogView;
import dev.lockstep.log.Placement;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the log nodes' next membership view from the heartbeats.
 *
 * <p>Transitions: a heartbeat makes an absent or down node active; silence makes an active node down; an operator makes
 * any node draining; silence makes a draining node depart, and a heartbeat brings it back as draining. Only a start on an
 * empty directory makes a draining node active.
 */
final class LogMembership {
    private final NodeDirectory directory;
    private final SequencerConfiguration configuration;

    LogMembership(NodeDirectory directory, SequencerConfiguration configuration) {
        this.directory = directory;
        this.configuration = configuration;
    }

    /** Returns the successor of {@code view} that the heartbeats call for, or null if they call for no change. */
    @Nullable
    LogView findNextView(LogView view) {
        NavigableMap<Address, LogMember> members = new TreeMap<>();
        for (LogMember member : view.members()) {
            boolean isDown = isSilent(member.address()) && !member.isDraining();
            members.put(member.address(), isDown ? member.withState(State.DOWN) : member);
        }
        view.departedMembers().forEach(member -> members.put(member.address(), member));
        for (NodeStatus node : directory.getNodes()) {
            if (node.descriptor().role() == NodeRole.LOG && node.state() == NodeStatus.State.UP) {
                members.put(node.address(), createMember(node, members.get(node.address())));
            }
        }
        Map<Boolean, List<LogMember>> byDeparture =
                members.values().stream().collect(Collectors.partitioningBy(member -> hasDeparted(view, member)));
        List<LogMember> present = byDeparture.getOrDefault(false, List.of());
        List<LogMember> departed = byDeparture.getOrDefault(true, List.of());
        int copyCount = chooseCopyCount(view, present);
        return present.equals(view.members())
                        && departed.equals(view.departedMembers())
                        && (copyCount == view.copyCount() || present.isEmpty())
                ? null
                : new LogView(view.version() + 1, copyCount, present, departed);
    }

    /** Returns the successor of {@code view} with {@code node} draining, or refuses if too few others are up. */
    LogView drainMember(LogView view, Address node) {
        if (view.members().stream().noneMatch(member -> member.address().equals(node))) {
            throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "address=%s is not a log node", node);
        }
        List<LogMember> members = view.members().stream()
                .map(member -> member.address().equals(node) ? member.withState(State.DRAINING) : member)
                .toList();
        List<Address> activeNodes = members.stream()
                .filter(member -> member.isActive() && directory.isUp(member.address()))
                .map(LogMember::address)
                .toList();
        int activeCount = activeNodes.size();
        if (activeCount < view.copyCount()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "draining address=%s would leave activeCount=%d log nodes for copyCount=%d; add a log node first",
                    node,
                    activeCount,
                    view.copyCount());
        }
        LogView next = new LogView(view.version() + 1, view.copyCount(), members, view.departedMembers());
        if (!new Placement(next).isWriteQuorum(activeNodes)) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "draining address=%s would leave running log nodes in too few zones or machines for a write quorum; start those that are down first",
                    node);
        }
        return next;
    }

    /**
     * Returns whether the draining {@code node} may be stopped: it stores no blob, or it has departed and all members have
     * verified their copies since.
     */
    boolean isDrained(LogView view, Address node) {
        List<NodeStatus> nodes = describeNodes(view);
        if (!view.hasDeparted(node)) {
            return nodes.stream()
                    .anyMatch(status -> status.address().equals(node) && status.state() == NodeStatus.State.DRAINED);
        }
        for (LogMember member : view.members()) {
            if (member.state() == State.DOWN) {
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST,
                        "log nodes %s and %s are both silent, and may hold the only copies of some blobs; start one of them,"
                                + " or drain both if their disks are lost",
                        node,
                        member.address());
            }
        }
        Set<Address> verifiedNodes = nodes.stream()
                .filter(status -> "0".equals(status.attributes().get(LogService.UNVERIFIED_COUNT_ATTRIBUTE)))
                .map(NodeStatus::address)
                .collect(Collectors.toSet());
        return view.members().stream().filter(LogMember::isActive).count() >= view.copyCount()
                && view.members().stream().allMatch(member -> verifiedNodes.contains(member.address()));
    }

    /** Returns the directory's nodes, with what {@code view} says about the log nodes among them. */
    List<NodeStatus> describeNodes(LogView view) {
        boolean isViewCurrent = findNextView(view) == null;
        return directory.getNodes().stream()
                .map(node -> node.descriptor().role() == NodeRole.LOG && node.state() == NodeStatus.State.UP
                        ? describeLogNode(view, isViewCurrent, node)
                        : node)
                .toList();
    }

    /** A count from before the last change of the membership says nothing about the copies that the change has lost. */
    private NodeStatus describeLogNode(LogView view, boolean isViewCurrent, NodeStatus node) {
        Map<String, String> attributes = new TreeMap<>(node.attributes());
        if (!isViewCurrent || directory.getLogViewVersion(node.address()) != view.version()) {
            attributes.replace(LogService.UNVERIFIED_COUNT_ATTRIBUTE, "0", "1");
        }
        attributes.put("copy_count", String.valueOf(view.copyCount()));
        NodeStatus.State state = node.state();
        if (view.isDraining(node.address())) {
            state = Boolean.parseBoolean(attributes.get(LogService.DRAINED_ATTRIBUTE))
                    ? NodeStatus.State.DRAINED
                    : NodeStatus.State.DRAINING;
        }
        return new NodeStatus(
                node.address(), node.descriptor(), node.incarnation(), state, node.silenceMillis(), attributes);
    }

    private static LogMember createMember(NodeStatus node, @Nullable LogMember previous) {
        boolean isDraining = previous != null
                && previous.isDraining()
                && (previous.incarnation() == node.incarnation()
                        || !Boolean.parseBoolean(node.attributes().get(LogService.STARTED_EMPTY_ATTRIBUTE)));
        NodeDescriptor descriptor = node.descriptor();
        return new LogMember(
                node.address(),
                descriptor.zone(),
                descriptor.machine(),
                node.incarnation(),
                isDraining ? State.DRAINING : State.ACTIVE);
    }

    /** A new leader has heard from no node, which must not bring the departed ones back. */
    private boolean hasDeparted(LogView view, LogMember member) {
        Address node = member.address();
        return member.isDraining() && (isSilent(node) || (view.hasDeparted(node) && !directory.hasHeartbeat(node)));
    }

    private boolean isSilent(Address node) {
        return directory.getSilenceMillis(node)
                > configuration.logNodeTimeout().toMillis() + directory.getIntervalMillis();
    }

    /** The count grows with the members. It does not shrink with them, since that would drop copies. */
    private int chooseCopyCount(LogView view, List<LogMember> members) {
        long memberCount =
                members.stream().filter(member -> !member.isDraining()).count();
        return Math.clamp(
                Math.max(memberCount, view.members().isEmpty() ? 0 : view.copyCount()),
                configuration.minLogCopyCount(),
                configuration.logCopyCount());
    }
}
