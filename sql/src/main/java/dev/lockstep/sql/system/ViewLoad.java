package dev.lockstep.sql.system;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code lockstep.view_status}. The figures are null if the view's pool does not answer.
 *
 * @param busyFraction the recent share of the time that the view has taken on its busiest shard
 */
public record ViewLoad(
        String name,
        String pool,
        String state,
        @Nullable String reason,
        @Nullable Double busyFraction,
        @Nullable Long cpuMillis,
        @Nullable Long stateBytes,
        @Nullable Long ownStateBytes) {}
