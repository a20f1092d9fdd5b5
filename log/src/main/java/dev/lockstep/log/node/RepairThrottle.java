package dev.lockstep.log.node;

import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rate at which a log node sends copies while it receives input, because an unlimited repair fills the links and disks
 * that commits need. Without input the rate is not limited.
 */
final class RepairThrottle {
    private static final long BYTES_PER_MILLI = 48_000;
    private static final long INPUT_TIMEOUT_MILLIS = 1_000;

    private final Environment environment;
    private long inputExpiryMillis = Long.MIN_VALUE;
    private long nextCopyMillis = Long.MIN_VALUE;

    RepairThrottle(Environment environment) {
        this.environment = environment;
    }

    void recordInput() {
        inputExpiryMillis = environment.getClock().getMonotonicMillis() + INPUT_TIMEOUT_MILLIS;
    }

    /** Charges {@code sizeBytes} of copies, and completes when their sender may send more. */
    CompletableFuture<Void> chargeBytes(long sizeBytes) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        if (nowMillis >= inputExpiryMillis) {
            return CompletableFuture.completedFuture(null);
        }
        nextCopyMillis = Math.max(nextCopyMillis, nowMillis) + sizeBytes / BYTES_PER_MILLI;
        CompletableFuture<Void> permit = new CompletableFuture<>();
        environment.getScheduler().schedule(Duration.ofMillis(nextCopyMillis - nowMillis), () -> permit.complete(null));
        return permit;
    }
}
