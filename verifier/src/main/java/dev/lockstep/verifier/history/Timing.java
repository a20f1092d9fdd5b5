package dev.lockstep.verifier.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** When timestamps first reached any subscriber; from that, visible latency and stalls. Thread-safe. */
public final class Timing {

    private static final int RETAINED_TIMESTAMP_COUNT = 100_000;

    /** Latency runs from a transaction's acknowledgment to the first receipt of its timestamp. */
    public record Summary(long visibleP50Millis, long visibleP99Millis, long visibleMaxMillis, long maxStallMillis) {}

    private static final class Period {
        private final Histogram latencyMillis = new Histogram(2);
        private long maxStallNanos;

        Summary summarize() {
            return new Summary(
                    latencyMillis.getValueAtPercentile(50),
                    latencyMillis.getValueAtPercentile(99),
                    latencyMillis.getMaxValue(),
                    TimeUnit.NANOSECONDS.toMillis(maxStallNanos));
        }
    }

    private final NavigableMap<Long, Long> receiptNanosByTimestamp = new TreeMap<>();
    private Period total = new Period();
    private Period interval = new Period();
    private long recentMaxStallNanos;

    public synchronized void recordReceipt(long timestamp, long nanos) {
        if (receiptNanosByTimestamp.ceilingKey(timestamp) != null) {
            return;
        }
        recordStall(nanos);
        receiptNanosByTimestamp.put(timestamp, nanos);
        if (receiptNanosByTimestamp.size() > RETAINED_TIMESTAMP_COUNT) {
            receiptNanosByTimestamp.pollFirstEntry();
        }
    }

    /** Returns the longest stall since the previous call. */
    public synchronized long takeMaxStallMillis() {
        recordStall(System.nanoTime());
        long stallMillis = TimeUnit.NANOSECONDS.toMillis(recentMaxStallNanos);
        recentMaxStallNanos = 0;
        return stallMillis;
    }

    public synchronized void recordLatencies(List<Commit> commits) {
        for (Commit commit : commits) {
            Map.Entry<Long, Long> receipt =
                    receiptNanosByTimestamp.ceilingEntry(commit.position().timestamp());
            if (receipt != null) {
                long millis =
                        Math.max(0, TimeUnit.NANOSECONDS.toMillis(receipt.getValue() - commit.acknowledgedNanos()));
                total.latencyMillis.recordValue(millis);
                interval.latencyMillis.recordValue(millis);
            }
        }
    }

    /** Returns the newest received timestamp that is at most {@code timestamp}, or the oldest one. */
    public synchronized long findTimestamp(long timestamp) {
        return Objects.requireNonNullElseGet(
                receiptNanosByTimestamp.floorKey(timestamp), receiptNanosByTimestamp::firstKey);
    }

    /** Discards the latencies and stalls so far. */
    public synchronized void resetSummaries() {
        total = new Period();
        interval = new Period();
    }

    public synchronized Summary summarizeTotal() {
        return total.summarize();
    }

    /** Summarizes the time since the previous call. */
    public synchronized Summary takeInterval() {
        recordStall(System.nanoTime());
        Summary summary = interval.summarize();
        interval = new Period();
        return summary;
    }

    private void recordStall(long nanos) {
        long stallNanos = receiptNanosByTimestamp.isEmpty()
                ? 0
                : nanos - receiptNanosByTimestamp.lastEntry().getValue();
        total.maxStallNanos = Math.max(total.maxStallNanos, stallNanos);
        interval.maxStallNanos = Math.max(interval.maxStallNanos, stallNanos);
        recentMaxStallNanos = Math.max(recentMaxStallNanos, stallNanos);
    }
}
