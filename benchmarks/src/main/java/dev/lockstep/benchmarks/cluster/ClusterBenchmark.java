package dev.lockstep.benchmarks.cluster;

import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_SECOND;

import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.benchmarks.workload.WorkloadCatalog;
import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** One run of a workload against a cluster: load, warm-up, measurement, and a check of the answers. */
public final class ClusterBenchmark {
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration CHECK_TIME_BUDGET = Duration.ofSeconds(15);

    private final Workload workload;
    private final RunOptions options;
    private final RunObserver observer;
    private final RunClock clock = new RunClock();
    private final Failures failures = new Failures();
    private final LookupDriver lookups = new LookupDriver();
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private Function<LockstepClient, SegmentSender> senderFactory = DataLoader::createProducer;

    public ClusterBenchmark(Workload workload, RunOptions options, RunObserver observer) {
        this.workload = workload;
        this.options = options;
        this.observer = observer;
    }

    /** Sends the traffic through other connections than the Java client's producers. The factory is called by many threads. */
    public void setSenderFactory(Function<LockstepClient, SegmentSender> factory) {
        senderFactory = factory;
    }

    public RunReport run(ClientConfiguration configuration) throws InterruptedException {
        // This also refuses any statement but DDL, before the cluster is changed.
        if (WorkloadCatalog.listMaterializedViews(workload).isEmpty()) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "the workload has no materialized view, whose feed is needed to measure the latency");
        }
        int feedThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);
        ClientConfiguration base = configuration.withRequestTimeout(QUERY_TIMEOUT);
        // Separate event loops keep the decoding of feeds from delaying sends and acknowledgments.
        try (LockstepClient client = LockstepClient.connect(base.withThreadCount(2));
                LockstepClient feedClient = LockstepClient.connect(base.withThreadCount(feedThreadCount))) {
            if (!options.isLoaded()) {
                observer.reportPhase("creating the views and loading the data");
                client.execute(workload.getSchemaSql() + ";\n" + workload.getViewsSql());
            }
            try (TableChecker tables = new TableChecker(client, WorkloadCatalog.listTables(workload), failures)) {
                if (!options.isLoaded()) {
                    DataLoader.loadWorkload(client, workload, tables);
                    figures.put("load_seconds", toSeconds(clock.getNanos()));
                }
                return runTraffic(client, feedClient, tables);
            }
        }
    }

    private RunReport runTraffic(LockstepClient client, LockstepClient feedClient, TableChecker tables)
            throws InterruptedException {
        TrafficDriver traffic = new TrafficDriver(
                client, () -> senderFactory.apply(client), workload, options, clock, tables, failures);
        if (options.history().isPositive()) {
            observer.reportPhase("loading the history");
            long historyStartNanos = clock.getNanos();
            traffic.sendHistory(options.history());
            figures.put("history_seconds", toSeconds(clock.getNanos() - historyStartNanos));
        }
        observer.reportPhase("warming up");
        // Traffic fills some views, so their sizes are sampled after the first part of the warm-up.
        traffic.start();
        Thread.sleep(options.warmUp().dividedBy(3));
        traffic.stop(0);
        List<ViewProfile> views = ViewProfile.sampleViews(client, WorkloadCatalog.listMaterializedViews(workload));
        observer.reportPhase("connecting the subscribers");
        SubscriberPool pool =
                new SubscriberPool(feedClient, workload, views, options.subscriberCount(), clock, failures);
        figures.put("subscribers", pool.getSubscriberCount());
        figures.put("connect_seconds", toSeconds(pool.connectAll()));
        traffic.start();
        lookups.start(client, workload, options.lookupRate(), clock);
        Thread.sleep(options.warmUp().multipliedBy(2).dividedBy(3));

        long startNanos = clock.getNanos();
        pool.takeMaxGapNanos();
        measure(traffic, pool, startNanos);
        figures.put("max_subscriber_gap_ms", toMillis(pool.takeMaxGapNanos() / 1000));
        long endNanos = startNanos + options.duration().toNanos();
        lookups.stop();
        observer.handleMeasurementEnd();
        traffic.stop(failures.getMessages().isEmpty() ? endNanos : 0);

        observer.reportPhase("checking the answers");
        pool.drainAndDisconnect(client.getHighestTimestamp());
        runCheck(
                "feeds_checked",
                () -> new FeedChecker(client, failures).checkSubscribers(pool.listSubscribersToCheck()));
        // After an outage only the probe has received each timestamp as it was published.
        List<AlertRecorder> recorders = options.outage() == null
                ? pool.getAlertRecorders()
                : pool.getAlertRecorders().subList(0, 1);
        LatencyAnalysis analysis =
                new LatencyAnalysis(traffic.getSubmissions(), recorders, startNanos, endNanos, failures);
        addLatencyFigures(analysis);
        addStallFigures(recorders, startNanos, endNanos);
        runCheck("table_rows_checked", tables::checkTables);
        runCheck(
                "views_checked",
                () -> ViewChecker.checkViews(
                        client, views, workload.getPrincipalViewNames(), CHECK_TIME_BUDGET, failures));
        return new RunReport(figures, analysis.timeline, failures.getMessages());
    }

    /** Runs a check unless the run has failed. A check that throws fails the run, which keeps its other figures. */
    private void runCheck(String figureName, LongSupplier check) {
        try {
            if (failures.getMessages().isEmpty()) {
                figures.put(figureName, check.getAsLong());
            }
        } catch (RuntimeException failure) {
            failures.addFailure("the check for %s did not finish: %s", figureName, failure);
        }
    }

    private void measure(TrafficDriver traffic, SubscriberPool pool, long startNanos) {
        observer.reportPhase("measuring for " + options.duration().toSeconds() + " s");
        Map<String, Double> startCpuSeconds = observer.readServerCpuSeconds();
        Map<String, Double> startDiskBytes = observer.readServerDiskBytes();
        long startInputBytes = traffic.getAcknowledgedBytes();
        long startCount = traffic.getAcknowledgedCount();
        lookups.beginMeasurement();
        observer.handleMeasurementStart();
        CompletableFuture<Map<String, Object>> storms =
                CompletableFuture.supplyAsync(() -> runStorms(pool, startNanos));
        long previousCount = startCount;
        for (long second = 1;
                second <= options.duration().toSeconds()
                        && failures.getMessages().isEmpty();
                second++) {
            clock.sleepUntil(startNanos + second * NANOS_PER_SECOND);
            long count = traffic.getAcknowledgedCount();
            observer.reportProgress(
                    second, count - previousCount, System.currentTimeMillis() - pool.getPublishedTimestamp());
            previousCount = count;
        }
        double seconds = (double) (clock.getNanos() - startNanos) / NANOS_PER_SECOND;
        figures.put("offered_transactions_per_second", Math.round(options.rate()));
        figures.put("transactions_per_second", Math.round((traffic.getAcknowledgedCount() - startCount) / seconds));
        checkRate(traffic.getAcknowledgedCount() - startCount, seconds);
        addFiguresByRole("server_cores", startCpuSeconds, observer.readServerCpuSeconds(), seconds);
        long inputBytes = traffic.getAcknowledgedBytes() - startInputBytes;
        figures.put("input_bytes_per_second", Math.round(inputBytes / seconds));
        addFiguresByRole(
                "disk_bytes_per_input_byte", startDiskBytes, observer.readServerDiskBytes(), (double) inputBytes);
        figures.putAll(storms.join());
    }

    /** Allows a backlog of one second and one percent at the end of the measurement. */
    private void checkRate(long acknowledgedCount, double seconds) {
        if (!options.allowsShortfall() && acknowledgedCount < options.rate() * (seconds * 0.99 - 1)) {
            failures.addFailure(
                    "the cluster acknowledged %.0f of the %.0f transactions per second that were offered",
                    acknowledgedCount / seconds, options.rate());
        }
    }

    private Map<String, Object> runStorms(SubscriberPool pool, long startNanos) {
        Map<String, Object> stormFigures = new LinkedHashMap<>();
        Duration snapshotStormOffset = options.snapshotStormOffset();
        if (snapshotStormOffset != null) {
            clock.sleepUntil(startNanos + snapshotStormOffset.toNanos());
            stormFigures.put("snapshot_storm_seconds", toSeconds(pool.addDashboards(options.subscriberCount() / 5)));
        }
        RunOptions.Outage outage = options.outage();
        if (outage != null) {
            clock.sleepUntil(startNanos + outage.offset().toNanos());
            stormFigures.put(
                    "reconnect_seconds",
                    toSeconds(pool.interruptAll(outage.length().toNanos())));
        }
        return stormFigures;
    }

    /** Reports the increase of some counters divided by {@code divisor}, in total and by role. */
    private void addFiguresByRole(
            String name, Map<String, Double> startValues, Map<String, Double> endValues, double divisor) {
        if (endValues.isEmpty() || divisor == 0) {
            return;
        }
        Map<String, Double> ratios = new TreeMap<>();
        endValues.forEach((role, value) ->
                ratios.put(role, roundToHundredths((value - startValues.getOrDefault(role, 0.0)) / divisor)));
        figures.put(
                name,
                roundToHundredths(ratios.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum()));
        figures.put(name + "_by_role", ratios);
    }

    private void addLatencyFigures(LatencyAnalysis analysis) {
        addPercentile("visible_p50_ms", analysis.visible, 50);
        addPercentile("visible_p99_ms", analysis.visibleBetweenSettlements, 99);
        addPercentile("visible_p99_with_settlements_ms", analysis.visible, 99);
        figures.put(
                "visible_p99_ms_by_30_seconds",
                analysis.visibleByWindow.values().stream()
                        .map(window -> toMillis(window.getValueAtPercentile(99)))
                        .toList());
        addPercentile("visible_max_ms", analysis.visible, 100);
        addPercentile("visible_after_acknowledgment_p99_ms", analysis.visibleAfterAcknowledgment, 99);
        addPercentile("visible_after_acknowledgment_p50_ms", analysis.visibleAfterAcknowledgment, 50);
        addPercentile("acknowledgment_p50_ms", analysis.acknowledgment, 50);
        addPercentile("acknowledgment_p99_ms", analysis.acknowledgment, 99);
        addPercentile("settlement_visible_max_ms", analysis.settlement, 100);
        addPercentile("tick_to_alert_p50_ms", analysis.priceTick, 50);
        addPercentile("tick_to_alert_p99_ms", analysis.priceTick, 99);
        addPercentile("lookup_p99_ms", lookups.getLatencies(), 99);
        figures.put("failed_lookups", lookups.getFailureCount());
    }

    /** A fault's figure is the longest stall from its start until the next fault, so it includes the recovery. */
    private void addStallFigures(List<AlertRecorder> recorders, long startNanos, long endNanos) {
        figures.put("max_stall_ms", getMaxStallMillis(recorders, startNanos, endNanos));
        List<Double> stallsByFault = new ArrayList<>();
        long untilNanos = endNanos;
        for (Duration offset : observer.getFaultOffsets().reversed()) {
            long fromNanos = Math.min(startNanos + offset.toNanos(), untilNanos);
            stallsByFault.addFirst(getMaxStallMillis(recorders, fromNanos, untilNanos));
            untilNanos = fromNanos;
        }
        if (!stallsByFault.isEmpty()) {
            figures.put("max_stall_ms_by_fault", stallsByFault);
        }
    }

    private static double getMaxStallMillis(List<AlertRecorder> recorders, long startNanos, long endNanos) {
        long maxStallNanos = recorders.stream()
                .mapToLong(recorder -> recorder.getMaxStallNanos(startNanos, endNanos))
                .max()
                .orElseThrow();
        return toMillis(maxStallNanos / 1000);
    }

    private void addPercentile(String name, Histogram microseconds, double percentile) {
        if (microseconds.getTotalCount() > 0) {
            figures.put(name, toMillis(microseconds.getValueAtPercentile(percentile)));
        }
    }

    private static double toMillis(long microseconds) {
        return Math.round(microseconds / 100.0) / 10.0;
    }

    private static double toSeconds(long nanos) {
        return roundToHundredths((double) nanos / NANOS_PER_SECOND);
    }

    private static double roundToHundredths(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
