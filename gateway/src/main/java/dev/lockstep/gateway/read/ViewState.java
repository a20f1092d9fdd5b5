package dev.lockstep.gateway.read;

import dev.lockstep.dataflow.output.ViewError;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view at one timestamp.
 *
 * @param isActive false before the view was created and while it backfills
 */
public record ViewState(boolean isActive, @Nullable ViewError error) {
    public boolean isSuspended() {
        return error != null && error.failure() != null;
    }
}
