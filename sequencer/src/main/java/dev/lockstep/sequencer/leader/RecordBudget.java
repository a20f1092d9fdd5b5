package dev.lockstep.sequencer.leader;

import java.time.Duration;

/**
 * Limits the rate at which records grow, so that those of one retention period fit into the sequencers' memory.
 *
 * <p>Records grow with the number of entries, not of transactions. When hundreds of producers exhaust the budget, their
 * acknowledgments become slower, so they send fewer and larger segments. Without it, they would fill the limit early and
 * then wait for minutes.
 */
public final class RecordBudget {
    /** Input waits while the retained records are larger, which takes a long outage of the checkpoints. */
    public static final long MAX_RETAINED_BYTES = 256 << 20;

    /** The share of the catalog differences, which the Raft log and each snapshot hold too. */
    public static final long MAX_CATALOG_BYTES = 96 << 20;

    private final long burstBytes;
    private final double millisPerByte;
    private double admissionMillis = Long.MIN_VALUE;

    RecordBudget(Duration retention, long maxBytes) {
        this.burstBytes = maxBytes / 8;
        this.millisPerByte = (double) retention.toMillis() / (maxBytes - 2 * burstBytes);
    }

    /** Returns the monotonic time from which the next timestamp may have input. */
    long getAdmissionMillis() {
        return (long) admissionMillis;
    }

    void chargeRecord(int sizeBytes, long nowMillis) {
        admissionMillis = Math.max(admissionMillis, nowMillis - burstBytes * millisPerByte) + sizeBytes * millisPerByte;
    }
}
