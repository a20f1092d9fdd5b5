package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RepeatedKeys;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A join with any number of right rows per key: dOut = dLeft ⋈ right + (left + dLeft) ⋈ dRight. Both deltas are
 * consolidated first, so stored weights are never negative and the amount of work is the same on every replica.
 *
 * <p>Outer, semi and anti joins also emit a left row when it gains its first match or loses its last. Without a residual
 * that is when its right group appears or disappears, so no other right change reads the left rows. With a residual each
 * left row stores the total weight of its matches.
 */
public final class MultimapJoin extends ConsolidatingJoin {
    /** Up to this many pairs for each stored row are linear work; updating all rows of a unique side takes 2. */
    private static final int LINEAR_PAIRS_PER_ROW = 4;

    private final StoredSide leftSide;
    private final StoredSide rightSide;
    private final RowAccumulator changedKeys;
    private final boolean countsMatches;
    private final boolean hasRangeIndex;

    public MultimapJoin(OperatorContext context, Operator.Join join) {
        super(context, join, countsMatches(join), LINEAR_PAIRS_PER_ROW);
        countsMatches = countsMatches(join);
        leftSide = createSide(left, true);
        rightSide = createSide(right, false);
        hasRangeIndex = leftSide instanceof SortedSide sorted && sorted.canSkipRows();
        changedKeys = context.createAccumulator(rightKeys.length, 0);
    }

    @Override
    void joinDeltas() {
        leftDelta.drain(this::joinLeftChunk);
        rightDelta.drain(this::joinRightChunk);
        changedKeys.drain(this::emitChangedGroups);
    }

    private void joinLeftChunk(Batch rows) {
        beginChunk(rows, forecastPairs(rows, leftKeys, right));
        long[] matchWeights = scratch.allocateColumn();
        Arrays.fill(matchWeights, 0, rows.getRowCount(), 0);
        if (emitsPairs() || hasResidual()) {
            rightSide.forEachAffectedPair(rows, leftKeys, (rightChunk, _, leftIndexes) -> {
                Batch leftChunk = scratch.gatherRows(rows, leftIndexes, 0, rightChunk.getRowCount());
                joinPairs(leftChunk, rightChunk)
                        .forEach(index -> matchWeights[leftIndexes[index]] += rightChunk.getWeight(index));
            });
        } else {
            markNonemptyGroups(rows, leftKeys, matchWeights);
        }
        leftSide.addRows(rows, countsMatches ? matchWeights : null);
        if (kind != JoinKind.INNER) {
            int[] selection = scratch.allocateIndexes();
            int count = 0;
            for (int row = 0; row < rows.getRowCount(); row++) {
                selection[count] = row;
                count += (matchWeights[row] != 0) == (kind == JoinKind.SEMI) ? 1 : 0;
            }
            emitPairs(padRows(rows), selection, count);
        }
    }

    private void joinRightChunk(Batch rows) {
        beginChunk(rows, forecastPairs(rows, rightKeys, left));
        if (emitsPairs() || hasResidual()) {
            leftSide.forEachAffectedPair(rows, rightKeys, (leftChunk, leftRows, rightIndexes) -> {
                Batch rightChunk = scratch.gatherRows(rows, rightIndexes, 0, leftChunk.getRowCount());

                IntList matches = joinPairs(leftChunk, rightChunk);
                if (countsMatches) {
                    updateMatchWeights(leftChunk, leftRows, rightChunk.getWeights(), matches);
                }
            });
        }
        if (kind == JoinKind.INNER || countsMatches) {
            rightSide.addRows(rows, null);
        } else {
            storeAndTrackGroups(rows);
        }
    }

    /** Emits the matching pairs of two aligned chunks if the output contains pairs, and returns their indexes. */
    private IntList joinPairs(Batch leftChunk, Batch rightChunk) {
        int count = leftChunk.getRowCount();
        Batch pairs = createPairs(multiplyRows(leftChunk, rightChunk.getWeights()), rightChunk.getColumns());
        int[] matches = selectAll(count);
        int selectedCount = selectMatches(pairs, matches, count);
        countWork(count, emitsPairs() ? selectedCount : 0);
        if (emitsPairs()) {
            emitPairs(pairs, matches, selectedCount);
        }
        return IntArrayList.wrap(matches, selectedCount);
    }

    private void updateMatchWeights(Batch leftChunk, int[] leftRows, long[] rightWeights, IntList matches) {
        long[] factors = scratch.allocateColumn();
        Arrays.fill(factors, 0, leftChunk.getRowCount(), 0);
        int[] changed = scratch.allocateIndexes();
        int changedCount = 0;
        for (int position = 0; position < matches.size(); position++) {
            int index = matches.getInt(position);
            long oldWeight = left.getCounter(leftRows[index]);
            long newWeight = Math.addExact(oldWeight, rightWeights[index]);
            left.setCounter(leftRows[index], newWeight);
            if (oldWeight == 0 || newWeight == 0) {
                factors[index] = getOutputWeight(oldWeight == 0 ? 1 : -1);
                changed[changedCount++] = index;
            }
        }
        emitPairs(padRows(multiplyRows(leftChunk, factors)), changed, changedCount);
    }

    /** Stores a right chunk, and adds 1 to {@link #changedKeys} for a group that appears and -1 for one that vanishes. */
    private void storeAndTrackGroups(Batch rows) {
        int count = rows.getRowCount();
        long[] before = scratch.allocateColumn();
        long[] changes = scratch.allocateColumn();
        markNonemptyGroups(rows, rightKeys, before);
        rightSide.addRows(rows, null);
        markNonemptyGroups(rows, rightKeys, changes);
        Batch keys = Batches.projectColumns(rows, rightKeys);
        try (RepeatedKeys repeated = new RepeatedKeys(keys.getColumns(), count, scratch)) {
            for (int row = 0; row < count; row++) {
                changes[row] = repeated.getFirstRows()[row] == row ? changes[row] - before[row] : 0;
            }
        }
        changedKeys.addRows(new Batch(keys.getColumns(), changes, count));
    }

    private void emitChangedGroups(Batch keys) {
        leftSide.forEachPair(keys, Batches.listRange(0, rightKeys.length), (leftChunk, _, keyIndexes) -> {
            int count = leftChunk.getRowCount();
            long[] factors = scratch.allocateColumn();
            for (int index = 0; index < count; index++) {
                factors[index] = getOutputWeight(keys.getWeight(keyIndexes[index]));
            }
            emitPairs(padRows(multiplyRows(leftChunk, factors)), selectAll(count), count);
        });
    }

    /** Returns the weight of an unpaired left row that gains its first match (1) or loses its last (-1). */
    private long getOutputWeight(long matchChange) {
        return kind == JoinKind.SEMI ? matchChange : -matchChange;
    }

    private void markNonemptyGroups(Batch rows, int[] keys, long[] marks) {
        int[] firstRows = findGroups(rows, keys, right);
        for (int row = 0; row < rows.getRowCount(); row++) {
            marks[row] = firstRows[row] == RowTable.ABSENT ? 0 : 1;
        }
    }

    private static boolean countsMatches(Operator.Join join) {
        return join.kind() != JoinKind.INNER && !join.residual().equals(Expressions.TRUE);
    }

    private @Nullable LongSupplier forecastPairs(Batch rows, int[] keys, Arrangement other) {
        return hasRangeIndex
                ? null
                : () -> Arrays.stream(findGroups(rows, keys, other), 0, rows.getRowCount())
                        .filter(firstRow -> firstRow != RowTable.ABSENT)
                        .mapToLong(other.getTable()::getGroupSize)
                        .sum();
    }

    private int[] findGroups(Batch rows, int[] keys, Arrangement side) {
        int[] firstRows = scratch.allocateIndexes();
        side.getTable().findGroups(Batches.projectColumns(rows, keys).getColumns(), rows.getRowCount(), firstRows);
        return firstRows;
    }
}
