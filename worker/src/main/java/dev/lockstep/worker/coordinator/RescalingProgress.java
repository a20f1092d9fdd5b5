package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.topology.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Tells a pending layout that will catch up from one that will not. In each period of the timeout it must load parts of its checkpoint,
 * or its slowest replica must replay faster than the clock advances. The input after that checkpoint is retained until the attempt ends.
 */
final class RescalingProgress {
    /** The lag must shrink by this share of a period, which bounds the replay by a multiple of the lag. */
    private static final int MIN_GAIN_DIVISOR = 10;

    private record Sample(long generation, long millis, long loadedPartCount, long completedTimestamp) {}

    private final Clock clock;
    private final WorkerHealth health;
    private final long timeoutMillis;
    private Sample periodStart = new Sample(0, 0, 0, 0);

    RescalingProgress(Clock clock, WorkerHealth health, Duration timeout) {
        this.clock = clock;
        this.health = health;
        this.timeoutMillis = timeout.toMillis();
    }

    /** Returns whether a period without progress has just ended. Call it at each tick while {@code pending} exists. */
    boolean hasTimedOut(Layout pending, long checkpointTimestamp) {
        long nowMillis = clock.getMonotonicMillis();
        if (periodStart.generation != pending.generation()) {
            periodStart = new Sample(pending.generation(), nowMillis, 0, checkpointTimestamp);
        }
        long elapsedMillis = nowMillis - periodStart.millis;
        if (elapsedMillis <= timeoutMillis) {
            return false;
        }
        Sample previous = periodStart;
        periodStart = takeSample(pending, checkpointTimestamp);
        long gainMillis = periodStart.completedTimestamp - previous.completedTimestamp - elapsedMillis;
        return periodStart.loadedPartCount <= previous.loadedPartCount && gainMillis < elapsedMillis / MIN_GAIN_DIVISOR;
    }

    /** Starts a new period, because {@code pending} has caught up and so cannot gain. */
    void restartPeriod(Layout pending) {
        periodStart = takeSample(pending, 0);
    }

    private Sample takeSample(Layout pending, long checkpointTimestamp) {
        List<ReplicaStatus> replicas = pending.getWorkers().stream()
                .map(worker -> health.findRecentReplica(pending, worker))
                .filter(Objects::nonNull)
                .toList();
        return new Sample(
                pending.generation(),
                clock.getMonotonicMillis(),
                replicas.stream().mapToLong(ReplicaStatus::loadedPartCount).sum(),
                replicas.stream()
                        .mapToLong(ReplicaStatus::completedTimestamp)
                        .min()
                        .orElse(checkpointTimestamp));
    }
}
