package dev.lockstep.gateway.read;

import com.google.common.collect.Sets;
import dev.lockstep.core.Pools;
import dev.lockstep.state.StateStore;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps timestamps readable in all pools while no scan renews their leases. */
public final class TimestampHolds {
    /** The shards end a lease at this age. */
    public static final Duration MAX_DURATION = Duration.ofMinutes(10);

    /** A third of the duration of a lease. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

    private final Clock clock;
    private final Scheduler scheduler;
    private final PoolReaders pools;
    private final CatalogCache catalogs;
    private final AtomicLong lastId = new AtomicLong();
    private final Set<Hold> holds = ConcurrentHashMap.newKeySet();

    /** @param isInUndoLogs false if the timestamp was already too old for them, so that its reads use the views' history */
    private record Hold(long id, long timestamp, long startMillis, boolean isInUndoLogs) {}

    public TimestampHolds(Environment environment, PoolReaders pools, CatalogCache catalogs) {
        this.clock = environment.getClock();
        this.scheduler = environment.getScheduler();
        this.pools = pools;
        this.catalogs = catalogs;
        environment.getScheduler().scheduleRepeating(RENEWAL_INTERVAL, this::renewLeases);
        pools.getDefaultReader().workers().setHeldTimestamp(this::getOldestTimestamp);
        pools.setTimestampHolder(this::holdTimestamp);
    }

    /** Returns the action that ends the hold. Thread-safe. */
    public Runnable holdTimestamp(long timestamp) {
        long horizon = getPublishedTimestamp() - StateStore.HISTORY_MILLIS;
        Hold hold = new Hold(lastId.incrementAndGet(), timestamp, clock.getMonotonicMillis(), timestamp >= horizon);
        holds.add(hold);
        // It may leave the undo logs before the next renewal.
        if (timestamp < horizon + 2 * RENEWAL_INTERVAL.toMillis()) {
            scheduler.execute(() -> renewLease(timestamp));
        }
        return () -> holds.remove(hold);
    }

    /** Returns the oldest timestamp that the leases keep in the undo logs, or 0. */
    private long getOldestTimestamp() {
        long minTimestamp = getPublishedTimestamp() - MAX_DURATION.toMillis();
        return holds.stream()
                .filter(hold -> hold.isInUndoLogs && hold.timestamp > minTimestamp)
                .mapToLong(Hold::timestamp)
                .min()
                .orElse(0);
    }

    /** A lease also covers all later timestamps, so one for each interval suffices, however many holds there are. */
    private void renewLeases() {
        long nowMillis = clock.getMonotonicMillis();
        long recentTimestamp = getPublishedTimestamp() - RENEWAL_INTERVAL.toMillis();
        holds.removeIf(hold -> nowMillis - hold.startMillis > MAX_DURATION.toMillis());
        Map<Long, Long> oldestByInterval = new TreeMap<>();
        holds.stream()
                .map(Hold::timestamp)
                .filter(timestamp -> timestamp < recentTimestamp)
                .forEach(timestamp ->
                        oldestByInterval.merge(timestamp / RENEWAL_INTERVAL.toMillis(), timestamp, Math::min));
        oldestByInterval.values().forEach(this::renewLease);
    }

    private void renewLease(long timestamp) {
        for (String pool :
                Sets.union(Set.of(Pools.DEFAULT), catalogs.getCatalog().listPools())) {
            var _ = pools.openReader(pool).workers().renewLease(Integer.MAX_VALUE, timestamp);
        }
    }

    private long getPublishedTimestamp() {
        return pools.getDefaultReader().timeline().getPublishedTimestamp();
    }
}
