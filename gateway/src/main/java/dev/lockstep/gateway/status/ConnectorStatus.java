package dev.lockstep.gateway.status;

import org.jspecify.annotations.Nullable;

/**
 * A source or sink, as its row of {@code lockstep.connectors} describes it.
 *
 * @param direction {@code source} or {@code sink}
 * @param currentAsOf a timestamp before which all changes have been copied, or 0 before the first snapshot
 */
public record ConnectorStatus(
        String name,
        String direction,
        @Nullable String gateway,
        String state,
        long currentAsOf,
        @Nullable String lastError) {
    public boolean isRunning() {
        return state.equals("running");
    }
}
