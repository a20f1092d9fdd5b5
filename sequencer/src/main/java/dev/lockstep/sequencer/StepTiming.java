package dev.lockstep.sequencer;

/**
 * What a worker has measured for the step whose first exchange has just ended.
 *
 * @param serviceMicros the time since the same point of the previous step, less the time without input in between
 * @param queueMicros for how long the step's complete input has waited for the previous step
 */
public record StepTiming(long serviceMicros, long queueMicros) {
    public static final StepTiming ZERO = new StepTiming(0, 0);
}
