package dev.lockstep.query.budget;

import static dev.lockstep.core.HeapBudget.MAX_SMALL_RESERVATION_BYTES;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.LockstepException;
import java.lang.ref.Cleaner;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all statements, open results and session objects of one process share, so that a large one fails instead
 * of the process. One user may take three quarters of it. Small reservations have a further eighth, so that large ones never
 * exclude them. The largest has a further sixteenth, so that one of several growing queries finishes. Thread-safe.
 */
public final class QueryMemory {
    private static final Cleaner CLEANER = Cleaner.create();

    private final String name;
    private final long userLimitBytes;
    private final Map<String, Long> usedBytesByUser = new HashMap<>();

    /** The number of large reservations of each size. */
    private final TreeMap<Long, Integer> largeSizes = new TreeMap<>();

    private final AtomicLong usedBytes = new AtomicLong();
    private HeapBudget budget = HeapBudget.UNLIMITED;
    private long refusalCount;

    /** @param name the kind of memory, for error messages */
    public QueryMemory(String name, long userLimitBytes) {
        this.name = name;
        this.userLimitBytes = userLimitBytes;
    }

    /** One holder's part. It is released by {@link #close}, or else when it becomes unreachable. */
    public final class Reservation implements AutoCloseable {
        private final String userName;
        private final AtomicLong sizeBytes = new AtomicLong();
        private final LongSupplier relatedBytes;
        private Cleaner.@Nullable Cleanable cleanable;

        private Reservation(String userName, LongSupplier relatedBytes) {
            this.userName = userName;
            this.relatedBytes = relatedBytes;
        }

        public long getSizeBytes() {
            return sizeBytes.get();
        }

        /**
         * Sets the size.
         *
         * @throws AbortedException with LIMIT_EXCEEDED if its request needs most of its user's limit, or with OVERLOADED if
         *     others hold the memory; the size is then unchanged
         */
        public synchronized void resize(long newSizeBytes) {
            if (newSizeBytes != sizeBytes.get()) {
                updateShare(userName, sizeBytes, newSizeBytes, relatedBytes);
                if (cleanable == null) {
                    cleanable = CLEANER.register(this, createRelease(userName, sizeBytes));
                }
            }
        }

        /** Changes the size by {@code addedBytes}, as {@link #resize} does. */
        public synchronized void addBytes(long addedBytes) {
            resize(Math.max(0, sizeBytes.get() + addedBytes));
        }

        @Override
        public synchronized void close() {
            if (cleanable != null) {
                cleanable.clean();
                cleanable = null;
            }
        }
    }

    public Reservation openReservation(String userName) {
        return openReservation(userName, () -> 0);
    }

    /** {@code relatedBytes} gives the size of the other reservations that a retry of the request would need too. */
    public Reservation openReservation(String userName, LongSupplier relatedBytes) {
        return new Reservation(userName, relatedBytes);
    }

    public long getLimitBytes() {
        return userLimitBytes + userLimitBytes / 3;
    }

    public synchronized void joinBudget(HeapBudget shared) {
        shared.addUsage(usedBytes::get);
        budget = shared;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public synchronized long getRefusalCount() {
        return refusalCount;
    }

    private Runnable createRelease(String userName, AtomicLong share) {
        return () -> updateShare(userName, share, 0, () -> 0);
    }

    private synchronized void updateShare(
            String userName, AtomicLong share, long newSizeBytes, LongSupplier relatedBytes) {
        long addedBytes = newSizeBytes - share.get();
        long userBytes = usedBytesByUser.getOrDefault(userName, 0L) + addedBytes;
        int sixteenths = newSizeBytes <= MAX_SMALL_RESERVATION_BYTES
                ? 18
                : (largeSizes.higherKey(newSizeBytes) == null ? 17 : 16);
        if (addedBytes > 0
                && (userBytes > userLimitBytes / 16 * sixteenths
                        || usedBytes.get() + addedBytes > getLimitBytes() / 16 * sixteenths
                        || newSizeBytes > userLimitBytes)) {
            refusalCount++;
            long neededBytes = newSizeBytes + relatedBytes.getAsLong();
            throw new AbortedException(createRefusal(userName, neededBytes, userBytes - neededBytes));
        }
        if (addedBytes > 0 && !budget.admitsGrowth(newSizeBytes, addedBytes)) {
            refusalCount++;
            throw new AbortedException(budget.createRefusal(newSizeBytes));
        }
        countLargeSize(share.getAndSet(newSizeBytes), -1);
        countLargeSize(newSizeBytes, 1);
        usedBytes.addAndGet(addedBytes);
        usedBytesByUser.compute(userName, (_, _) -> userBytes == 0 ? null : userBytes);
    }

    private void countLargeSize(long sizeBytes, int addedCount) {
        if (sizeBytes > MAX_SMALL_RESERVATION_BYTES) {
            largeSizes.merge(sizeBytes, addedCount, (count, added) -> count + added == 0 ? null : count + added);
        }
    }

    private LockstepException createRefusal(String userName, long sizeBytes, long otherBytes) {
        boolean isLargest = sizeBytes > userLimitBytes / 2;
        return LockstepException.format(
                isLargest ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
                "the request needs at least %d MiB of %s, and user \"%s\" holds another %d MiB; the limit is %d MiB for"
                        + " each user and %d MiB for all; %s",
                Math.ceilDiv(sizeBytes, 1 << 20),
                name,
                userName,
                otherBytes >> 20,
                userLimitBytes >> 20,
                getLimitBytes() >> 20,
                isLargest
                        ? "narrow it, or create a materialized view"
                        : "close unused cursors and statements, or retry later");
    }
}
