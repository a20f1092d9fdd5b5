package dev.lockstep.server;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.http.MetricsSource;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcTimeoutException;
import dev.lockstep.transport.rpc.RpcType;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Lets a gateway serve the metrics of any node, so that the other roles need no HTTP port. */
record NodeMetrics(Messenger messenger, SequencerClient sequencer, PrometheusMeterRegistry localMetrics)
        implements MetricsSource {
    private static final RpcType<RpcType.Empty, Scrape> SCRAPE =
            RpcType.of(400, Lane.BULK, RpcType.Empty.class, Scrape.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PERCENTILE_WINDOW = Duration.ofSeconds(15);

    /** Prometheus text. */
    public record Scrape(String text) {}

    /** Creates a registry whose timers also report their recent median and 99th percentile. */
    static PrometheusMeterRegistry createRegistry() {
        PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        metrics.config().meterFilter(new MeterFilter() {
            @Override
            public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig defaults) {
                return DistributionStatisticConfig.builder()
                        .percentiles(0.5, 0.99)
                        .expiry(PERCENTILE_WINDOW)
                        .build()
                        .merge(defaults);
            }
        });
        return metrics;
    }

    /** Creates a node's messenger, which answers requests for its metrics. Call it on the event loop. */
    static Messenger createMessenger(Environment environment, PrometheusMeterRegistry metrics) {
        Messenger messenger = new Messenger(environment);
        Executor scraper = environment.createComputeExecutor("metrics");
        messenger.register(
                SCRAPE,
                (_, _) -> CompletableFuture.supplyAsync(metrics::scrape, scraper)
                        .thenApplyAsync(Scrape::new, environment.getScheduler()));
        return messenger;
    }

    @Override
    public CompletableFuture<String> fetchMetrics(@Nullable String nodeId) {
        if (nodeId == null) {
            return CompletableFuture.completedFuture(localMetrics.scrape());
        }
        return EventLoopCalls.callOnEventLoop(messenger.getEnvironment(), sequencer::getClusterStatus)
                .thenComposeAsync(
                        status -> messenger.call(findAddress(status, nodeId), SCRAPE, new RpcType.Empty(), TIMEOUT),
                        messenger.getEnvironment().getScheduler())
                .thenApply(Scrape::text)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof RpcTimeoutException
                                ? LockstepException.format(ErrorCode.UNAVAILABLE, "node=%s does not answer", nodeId)
                                : failure));
    }

    private static Address findAddress(ClusterStatus status, String nodeId) {
        return status.nodes().stream()
                .filter(node -> node.descriptor().name().equals(nodeId))
                .findFirst()
                .orElseThrow(() ->
                        LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "node=%s is not in the cluster", nodeId))
                .address();
    }
}
