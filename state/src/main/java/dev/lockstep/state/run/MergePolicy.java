package dev.lockstep.state.run;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which runs to merge. Tiering keeps the writes low, because a delta table is rarely read: a row is written again only
 * when its table has grown about {@link #FAN_IN} times.
 */
public final class MergePolicy {
    private static final int FAN_IN = 7;

    /** All runs are merged once one row in this many is a retraction, which leaves a third of the rows. */
    private static final int RETRACTION_DIVISOR = 3;

    private MergePolicy() {}

    /** Returns {@code runs} with the merges that are due. A run counts as having at least {@code minRowCount} rows. */
    static RunSet addMerges(RunSet runs, long minRowCount) {
        List<Run> idleRuns = new ArrayList<>(runs.idleRuns());
        idleRuns.sort(Comparator.comparingLong(Run::getRowCount));
        long retractionCount = idleRuns.stream().mapToLong(Run::retractionCount).sum();
        long rowCount = runs.listRuns().stream().mapToLong(Run::getRowCount).sum();
        boolean isMajor = retractionCount * RETRACTION_DIVISOR > rowCount
                && runs.merges().stream().noneMatch(RunSet.Merge::isMajor);
        int inputCount =
                isMajor ? idleRuns.size() : countTierRuns(Lists.transform(idleRuns, Run::getRowCount), minRowCount);
        if (inputCount < 2) {
            return runs;
        }
        List<RunSet.Merge> merges = new ArrayList<>(runs.merges());
        merges.add(RunSet.Merge.ofInputs(idleRuns.subList(0, inputCount), isMajor));
        return new RunSet(idleRuns.subList(inputCount, idleRuns.size()), merges);
    }

    /** Returns the length of the longest prefix that has {@link #FAN_IN} times the rows of its last run, or 0. */
    public static int countTierRuns(List<Long> sortedRowCounts, long minRowCount) {
        int count = 0;
        long totalRowCount = 0;
        for (int index = 0; index < sortedRowCounts.size(); index++) {
            long rowCount = Math.max(minRowCount, sortedRowCounts.get(index));
            totalRowCount += rowCount;
            count = totalRowCount >= FAN_IN * rowCount ? index + 1 : count;
        }
        return count;
    }
}
