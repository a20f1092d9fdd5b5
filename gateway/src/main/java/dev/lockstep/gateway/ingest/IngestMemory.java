package dev.lockstep.gateway.ingest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a gateway's heap that transactions may use from their parsing until their acknowledgment. Thread-safe. */
public final class IngestMemory {
    private static final int HEAP_DIVISOR = 4;
    private static final long GROWTH_TIMEOUT_SECONDS = 10;

    private final MemoryAccount account = new MemoryAccount(
            "a quarter of the gateway's heap", Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);

    private final LoadingCache<String, UserShare> sharesByUser =
            Caffeine.newBuilder().weakValues().build(UserShare::new);

    /** What one user's parsers hold. Their clients decide for how long, so it is less than the whole. */
    public final class UserShare {
        private final MemoryAccount parserAccount;
        private final Semaphore growthPermit = new Semaphore(1, true);

        private UserShare(String userName) {
            parserAccount = new MemoryAccount(
                    "the share of user \"%s\" in the gateway's heap".formatted(userName), getLimitBytes() / 4 * 3);
        }

        public MemoryAccount.Reservation openReservation() {
            return parserAccount.openReservation();
        }

        /** As {@link IngestMemory#tryResize}, for a reservation of this share. */
        public @Nullable LockstepException tryResize(MemoryAccount.Reservation reservation, long sizeBytes) {
            return tryResizeIn(parserAccount, reservation, sizeBytes);
        }

        /**
         * Under pressure, waits for the right to grow a parser's buffers, so that the user's uploads finish their segments one at
         * a time instead of all failing halfway. Returns whether {@link #releaseGrowthPermit} must follow, or throws OVERLOADED.
         */
        public boolean acquireGrowthPermit() {
            if (!isUnderPressure()) {
                return false;
            }
            if (!Uninterruptibles.tryAcquireUninterruptibly(growthPermit, GROWTH_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                throw createOverloadError(account);
            }
            return true;
        }

        @VisibleForTesting
        public boolean hasWaitingUpload() {
            return growthPermit.hasQueuedThreads();
        }

        public void releaseGrowthPermit() {
            growthPermit.release();
        }
    }

    /** Returns a user's share, which the caller keeps for as long as it uses it. */
    public UserShare getUserShare(String userName) {
        return sharesByUser.get(userName);
    }

    public MemoryAccount.Reservation openReservation() {
        return account.openReservation();
    }

    public void joinBudget(HeapBudget budget) {
        account.joinBudget(budget);
    }

    public long getUsedBytes() {
        return account.getUsedBytes();
    }

    public long getLimitBytes() {
        return account.getLimitBytes();
    }

    /** Resizes reservation and returns null, or returns the refusal of the transaction that needs sizeBytes. */
    public @Nullable LockstepException tryResize(MemoryAccount.Reservation reservation, long sizeBytes) {
        return tryResizeIn(account, reservation, sizeBytes);
    }

    private static @Nullable LockstepException tryResizeIn(
            MemoryAccount account, MemoryAccount.Reservation reservation, long sizeBytes) {
        if (reservation.tryResize(sizeBytes)) {
            return null;
        }
        LockstepException budgetRefusal = reservation.findBudgetRefusal(sizeBytes);
        return sizeBytes > account.getLimitBytes()
                ? LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "one change needs sizeBytes=%d of memory, more than %s",
                        sizeBytes,
                        account.describeLimit())
                : Objects.requireNonNullElseGet(budgetRefusal, () -> createOverloadError(account));
    }

    private static LockstepException createOverloadError(MemoryAccount account) {
        return LockstepException.format(
                ErrorCode.OVERLOADED,
                "unsaved transactions have reached the limit of %s; retry later",
                account.describeLimit());
    }

    /** Returns whether half of the limit is used, from which each stream should buffer only one segment. */
    boolean isUnderPressure() {
        return getUsedBytes() > getLimitBytes() / 2;
    }
}
