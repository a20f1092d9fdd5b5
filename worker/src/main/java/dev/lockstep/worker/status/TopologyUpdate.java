package dev.lockstep.worker.status;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.worker.topology.Topology;
import org.jspecify.annotations.Nullable;

/** Answers {@link Heartbeats}, with the topology only if the sender's is outdated. Also pushed after each change. */
public record TopologyUpdate(@Nullable Topology topology) {
    public static final MessageType<TopologyUpdate> TYPE = MessageType.of(341, Lane.LIVE, TopologyUpdate.class);

    public static TopologyUpdate forReceiver(Topology topology, long knownVersion) {
        return new TopologyUpdate(topology.version() > knownVersion ? topology : null);
    }
}
