package dev.lockstep.benchmarks.cluster;

import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_MILLI;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * The latencies, in microseconds, of every pair of a measured transaction and an alerting subscriber. Start times are
 * rounded down to a millisecond, so a latency is overstated by up to that much.
 */
final class LatencyAnalysis {
    private static final long TIMELINE_STEP_MILLIS = 50;
    private static final long WINDOW_MILLIS = 30_000;

    /** From the scheduled send time to the receipt. */
    final Histogram visible = new Histogram(3);

    final TreeMap<Long, Histogram> visibleByWindow = new TreeMap<>();
    final Histogram visibleBetweenSettlements = new Histogram(3);
    final Histogram visibleAfterAcknowledgment = new Histogram(3);
    /** From the scheduled send time to the acknowledgment. */
    final Histogram acknowledgment = new Histogram(3);
    /** From a settlement's last byte to its receipt by the last subscriber. */
    final Histogram settlement = new Histogram(3);
    /** As {@link #visible}, for the price ticks alone. */
    final Histogram priceTick = new Histogram(3);

    /** The highest visible latency by scheduled time, in milliseconds since the measurement began. */
    final TreeMap<Long, Long> timeline = new TreeMap<>();

    private final List<AlertRecorder> recorders;
    private final Failures failures;
    private final long startNanos;
    private final long endNanos;
    /** The first and last millisecond of each settlement, from its scheduled time until it is visible everywhere. */
    private final TreeMap<Long, Long> settlementIntervals = new TreeMap<>();

    LatencyAnalysis(
            List<Submission> submissions,
            List<AlertRecorder> recorders,
            long startNanos,
            long endNanos,
            Failures failures) {
        this.recorders = recorders;
        this.failures = failures;
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        List<Submission> measured =
                submissions.stream().filter(this::isMeasured).toList();
        measured.stream().filter(Submission::isSettlement).forEach(this::addSettlement);
        measured.stream()
                .filter(submission -> submission.kind() == Submission.Kind.PRICE_TICK)
                .forEach(this::addPriceTicks);
        Map<Long, List<Submission>> submissionsByTimestamp = measured.stream()
                .filter(submission -> !submission.isSettlement())
                .collect(Collectors.groupingBy(Submission::timestamp));
        submissionsByTimestamp.forEach(this::addTimestamp);
        visibleByWindow.values().forEach(visible::add);
    }

    private boolean isMeasured(Submission submission) {
        return submission.firstScheduledNanos() >= startNanos && submission.firstScheduledNanos() < endNanos;
    }

    private void addSettlement(Submission submission) {
        long visibleNanos = findReceipts(submission.timestamp()).stream()
                .mapToLong(Long::longValue)
                .max()
                .orElse(endNanos);
        settlement.recordValue(toMicros(visibleNanos - submission.sentNanos()));
        settlementIntervals.put(submission.firstScheduledNanos() / NANOS_PER_MILLI, visibleNanos / NANOS_PER_MILLI);
    }

    private void addPriceTicks(Submission submission) {
        for (long receiptNanos : findReceipts(submission.timestamp())) {
            for (int index = 0; index < submission.transactionCount(); index++) {
                priceTick.recordValue(toMicros(receiptNanos - submission.getScheduledNanos(index)));
            }
        }
    }

    private void addTimestamp(long timestamp, List<Submission> submissions) {
        Long2LongOpenHashMap countsByScheduledMillis = new Long2LongOpenHashMap();
        Long2LongOpenHashMap countsByAcknowledgedMillis = new Long2LongOpenHashMap();
        for (Submission submission : submissions) {
            countsByAcknowledgedMillis.addTo(
                    submission.acknowledgedNanos() / NANOS_PER_MILLI, submission.transactionCount());
            for (int index = 0;
                    index < submission.transactionCount()
                            && submission.getScheduledNanos(index) < endNanos - endNanos % NANOS_PER_MILLI;
                    index++) {
                long scheduledNanos = submission.getScheduledNanos(index);
                countsByScheduledMillis.addTo(scheduledNanos / NANOS_PER_MILLI, 1);
                acknowledgment.recordValue(toMicros(submission.acknowledgedNanos() - scheduledNanos));
            }
        }
        List<Long> receipts = findReceipts(timestamp);
        for (Long2LongMap.Entry entry : countsByScheduledMillis.long2LongEntrySet()) {
            long millis = entry.getLongKey();
            long offsetMillis = (millis - startNanos / NANOS_PER_MILLI) / TIMELINE_STEP_MILLIS * TIMELINE_STEP_MILLIS;
            Histogram window = visibleByWindow.computeIfAbsent(offsetMillis / WINDOW_MILLIS, _ -> new Histogram(3));
            long maxLatency = recordLatencies(window, entry, receipts);
            Map.Entry<Long, Long> interval = settlementIntervals.floorEntry(millis);
            if (interval == null || millis > interval.getValue()) {
                recordLatencies(visibleBetweenSettlements, entry, receipts);
            }
            timeline.merge(offsetMillis, maxLatency, Math::max);
        }
        countsByAcknowledgedMillis
                .long2LongEntrySet()
                .forEach(entry -> recordLatencies(visibleAfterAcknowledgment, entry, receipts));
    }

    /** Records a number of transactions that started in one millisecond, and returns their highest latency. */
    private static long recordLatencies(Histogram histogram, Long2LongMap.Entry countByMillis, List<Long> receipts) {
        long maxLatency = 0;
        for (long receiptNanos : receipts) {
            long latency = toMicros(receiptNanos - countByMillis.getLongKey() * NANOS_PER_MILLI);
            histogram.recordValueWithCount(latency, countByMillis.getLongValue());
            maxLatency = Math.max(maxLatency, latency);
        }
        return maxLatency;
    }

    private List<Long> findReceipts(long timestamp) {
        List<Long> receipts = new ArrayList<>();
        for (AlertRecorder recorder : recorders) {
            long receiptNanos = recorder.findReceiptNanos(timestamp);
            if (receiptNanos < 0) {
                failures.addFailure(
                        "a feed %s the acknowledged timestamp=%d",
                        recorder.hasPassed(timestamp) ? "skipped" : "was closed before", timestamp);
            } else {
                receipts.add(receiptNanos);
            }
        }
        return receipts;
    }

    private static long toMicros(long nanos) {
        return Math.max(0, nanos / 1000);
    }
}
