package dev.lockstep.query.read;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ViewUsage;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.Backend;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.system.LiveTables;
import dev.lockstep.sql.system.NodeSummary;
import dev.lockstep.sql.system.PoolStatus;
import dev.lockstep.sql.system.SnapshotStatus;
import dev.lockstep.sql.system.ViewLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the system tables that describe the running cluster, for one statement. */
public final class ClusterTables implements LiveTables.Source {
    private final Backend backend;
    private final Waiter waiter;
    private @Nullable List<ViewLoad> views;

    public ClusterTables(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
    }

    @Override
    public List<PoolStatus> fetchPools() {
        return waiter.await(backend.fetchPools());
    }

    @Override
    public List<SnapshotStatus> fetchSnapshots() {
        return backend.findSnapshotService()
                .map(SnapshotService::listSnapshots)
                .map(waiter::await)
                .orElse(List.of());
    }

    @Override
    public List<NodeSummary> fetchNodes() {
        return waiter.await(backend.fetchNodes());
    }

    @Override
    public List<ViewLoad> fetchViews() {
        if (views == null) {
            Catalog catalog = waiter.await(backend.fetchCatalog());
            CatalogUser user = catalog.getUser(waiter.getUserName(), catalog.getVersion());
            Map<String, List<CatalogView>> viewsByPool = catalog.getMaterializedViews().stream()
                    .filter(view -> user.hasGrant(new Grant(Privilege.READ, view.id())))
                    .collect(Collectors.groupingBy(
                            view -> catalog.getPlacement(view.id()).pool()));
            Map<String, LoadSample> samples = LoadSample.samplePools(backend, waiter, viewsByPool.keySet());
            views = viewsByPool.entrySet().stream()
                    .flatMap(pool -> describeViews(pool.getKey(), pool.getValue(), samples.get(pool.getKey())))
                    .toList();
        }
        return views;
    }

    private Stream<ViewLoad> describeViews(String pool, List<CatalogView> poolViews, @Nullable LoadSample sample) {
        if (sample == null) {
            return poolViews.stream()
                    .map(view -> new ViewLoad(
                            view.name(), pool, "unknown", "its pool did not answer", null, null, null, null));
        }
        Map<Integer, FailureCause> failures = backend.getFailedViews();
        Map<Integer, ViewUsage> usageByView =
                ViewUsage.sumShards(Lists.transform(sample.later(), ShardStatistics::usageByView));
        Map<Integer, Double> fractions =
                sample.computeBusyFractions(shard -> Maps.transformValues(shard.usageByView(), ViewUsage::cpuNanos));
        Map<Integer, Long> sizes = new HashMap<>();
        sample.later()
                .forEach(shard ->
                        shard.relationSizeBytes().forEach((id, sizeBytes) -> sizes.merge(id, sizeBytes, Long::sum)));
        return poolViews.stream().map(view -> {
            FailureCause failure = failures.get(view.id());
            ViewUsage usage = usageByView.getOrDefault(view.id(), ViewUsage.NONE);
            long cpuMillis = TimeUnit.NANOSECONDS.toMillis(usage.cpuNanos());
            return failure != null
                    ? new ViewLoad(view.name(), pool, "suspended", failure.message(), 0.0, cpuMillis, 0L, 0L)
                    : new ViewLoad(
                            view.name(),
                            pool,
                            sizes.containsKey(view.id()) ? "running" : "backfilling",
                            null,
                            fractions.getOrDefault(view.id(), 0.0),
                            cpuMillis,
                            sizes.getOrDefault(view.id(), usage.ownStateBytes()),
                            usage.ownStateBytes());
        });
    }
}
