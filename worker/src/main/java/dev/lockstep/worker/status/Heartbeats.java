package dev.lockstep.worker.status;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;

/** The newest heartbeats of a worker and of its descendants in the {@link GroupTree}. */
public record Heartbeats(long topologyVersion, List<Entry> entries) {
    public static final MessageType<Heartbeats> TYPE = MessageType.of(340, Lane.LIVE, Heartbeats.class);

    /** A status that was sent {@code ageMillis} ago. */
    public record Entry(WorkerStatus status, long ageMillis) {}

    /** Returns the interval between a worker's heartbeats, which is longer where they are relayed. */
    public static long getIntervalMillis(Topology topology) {
        Layout serving = topology.serving();
        return serving == null || serving.getGroupCount() <= GroupTree.FAN_OUT ? 250 : 1_000;
    }
}
