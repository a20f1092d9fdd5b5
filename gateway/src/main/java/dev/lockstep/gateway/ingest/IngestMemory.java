package dev.lockstep.gateway.ingest;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** The part of a gateway's heap that transactions may use from their parsing until their acknowledgment. Thread-safe. */
public final class IngestMemory {
    private static final int HEAP_DIVISOR = 4;

    private final MemoryAccount account = new MemoryAccount(
            "a quarter of the gateway's heap", Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    public MemoryAccount.Reservation openReservation() {
        return account.openReservation();
    }

    public long getUsedBytes() {
        return account.getUsedBytes();
    }

    public long getLimitBytes() {
        return account.getLimitBytes();
    }

    /** Resizes reservation and returns null, or returns the refusal of the transaction that needs sizeBytes. */
    public @Nullable LockstepException tryResize(MemoryAccount.Reservation reservation, long sizeBytes) {
        if (reservation.tryResize(sizeBytes)) {
            return null;
        }
        return sizeBytes > getLimitBytes()
                ? LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "one change needs sizeBytes=%d of memory, more than %s",
                        sizeBytes,
                        account.describeLimit())
                : LockstepException.format(
                        ErrorCode.OVERLOADED,
                        "unsaved transactions have reached the limit of %s; retry later",
                        account.describeLimit());
    }

    /** Returns whether half of the limit is used, from which each stream should buffer only one segment. */
    boolean isUnderPressure() {
        return getUsedBytes() > getLimitBytes() / 2;
    }
}
