package dev.lockstep.server;

import com.google.common.primitives.Longs;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.gateway.status.StatusReporter;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.server.local.LocalNode;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.status.ViewStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The output of {@code cluster status}: fields of the cluster, and of each node, by their JSON names. */
public final class StatusReport {
    private final Map<String, @Nullable Object> clusterFields = new LinkedHashMap<>();
    private final Map<Address, Map<String, @Nullable Object>> nodesByAddress = new LinkedHashMap<>();

    private StatusReport() {}

    public static StatusReport fetchRemoteStatus(ClusterAccess access) throws IOException {
        StatusReport report = new StatusReport();
        report.addLiveStatus(access, false);
        return report;
    }

    /** Lists every node and its process, even if no sequencer answers. */
    public static StatusReport fetchLocalStatus(LocalCluster cluster) throws IOException {
        StatusReport report = new StatusReport();
        int runningSequencerCount = 0;
        for (LocalNode node : cluster.getNodes()) {
            Optional<ProcessHandle> process = cluster.getProcess(node).findProcess();
            Map<String, @Nullable Object> fields = report.addNode(node.toAddress(), node.id(), node.role());
            fields.put("pid", process.map(ProcessHandle::pid).orElse(null));
            fields.put("state", process.isPresent() ? "running" : "stopped");
            fields.put(
                    "data_directory",
                    cluster.getDirectory().getDataDirectory(node).toString());
            fields.put("log_file", cluster.getDirectory().getLogFile(node).toString());
            if (node.role() == NodeRole.WORKER) {
                fields.put("pool", Objects.requireNonNullElse(node.pool(), Pools.DEFAULT));
            }
            if (node.gatewayPorts() != null) {
                fields.putAll(cluster.getUrls(node.gatewayPorts()));
            }
            runningSequencerCount += node.role() == NodeRole.SEQUENCER && process.isPresent() ? 1 : 0;
        }
        ClusterAccess access = cluster.getAccess();
        try {
            if (runningSequencerCount > access.sequencers().size() / 2) {
                report.addLiveStatus(access, true);
            }
        } catch (LockstepException failure) {
            report.clusterFields.put("error", failure.getMessage());
        }
        // The sequencers remember removed nodes for a while.
        report.nodesByAddress.values().removeIf(fields -> !fields.containsKey("pid"));
        report.clusterFields.putIfAbsent("is_serving", false);
        return report;
    }

    public Map<String, @Nullable Object> getClusterFields() {
        return clusterFields;
    }

    public List<Map<String, @Nullable Object>> getNodes() {
        return new ArrayList<>(nodesByAddress.values());
    }

    private void addLiveStatus(ClusterAccess access, boolean isLocal) throws IOException {
        try (AdminClient client = new AdminClient(access)) {
            ClusterStatus status = client.fetchCurrentClusterStatus();
            clusterFields.put("latest_timestamp", status.latestTimestamp());
            clusterFields.put("completed_timestamp", status.completedTimestamp());
            clusterFields.put("catalog_version", status.catalogVersion());
            clusterFields.put("is_standby", status.isStandby());
            if (status.archive() != null) {
                clusterFields.put("archive", describeArchive(status.archive(), status.archiveLagMillis()));
            }
            for (NodeStatus node : status.nodes()) {
                Map<String, @Nullable Object> fields = addNode(
                        node.address(),
                        node.descriptor().name(),
                        node.descriptor().role());
                if (!isLocal) {
                    fields.put("state", node.state() == NodeStatus.State.DOWN ? "stopped" : "running");
                }
                fields.put("health", formatConstant(node.state()));
                node.attributes().forEach((name, text) -> fields.putIfAbsent(name, parseAttribute(text)));
                if (fields.remove(StatusReporter.CONNECTORS_ATTRIBUTE) instanceof String json
                        && node.state() == NodeStatus.State.UP) {
                    clusterFields.put("connectors", JsonSupport.MAPPER.readValue(json, List.class));
                }
            }
            nodesByAddress.forEach((address, fields) ->
                    fields.computeIfPresent("is_leader", (_, _) -> address.equals(status.leader())));
            List<Map<String, @Nullable Object>> pools = new ArrayList<>();
            client.fetchPoolStatuses().forEach((pool, workerStatus) -> {
                Map<String, @Nullable Object> poolFields = new LinkedHashMap<>(Map.of("name", pool));
                addWorkerStatus(pool, workerStatus, Pools.isDefault(pool) ? clusterFields : poolFields);
                if (!Pools.isDefault(pool)) {
                    poolFields.put("lag_ms", workerStatus.findLagMillis(status.latestTimestamp()));
                    pools.add(poolFields);
                    clusterFields.put("pools", pools);
                }
            });
        }
    }

    /** Adds the workers of a pool, and puts its own fields into {@code poolFields}. */
    private void addWorkerStatus(String pool, WorkerClusterStatus status, Map<String, @Nullable Object> poolFields) {
        poolFields.put("is_serving", status.isServing());
        poolFields.put("replica_group_count", status.groupCount());
        poolFields.put("pending_replica_group_count", status.pendingGroupCount());
        if (status.rescalingMissingLogBytes() > 0) {
            poolFields.put("rescaling_missing_log_bytes", status.rescalingMissingLogBytes());
        }
        poolFields.put("checkpoint_timestamp", status.checkpointTimestamp());
        poolFields.put(
                "views", status.views().stream().map(ViewStatus::describeFields).toList());
        for (WorkerClusterStatus.Worker worker : status.workers()) {
            Map<String, @Nullable Object> fields =
                    addNode(worker.address(), worker.address().toString(), NodeRole.WORKER);
            fields.put("pool", pool);
            fields.put("replica_group", worker.replicaGroup());
            fields.put("health", formatConstant(worker.state()));
            fields.put("lag_ms", worker.lagMillis());
            fields.put("readable_window_ms", worker.readableWindowMillis());
            fields.put("state_bytes", worker.memory().stateBytes());
            fields.put("spilled_bytes", worker.memory().spilledBytes());
            fields.put("value_bytes", worker.memory().valueBytes());
            fields.put("operator_heap_bytes", worker.memory().operatorHeapBytes());
            fields.put("headroom_bytes", worker.memory().getHeadroomBytes());
            if (worker.address().equals(status.frontierHolder())) {
                poolFields.put("frontier_holder", fields.get("id"));
            }
        }
    }

    private static Map<String, @Nullable Object> describeArchive(ArchiveStatus archive, long lagMillis) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("location", archive.location());
        fields.put("archived_timestamp", archive.archivedTimestamp());
        fields.put("lag_ms", lagMillis);
        fields.put("error", archive.error());
        if (archive.gap() != null) {
            fields.put("gap_start_timestamp", archive.gap().startTimestamp());
            fields.put("gap_end_timestamp", archive.gap().endTimestamp());
        }
        return fields;
    }

    private Map<String, @Nullable Object> addNode(Address address, String id, NodeRole role) {
        return nodesByAddress.computeIfAbsent(address, _ -> {
            Map<String, @Nullable Object> fields = new LinkedHashMap<>();
            fields.put("id", id);
            fields.put("role", formatConstant(role));
            fields.put("address", address.toString());
            if (role == NodeRole.SEQUENCER) {
                fields.put("is_leader", false);
            } else if (role == NodeRole.WORKER) {
                fields.put("replica_group", null);
            }
            return fields;
        });
    }

    /** Heartbeats carry attributes as text; the report has JSON booleans and numbers. */
    private static Object parseAttribute(String text) {
        if (text.equals("true") || text.equals("false")) {
            return Boolean.parseBoolean(text);
        }
        Long number = Longs.tryParse(text);
        return number == null ? text : number;
    }

    private static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
