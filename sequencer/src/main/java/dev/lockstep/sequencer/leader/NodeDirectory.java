package dev.lockstep.sequencer.leader;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Heartbeat;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The last heartbeat of each node, which the leader alone keeps in memory.
 *
 * <p>The heartbeat interval grows with the cluster, so the leader receives at most 200 heartbeats a second.
 */
final class NodeDirectory {
    private static final long MIN_INTERVAL_MILLIS = 500;
    private static final long INTERVAL_MILLIS_PER_NODE = 5;
    private static final int MISSED_HEARTBEAT_LIMIT = 4;
    private static final long FORGET_MILLIS = Duration.ofHours(1).toMillis();

    private record Entry(Heartbeat heartbeat, long receivedMillis) {}

    private final Clock clock;
    private final long startMillis;
    private final NavigableMap<Address, Entry> entries = new TreeMap<>();

    NodeDirectory(Clock clock) {
        this.clock = clock;
        this.startMillis = clock.getMonotonicMillis();
    }

    void recordHeartbeat(Address node, Heartbeat heartbeat) {
        entries.put(node, new Entry(heartbeat, clock.getMonotonicMillis()));
    }

    int getNodeCount() {
        return entries.size();
    }

    long countNodes(NodeRole role) {
        return entries.values().stream()
                .filter(entry -> entry.heartbeat().descriptor().role() == role)
                .count();
    }

    long getIntervalMillis() {
        return Math.max(MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_NODE * entries.size());
    }

    /** Returns the time since the node's last heartbeat, or since the start of the term if there was none. */
    long getSilenceMillis(Address node) {
        Entry entry = entries.get(node);
        return clock.getMonotonicMillis() - (entry == null ? startMillis : entry.receivedMillis());
    }

    boolean hasHeartbeat(Address node) {
        return entries.containsKey(node);
    }

    /** Returns whether {@code node} has missed too few heartbeats of this term to count as down. */
    boolean isUp(Address node) {
        return getSilenceMillis(node) <= MISSED_HEARTBEAT_LIMIT * getIntervalMillis();
    }

    /** Returns the version of the log view that {@code node} knew at its last heartbeat. */
    long getLogViewVersion(Address node) {
        return requireNonNull(entries.get(node)).heartbeat().logViewVersion();
    }

    /** Returns the nodes in address order, each {@code UP}, or {@code DOWN} and without its outdated attributes. */
    List<NodeStatus> getNodes() {
        entries.keySet().removeIf(node -> getSilenceMillis(node) > FORGET_MILLIS);
        List<NodeStatus> nodes = new ArrayList<>();
        entries.forEach((node, entry) -> {
            long silenceMillis = getSilenceMillis(node);
            boolean isUp = isUp(node);
            Heartbeat heartbeat = entry.heartbeat();
            nodes.add(new NodeStatus(
                    node,
                    heartbeat.descriptor(),
                    heartbeat.incarnation(),
                    isUp ? NodeStatus.State.UP : NodeStatus.State.DOWN,
                    silenceMillis,
                    isUp ? heartbeat.attributes() : Map.of()));
        });
        return nodes;
    }
}
