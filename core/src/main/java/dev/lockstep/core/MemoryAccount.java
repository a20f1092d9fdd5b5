package dev.lockstep.core;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the memory that several holders use together. Thread-safe. */
public final class MemoryAccount {
    private final String limitName;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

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

        /** Reserves memory before its allocation. Returns false, and changes nothing, if it does not fit. */
        public boolean tryResize(long newSizeBytes) {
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
