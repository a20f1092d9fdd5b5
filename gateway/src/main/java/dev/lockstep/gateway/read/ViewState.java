package dev.lockstep.gateway.read;

import dev.lockstep.core.LockstepException;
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

    /** Throws the view's error, if it has one. */
    public void checkNoError(String viewName) {
        if (error != null) {
            throw LockstepException.format(error.code(), "view \"%s\" is in error: %s", viewName, error.getMessage());
        }
    }
}
