package dev.lockstep.state;

import dev.lockstep.core.CatchUpSteps;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how long ago a timestamp was computed. It runs with the timestamps, except that it leaves out the time that {@link
 * CatchUpSteps} skip, which would otherwise end every read within two steps. It does the same for the ordinary timestamps with which
 * running sequencers cross an outage of the workers.
 */
final class HistoryClock {
    /**
     * A timestamp that trails the sequencers' clock by at most this counts in full. Slow workers catch up after each timestamp with
     * input, and the undo logs must still advance then.
     */
    private static final long MAX_COUNTED_LAG_MILLIS = 10_000;

    /** The steps within the history, oldest first. */
    private final Deque<Step> steps = new ArrayDeque<>();

    private long timestamp;
    private long skippedMillis;
    private long previousCatchUpMillis;

    /** The timestamp after the last catch-up step skips the rest of the outage, which is up to a minute. */
    private boolean followsCatchUpStep;

    /** The time that was skipped before the first of {@link #steps}. */
    private long earlierSkippedMillis;

    /** @param skippedMillis the time that this step and all earlier ones have skipped */
    private record Step(long timestamp, long skippedMillis) {}

    /**
     * Advances to a timestamp, and returns the one that was {@code historyMillis} ago.
     *
     * @param catchUpMillis the sequencers' clock if the timestamp is catching up with it, and otherwise 0
     */
    long advanceTo(long newTimestamp, long catchUpMillis, long historyMillis) {
        long stepSkippedMillis = newTimestamp - timestamp - getElapsedMillis(newTimestamp, catchUpMillis);
        previousCatchUpMillis = catchUpMillis;
        followsCatchUpStep = CatchUpSteps.isStep(timestamp, newTimestamp);
        if (stepSkippedMillis > 0) {
            skippedMillis += stepSkippedMillis;
            steps.add(new Step(newTimestamp, skippedMillis));
        }
        timestamp = newTimestamp;
        long startMillis = timestamp - skippedMillis - historyMillis;
        while (!steps.isEmpty() && steps.getFirst().timestamp - steps.getFirst().skippedMillis <= startMillis) {
            earlierSkippedMillis = steps.removeFirst().skippedMillis;
        }
        return startMillis + earlierSkippedMillis;
    }

    /** Returns the real time since the previous timestamp, without the outage that precedes a catch-up. */
    private long getElapsedMillis(long newTimestamp, long catchUpMillis) {
        if (followsCatchUpStep || CatchUpSteps.isStep(timestamp, newTimestamp)) {
            return CatchUpSteps.REAL_STEP_MILLIS;
        }
        if (timestamp == 0 || catchUpMillis - newTimestamp <= MAX_COUNTED_LAG_MILLIS) {
            return newTimestamp - timestamp;
        }
        long elapsedMillis = previousCatchUpMillis == 0 ? 0 : catchUpMillis - previousCatchUpMillis;
        return Math.max(elapsedMillis, CatchUpSteps.REAL_STEP_MILLIS);
    }

    /** Returns the clock's reading at a timestamp. It is too low for one that precedes the history and a step. */
    long getMillisAt(long pastTimestamp) {
        for (Step step : steps.reversed()) {
            if (step.timestamp <= pastTimestamp) {
                return pastTimestamp - step.skippedMillis;
            }
        }
        return pastTimestamp - earlierSkippedMillis;
    }
}
