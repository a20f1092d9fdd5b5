package dev.lockstep.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ViewUsage;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.gateway.status.ConnectorMonitor;
import dev.lockstep.gateway.status.StatusReporter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.system.NodeSummary;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.status.ViewStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** {@code GET /v1/status}: the nodes, the load, and the state size of the views that the caller may read. */
record StatusEndpoint(Gateway gateway) {
    private static final long STATISTICS_TIMEOUT_MILLIS = 500;

    void reportStatus(HttpExchange exchange, Principal principal) {
        CompletableFuture<List<ShardStatistics>> statistics = gateway.fetchStatistics()
                .exceptionally(_ -> List.of())
                .completeOnTimeout(List.of(), STATISTICS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        StatusReporter.Report report = gateway.getStatusReporter().fetchReport().join();
        ObjectNode status = JsonSupport.MAPPER
                .createObjectNode()
                .put("timestamp", report.timestamp())
                .put("clock_ms", System.currentTimeMillis())
                .put("stall_ms", report.stallMillis())
                .put("publication_p99_ms", report.publicationP99Millis())
                .put("transactions_per_second", report.transactionsPerSecond())
                .put("backfill_progress", report.backfillProgress());
        ArrayNode nodes = status.putArray("nodes");
        for (NodeSummary node : report.nodes()) {
            nodes.addObject()
                    .put("id", node.id())
                    .put("role", node.role())
                    .put("state", node.state())
                    .put("is_leader", node.isLeader())
                    .put("replica_group", node.replicaGroup())
                    .put("lag_ms", node.lagMillis())
                    .put("pool", node.pool())
                    .put("is_slowest", node.isSlowest() ? Boolean.TRUE : null)
                    .removeNulls();
        }
        ArrayNode pools = status.putArray("pools");
        report.pools().forEach((name, pool) -> {
            long timestamp = pool.getCompletedTimestamp();
            pools.addObject()
                    .put("name", name)
                    .put("is_serving", pool.isServing())
                    .put("lag_ms", timestamp == 0 ? null : Long.valueOf(Math.max(0, report.timestamp() - timestamp)));
        });
        addViews(status.putArray("views"), principal, statistics.join(), report.pools());
        status.set(
                "connectors",
                gateway.getStatusReporter().getConnectors().describeConnectors(canReadConnectors(principal)));
        exchange.sendJson(status);
    }

    private boolean canReadConnectors(Principal principal) {
        Catalog catalog = gateway.getCachedCatalog();
        CatalogRelation table = catalog.findRelation(ConnectorTable.STATUS.getTableName());
        return table != null
                && principal.checkCredentials(catalog, gateway).hasGrant(new Grant(Privilege.READ, table.id()));
    }

    private void addViews(
            ArrayNode views,
            Principal principal,
            List<ShardStatistics> shards,
            Map<String, WorkerClusterStatus> pools) {
        Catalog catalog = gateway.getCachedCatalog();
        CatalogUser user = principal.checkCredentials(catalog, gateway);
        Map<Integer, Long> sourceLags =
                gateway.getStatusReporter().getConnectors().computeSourceLags(catalog);
        Map<Integer, ViewUsage> usageByView =
                ViewUsage.sumShards(Lists.transform(shards, ShardStatistics::usageByView));
        Map<Integer, String> reasonsByView = Maps.transformValues(gateway.getFailedViews(), FailureCause::message);
        for (CatalogView view : catalog.getMaterializedViews()) {
            if (user.hasGrant(new Grant(Privilege.READ, view.id()))) {
                String pool = catalog.getPlacement(view.id()).pool();
                ObjectNode fields = views.addObject().put("pool", pool).put("name", view.name());
                Long lagMillis = sourceLags.get(view.id());
                if (lagMillis != null && lagMillis == ConnectorMonitor.UNKNOWN_LAG) {
                    fields.put("is_source_lag_unknown", true);
                } else if (lagMillis != null) {
                    fields.put("source_lag_ms", lagMillis);
                }
                if (!pool.equals(Pools.DEFAULT)) {
                    Stream.ofNullable(pools.get(pool))
                            .flatMap(poolStatus -> poolStatus.views().stream())
                            .filter(reported -> reported.name().equals(view.name()))
                            .forEach(reported -> reported.describeFields().forEach(fields::putPOJO));
                    continue;
                }
                new ViewStatus(
                                view.name(),
                                usageByView.getOrDefault(view.id(), ViewUsage.NONE),
                                reasonsByView.get(view.id()))
                        .describeFields()
                        .forEach(fields::putPOJO);
                if (shards.isEmpty()) {
                    fields.remove(List.of("cpu_ms", "own_state_bytes"));
                } else {
                    fields.put(
                            "state_bytes",
                            shards.stream()
                                    .mapToLong(
                                            shard -> shard.relationSizeBytes().getOrDefault(view.id(), 0L))
                                    .sum());
                }
            }
        }
    }
}
