package dev.lockstep.state;

import dev.lockstep.core.CatchUpSteps;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how long ago a timestamp was computed. It runs with the timestamps, except that it leaves out the time that {@link
 * CatchUpSteps} skip, which would otherwise end every read within two steps.
 */
final class HistoryClock {
    /** The steps within the history, oldest first. */
    private final Deque<Step> steps = new ArrayDeque<>();

    private long timestamp;
    private long skippedMillis;

    /** The time that was skipped before the first of {@link #steps}. */
    private long earlierSkippedMillis;

    /** @param skippedMillis the time that this step and all earlier ones have skipped */
    private record Step(long timestamp, long skippedMillis) {}

    /** Advances to a timestamp, and returns the one that was {@code historyMillis} ago. */
    long advanceTo(long newTimestamp, long historyMillis) {
        if (CatchUpSteps.isStep(timestamp, newTimestamp)) {
            skippedMillis += newTimestamp - timestamp - CatchUpSteps.REAL_STEP_MILLIS;
            steps.add(new Step(newTimestamp, skippedMillis));
        }
        timestamp = newTimestamp;
        long startMillis = timestamp - skippedMillis - historyMillis;
        while (!steps.isEmpty() && steps.getFirst().timestamp - steps.getFirst().skippedMillis <= startMillis) {
            earlierSkippedMillis = steps.removeFirst().skippedMillis;
        }
        return startMillis + earlierSkippedMillis;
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
