package dev.lockstep.sequencer;

import dev.lockstep.transport.Address;
import java.util.Map;

/**
 * One node as the sequencer leader last heard from it.
 *
 * @param incarnation changes with every restart
 * @param silenceMillis the time since the node's last heartbeat
 * @param attributes role-specific values from that heartbeat, such as a gateway's URLs or a log node's stored bytes;
 *     none while the node is down
 */
public record NodeStatus(
        Address address,
        NodeDescriptor descriptor,
        long incarnation,
        State state,
        long silenceMillis,
        Map<String, String> attributes) {
    /** A node is down after missing several heartbeats. A draining log node is drained once it stores no blob. */
    public enum State {
        UP,
        DOWN,
        DRAINING,
        DRAINED
    }
}
