package dev.lockstep.gateway.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Supplies the Prometheus text for {@code /metrics}. */
@FunctionalInterface
public interface MetricsSource {
    /** Returns the metrics of the node with this id, or of this gateway if nodeId is null. */
    CompletableFuture<String> fetchMetrics(@Nullable String nodeId);
}
