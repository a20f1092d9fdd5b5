package dev.lockstep.sequencer.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back input while one client at a time checks a transaction that must not abort after its commit. The pause only
 * gives that transaction its chance; the read timestamp of its catalog change makes it safe. Input is admitted for at least as
 * long as it was paused.
 */
final class InputPauses {
    private static final long MAX_PAUSE_MILLIS = 500;

    private final SequencedMap<Long, CompletableFuture<Void>> requests = new LinkedHashMap<>();
    private boolean isPaused;
    private long startMillis;

    /** When the current pause expires, or else when the next may begin. */
    private long deadlineMillis = Long.MIN_VALUE;

    /** Returns a future that completes when the pause has begun. */
    CompletableFuture<Void> requestPause(long pauseId) {
        return requests.computeIfAbsent(pauseId, _ -> new CompletableFuture<>());
    }

    void endPause(long pauseId, long nowMillis) {
        if (isPaused && requests.firstEntry().getKey() == pauseId) {
            isPaused = false;
            deadlineMillis = nowMillis + Math.clamp(nowMillis - startMillis, 1, MAX_PAUSE_MILLIS);
        }
        requests.remove(pauseId);
    }

    /** Returns whether {@link #updatePause} would begin a pause. */
    boolean isPauseDue(long nowMillis) {
        return !isPaused && nowMillis >= getWakeMillis();
    }

    /** Ends an expired pause or begins a requested one, and returns whether input is paused. No commit may be in flight. */
    boolean updatePause(long nowMillis) {
        if (nowMillis >= getWakeMillis()) {
            if (isPaused) {
                endPause(requests.firstEntry().getKey(), nowMillis);
            } else {
                isPaused = true;
                startMillis = nowMillis;
                deadlineMillis = nowMillis + MAX_PAUSE_MILLIS;
                requests.firstEntry().getValue().complete(null);
            }
        }
        return isPaused;
    }

    /** Returns the monotonic time at which {@link #updatePause} has work, or {@link Pacer#NEVER}. */
    long getWakeMillis() {
        return requests.isEmpty() ? Pacer.NEVER : deadlineMillis;
    }
}
