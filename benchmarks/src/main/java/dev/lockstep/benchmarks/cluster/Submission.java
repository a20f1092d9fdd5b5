package dev.lockstep.benchmarks.cluster;

/**
 * Acknowledged transactions that were sent together. Transaction i was scheduled for {@code firstScheduledNanos + i *
 * spacingNanos}.
 *
 * @param sentNanos when the client had taken the last byte
 * @param timestamp the commit timestamp of the last transaction
 */
record Submission(
        long firstScheduledNanos,
        double spacingNanos,
        int transactionCount,
        long sentNanos,
        long acknowledgedNanos,
        long timestamp,
        Kind kind) {
    enum Kind {
        TRAFFIC,
        SETTLEMENT,
        PRICE_TICK
    }

    boolean isSettlement() {
        return kind == Kind.SETTLEMENT;
    }

    long getScheduledNanos(int transactionIndex) {
        return firstScheduledNanos + (long) (transactionIndex * spacingNanos);
    }
}
