package dev.lockstep.simulation;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** The properties that a simulation checks. All but the last three are safety properties, checked at every event. */
public enum Invariant {
    /** Everyone who sees the record of a timestamp sees the same record, and the records form one chain. */
    RECORD_AGREEMENT,
    /** An acknowledged transaction is in the log, at the acknowledged timestamp and index. */
    ACKNOWLEDGED_IS_SAVED,
    /** Each transaction is applied at most once, and a producer's are applied in order without a gap. */
    EXACTLY_ONCE_INPUT,
    /** The applied transactions of a producer instance are a prefix of those that it committed. */
    STREAM_PREFIX,
    /** Every commit of an ended producer has a reply, and no reply contradicts whether its transaction is applied. */
    TRUTHFUL_REPLY,
    /** A producer instance applies nothing once a later one has opened its epoch, and is fenced by nothing else. */
    EPOCH_FENCING,
    /** After a restore, exactly the cursors, timestamps and clients of the discarded history are refused. */
    SINGLE_HISTORY,
    /** An archive restores each timestamp of its retention, and has no gap while its leases hold. */
    ARCHIVED_IS_RESTORABLE,
    /** A blob that is read has the bytes that were written. */
    BLOB_INTEGRITY,
    /** No log node takes a blob for garbage that a lease reaches, or will reach. */
    REACHABLE_IS_RETAINED,
    /** A feed that has reported a view as suspended never delivers its rows again. */
    FINAL_OUTPUT,
    /** A strict read is not older than anything that any client had seen when the read started. */
    STRICT_READ_FRESHNESS,

    /** {@code AS OF} works for the last 60 s, whatever has been restarted. */
    AS_OF_WINDOW,
    /** A minority of wrong clocks does not move the timestamps ahead of the true time. */
    MEDIAN_CLOCK,
    /** Each catalog version has one value, and exactly one compare-and-set reports having written it. */
    CATALOG_AGREEMENT,
    /** The DDL and the writes of one transaction take effect at one timestamp, or not at all. */
    ATOMIC_DDL,
    /** A result at timestamp t equals a from-scratch evaluation of the transactions at or before t. */
    FROM_SCRATCH_EQUALITY,
    /** A SQL transaction has the row counts or the error of a serial execution, and a false prediction aborts it. */
    SERIAL_SQL_OUTCOME,

    /** A feed delivers each timestamp exactly once and in order, also across reconnects. */
    EXACTLY_ONCE_FEED,
    /** Once the faults end, new transactions are saved and become visible. */
    RECOVERY,
    /** Once the faults end, every live blob is back to its full number of copies. */
    REPAIR,
    /** Garbage is deleted. */
    BOUNDED_STORAGE;

    /** The failure of a simulation that names the violated invariant. */
    public static final class Violation extends AssertionError {
        private static final long serialVersionUID = 1;

        private final Invariant invariant;

        Violation(Invariant invariant, String details) {
            super(invariant + " is violated: " + details);
            this.invariant = invariant;
        }

        public Invariant getInvariant() {
            return invariant;
        }
    }

    @FormatMethod
    public void check(boolean holds, String format, @Nullable Object... arguments) {
        if (!holds) {
            throw new Violation(this, String.format(format, arguments));
        }
    }
}
