package dev.lockstep.core;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A limit on the memory that several holders use together. Thread-safe. */
public final class MemoryAccount {
    private final String limitName;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile HeapBudget budget = HeapBudget.UNLIMITED;

    /** @param limitName the setting that decides {@code limitBytes}, for error messages */
    public MemoryAccount(String limitName, long limitBytes) {
        this.limitName = limitName;
        this.limitBytes = limitBytes;
    }

    /** One holder's part of the account, which starts empty. */
    public final class Reservation implements AutoCloseable {
        private final AtomicLong sizeBytes = new AtomicLong();

        private Reservation() {}

        /** Records memory that is already in use, and returns false if it grew and the account is over its limit. */
        public boolean setSizeBytes(long newSizeBytes) {
            long addedBytes = newSizeBytes - sizeBytes.getAndSet(newSizeBytes);
            return addedBytes == 0 || usedBytes.addAndGet(addedBytes) <= limitBytes || addedBytes < 0;
        }

        /** Returns the refusal of a growth to newSizeBytes that exceeds the account's {@link HeapBudget}, or null. */
        public @Nullable LockstepException findBudgetRefusal(long newSizeBytes) {
            long addedBytes = newSizeBytes - sizeBytes.get();
            return addedBytes <= 0 || budget.admitsGrowth(newSizeBytes, addedBytes)
                    ? null
                    : budget.createRefusal(newSizeBytes);
        }

        /** Reserves memory before its allocation. Returns false, and changes nothing, if it does not fit the limit or the budget. */
        public boolean tryResize(long newSizeBytes) {
            if (findBudgetRefusal(newSizeBytes) != null) {
                return false;
            }
            long oldSizeBytes = sizeBytes.get();
            boolean isWithinLimit = setSizeBytes(newSizeBytes);
            if (!isWithinLimit) {
                setSizeBytes(oldSizeBytes);
            }
            return isWithinLimit;
        }

        public long getSizeBytes() {
            return sizeBytes.get();
        }

        @Override
        public void close() {
            setSizeBytes(0);
        }
    }

    public void joinBudget(HeapBudget shared) {
        shared.addUsage(usedBytes::get);
        budget = shared;
    }

    public Reservation openReservation() {
        return new Reservation();
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the limit's name and value, such as {@code query-memory=256 MiB}. */
    public String describeLimit() {
        return limitBytes < 1 << 20
                ? "%s=%d bytes".formatted(limitName, limitBytes)
                : "%s=%d MiB".formatted(limitName, limitBytes >> 20);
    }
}
