package dev.lockstep.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Doubles;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.verifier.protocol.HttpConnection;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The durations of the {@link LatencyStage}s during a measurement, from the metrics of all nodes. */
final class LatencyBreakdown {
    /** Spans the stages from the commit on, and the output's way to a gateway. */
    private static final String PUBLICATION_METRIC = "lockstep.gateway.publication.latency";

    private final HttpConnection gateway;
    private Map<String, Map<String, Double>> startSamples = Map.of();
    private Map<String, Map<String, Double>> endSamples = Map.of();

    LatencyBreakdown(HttpConnection gateway) {
        this.gateway = gateway;
    }

    synchronized void recordStart() {
        startSamples = fetchSamplesByNode();
    }

    synchronized void recordEnd() {
        endSamples = fetchSamplesByNode();
    }

    /** Returns each stage's mean over all nodes, and the highest 99th percentile of a node in the last seconds. */
    synchronized Map<String, Object> getFigures() {
        Map<String, String> metricsByStage = new LinkedHashMap<>();
        for (LatencyStage stage : LatencyStage.values()) {
            metricsByStage.put(stage.name().toLowerCase(Locale.ROOT), stage.getMetricName());
        }
        metricsByStage.put("timestamp_to_publication", PUBLICATION_METRIC);
        Map<String, Double> means = new LinkedHashMap<>();
        Map<String, Double> percentiles = new LinkedHashMap<>();
        metricsByStage.forEach((stage, metric) -> {
            String prefix = metric.replace('.', '_') + "_seconds";
            double count = sumIncreases(prefix + "_count");
            if (count > 0) {
                means.put(stage, toMillis(sumIncreases(prefix + "_sum") / count));
                percentiles.put(stage, toMillis(findMaximum(prefix + "{quantile=\"0.99\"}")));
            }
        });
        return means.isEmpty() ? Map.of() : ImmutableMap.of("stage_mean_ms", means, "stage_p99_ms", percentiles);
    }

    /** A counter that has decreased belongs to a restarted node. */
    private double sumIncreases(String name) {
        double sum = 0;
        for (var node : endSamples.entrySet()) {
            double end = node.getValue().getOrDefault(name, 0.0);
            double start = startSamples.getOrDefault(node.getKey(), Map.of()).getOrDefault(name, 0.0);
            sum += end < start ? end : end - start;
        }
        return sum;
    }

    private double findMaximum(String name) {
        return endSamples.values().stream()
                .mapToDouble(samples -> samples.getOrDefault(name, 0.0))
                .max()
                .orElse(0);
    }

    /** Returns the samples of the nodes that have answered before any failure. */
    private Map<String, Map<String, Double>> fetchSamplesByNode() {
        Map<String, Map<String, Double>> samplesByNode = new HashMap<>();
        try {
            for (JsonNode node : new ObjectMapper()
                    .readTree(gateway.fetchText("/v1/status").body())
                    .path("nodes")) {
                String id = node.path("id").asText();
                samplesByNode.put(
                        id,
                        parseSamples(gateway.fetchText("/metrics?node=" + URLEncoder.encode(id, StandardCharsets.UTF_8))
                                .body()));
            }
        } catch (IOException failure) {
            System.err.println("lockstep: could not read the nodes' metrics: " + failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return samplesByNode;
    }

    private static Map<String, Double> parseSamples(String prometheusText) {
        Map<String, Double> samples = new HashMap<>();
        prometheusText.lines().filter(line -> line.startsWith("lockstep_")).forEach(line -> {
            int separatorIndex = line.lastIndexOf(' ');
            Double value = Doubles.tryParse(line.substring(separatorIndex + 1));
            if (value != null) {
                samples.put(line.substring(0, separatorIndex), value);
            }
        });
        return samples;
    }

    private static double toMillis(double seconds) {
        return Math.round(seconds * 100_000) / 100.0;
    }
}
