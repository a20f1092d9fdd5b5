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

    static final long MIN_INTERVAL_MILLIS = 250;

    /** A status that was sent {@code ageMillis} ago. */
    public record Entry(WorkerStatus status, long ageMillis) {}

    /** Returns the pool of all the workers. */
    public String getPool() {
        return entries.getLast().status().pool();
    }

    /** Returns the longest interval between a worker's heartbeats. It is short only if the cluster is known to be small. */
    public static long getIntervalMillis(Topology topology) {
        Layout serving = topology.serving();
        return serving != null && serving.getGroupCount() <= GroupTree.FAN_OUT ? MIN_INTERVAL_MILLIS : 1_000;
    }
}
