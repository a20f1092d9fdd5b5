package dev.lockstep.dataflow.join;

/** Selects the rows for which one of {@code changedPredicates} may differ between the two probes of an update. */
@SuppressWarnings("ArrayRecordComponent")
record ChangeSearch(BoundsEvaluator oldProbe, BoundsEvaluator newProbe, int[] changedPredicates)
        implements SortedIndex.Search {
    @Override
    public int findEntriesInLimits(long[] lows, long[] highs, int count) {
        return oldProbe.findEntriesInLimits(lows, highs, count) | newProbe.findEntriesInLimits(lows, highs, count);
    }

    @Override
    public SortedIndex.Action chooseAction(long[] lows, long[] highs) {
        SortedIndex.Action oldMatches = oldProbe.chooseAction(lows, highs);
        SortedIndex.Action newMatches = newProbe.chooseAction(lows, highs);
        if (oldMatches == SortedIndex.Action.SKIP || newMatches == SortedIndex.Action.SKIP) {
            return oldMatches == SortedIndex.Action.SKIP ? newMatches : oldMatches;
        }
        for (int predicate : changedPredicates) {
            Bounds before = oldProbe.evaluatePredicate(predicate, lows, highs);
            Bounds after = before.isDecided() ? newProbe.evaluatePredicate(predicate, lows, highs) : before;
            if (!after.isDecided()) {
                return SortedIndex.Action.SPLIT;
            } else if (!before.equals(after)) {
                return oldMatches == newMatches ? newMatches : SortedIndex.Action.SPLIT;
            }
        }
        return SortedIndex.Action.SKIP;
    }
}
