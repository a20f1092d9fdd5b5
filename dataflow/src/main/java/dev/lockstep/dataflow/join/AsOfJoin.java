package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A {@link JoinKind#AS_OF} join. A right row's <em>position</em> is its operand of the residual's first comparison of both sides. A
 * left row's <em>candidates</em> are the right rows for which the residual is true or an error, and it is joined with those at
 * the nearest position. A position that is an error is the nearest.
 *
 * <p>dOut = the output of dLeft, plus the new minus the old output of each left row that dRight may affect. A changed right row cannot
 * affect a left row that matches a right row at a nearer position, so its successor in the group bounds the search.
 */
public final class AsOfJoin extends ConsolidatingJoin {
    private static final long AFFECTED_ROW_BYTES = 32;

    /** A right change makes each affected left row read a group without an index twice. */
    private static final int LINEAR_PAIRS_PER_ROW = 40;

    private final SortedSide leftSide;
    private final SortedSide rightSide;
    private final BoundsEvaluator leftProbe;
    private final BoundsEvaluator changedProbe;
    private final BoundsEvaluator successorProbe;
    private final HeapLedger.Charge charge = scratch.getHeap().openCharge(() -> {});
    private final PositionOrder order;
    private final int boundOperand;

    public AsOfJoin(OperatorContext context, Operator.Join join) {
        super(context, join, false, LINEAR_PAIRS_PER_ROW);
        JoinPredicates leftPredicates = new JoinPredicates(join.residual(), List.of(), leftCount, true);
        JoinPredicates rightPredicates = new JoinPredicates(join.residual(), List.of(), leftCount, false);
        leftSide = new SortedSide(context, left, leftKeys, leftPredicates, Batches.listRange(0, rightCount));
        rightSide = new SortedSide(context, right, rightKeys, rightPredicates, Batches.listRange(0, leftCount));
        leftProbe = new BoundsEvaluator(rightPredicates, pool);
        changedProbe = new BoundsEvaluator(leftPredicates, pool);
        successorProbe = new BoundsEvaluator(leftPredicates, pool);
        Expression.Call comparison = rightPredicates.listOrderComparisons().getFirst();
        JoinPredicates.Limit limit = rightPredicates.toLimit(comparison);
        order = new PositionOrder(
                limit.storedOperand(),
                WordComparator.forType(comparison.arguments().getFirst().type()),
                limit.isUpper(),
                pool);
        boundOperand = leftPredicates
                .getStoredOperands()
                .indexOf(comparison.arguments().getLast());
    }

    @Override
    void joinDeltas() {
        rightDelta.drain(this::joinRightChunk);
        leftDelta.drain(rows -> {
            beginChunk(rows, null);
            leftSide.addRows(rows, null);
            emitNearestPairs(rows);
        });
    }

    /** Finds the affected left rows while the right side has both the old and the new rows, so that each bounds the others. */
    private void joinRightChunk(Batch rows) {
        beginChunk(rows, null);
        Batch insertions = selectBySign(rows, 1);
        rightSide.addRows(insertions, null);
        int[] affectedRows = findAffectedRows(rows);
        if (affectedRows.length == 0) {
            rightSide.addRows(selectBySign(rows, -1), null);
            return;
        }
        long[] negatedWeights = scratch.allocateColumn();
        for (int row = 0; row < insertions.getRowCount(); row++) {
            negatedWeights[row] = -insertions.getWeight(row);
        }
        rightSide.addRows(new Batch(insertions.getColumns(), negatedWeights, insertions.getRowCount()), null);
        emitStoredRows(affectedRows, -1);
        rightSide.addRows(rows, null);
        emitStoredRows(affectedRows, 1);
        charge.releaseAll();
    }

    private Batch selectBySign(Batch rows, int sign) {
        long[] conditions = scratch.allocateColumn();
        for (int row = 0; row < rows.getRowCount(); row++) {
            conditions[row] = Long.signum(rows.getWeight(row)) == sign ? 1 : 0;
        }
        return scratch.selectNonzeroRows(rows, conditions);
    }

    private int[] findAffectedRows(Batch changes) {
        SortedSide.Lookup lookup = leftSide.findGroups(changes, rightKeys);
        int[] successors = findSuccessors(changes, lookup::hasLargeGroup);
        int[] presentSuccessors = Arrays.stream(successors, 0, changes.getRowCount())
                .filter(row -> row != RowTable.ABSENT)
                .toArray();
        long[][] successorWords =
                leftSide.evaluateProbeOperands(right.readRows(presentSuccessors, presentSuccessors.length));
        IntSet affectedRows = new IntLinkedOpenHashSet();
        PairBuffer pairs = new PairBuffer(
                left::readRows,
                (leftChunk, rowIds, changeIndexes) -> {
                    countWork(leftChunk.getRowCount(), 0);
                    int oldCount = affectedRows.size();
                    Batch rightChunk = scratch.gatherRows(changes, changeIndexes, 0, leftChunk.getRowCount());
                    forEachCandidate(
                            createPairs(leftChunk, rightChunk.getColumns()), index -> affectedRows.add(rowIds[index]));
                    charge.addBytes((affectedRows.size() - oldCount) * AFFECTED_ROW_BYTES);
                },
                scratch);
        for (int index = 0, successorIndex = 0; index < changes.getRowCount(); index++) {
            int change = index;
            IntConsumer visitor = row -> pairs.addPairs(row, change, change + 1);
            if (!lookup.hasLargeGroup(change)) {
                lookup.visitGroup(change, visitor);
                continue;
            }
            boolean hasSuccessor = successors[change] != RowTable.ABSENT;
            if (hasSuccessor) {
                successorProbe.setProbe(successorWords, successorIndex++);
            }
            changedProbe.setProbe(lookup.getProbeWords(), change);
            lookup.searchGroup(
                    change,
                    boundOperand,
                    (lows, highs) -> changedProbe.chooseAction(lows, highs) == SortedIndex.Action.SKIP
                                    || (hasSuccessor
                                            && successorProbe.chooseAction(lows, highs) == SortedIndex.Action.VISIT)
                            ? SortedIndex.Action.SKIP
                            : SortedIndex.Action.SPLIT,
                    false,
                    visitor);
        }
        pairs.flush();
        return affectedRows.toIntArray();
    }

    /** Returns for each change that {@code isNeeded} a stored right row at the next nearer position, or ABSENT. */
    private int[] findSuccessors(Batch changes, IntPredicate isNeeded) {
        SortedSide.Lookup lookup = rightSide.findGroups(changes, rightKeys);
        long[] positions = evaluatePositions(changes);
        long[] successorPositions = scratch.allocateColumn();
        int[] successors = scratch.allocateIndexes();
        Arrays.fill(successors, 0, changes.getRowCount(), RowTable.ABSENT);
        PairBuffer pairs = new PairBuffer(
                right::readRows,
                (chunk, rowIds, changeIndexes) -> {
                    countRows(chunk.getRowCount());
                    countWork(chunk.getRowCount(), 0);
                    long[] words = evaluatePositions(chunk);
                    for (int index = 0; index < chunk.getRowCount(); index++) {
                        int change = changeIndexes[index];
                        if (order.isNearerValue(words[index], positions[change])
                                && (successors[change] == RowTable.ABSENT
                                        || order.compareNearness(words[index], successorPositions[change]) < 0)) {
                            successors[change] = rowIds[index];
                            successorPositions[change] = words[index];
                        }
                    }
                },
                scratch);
        IntStream.range(0, changes.getRowCount())
                .filter(isNeeded)
                .forEach(change -> order.searchSuccessor(
                        lookup, change, positions[change], row -> pairs.addPairs(row, change, change + 1)));
        pairs.flush();
        return successors;
    }

    private void emitStoredRows(int[] leftRows, long factor) {
        for (int from = 0; from < leftRows.length; from += Scratch.CHUNK_ROWS) {
            long mark = scratch.getMark();
            int[] rowIds = Arrays.copyOfRange(leftRows, from, Math.min(leftRows.length, from + Scratch.CHUNK_ROWS));
            long[] factors = scratch.allocateColumn();
            Arrays.fill(factors, 0, rowIds.length, factor);
            emitNearestPairs(multiplyRows(left.readRows(rowIds, rowIds.length), factors));
            scratch.release(mark);
        }
    }

    /** Emits the output of left rows. One pass over the candidates finds the nearest positions, and a second joins their rows. */
    private void emitNearestPairs(Batch rows) {
        SortedSide.Lookup lookup = rightSide.findGroups(rows, leftKeys);
        long[] nearestPositions = scratch.allocateColumn();
        long[] candidateCounts = scratch.allocateZeros(rows.getRowCount());
        int[] nearestRows = scratch.allocateIndexes();
        PairBuffer candidates = new PairBuffer(
                right::readRows,
                (chunk, rowIds, leftIndexes) -> {
                    countWork(chunk.getRowCount(), 0);
                    long[] positions = evaluatePositions(chunk);
                    forEachCandidate(
                            createPairs(
                                    scratch.gatherRows(rows, leftIndexes, 0, chunk.getRowCount()), chunk.getColumns()),
                            index -> {
                                int row = leftIndexes[index];
                                int comparison = candidateCounts[row] == 0
                                        ? 1
                                        : order.compareNearness(positions[index], nearestPositions[row]);
                                if (comparison >= 0) {
                                    candidateCounts[row] = comparison == 0 ? candidateCounts[row] + 1 : 1;
                                    nearestPositions[row] = positions[index];
                                    nearestRows[row] = rowIds[index];
                                }
                            });
                },
                scratch);
        IntStream.range(0, rows.getRowCount()).forEach(row -> searchCandidates(lookup, row, candidates));
        candidates.flush();

        BitSet unmatchedRows = new BitSet();
        unmatchedRows.set(0, rows.getRowCount());
        PairBuffer nearest = new PairBuffer(
                right::readRows,
                (chunk, _, leftIndexes) -> joinAtPositions(rows, nearestPositions, chunk, leftIndexes, unmatchedRows),
                scratch);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (candidateCounts[row] == 1) {
                nearest.addPairs(nearestRows[row], row, row + 1);
            } else if (candidateCounts[row] > 1) {
                searchCandidates(lookup, row, nearest);
            }
        }
        nearest.flush();
        emitPairs(padRows(rows), unmatchedRows.stream().toArray(), unmatchedRows.cardinality());
    }

    private void joinAtPositions(
            Batch rows, long[] nearestPositions, Batch rightChunk, int[] leftIndexes, BitSet unmatchedRows) {
        long[] positions = evaluatePositions(rightChunk);
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int index = 0; index < rightChunk.getRowCount(); index++) {
            selection[count] = index;
            count += order.compareNearness(positions[index], nearestPositions[leftIndexes[index]]) == 0 ? 1 : 0;
        }
        Batch leftChunk = scratch.gatherRows(rows, leftIndexes, 0, rightChunk.getRowCount());
        Batch pairs = createPairs(multiplyRows(leftChunk, rightChunk.getWeights()), rightChunk.getColumns());
        count = selectMatches(pairs, selection, count);
        countWork(count, count);
        for (int index = 0; index < count; index++) {
            unmatchedRows.clear(leftIndexes[selection[index]]);
        }
        emitPairs(pairs, selection, count);
    }

    private void searchCandidates(SortedSide.Lookup lookup, int leftRow, PairBuffer pairs) {
        order.searchNearest(lookup, leftRow, leftProbe, row -> pairs.addPairs(row, leftRow, leftRow + 1));
    }

    private long[] evaluatePositions(Batch rightRows) {
        return rightSide.evaluateStoredOperands(rightRows).getColumn(order.operand());
    }
}
