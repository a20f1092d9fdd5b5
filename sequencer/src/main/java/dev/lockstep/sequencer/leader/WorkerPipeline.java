package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.RecentMedian;
import dev.lockstep.sequencer.StepTiming;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The leader's model of the workers: a delay followed by one server.
 *
 * <p>A timestamp that starts at time s reaches the server after the <em>lead time</em> L, which spans the gateways'
 * batches, the commit, the input reads and the first exchange. The server takes the <em>service time</em> S for each
 * timestamp, and reports when it begins one. The report of timestamp i is therefore expected at {@code r(i) = max(s(i) +
 * L, r(i - 1) + S)}. The next should start at {@code r(i) + S - L}: earlier its input would wait in a queue, and later
 * the workers would be idle.
 */
final class WorkerPipeline {
    private static final int MAX_OVERLAP_COUNT = 3;

    private record Unreported(long timestamp, long startMillis, long inputBytes) {}

    private final Deque<Unreported> backlog = new ArrayDeque<>();
    private final RecentMedian serviceMillis = new RecentMedian();
    private final RecentMedian leadMillis = new RecentMedian();
    private final OutageAllowance allowance = new OutageAllowance();
    private long backlogBytes;
    private long busyMicros;
    private long lastReportMillis;

    /** When the last reported step is expected to end, or has ended. */
    private long stepEndMillis;

    WorkerPipeline(long nowMillis) {
        lastReportMillis = nowMillis;
        stepEndMillis = nowMillis;
    }

    void addTimestamp(long timestamp, long startMillis, long inputBytes) {
        backlog.add(new Unreported(timestamp, startMillis, inputBytes));
        backlogBytes += inputBytes;
    }

    /** Removes the timestamps up to startedTimestamp from the backlog. Idempotent. */
    void recordReport(long startedTimestamp, StepTiming timing, long nowMillis) {
        while (!backlog.isEmpty() && backlog.getFirst().timestamp() <= startedTimestamp) {
            Unreported reported = backlog.remove();
            backlogBytes -= reported.inputBytes();
            allowance.recordReport(reported.inputBytes(), backlogBytes, nowMillis - lastReportMillis);
            lastReportMillis = nowMillis;
            if (reported.timestamp() == startedTimestamp) {
                busyMicros += timing.serviceMicros();
                serviceMillis.addSample(Math.ceilDiv(timing.serviceMicros(), 1_000));
                leadMillis.addSample(Math.max(0, nowMillis - reported.startMillis() - timing.queueMicros() / 1_000));
                stepEndMillis = nowMillis + serviceMillis.getMedian();
            }
        }
    }

    /** Notes that the last reported step has ended. Idempotent. */
    void recordStepEnd(long nowMillis) {
        stepEndMillis = Math.min(stepEndMillis, nowMillis);
    }

    /** Returns the number of committed timestamps without a report. */
    int getBacklogCount() {
        return backlog.size();
    }

    long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns the sum of the reported service times. */
    long getBusyMillis() {
        return busyMicros / 1_000;
    }

    void recordOutage() {
        allowance.recordOutage();
    }

    /** Returns whether the {@link OutageAllowance} admits more input. */
    boolean isWithinAllowance(long nowMillis) {
        return backlogBytes < allowance.getAllowedBytes(nowMillis - lastReportMillis);
    }

    long getServiceMillis() {
        return serviceMillis.getMedian();
    }

    /** Returns since when the oldest timestamp of the backlog, which must not be empty, is the next to be reported. */
    long getWaitStartMillis() {
        return Math.max(lastReportMillis, backlog.getFirst().startMillis());
    }

    /**
     * Returns when the next timestamp should start, or {@link Pacer#NEVER} if the backlog already covers the lead time at
     * minSpacingMillis, so that the next report comes soon enough to decide.
     */
    long getStartMillis(long minSpacingMillis) {
        long service = serviceMillis.getMedian();
        long lead = leadMillis.getMedian();
        // A start ahead of the reports queues behind any slow step, so it pays only if the lead time is clearly longer.
        if (backlog.size() > Math.min(MAX_OVERLAP_COUNT, lead / Math.max(service + service / 2, minSpacingMillis))) {
            return Pacer.NEVER;
        }
        long endMillis = stepEndMillis;
        for (Unreported unreported : backlog) {
            endMillis = Math.max(unreported.startMillis() + lead, endMillis) + service;
        }
        return endMillis - lead;
    }
}
