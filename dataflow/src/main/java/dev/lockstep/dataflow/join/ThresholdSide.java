package dev.lockstep.dataflow.join;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The left side of a semi or anti join whose residual compares a left value with a threshold from the key's only right
 * row, as in {@code balance > (SELECT avg(balance) ...)}. When the threshold moves, only the rows whose values lie
 * between the old and the new threshold can change their result, so only they are paired.
 *
 * <p>A large group is sorted on the heap when its threshold first moves. The sorted groups are only a cache.
 */
final class ThresholdSide implements StoredSide {
    private static final int MIN_SORTED_GROUP_SIZE = 256;

    /** A stored row and its value, which is neither NULL nor an error and is retained. */
    private record Entry(long value, int row) {}

    private final Arrangement rows;
    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final ValuePool pool;
    private final int[] leftKeys;
    private final ColumnEvaluator values;
    private final ColumnEvaluator thresholds;
    private final Comparator<Entry> order;
    private final Map<LongList, NavigableSet<Entry>> sortedGroups = new HashMap<>();

    private ThresholdSide(OperatorContext context, int[] leftKeys, Expression value, Expression threshold) {
        this.rows = new Arrangement(context, "left", context.getInputShape(0).withoutUniqueKey(), leftKeys, false);
        this.scratch = context.getShard().scratch();
        this.pool = context.getShard().getPool();
        this.leftKeys = leftKeys;
        this.values = new ColumnEvaluator(List.of(value), context);
        this.thresholds = new ColumnEvaluator(List.of(threshold), context);
        WordComparator comparator = WordComparator.forType(value.type());
        Comparator<Entry> byValue = (left, right) -> comparator.compare(left.value(), right.value(), pool);
        this.order = byValue.thenComparingInt(Entry::row);
        this.charge = scratch.getHeap().openCharge(this::discardSortedGroups);
        context.addCleanup(this::discardSortedGroups);
    }

    private void discardSortedGroups() {
        sortedGroups.values().forEach(group -> group.forEach(entry -> pool.release(entry.value())));
        sortedGroups.clear();
    }

    private void retainEntry(long value) {
        pool.retain(value);
        charge.addBytes(RangeIndexedSide.SORTED_ENTRY_BYTES);
    }

    /** Returns the left side of {@code join} if it has the required shape. */
    static @Nullable ThresholdSide tryCreate(OperatorContext context, Operator.Join join) {
        if (join.kind().hasRightColumns()
                || join.rightAccess() != Operator.RightAccess.UNIQUE
                || !(join.residual() instanceof Expression.Call comparison
                        && comparison.function().isOrderComparison())) {
            return null;
        }
        int leftCount = context.getInput(0).valueTypes().size();
        for (List<Expression> operands :
                List.of(comparison.arguments(), comparison.arguments().reversed())) {
            BitSet thresholdColumns = Expressions.getReferencedColumns(operands.getLast());
            if (Expressions.getReferencedColumns(operands.getFirst()).length() <= leftCount
                    && thresholdColumns.nextSetBit(0) >= leftCount) {
                Expression threshold = Expressions.remapColumns(operands.getLast(), column -> column - leftCount);
                return new ThresholdSide(context, Ints.toArray(join.leftKeys()), operands.getFirst(), threshold);
            }
        }
        return null;
    }

    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {
        if (sortedGroups.isEmpty()) {
            rows.addRows(delta);
            return;
        }
        int[] oldRows = rows.findRows(delta);
        rows.addRows(delta);
        int[] newRows = rows.findRows(delta);
        long[] words = values.evaluate(delta)[0];
        Batch keys = Batches.projectColumns(delta, leftKeys);
        for (int index = 0; index < delta.getRowCount(); index++) {
            if (oldRows[index] != newRows[index] && !Words.isNullOrError(words[index])) {
                updateSortedGroup(
                        LongArrayList.wrap(keys.copyRow(index)), words[index], oldRows[index], newRows[index]);
            }
        }
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        new IndexedSide(rows, scratch).forEachPair(probes, probeKeys, consumer);
    }

    @Override
    public void forEachAffectedPair(Batch rightRows, int[] rightKeys, PairConsumer consumer) {
        Batch keys = Batches.projectColumns(rightRows, rightKeys);
        if (!hasLargeGroup(keys)) {
            forEachPair(rightRows, rightKeys, consumer);
            return;
        }
        long[] words = thresholds.evaluate(rightRows)[0];
        int[] others = scratch.allocateIndexes();
        int otherCount = 0;
        for (int index = 0; index < keys.getRowCount(); index++) {
            NavigableSet<Entry> group =
                    isThresholdMove(keys, words, index) ? findSortedGroup(keys.copyRow(index)) : null;
            if (group == null) {
                others[otherCount++] = index;
            } else {
                pairRows(listRowsBetween(group, words[index], words[index + 1]), index++, consumer);
            }
        }
        forEachPair(scratch.gatherRows(rightRows, others, 0, otherCount), rightKeys, (chunk, rowIds, probeIndexes) -> {
            for (int index = 0; index < chunk.getRowCount(); index++) {
                probeIndexes[index] = others[probeIndexes[index]];
            }
            consumer.acceptPairs(chunk, rowIds, probeIndexes);
        });
    }

    /** Without such a group no threshold is needed, and evaluating one can cost more than the join. */
    private boolean hasLargeGroup(Batch keys) {
        RowTable table = rows.getTable();
        int[] firstRows = scratch.allocateIndexes();
        table.findGroups(keys.getColumns(), keys.getRowCount(), firstRows);
        return Arrays.stream(firstRows, 0, keys.getRowCount())
                .anyMatch(row -> row != RowTable.ABSENT && table.getGroupSize(row) >= MIN_SORTED_GROUP_SIZE);
    }

    /** Returns whether the right rows at {@code index} and after it are the two halves of one key's update. */
    private static boolean isThresholdMove(Batch keys, long[] thresholdWords, int index) {
        return index + 1 < keys.getRowCount()
                && keys.getWeight(index) == -keys.getWeight(index + 1)
                && !Words.isNullOrError(Math.min(thresholdWords[index], thresholdWords[index + 1]))
                && Arrays.equals(keys.copyRow(index), keys.copyRow(index + 1));
    }

    /** Returns null for a group that is small, that has no row with a value, or for which the heap has no room. */
    private @Nullable NavigableSet<Entry> findSortedGroup(long[] key) {
        RowTable table = rows.getTable();
        int firstRow = table.findGroup(key);
        if (firstRow == RowTable.ABSENT || table.getGroupSize(firstRow) < MIN_SORTED_GROUP_SIZE) {
            return null;
        }
        return sortedGroups.computeIfAbsent(LongArrayList.wrap(key), _ -> sortGroup(firstRow));
    }

    private @Nullable NavigableSet<Entry> sortGroup(int firstRow) {
        if (!charge.hasCacheRoom(rows.getTable().getGroupSize(firstRow) * RangeIndexedSide.SORTED_ENTRY_BYTES)) {
            return null;
        }
        NavigableSet<Entry> group = new TreeSet<>(order);
        PairConsumer sorter = (chunk, rowIds, _) -> {
            long[] words = values.evaluate(chunk)[0];
            for (int index = 0; index < chunk.getRowCount(); index++) {
                if (!Words.isNullOrError(words[index])) {
                    group.add(new Entry(words[index], rowIds[index]));
                    retainEntry(words[index]);
                }
            }
        };
        PairBuffer.readGroup(rows, firstRow, sorter, scratch);
        return group.isEmpty() ? null : group;
    }

    /** A chunk may repeat a row, so the entry may already be added or removed. */
    private void updateSortedGroup(LongList key, long value, int oldRow, int newRow) {
        NavigableSet<Entry> group = sortedGroups.get(key);
        if (group == null) {
            return;
        }
        if (newRow != RowTable.ABSENT && group.add(new Entry(value, newRow))) {
            retainEntry(value);
        } else if (newRow == RowTable.ABSENT && group.remove(new Entry(value, oldRow))) {
            pool.release(value);
            charge.addBytes(-RangeIndexedSide.SORTED_ENTRY_BYTES);
        }
        if (group.isEmpty()) {
            sortedGroups.remove(key);
        }
    }

    private IntArrayList listRowsBetween(NavigableSet<Entry> group, long first, long second) {
        boolean ascends = order.compare(new Entry(first, 0), new Entry(second, 0)) <= 0;
        Entry lower = new Entry(ascends ? first : second, Integer.MIN_VALUE);
        Entry upper = new Entry(ascends ? second : first, Integer.MAX_VALUE);
        return IntArrayList.toList(group.subSet(lower, upper).stream().mapToInt(Entry::row));
    }

    /** Pairs each row with the right rows at {@code probeIndex} and after it. */
    private void pairRows(IntArrayList affectedRows, int probeIndex, PairConsumer consumer) {
        long mark = scratch.getMark();
        PairBuffer pairs = new PairBuffer(rows::readRows, consumer, scratch);
        affectedRows.forEach(row -> pairs.addPairs(row, probeIndex, probeIndex + 2));
        pairs.flush();
        scratch.release(mark);
    }
}
