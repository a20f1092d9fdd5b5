package dev.lockstep.server.local;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member of a local cluster. Its ports stay the same across restarts.
 *
 * @param port the port for other nodes
 * @param gatewayPorts null unless the node is a gateway
 * @param pool null unless the node is a worker outside the default pool
 */
public record LocalNode(
        String id,
        NodeRole role,
        int port,
        @Nullable GatewayPorts gatewayPorts,
        @Nullable String pool) {
    static final String HOST = "127.0.0.1";

    public LocalNode(String id, NodeRole role, int port, @Nullable GatewayPorts gatewayPorts) {
        this(id, role, port, gatewayPorts, null);
    }

    /** The ports on which a gateway serves clients. */
    public record GatewayPorts(int sql, int http, int client) {}

    List<Integer> listPorts() {
        return gatewayPorts == null
                ? List.of(port)
                : List.of(port, gatewayPorts.sql(), gatewayPorts.http(), gatewayPorts.client());
    }

    public Address toAddress() {
        return new Address(HOST, port);
    }
}
