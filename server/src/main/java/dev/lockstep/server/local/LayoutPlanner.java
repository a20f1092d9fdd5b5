package dev.lockstep.server.local;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.local.LocalNode.GatewayPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Extends a layout to the requested node counts, on free ports. */
final class LayoutPlanner {
    private static final Map<NodeRole, Integer> DEFAULT_COUNTS =
            Map.of(NodeRole.SEQUENCER, 3, NodeRole.LOG, 3, NodeRole.WORKER, 2, NodeRole.GATEWAY, 2);

    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_PORT = 10_000;
    private static final int MIN_PORT_COUNT = 5_000;

    private final ClusterLayout layout;
    private final PortReservations reservations;
    /** Below the kernel's ephemeral range if possible, so that no outgoing connection takes a stopped node's port. */
    private final int portLimit;

    private final Set<Integer> usedPorts = new HashSet<>();

    /** Consecutive ports from a random start rarely meet those of another user's cluster whose nodes are not listening. */
    private int nextPortIndex = ThreadLocalRandom.current().nextInt(1 << 30);

    LayoutPlanner(ClusterLayout layout, PortReservations reservations) throws IOException {
        this.reservations = reservations;
        this.layout = layout;
        int firstEphemeralPort = Integer.parseInt(
                Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+")[0]);
        portLimit = Math.max(MIN_PORT + MIN_PORT_COUNT, firstEphemeralPort);
        layout.nodes().forEach(node -> usedPorts.addAll(node.listPorts()));
    }

    /** Adds nodes up to nodeCounts and poolSizes. A role without a count keeps its nodes, or gets the default in a new cluster. */
    ClusterLayout extendLayout(
            Map<NodeRole, Integer> nodeCounts, Map<String, Integer> poolSizes, Map<String, String> nodeOptions) {
        List<LocalNode> nodes = new ArrayList<>(layout.nodes());
        Map<NodeRole, Integer> nextIndexes = new TreeMap<>(layout.nextIndexes());
        for (NodeRole role : NodeRole.values()) {
            int currentCount = layout.countNodes(role, null);
            int count = nodeCounts.getOrDefault(
                    role, currentCount > 0 ? currentCount : DEFAULT_COUNTS.getOrDefault(role, 1));
            checkCount(role, currentCount, count);
            for (int index = currentCount; index < count; index++) {
                nodes.add(createNode(role, nextIndexes.merge(role, 1, Integer::sum) - 1, null));
            }
        }
        poolSizes.forEach((pool, count) -> {
            int currentCount = layout.countNodes(NodeRole.WORKER, Pools.checkName(pool));
            checkCount(NodeRole.WORKER, currentCount, count);
            for (int index = currentCount; index < count; index++) {
                nodes.add(createNode(NodeRole.WORKER, nextIndexes.merge(NodeRole.WORKER, 1, Integer::sum) - 1, pool));
            }
        });
        Map<String, String> options = new TreeMap<>(layout.nodeOptions());
        options.remove(ClusterLayout.DISCARD_OPTION);
        options.putAll(nodeOptions);
        options.values().removeIf(String::isEmpty);
        return new ClusterLayout(layout.version(), nextIndexes, nodes, options);
    }

    private static void checkCount(NodeRole role, int currentCount, int count) {
        if (count < 1) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s count=%d must be at least 1", getName(role), count);
        }
        if (count < currentCount || (role == NodeRole.SEQUENCER && currentCount > 0 && count != currentCount)) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the cluster has %d %s nodes, which cannot change to %d; only workers, gateways and log nodes can"
                            + " be added, and 'cluster drain' removes them",
                    currentCount,
                    getName(role),
                    count);
        }
    }

    private LocalNode createNode(NodeRole role, int index, @Nullable String pool) {
        GatewayPorts gatewayPorts =
                role == NodeRole.GATEWAY ? new GatewayPorts(allocatePort(), allocatePort(), allocatePort()) : null;
        return new LocalNode(getName(role) + "-" + index, role, allocatePort(), gatewayPorts, pool);
    }

    private static String getName(NodeRole role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    private int allocatePort() {
        for (int attempt = MIN_PORT; attempt < portLimit; attempt++) {
            int port = MIN_PORT + nextPortIndex++ % (portLimit - MIN_PORT);
            if (usedPorts.add(port) && !reservations.isReserved(port) && isFree(port)) {
                return port;
            }
        }
        throw LockstepException.format(ErrorCode.UNAVAILABLE, "no port is free from %d to %d", MIN_PORT, portLimit);
    }

    static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
