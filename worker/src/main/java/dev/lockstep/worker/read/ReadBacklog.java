package dev.lockstep.worker.read;

import dev.lockstep.transport.Clock;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which of one shard's queued reads have expired. A read costs more the further the shard has moved on, so a long
 * queue would never clear. A short one does clear, however slow the steps are, so its reads never expire. Thread-safe.
 */
final class ReadBacklog {
    static final int MAX_UNEXPIRING_READ_COUNT = 16;
    private static final int EXPIRY_STEP_COUNT = 3;

    record Deadline(long monotonicMillis, long stepCount) {}

    private final Clock clock;
    private final AtomicLong stepCount = new AtomicLong();
    private final AtomicInteger readCount = new AtomicInteger();

    ReadBacklog(Clock clock) {
        this.clock = clock;
    }

    void countStep() {
        stepCount.incrementAndGet();
    }

    /** Adds a read whose timestamp has completed. */
    Deadline addRead(long expiryMillis) {
        readCount.incrementAndGet();
        return new Deadline(clock.getMonotonicMillis() + expiryMillis, stepCount.get() + EXPIRY_STEP_COUNT);
    }

    /** Removes the read with {@code deadline}, and returns whether it has expired. */
    boolean removeRead(Deadline deadline) {
        return readCount.getAndDecrement() > MAX_UNEXPIRING_READ_COUNT
                && stepCount.get() > deadline.stepCount()
                && clock.getMonotonicMillis() > deadline.monotonicMillis();
    }
}
