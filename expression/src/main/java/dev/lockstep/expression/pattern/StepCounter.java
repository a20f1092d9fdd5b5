package dev.lockstep.expression.pattern;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.WorkBudget;

/** Bounds the work of one pattern match. The bound depends only on the arguments, so every replica reaches it alike. */
public final class StepCounter {
    private static final long MAX_STEP_COUNT = 200_000_000;

    /** Small, because the steps after the last charge of each match are never charged. */
    private static final long STEPS_PER_CHARGE = 32;

    private static final long WORK_UNITS_PER_STEP = 4;

    private long stepCount;
    private long chargedCount;

    /** Counts steps and charges them to the thread's {@link WorkBudget}; throws LIMIT_EXCEEDED beyond the bound. */
    public void addSteps(long count) {
        stepCount += count;
        if (stepCount - chargedCount >= STEPS_PER_CHARGE) {
            WorkBudget.chargeCurrent((stepCount - chargedCount) * WORK_UNITS_PER_STEP);
            chargedCount = stepCount;
            if (stepCount > MAX_STEP_COUNT) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED, "a pattern match exceeds the limit of %d steps", MAX_STEP_COUNT);
            }
        }
    }
}
