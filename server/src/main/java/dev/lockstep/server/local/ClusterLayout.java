package dev.lockstep.server.local;

import com.google.common.collect.Maps;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.sequencer.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of a local cluster's {@code cluster.json}.
 *
 * @param nextIndexes the number in the id of each role's next node, so that a removed node's id is not reused
 * @param nodeOptions options of {@code lockstep node} that every node gets
 */
record ClusterLayout(
        int version, Map<NodeRole, Integer> nextIndexes, List<LocalNode> nodes, Map<String, String> nodeOptions) {
    static final int VERSION = 1;

    /** The node option that lasts for one start only, since it would let the same old directories discard data again. */
    static final String DISCARD_OPTION = "discard-after";

    static final ClusterLayout EMPTY = new ClusterLayout(VERSION, Map.of(), List.of(), Map.of());

    List<LocalNode> getNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Counts the nodes of {@code role} in {@code pool}, which is null for the default pool and for other roles. */
    int countNodes(NodeRole role, @Nullable String pool) {
        return (int) getNodes(role).stream()
                .filter(node -> Objects.equals(node.pool(), pool))
                .count();
    }

    ClusterLayout removeNodes(List<LocalNode> removed) {
        return new ClusterLayout(
                version,
                nextIndexes,
                nodes.stream().filter(node -> !removed.contains(node)).toList(),
                nodeOptions);
    }

    long getReplacedPasswordNonce() {
        String nonce = nodeOptions.get(LocalCluster.PASSWORD_NONCE_OPTION);
        return nonce == null ? CatalogUser.NO_NONCE : Long.parseLong(nonce);
    }

    ClusterLayout withoutOption(String name) {
        return new ClusterLayout(version, nextIndexes, nodes, Maps.filterKeys(nodeOptions, key -> !key.equals(name)));
    }
}
