package dev.lockstep.dataflow.join;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.WordComparator;
import java.util.function.IntConsumer;

/**
 * Orders the positions of an {@link AsOfJoin}'s right rows by nearness, and searches a group by it.
 *
 * @param operand the index of the position among the right side's stored operands
 * @param isBackward whether positions are bounded from above, so that the greatest is the nearest
 */
record PositionOrder(int operand, WordComparator comparator, boolean isBackward, ValuePool pool) {
    /** Returns a positive number if {@code position} is nearer than {@code other}. Errors are the nearest and NULL the farthest. */
    int compareNearness(long position, long other) {
        if (Words.isError(position) || Words.isError(other)) {
            return Boolean.compare(Words.isError(position), Words.isError(other));
        } else if (position == Words.NULL || other == Words.NULL) {
            return Long.compare(position, other);
        }
        int order = comparator.compare(position, other, pool);
        return isBackward ? order : -order;
    }

    boolean isNearerValue(long position, long other) {
        return !Words.isNullOrError(position) && compareNearness(position, other) > 0;
    }

    /** Visits the rows of a probe's group that may match it, from the nearest position to the first that certainly has a match. */
    void searchNearest(SortedSide.Lookup lookup, int probe, BoundsEvaluator evaluator, IntConsumer visitor) {
        if (!lookup.hasLargeGroup(probe)) {
            lookup.visitGroup(probe, visitor);
            return;
        }
        evaluator.setProbe(lookup.getProbeWords(), probe);
        long[] matchedPosition = {Words.NULL};
        SortedIndex.Search search = (lows, highs) -> {
            long nearest = isBackward && !Words.isError(lows[operand]) ? highs[operand] : lows[operand];
            if (nearest != Words.NULL && compareNearness(nearest, matchedPosition[0]) < 0) {
                return SortedIndex.Action.SKIP;
            }
            SortedIndex.Action action = evaluator.chooseAction(lows, highs);
            if (action != SortedIndex.Action.VISIT) {
                return action;
            }
            matchedPosition[0] = nearest;
            return lows[operand] == highs[operand] ? SortedIndex.Action.VISIT : SortedIndex.Action.SPLIT;
        };
        lookup.searchGroup(probe, operand, search, isBackward, visitor);
    }

    /** Visits some rows of a probe's group, among them one with the next value that is nearer than {@code position}. */
    void searchSuccessor(SortedSide.Lookup lookup, int probe, long position, IntConsumer visitor) {
        boolean[] isRangeNearer = {false};
        boolean[] isFound = {false};
        SortedIndex.Search search = (lows, highs) -> {
            boolean isLowNearer = isNearerValue(lows[operand], position);
            boolean isHighNearer = isNearerValue(highs[operand], position);
            boolean hasUnknownLow = Words.isNullOrError(lows[operand]) && !Words.isNullOrError(highs[operand]);
            isRangeNearer[0] = isLowNearer && isHighNearer;
            return !isFound[0] && (isLowNearer || isHighNearer || hasUnknownLow)
                    ? SortedIndex.Action.SPLIT
                    : SortedIndex.Action.SKIP;
        };
        lookup.searchGroup(probe, lookup.hasLargeGroup(probe) ? operand : -1, search, !isBackward, row -> {
            isFound[0] = isRangeNearer[0];
            visitor.accept(row);
        });
    }
}
