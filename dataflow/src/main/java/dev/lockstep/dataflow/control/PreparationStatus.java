package dev.lockstep.dataflow.control;

/**
 * One shard's progress with a {@link dev.lockstep.plan.catalog.PreparedPlan}.
 *
 * @param version that of the prepared plan, or 0 if there is none
 * @param isReady whether its activation would have little work left
 * @param failureMessage the limit that it has exceeded, or empty
 */
public record PreparationStatus(long version, boolean isReady, String failureMessage) {
    public static final PreparationStatus NONE = new PreparationStatus(0, false, "");
}
