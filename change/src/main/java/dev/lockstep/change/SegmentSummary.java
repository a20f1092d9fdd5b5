package dev.lockstep.change;

import java.util.Set;

/** What a valid segment holds; {@code tableIds} are the tables that it writes. */
public record SegmentSummary(int transactionCount, int changeCount, Set<Integer> tableIds) {}
