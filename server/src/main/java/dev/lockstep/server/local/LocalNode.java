package dev.lockstep.server.local;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.transport.Address;
import org.jspecify.annotations.Nullable;

/**
 * A member of a local cluster. Its ports stay the same across restarts.
 *
 * @param port the port for other nodes
 * @param gatewayPorts null unless the node is a gateway
 */
public record LocalNode(
        String id, NodeRole role, int port, @Nullable GatewayPorts gatewayPorts) {
    static final String HOST = "127.0.0.1";

    /** The ports on which a gateway serves clients. */
    public record GatewayPorts(int sql, int http, int client) {}

    public Address toAddress() {
        return new Address(HOST, port);
    }
}
