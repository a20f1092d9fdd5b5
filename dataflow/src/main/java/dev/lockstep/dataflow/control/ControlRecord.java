package dev.lockstep.dataflow.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decisions at one timestamp that do not follow from the input. They are in the log, so that every replica and every
 * replay obeys them, whatever its shard count and its speed.
 *
 * @param failures committed failures, whose operators now leave the dataflow
 * @param semantics the version with which all state is computed from now on
 */
public record ControlRecord(
        List<ViewFailure> failures,
        @Nullable BackfillStep backfill,
        @Nullable SemanticsVersion semantics) {
    public static final ControlRecord NONE = new ControlRecord(List.of(), null, null);

    public ControlRecord withSemantics(@Nullable SemanticsVersion newSemantics) {
        return new ControlRecord(failures, backfill, newSemantics);
    }
}
