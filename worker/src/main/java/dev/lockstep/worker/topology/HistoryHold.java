package dev.lockstep.worker.topology;

import java.util.Set;

/** Keeps the feed history of {@code viewIds} after {@code afterTimestamp}, whatever their retention. */
public record HistoryHold(Set<Integer> viewIds, long afterTimestamp) {}
