package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.LogMember;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.KnownNode;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Replicates the list of nodes, so that a later leader also reports those from which it has never heard. */
final class NodeRegistry {
    private static final long FORGET_MILLIS = Duration.ofDays(7).toMillis();

    private final RaftReplica replica;
    private final SequencerState state;
    private final NodeDirectory directory;
    private CompletableFuture<Boolean> update = completedFuture(true);

    NodeRegistry(RaftReplica replica, SequencerState state, NodeDirectory directory) {
        this.replica = replica;
        this.state = state;
        this.directory = directory;
    }

    /** Returns the nodes that are up or known, in address order. A log node is listed until it has been drained. */
    List<NodeStatus> listNodes(List<NodeStatus> heardNodes) {
        Map<Address, NodeStatus> nodes = new TreeMap<>();
        for (LogMember member : state.getLogView().members()) {
            if (!member.isDraining()) {
                Address address = member.address();
                NodeDescriptor descriptor =
                        new NodeDescriptor(address.toString(), NodeRole.LOG, member.zone(), member.machine());
                nodes.put(address, describeDownNode(address, descriptor));
            }
        }
        state.getKnownNodes()
                .forEach((address, node) -> nodes.put(address, describeDownNode(address, node.descriptor())));
        heardNodes.stream()
                .filter(node -> node.state() != NodeStatus.State.DOWN || nodes.containsKey(node.address()))
                .forEach(node -> nodes.put(node.address(), node));
        return List.copyOf(nodes.values());
    }

    CompletableFuture<Boolean> retireNode(Address address) {
        KnownNode node = state.getKnownNodes().get(address);
        return node == null
                ? completedFuture(true)
                : commitUpdate(List.of(new KnownNode(address, node.descriptor(), true)), List.of());
    }

    /** Adds the nodes that have joined or changed, and removes those that have left. */
    void updateNodes() {
        if (!update.isDone()) {
            return;
        }
        Map<Address, KnownNode> downNodes = new TreeMap<>(state.getKnownNodes());
        List<KnownNode> changed = new ArrayList<>();
        for (NodeStatus node : directory.getNodes()) {
            if (node.state() == NodeStatus.State.UP) {
                KnownNode known = downNodes.remove(node.address());
                if (known == null || !known.descriptor().equals(node.descriptor())) {
                    changed.add(new KnownNode(node.address(), node.descriptor(), false));
                }
            }
        }
        List<Address> removed = downNodes.values().stream()
                .filter(this::hasLeft)
                .map(KnownNode::address)
                .toList();
        if (!changed.isEmpty() || !removed.isEmpty()) {
            update = commitUpdate(changed, removed);
        }
    }

    private NodeStatus describeDownNode(Address address, NodeDescriptor descriptor) {
        return new NodeStatus(
                address, descriptor, 0, NodeStatus.State.DOWN, directory.getSilenceMillis(address), Map.of());
    }

    private boolean hasLeft(KnownNode downNode) {
        return downNode.isRetired()
                || directory.getSilenceMillis(downNode.address()) > FORGET_MILLIS
                || (downNode.descriptor().role() == NodeRole.SEQUENCER
                        && !replica.getMembers().contains(downNode.address()));
    }

    private CompletableFuture<Boolean> commitUpdate(List<KnownNode> changed, List<Address> removed) {
        return replica.replicateCommand(Command.CODEC.encode(new Command.UpdateNodes(changed, removed)));
    }
}
