package dev.lockstep.worker.status;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.lockstep.dataflow.ViewUsage;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.shard.ShardThread;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the views of a replica that its status and its metrics name: the suspended ones, and the recently most expensive. */
public final class ViewMonitor {
    private static final long REFRESH_INTERVAL_MILLIS = 5_000;
    private static final int MAX_RUNNING_VIEW_COUNT = 5;
    private static final int MAX_SUSPENDED_VIEW_COUNT = 20;

    private final Environment environment;
    private final List<ShardThread> threads;
    private Map<Integer, ViewUsage> previousUsage = Map.of();
    private Map<Integer, String> reasonsByView = Map.of();
    private List<ViewStatus> statuses = List.of();
    private long nextRefreshMillis = Long.MIN_VALUE;

    public ViewMonitor(Environment environment, List<ShardThread> threads) {
        this.environment = environment;
        this.threads = threads;
    }

    /** Registers the gauges of a worker's views, and refreshes them from {@code source}. */
    public static void registerMetrics(Environment environment, Supplier<List<ViewStatus>> source) {
        MultiGauge cpu = MultiGauge.builder("lockstep.worker.view.cpu.seconds").register(environment.getMetrics());
        MultiGauge state =
                MultiGauge.builder("lockstep.worker.view.own.state.bytes").register(environment.getMetrics());
        MultiGauge suspended =
                MultiGauge.builder("lockstep.worker.view.suspended").register(environment.getMetrics());
        environment.getScheduler().scheduleRepeating(Duration.ofSeconds(1), () -> {
            List<ViewStatus> views = source.get();
            setRows(cpu, views, view -> view.usage().cpuNanos() / 1e9);
            setRows(state, views, view -> view.usage().ownStateBytes());
            setRows(suspended, views, view -> view.suspensionReason() == null ? 0 : 1);
        });
    }

    public List<ViewStatus> getStatuses() {
        return statuses;
    }

    /** Asks the shards again after an interval, or if the suspended views have changed. */
    public void refreshIfDue(Catalog catalog, List<ViewError> errors) {
        Map<Integer, String> reasons = Maps.transformValues(ViewError.listFailures(errors), FailureCause::message);
        long nowMillis = environment.getClock().getMonotonicMillis();
        if (nowMillis < nextRefreshMillis && reasons.equals(reasonsByView)) {
            return;
        }
        nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
        reasonsByView = reasons;
        environment.whenComplete(
                Futures.collectAll(threads.stream()
                        .map(thread ->
                                thread.runRead(shard -> shard.getControl().collectViewUsage(), false))
                        .toList()),
                shards -> selectViews(catalog, ViewUsage.sumShards(shards)),
                _ -> {});
    }

    private void selectViews(Catalog catalog, Map<Integer, ViewUsage> usage) {
        Map<Integer, Long> recentNanos = new HashMap<>();
        usage.forEach((viewId, total) -> recentNanos.put(
                viewId,
                total.cpuNanos()
                        - previousUsage.getOrDefault(viewId, ViewUsage.NONE).cpuNanos()));
        Stream<Integer> runningIds = usage.keySet().stream()
                .filter(viewId -> !reasonsByView.containsKey(viewId))
                .collect(Comparators.greatest(
                        MAX_RUNNING_VIEW_COUNT,
                        Comparator.comparingLong((Integer viewId) -> recentNanos.getOrDefault(viewId, 0L))))
                .stream();
        statuses = Stream.concat(reasonsByView.keySet().stream().limit(MAX_SUSPENDED_VIEW_COUNT), runningIds)
                .filter(viewId -> catalog.findRelation(viewId) != null)
                .map(viewId -> new ViewStatus(
                        catalog.getRelation(viewId).name(),
                        usage.getOrDefault(viewId, ViewUsage.NONE),
                        reasonsByView.get(viewId)))
                .toList();
        previousUsage = usage;
    }

    private static void setRows(MultiGauge gauge, List<ViewStatus> views, Function<ViewStatus, Number> value) {
        gauge.register(
                views.stream()
                        .<MultiGauge.Row<?>>map(
                                view -> MultiGauge.Row.of(Tags.of("view", view.name()), value.apply(view)))
                        .toList(),
                true);
    }
}
