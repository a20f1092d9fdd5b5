package dev.lockstep.dataflow.graph;

/**
 * Chooses how many rows a backfill reads at a timestamp, so that it takes about {@link #TARGET_NANOS} on this shard however
 * much work a row causes. Time that fewer rows do not reduce, as for the live changes, raises the target instead.
 */
final class BackfillPacer {
    static final int INITIAL_ROW_COUNT = 1024;

    private static final long TARGET_NANOS = 25_000_000;
    private static final long MAX_TARGET_NANOS = 250_000_000;
    private static final int MAX_GROWTH_FACTOR = 4;

    private long targetNanos = TARGET_NANOS;
    private long rowCount = INITIAL_ROW_COUNT;

    /** The first of the latest measurements above the target; 0 rows if there is none. */
    private long slowRowCount;

    private long slowNanos;

    int getRowCount(int maxRowCount) {
        return Math.clamp(rowCount, 1, maxRowCount);
    }

    void addMeasurement(long measuredRowCount, long nanos) {
        if (nanos <= targetNanos) {
            slowRowCount = 0;
            targetNanos = Math.max(TARGET_NANOS, targetNanos - targetNanos / 64);
        } else if (slowRowCount == 0 || 2 * measuredRowCount <= slowRowCount || measuredRowCount == 1) {
            if (slowRowCount > 0 && 4 * nanos > 3 * slowNanos) {
                targetNanos = Math.min(MAX_TARGET_NANOS, 2 * Math.min(nanos, slowNanos));
            }
            slowRowCount = measuredRowCount;
            slowNanos = nanos;
        }
        rowCount = Math.min(
                measuredRowCount * targetNanos / Math.max(1, nanos),
                Math.max(INITIAL_ROW_COUNT, MAX_GROWTH_FACTOR * measuredRowCount));
    }
}
