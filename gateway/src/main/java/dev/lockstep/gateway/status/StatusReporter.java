package dev.lockstep.gateway.status;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.gateway.ingest.IngestService;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.Timeline;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sql.system.NodeSummary;
import dev.lockstep.sql.system.PoolStatus;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures this gateway's throughput and latency, and gathers the cluster's status for the console. */
public final class StatusReporter {
    /** The node attribute with the JSON array of all connectors. */
    public static final String CONNECTORS_ATTRIBUTE = "connectors";

    private static final String RATE_ATTRIBUTE = "transactions_per_second";
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** For this long, a node from which a new leader has not heard is reported as unknown instead of down. */
    private static final long FIRST_HEARTBEAT_TIMEOUT_MILLIS = 2_000;

    /**
     * The cluster as one gateway sees it.
     *
     * @param publicationP99Millis over the last second, from a timestamp to its publication by this gateway's wall clock
     */
    public record Report(
            long timestamp,
            long stallMillis,
            long publicationP99Millis,
            long transactionsPerSecond,
            double backfillProgress,
            List<NodeSummary> nodes,
            Map<String, WorkerClusterStatus> pools) {}

    private final Environment environment;
    private final SequencerClient sequencer;
    private final WorkerClient workers;
    private final Timeline timeline;
    private final IngestService ingest;
    private final ConnectorMonitor connectors;
    private final Timer publicationTimer;
    private final LongArrayList latenciesMillis = new LongArrayList();
    private long publicationP99Millis;
    private long transactionsPerSecond;
    private long sampledTransactionCount;
    private long sampledMillis;

    public StatusReporter(
            Environment environment,
            SequencerClient sequencer,
            WorkerClient workers,
            Timeline timeline,
            IngestService ingest) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.workers = workers;
        this.timeline = timeline;
        this.ingest = ingest;
        this.connectors = new ConnectorMonitor(environment);
        MeterRegistry metrics = environment.getMetrics();
        publicationTimer = metrics.timer("lockstep.gateway.publication.latency");
        metrics.gauge("lockstep.gateway.published.timestamp", timeline, Timeline::getPublishedTimestamp);
        metrics.gauge("lockstep.gateway.stall.seconds", timeline, source -> source.getStallMillis() / 1000.0);
        sampledMillis = environment.getClock().getMonotonicMillis();
        sequencer.setAttributes(this::getAttributes);
        environment.getScheduler().scheduleRepeating(SAMPLE_INTERVAL, this::takeSample);
    }

    public ConnectorMonitor getConnectors() {
        return connectors;
    }

    public void recordPublication(long timestamp) {
        long latencyMillis = Math.max(0, environment.getClock().getWallMillis() - timestamp);
        latenciesMillis.add(latencyMillis);
        publicationTimer.record(latencyMillis, TimeUnit.MILLISECONDS);
    }

    /** Thread-safe. */
    public CompletableFuture<Report> fetchReport() {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> sequencer
                        .getClusterStatus()
                        .thenCombine(workers.getCoordinator().getPoolStatuses(), this::createReport));
    }

    /** Thread-safe. */
    public CompletableFuture<List<PoolStatus>> fetchPools() {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> workers.getCoordinator()
                        .getPoolStatuses()
                        .thenCombine(
                                sequencer.getStrictTimestamp(),
                                (pools, strict) -> pools.entrySet().stream()
                                        .map(pool -> describePool(pool.getKey(), pool.getValue(), strict.timestamp()))
                                        .toList()));
    }

    private static PoolStatus describePool(String name, WorkerClusterStatus status, long latestTimestamp) {
        long timestamp = status.getCompletedTimestamp();
        return new PoolStatus(
                name,
                status.isServing(),
                status.workers().size(),
                status.groupCount(),
                timestamp == 0 ? null : timestamp,
                status.findLagMillis(latestTimestamp),
                status.checkpointTimestamp(),
                status.workers().stream()
                        .mapToLong(worker -> worker.memory().stateBytes())
                        .sum());
    }

    private Report createReport(ClusterStatus cluster, Map<String, WorkerClusterStatus> pools) {
        long clusterRate = cluster.nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.UP)
                .mapToLong(node -> Long.parseLong(node.attributes().getOrDefault(RATE_ATTRIBUTE, "0")))
                .sum();
        List<NodeSummary> nodes = cluster.nodes().stream()
                .map(node -> describeNode(node, cluster, pools))
                .sorted(Comparator.comparing(NodeSummary::id))
                .toList();
        return new Report(
                timeline.getPublishedTimestamp(),
                timeline.getStallMillis(),
                publicationP99Millis,
                clusterRate,
                timeline.getBackfillProgress(),
                nodes,
                pools);
    }

    private static NodeSummary describeNode(
            NodeStatus node, ClusterStatus cluster, Map<String, WorkerClusterStatus> pools) {
        String pool = Iterables.getFirst(
                Maps.filterValues(pools, status -> status.findWorker(node.address()) != null)
                        .keySet(),
                null);
        WorkerClusterStatus.Worker worker =
                pool == null ? null : requireNonNull(pools.get(pool)).findWorker(node.address());
        NodeRole role = node.descriptor().role();
        String state = worker == null
                ? getName(node.state())
                : switch (worker.state()) {
                    case SERVING, SPARE -> "up";
                    case UNRESPONSIVE -> "down";
                    default -> getName(worker.state());
                };
        boolean isUnknown = state.equals("down")
                && node.incarnation() == 0
                && node.silenceMillis() < FIRST_HEARTBEAT_TIMEOUT_MILLIS;
        return new NodeSummary(
                node.descriptor().name(),
                getName(role),
                isUnknown ? "unknown" : state,
                role == NodeRole.SEQUENCER ? Boolean.valueOf(node.address().equals(cluster.leader())) : null,
                worker == null ? null : worker.replicaGroup(),
                worker == null || worker.replicaGroup() == null ? null : Long.valueOf(worker.lagMillis()),
                pool,
                pool != null
                        && node.address().equals(requireNonNull(pools.get(pool)).frontierHolder()));
    }

    private static String getName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private Map<String, String> getAttributes() {
        String rate = Long.toString(transactionsPerSecond);
        return connectors.getStatuses().isEmpty()
                ? Map.of(RATE_ATTRIBUTE, rate)
                : Map.of(
                        RATE_ATTRIBUTE,
                        rate,
                        CONNECTORS_ATTRIBUTE,
                        connectors.describeConnectors(false).toString());
    }

    private void takeSample() {
        long nowMillis = environment.getClock().getMonotonicMillis();
        long transactionCount = ingest.getTransactionCount();
        transactionsPerSecond =
                1000 * (transactionCount - sampledTransactionCount) / Math.max(1, nowMillis - sampledMillis);
        sampledTransactionCount = transactionCount;
        sampledMillis = nowMillis;
        latenciesMillis.sort(null);
        publicationP99Millis = latenciesMillis.isEmpty()
                ? timeline.getStallMillis()
                : latenciesMillis.getLong(latenciesMillis.size() * 99 / 100);
        latenciesMillis.clear();
    }
}
