package dev.lockstep.gateway.read;

import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Lets a gateway bind writes against its cached catalog for {@link #DURATION} after the start of a quorum read. DDL that
 * restricts writes is acknowledged no sooner than that after its commit, so a later write sees it on any gateway. If clock
 * rates differ, a write may bind to a dropped table; its commit then fails.
 */
public final class CatalogLease {
    static final Duration DURATION = Duration.ofMillis(100);

    private final Environment environment;
    private final Supplier<CompletableFuture<?>> quorumRead;
    private final AtomicBoolean isRenewing = new AtomicBoolean();
    private volatile long expiryNanos;
    private volatile CompletableFuture<Void> staleLeasesExpiry = CompletableFuture.completedFuture(null);

    /** {@code quorumRead} updates the cached catalog, and may be called on any thread. */
    CatalogLease(Environment environment, Supplier<CompletableFuture<?>> quorumRead) {
        this.environment = environment;
        this.quorumRead = quorumRead;
        expiryNanos = environment.getClock().getNanos();
    }

    /** Returns whether a quorum read covers a write that arrived elapsedMillis, rounded either way, after its start. */
    public static boolean isWithinDuration(long elapsedMillis) {
        return elapsedMillis + 1 < DURATION.toMillis();
    }

    /** Completes at once if the lease is valid, and renews it in the background during its second half. Thread-safe. */
    public CompletableFuture<Void> acquireLease() {
        long nowNanos = environment.getClock().getNanos();
        long remainingNanos = expiryNanos - nowNanos;
        if (remainingNanos <= 0) {
            return renewLease(nowNanos);
        }
        if (remainingNanos < DURATION.toNanos() / 2 && isRenewing.compareAndSet(false, true)) {
            renewLease(nowNanos).whenComplete((_, _) -> isRenewing.set(false));
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Completes once no gateway has a lease from before the last {@link #recordRestriction}. Thread-safe. */
    public CompletableFuture<Void> awaitStaleLeases() {
        return staleLeasesExpiry;
    }

    /** Notes, on the event loop, that this gateway has committed a catalog that restricts writes. */
    void recordRestriction() {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        environment.getScheduler().schedule(DURATION, () -> expiry.complete(null));
        staleLeasesExpiry = expiry;
    }

    private CompletableFuture<Void> renewLease(long startNanos) {
        return quorumRead.get().thenRun(() -> expiryNanos = startNanos + DURATION.toNanos());
    }
}
