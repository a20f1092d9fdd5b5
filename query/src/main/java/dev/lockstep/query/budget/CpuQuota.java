package dev.lockstep.query.budget;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits long statements to a number of cores, which the users that run any share equally. A statement pays for each time
 * slice after it has run, by sleeping, so it holds nothing that a blocked thread could keep from the others. Thread-safe.
 */
public final class CpuQuota {
    /** A user without a charge for this long no longer counts as active. */
    private static final long IDLE_NANOS = 20_000_000;

    /** Statements that are canceled while they sleep leave their charges behind, which must not add up without end. */
    private static final long MAX_SLEEP_NANOS = 5_000_000_000L;

    private final double coreCount;

    /** For each active user, the time at which its charges are paid. */
    private final Map<String, Long> paidNanosByUser = new HashMap<>();

    private long chargedNanos;

    public CpuQuota(double coreCount) {
        this.coreCount = coreCount;
    }

    /** Charges a time slice that ended at {@code nowNanos}, and returns how long its statement must sleep. */
    public synchronized long chargeSlice(String userName, long sliceNanos, long nowNanos) {
        paidNanosByUser.values().removeIf(paidNanos -> nowNanos - paidNanos > IDLE_NANOS);
        long startNanos = paidNanosByUser.merge(userName, nowNanos - sliceNanos, Math::max);
        long paidNanos = Math.min(
                nowNanos + MAX_SLEEP_NANOS, startNanos + (long) (sliceNanos * paidNanosByUser.size() / coreCount));
        paidNanosByUser.put(userName, paidNanos);
        chargedNanos += sliceNanos;
        return Math.max(0, paidNanos - nowNanos);
    }

    public synchronized double getChargedSeconds() {
        return chargedNanos / 1e9;
    }
}
