package dev.lockstep.gateway.read;

import dev.lockstep.dataflow.output.ViewError;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view at one timestamp.
 *
 * @param isActive false before the view was created and while it backfills
 * @param isRenamedLater whether the view or one of its columns may have had another name than it has now
 */
public record ViewState(boolean isActive, @Nullable ViewError error, boolean isRenamedLater) {
    public ViewState(boolean isActive, @Nullable ViewError error) {
        this(isActive, error, false);
    }

    public boolean isSuspended() {
        return error != null && error.failure() != null;
    }
}
