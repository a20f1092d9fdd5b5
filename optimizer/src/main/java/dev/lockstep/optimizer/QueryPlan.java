package dev.lockstep.optimizer;

import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;

/**
 * The plan of an ad hoc query for one shard and one timestamp. The caller performs {@code scans.get(i)} and supplies its
 * rows to the {@code Operator.Input} with index i; the result is the delta of the view {@link #RESULT_VIEW_ID}.
 */
public record QueryPlan(PhysicalPlan plan, List<ScanRequest> scans) {
    public static final int RESULT_VIEW_ID = 0;
}
