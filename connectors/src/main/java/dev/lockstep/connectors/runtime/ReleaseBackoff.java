package dev.lockstep.connectors.runtime;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The delays between a dropped connector's attempts to release its resources. One that has never copied anything probably has wrong
 * options, so it gives up at a refused login, and after {@link #TIMEOUT}.
 */
final class ReleaseBackoff {
    private static final Duration MIN_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_DELAY = Duration.ofMinutes(1);
    private static final Duration TIMEOUT = Duration.ofDays(1);
    private static final Duration LATE_DELAY = Duration.ofHours(1);

    private final boolean hasCopied;
    private Duration nextDelay = MIN_DELAY;

    ReleaseBackoff(boolean hasCopied) {
        this.hasCopied = hasCopied;
    }

    /** Returns the delay after a failed attempt, or null to give up. elapsedTime counts from the first attempt. */
    @Nullable
    Duration computeDelay(boolean isTransient, boolean isLoginRefused, Duration elapsedTime) {
        boolean isLate = elapsedTime.compareTo(TIMEOUT) >= 0;
        if (hasCopied ? !isTransient && !isLoginRefused : !isTransient || isLate) {
            return null;
        }
        Duration delay = isLate ? LATE_DELAY : nextDelay;
        nextDelay = Comparators.min(nextDelay.multipliedBy(2), MAX_DELAY);
        return delay;
    }
}
