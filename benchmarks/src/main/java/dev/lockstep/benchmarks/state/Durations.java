package dev.lockstep.benchmarks.state;

import org.HdrHistogram.Histogram;

/** Formats distributions of durations. */
final class Durations {
    private Durations() {}

    static String formatPercentiles(Histogram nanos) {
        return "p50 %.2f, p99 %.2f, max %.1f ms"
                .formatted(
                        nanos.getValueAtPercentile(50) / 1e6,
                        nanos.getValueAtPercentile(99) / 1e6,
                        nanos.getMaxValue() / 1e6);
    }
}
