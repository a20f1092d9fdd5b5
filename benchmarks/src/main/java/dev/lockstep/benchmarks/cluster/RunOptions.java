package dev.lockstep.benchmarks.cluster;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one run against a cluster.
 *
 * @param rate transactions per second from all producers
 * @param warmUp traffic before the measurement; it pauses after a third, while the subscribers connect
 * @param history the length of past traffic that is loaded in bulk before the warm-up
 * @param allowsShortfall whether the run passes although the cluster acknowledges less than {@code rate}
 * @param settlementChangeCount the size of the large transaction that is sent every 10 s, or 0 for none
 * @param isLoaded whether the cluster already holds the schema, views and initial data
 * @param outage when, during the measurement, all subscribers disconnect; null for never
 * @param snapshotStormOffset when, during the measurement, a fifth more subscribers connect at once; null for never
 */
public record RunOptions(
        double rate,
        Duration warmUp,
        Duration duration,
        Duration history,
        boolean allowsShortfall,
        int producerCount,
        int subscriberCount,
        double lookupRate,
        int settlementChangeCount,
        boolean isLoaded,
        @Nullable Outage outage,
        @Nullable Duration snapshotStormOffset) {
    /** All subscribers disconnect at {@code offset}, and resume from their cursors {@code length} later. */
    public record Outage(Duration offset, Duration length) {}
}
