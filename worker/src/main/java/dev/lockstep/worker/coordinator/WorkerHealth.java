package dev.lockstep.worker.coordinator;

import com.google.common.primitives.Ints;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.HeartbeatTable;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The coordinator's failure detector: classifies the workers from their heartbeats at each {@link #refresh}. */
final class WorkerHealth {
    /** A replica that trails the frontier by no more than this can take over without a noticeable stall. */
    private static final long CAUGHT_UP_LAG_MILLIS = 400;

    /** A replica that trails the frontier by more than this is not merely sampled at a bad moment. */
    private static final long BEHIND_LAG_MILLIS = 3_000;

    private static final long SLACK_LAG_MILLIS = 1_000;
    private static final int NOISE_STEP_COUNT = 4;

    private static final int RESPONSIVE_INTERVALS = 5;

    /** A worker was behind by {@code startLagMillis} at {@code startMillis}, and last seen behind at {@code lastMillis}. */
    private record LagEpisode(long startMillis, long startLagMillis, long lastMillis) {}

    private final Clock clock;
    private final CoordinatorConfiguration configuration;
    private final HeartbeatTable heartbeats;
    private final Map<Address, WorkerStatus> responsiveWorkers = new TreeMap<>();
    private final Map<Address, WorkerStatus> recentWorkers = new HashMap<>();
    private final Map<Address, LagEpisode> lagEpisodes = new HashMap<>();
    private final Map<Address, Long> quarantineExpiryMillis = new HashMap<>();

    /** Until when each worker whose quarantine has ended early gets no other retry. */
    private final Map<Address, Long> retryExpiryMillis = new HashMap<>();
    /** When each worker last lost its state at a limit that its peer did not meet. */
    private final Map<Address, Long> limitFailureMillis = new HashMap<>();

    private final Map<Address, Long> undersizedExpiryMillis = new HashMap<>();
    private long observedSinceMillis;
    private long lastRefreshMillis;
    private long lastArrivalMillis;
    private long failureTimeoutMillis;
    private long frontierLagMillis;
    private long lagNoiseMillis;

    WorkerHealth(Clock clock, CoordinatorConfiguration configuration) {
        this.clock = clock;
        this.configuration = configuration;
        this.heartbeats = new HeartbeatTable(clock);
        this.observedSinceMillis = clock.getMonotonicMillis();
        this.lastRefreshMillis = observedSinceMillis;
    }

    void addHeartbeats(Heartbeats added) {
        heartbeats.addHeartbeats(added);
    }

    /** After a gap between calls, as when this node was paused or did not lead, silence is measured afresh. */
    void refresh(Topology topology) {
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis - lastRefreshMillis > 1_000) {
            observedSinceMillis = nowMillis;
        }
        lastRefreshMillis = nowMillis;
        Set<Address> previous = new HashSet<>(responsiveWorkers.keySet());
        responsiveWorkers.clear();
        recentWorkers.clear();
        long responsiveAgeMillis = RESPONSIVE_INTERVALS * Heartbeats.getIntervalMillis(topology);
        // Relayed heartbeats take several intervals to arrive, and more to find a path around a silent relay.
        failureTimeoutMillis = Math.max(configuration.failureTimeout().toMillis(), 2 * responsiveAgeMillis);
        for (Heartbeats.Entry entry : heartbeats.retainRecent(failureTimeoutMillis)) {
            recentWorkers.put(entry.status().address(), entry.status());
            if (entry.ageMillis() <= responsiveAgeMillis) {
                responsiveWorkers.put(entry.status().address(), entry.status());
            }
        }
        if (!previous.equals(responsiveWorkers.keySet())) {
            lastArrivalMillis = nowMillis;
        }
        quarantineExpiryMillis.values().removeIf(expiry -> expiry < nowMillis);
        retryExpiryMillis.values().removeIf(expiry -> expiry < nowMillis);
        undersizedExpiryMillis.values().removeIf(expiry -> expiry < nowMillis);
        limitFailureMillis
                .values()
                .removeIf(millis ->
                        nowMillis - millis > configuration.getQuarantineTime().toMillis());
        if (topology.serving() != null) {
            measureLag(topology.serving());
            detectStragglers(topology.serving(), nowMillis);
        }
    }

    Collection<WorkerStatus> getResponsiveWorkers() {
        return responsiveWorkers.values();
    }

    /** Returns the workers that may be given shards. */
    List<WorkerStatus> getEligibleWorkers(Topology topology) {
        return responsiveWorkers.values().stream()
                .filter(worker -> !needsReplacement(topology, worker.address()))
                .toList();
    }

    /** Returns whether the set of responsive workers has been unchanged for the settle time. */
    boolean isSettled() {
        return isSettled(1);
    }

    /** Returns whether it has been unchanged for {@code factor} times the settle time. */
    boolean isSettled(int factor) {
        return lastRefreshMillis - lastArrivalMillis
                >= factor * configuration.settleTime().toMillis();
    }

    @Nullable
    WorkerStatus findWorker(Address worker) {
        return responsiveWorkers.get(worker);
    }

    @Nullable
    ReplicaStatus findReplica(Layout layout, Address worker) {
        WorkerStatus status = responsiveWorkers.get(worker);
        return status == null ? null : status.findReplica(layout.generation());
    }

    /** Returns the statuses of the responsive workers of {@code layout}. */
    Stream<ReplicaStatus> getReplicas(Layout layout) {
        return layout.getWorkers().stream()
                .map(worker -> findReplica(layout, worker))
                .filter(Objects::nonNull);
    }

    /** Returns the last status of a replica whose worker may be unresponsive, but is not dead. */
    @Nullable
    ReplicaStatus findRecentReplica(Layout layout, Address worker) {
        WorkerStatus status = recentWorkers.get(worker);
        return status == null ? null : status.findReplica(layout.generation());
    }

    boolean isDead(Address worker) {
        return !recentWorkers.containsKey(worker) && hasObservedFailureTimeout();
    }

    /** Returns whether this node has led without a gap for long enough that every live node has reported. */
    boolean hasObservedFailureTimeout() {
        return lastRefreshMillis - observedSinceMillis > failureTimeoutMillis;
    }

    /** Returns whether this node has led without a gap since {@code millis}. */
    boolean hasObservedSince(long millis) {
        return observedSinceMillis <= millis;
    }

    boolean isStraggler(Address worker) {
        return quarantineExpiryMillis.containsKey(worker);
    }

    /**
     * Returns the idle stragglers whose quarantine may end early. An idle worker cannot show that it has recovered, so each gets one
     * such retry, a straggler timeout after it was last found behind.
     */
    List<WorkerStatus> listRetriableStragglers(Topology topology) {
        long maxExpiryMillis = lastRefreshMillis
                + configuration
                        .getQuarantineTime()
                        .minus(configuration.stragglerTimeout())
                        .toMillis();
        return responsiveWorkers.values().stream()
                .filter(worker -> quarantineExpiryMillis.getOrDefault(worker.address(), Long.MAX_VALUE)
                                <= maxExpiryMillis
                        && !retryExpiryMillis.containsKey(worker.address())
                        && !topology.drainingWorkers().contains(worker.address())
                        && topology.getLayouts().stream().allMatch(layout -> layout.findGroup(worker.address()) < 0))
                .toList();
    }

    void endQuarantine(Address worker) {
        quarantineExpiryMillis.remove(worker);
        retryExpiryMillis.put(
                worker, lastRefreshMillis + configuration.getQuarantineTime().toMillis());
    }

    /**
     * Notes that {@code worker} could not compute a timestamp that its peer has. A newer checkpoint may skip one such timestamp.
     * After another, the worker is undersized, and others are preferred for long enough that a successor or a rescaling starts.
     */
    void recordLimitFailure(Address worker) {
        long nowMillis = clock.getMonotonicMillis();
        if (limitFailureMillis.put(worker, nowMillis) != null) {
            undersizedExpiryMillis.put(
                    worker, nowMillis + 2 * configuration.stragglerTimeout().toMillis());
        }
    }

    boolean isUndersized(Address worker) {
        return undersizedExpiryMillis.containsKey(worker);
    }

    boolean needsReplacement(Topology topology, Address worker) {
        return isDead(worker)
                || isStraggler(worker)
                || topology.drainingWorkers().contains(worker);
    }

    /** Returns whether a responsive replica, other than a known straggler, has a backlog to work off or soon will. */
    boolean hasRecoveringReplica(Topology topology) {
        return topology.getLayouts().stream()
                .anyMatch(layout -> layout.getWorkers().stream()
                        .anyMatch(worker -> findReplica(layout, worker) != null
                                && !isStraggler(worker)
                                && !isWithinLag(layout, worker, SLACK_LAG_MILLIS)));
    }

    /**
     * Returns how long a recovering replica takes for a step at most, or 0 if there is none. In the serving layout it finds the
     * messages of the other groups waiting, so only the active time counts. A pending layout has exchanges of its own.
     */
    int getReplayStepMillis(Topology topology) {
        Layout serving = topology.serving();
        if (serving == null || !hasRecoveringReplica(topology)) {
            return 0;
        }
        if (topology.pending() != null) {
            return Integer.MAX_VALUE;
        }
        long activeMicros = serving.getWorkers().stream()
                .filter(worker -> !isStraggler(worker))
                .map(worker -> findReplica(serving, worker))
                .mapToLong(replica -> replica == null ? 0 : replica.activeMicros())
                .max()
                .orElse(0);
        return Ints.saturatedCast(Math.ceilDiv(activeMicros, 1_000));
    }

    boolean isRunning(Layout layout, Address worker) {
        ReplicaStatus replica = findReplica(layout, worker);
        return replica != null && replica.phase() == Phase.RUNNING;
    }

    /** Returns whether a serving group has no responsive replica that runs, so that no timestamp can be computed. */
    boolean hasGroupOutage(Topology topology) {
        Layout serving = topology.serving();
        return serving != null
                && serving.groups().stream()
                        .anyMatch(group -> group.stream().noneMatch(worker -> isRunning(serving, worker)));
    }

    /** Returns whether {@code worker} could replace its peer. */
    boolean isCaughtUp(Layout layout, Address worker) {
        return isWithinLag(layout, worker, CAUGHT_UP_LAG_MILLIS);
    }

    boolean isKeepingUp(Layout layout, Address worker) {
        return isWithinLag(layout, worker, BEHIND_LAG_MILLIS);
    }

    /** Returns whether {@code worker} has stopped, and the checkpoint of {@code layout} is not new enough to restart it from. */
    boolean needsNewerCheckpoint(Layout layout, Address worker, Topology topology) {
        ReplicaStatus replica = findReplica(layout, worker);
        return replica != null
                && replica.phase() == Phase.STALE
                && replica.completedTimestamp()
                        >= topology.getCheckpoint(layout).timestamp();
    }

    boolean hasStaleReplica(Layout layout, Topology topology) {
        return layout.getWorkers().stream().anyMatch(worker -> needsNewerCheckpoint(layout, worker, topology));
    }

    private boolean isWithinLag(Layout layout, Address worker, long toleranceMillis) {
        ReplicaStatus replica = findReplica(layout, worker);
        return replica != null
                && replica.phase() == Phase.RUNNING
                && replica.lagMillis() != Long.MAX_VALUE
                && replica.lagMillis() - frontierLagMillis <= toleranceMillis + lagNoiseMillis;
    }

    /**
     * Lag changes a step at a time and heartbeats sample it at different moments, so where steps are long, as under
     * overload or on a large cluster, even the replicas at the frontier report different lags.
     */
    private void measureLag(Layout layout) {
        List<ReplicaStatus> running = getReplicas(layout)
                .filter(replica -> replica.phase() == Phase.RUNNING && replica.lagMillis() != Long.MAX_VALUE)
                .sorted(Comparator.comparingLong(ReplicaStatus::lagMillis))
                .toList();
        frontierLagMillis =
                running.isEmpty() ? 0 : running.get((running.size() - 1) / 3).lagMillis();
        long stepMillis =
                running.stream().mapToLong(ReplicaStatus::activeMicros).min().orElse(0) / 1_000;
        lagNoiseMillis = NOISE_STEP_COUNT * stepMillis + Math.min(2 * frontierLagMillis, BEHIND_LAG_MILLIS);
    }

    /**
     * A straggler has not stayed caught up since it fell behind, and is not clearly closer than a timeout earlier. That
     * includes a worker that keeps up only while the sequencers leave slack for it.
     */
    private void detectStragglers(Layout layout, long nowMillis) {
        long timeoutMillis = configuration.stragglerTimeout().toMillis();
        for (Address worker : layout.getWorkers()) {
            ReplicaStatus replica = findReplica(layout, worker);
            if (replica == null || replica.phase() != Phase.RUNNING) {
                lagEpisodes.remove(worker);
            } else if (!isWithinLag(layout, worker, SLACK_LAG_MILLIS)) {
                recordLag(worker, replica.lagMillis() - frontierLagMillis, nowMillis);
            } else if (lagEpisodes.containsKey(worker)
                    && nowMillis - lagEpisodes.get(worker).lastMillis > timeoutMillis / 2) {
                lagEpisodes.remove(worker);
            }
            if (!lagEpisodes.containsKey(worker) && isCaughtUp(layout, worker)) {
                quarantineExpiryMillis.remove(worker);
            }
        }
    }

    private void recordLag(Address worker, long lagMillis, long nowMillis) {
        LagEpisode restarted = new LagEpisode(nowMillis, lagMillis, nowMillis);
        LagEpisode episode = lagEpisodes.getOrDefault(worker, restarted);
        if (nowMillis - episode.startMillis < configuration.stragglerTimeout().toMillis()) {
            lagEpisodes.put(worker, new LagEpisode(episode.startMillis, episode.startLagMillis, nowMillis));
            return;
        }
        lagEpisodes.put(worker, restarted);
        if (lagMillis > episode.startLagMillis - SLACK_LAG_MILLIS) {
            quarantineExpiryMillis.put(
                    worker, nowMillis + configuration.getQuarantineTime().toMillis());
        }
    }
}
