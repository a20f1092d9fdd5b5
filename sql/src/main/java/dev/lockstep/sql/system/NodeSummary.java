package dev.lockstep.sql.system;

import org.jspecify.annotations.Nullable;

/** A row of {@code lockstep.nodes}. {@code isSlowest} marks the worker for which the steps of its pool wait. */
public record NodeSummary(
        String id,
        String role,
        String state,
        @Nullable Boolean isLeader,
        @Nullable Integer replicaGroup,
        @Nullable Long lagMillis,
        @Nullable String pool,
        boolean isSlowest) {}
