package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A side of a join whose {@link JoinPredicates} compare it with the other side. A probe of a large group searches a {@link
 * SortedIndex}, and skips each range of rows that cannot match. An update of the other side that leaves its output columns as they
 * are, such as a threshold or a clock that moves, also skips each range in which no predicate changes its result.
 *
 * <p>The indexes are caches, built at the first probe that needs them or when a group grows large, and discarded when the heap is short.
 */
final class SortedSide implements StoredSide {
    /** A smaller group is read as a whole. The property is for tests. */
    private static final int MIN_INDEXED_ROWS = Integer.getInteger("lockstep.minIndexedRows", 16);

    private static final int MIN_EAGER_ROWS = 1 << 16;
    private static final int MAX_EAGER_ROWS = 1 << 18;

    private final Arrangement rows;
    private final Scratch scratch;
    private final ValuePool pool;
    private final HeapLedger.Charge charge;
    private final int[] keyColumns;
    private final int[] visibleProbeColumns;
    private final JoinPredicates predicates;
    private final ColumnEvaluator storedOperands;
    private final ColumnEvaluator probeOperands;
    private final WordComparator[] comparators;
    private final BoundsEvaluator first;
    private final BoundsEvaluator second;
    private final int residualSortOperand;
    private final int mainSortOperand;

    /** For each stored operand, the indexes that are sorted by it, by group key. */
    private final List<Map<LongList, SortedIndex>> indexes;

    private boolean wasProbed;

    /** @param visibleProbeColumns the columns in which two probes must agree for their pairs to cancel, keys included */
    SortedSide(
            OperatorContext context,
            Arrangement rows,
            int[] keyColumns,
            JoinPredicates predicates,
            int[] visibleProbeColumns) {
        this.rows = rows;
        this.scratch = context.getShard().scratch();
        this.pool = context.getShard().getPool();
        this.keyColumns = keyColumns;
        this.visibleProbeColumns = visibleProbeColumns;
        this.predicates = predicates;
        this.storedOperands = predicates.createEvaluator(predicates.getStoredOperands(), context);
        this.probeOperands = predicates.createEvaluator(predicates.getProbeOperands(), context);
        this.comparators = predicates.getStoredOperands().stream()
                .map(operand -> WordComparator.forType(operand.type()))
                .toArray(WordComparator[]::new);
        this.first = new BoundsEvaluator(predicates, pool);
        this.second = new BoundsEvaluator(predicates, pool);
        this.residualSortOperand = predicates.chooseSortOperand(Batches.listRange(0, predicates.getConjunctCount()));
        this.mainSortOperand = predicates.chooseSortOperand(
                Batches.listRange(0, predicates.getPredicates().size()));
        this.indexes = Stream.<Map<LongList, SortedIndex>>generate(HashMap::new)
                .limit(comparators.length)
                .toList();
        this.charge = scratch.getHeap().openCharge(this::discardIndexes);
        context.addCleanup(this::discardIndexes);
    }

    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {
        long mark = scratch.getMark();
        if (indexes.stream().allMatch(Map::isEmpty)) {
            rows.addRows(delta, counters);
        } else {
            addIndexedRows(delta, counters);
        }
        if (wasProbed && !delta.isEmpty() && canSkipRows()) {
            indexIfGrowingLarge(Batches.projectColumns(delta, keyColumns).copyRow(0));
        }
        scratch.release(mark);
    }

    /** Builds a group's index while that is quick, so that its first probe does not have to sort millions of rows. */
    private void indexIfGrowingLarge(long[] key) {
        int firstRow = rows.getTable().findGroup(key);
        int groupSize = firstRow == RowTable.ABSENT ? 0 : rows.getTable().getGroupSize(firstRow);
        if (groupSize >= MIN_EAGER_ROWS && groupSize < MAX_EAGER_ROWS) {
            findIndex(LongArrayList.wrap(key), firstRow, mainSortOperand);
        }
    }

    private void addIndexedRows(Batch delta, long @Nullable [] counters) {
        int[] oldRows = rows.findRows(delta);
        rows.addRows(delta, counters);
        int[] newRows = rows.findRows(delta);
        Batch operands = evaluateStoredOperands(delta);
        Batch keys = Batches.projectColumns(delta, keyColumns);
        for (int row = 0; row < delta.getRowCount(); row++) {
            if (oldRows[row] != newRows[row]) {
                updateIndexes(LongArrayList.wrap(keys.copyRow(row)), operands.copyRow(row), oldRows[row], newRows[row]);
            }
        }
        if (!charge.hasCacheRoom(0)) {
            discardIndexes();
        }
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        new IndexedSide(rows, scratch).forEachPair(probes, probeKeys, consumer);
    }

    @Override
    public void forEachAffectedPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        Lookup lookup = new Lookup(probes, probeKeys);
        PairBuffer pairs = new PairBuffer(rows::readRows, consumer, scratch);
        for (int next = 0; next < probes.getRowCount(); ) {
            int from = next;
            int to = from + (isInvisibleUpdate(probes, from) ? 2 : 1);
            if (!lookup.hasLargeGroup(from)) {
                lookup.visitGroup(from, row -> pairs.addPairs(row, from, to));
            } else if (to - from == 1) {
                searchMatches(lookup, from, pairs);
            } else {
                searchChanges(lookup, from, pairs);
            }
            next = to;
        }
        pairs.flush();
    }

    /** The groups that a chunk of probes finds. It is valid until the side changes. */
    final class Lookup {
        private final Batch probes;
        private final Batch keys;
        private final int[] firstRows = scratch.allocateIndexes();
        private long @Nullable [][] probeWords;

        Lookup(Batch probes, int[] probeKeys) {
            this.probes = probes;
            wasProbed = true;
            this.keys = Batches.projectColumns(probes, probeKeys);
            rows.getTable().findGroups(keys.getColumns(), keys.getRowCount(), firstRows);
        }

        boolean hasLargeGroup(int probe) {
            return firstRows[probe] != RowTable.ABSENT
                    && rows.getTable().getGroupSize(firstRows[probe]) >= MIN_INDEXED_ROWS;
        }

        /** Returns the columns of the probe operands, but only for probes with large groups: they can cost more than the join. */
        long[][] getProbeWords() {
            if (probeWords == null) {
                probeWords = evaluateLargeGroupProbes();
            }
            return probeWords;
        }

        private long[][] evaluateLargeGroupProbes() {
            int[] selection = scratch.allocateIndexes();
            int count = 0;
            for (int probe = 0; probe < probes.getRowCount(); probe++) {
                selection[count] = probe;
                count += hasLargeGroup(probe) ? 1 : 0;
            }
            long[][] selectedWords = evaluateProbeOperands(scratch.selectRows(probes, selection, count));
            long[][] words = scratch.allocateColumns(selectedWords.length);
            for (int operand = 0; operand < words.length; operand++) {
                for (int index = 0; index < count; index++) {
                    words[operand][selection[index]] = selectedWords[operand][index];
                }
            }
            return words;
        }

        void visitGroup(int probe, IntConsumer visitor) {
            rows.forEachInGroup(firstRows[probe], visitor);
        }

        /** Visits at least the rows of a probe's group that {@code search} selects; all of them if {@code sortOperand} is -1. */
        void searchGroup(
                int probe, int sortOperand, SortedIndex.Search search, boolean isDescending, IntConsumer visitor) {
            SortedIndex index = sortOperand < 0
                    ? null
                    : findIndex(LongArrayList.wrap(keys.copyRow(probe)), firstRows[probe], sortOperand);
            if (index == null) {
                visitGroup(probe, visitor);
            } else {
                index.searchRows(search, isDescending, visitor);
            }
        }
    }

    /** Returns whether a search by some predicate may read less than a whole group. */
    boolean canSkipRows() {
        return mainSortOperand >= 0;
    }

    Lookup findGroups(Batch probes, int[] probeKeys) {
        return new Lookup(probes, probeKeys);
    }

    long[][] evaluateProbeOperands(Batch probes) {
        return probeOperands.evaluate(probes);
    }

    Batch evaluateStoredOperands(Batch storedRows) {
        return new Batch(storedOperands.evaluate(storedRows), storedRows.getWeights(), storedRows.getRowCount());
    }

    /** Returns whether the probes at {@code index} and after it cancel in the output wherever their predicates agree. */
    private boolean isInvisibleUpdate(Batch probes, int index) {
        if (index + 1 == probes.getRowCount() || probes.getWeight(index) != -probes.getWeight(index + 1)) {
            return false;
        }
        for (int column : visibleProbeColumns) {
            if (probes.getColumn(column)[index] != probes.getColumn(column)[index + 1]) {
                return false;
            }
        }
        return true;
    }

    private void searchMatches(Lookup lookup, int probe, PairBuffer pairs) {
        first.setProbe(lookup.getProbeWords(), probe);
        lookup.searchGroup(probe, residualSortOperand, first, false, row -> pairs.addPairs(row, probe, probe + 1));
    }

    /** Pairs the update at {@code probe} with the rows for which it may change a predicate. */
    private void searchChanges(Lookup lookup, int probe, PairBuffer pairs) {
        int[] changed = predicates.listChangedPredicates(lookup.getProbeWords(), probe);
        if (changed.length > 0) {
            first.setProbe(lookup.getProbeWords(), probe);
            second.setProbe(lookup.getProbeWords(), probe + 1);
            lookup.searchGroup(
                    probe,
                    predicates.chooseSortOperand(changed),
                    new ChangeSearch(first, second, changed),
                    false,
                    row -> pairs.addPairs(row, probe, probe + 2));
        }
    }

    /** Returns null if the heap has no room for the index. */
    private @Nullable SortedIndex findIndex(LongList key, int firstRow, int sortOperand) {
        SortedIndex cached = indexes.get(sortOperand).get(key);
        if (cached != null
                || !charge.hasCacheRoom(SortedIndex.estimateSizeBytes(
                        comparators.length, rows.getTable().getGroupSize(firstRow)))) {
            return cached;
        }
        SortedIndex index = new SortedIndex(comparators, sortOperand, pool, charge::addBytes);
        indexes.get(sortOperand).put(key, index);
        PairConsumer indexer = (chunk, rowIds, _) -> {
            scratch.chargeRows(chunk.getRowCount());
            Batch operands = evaluateStoredOperands(chunk);
            for (int row = 0; row < chunk.getRowCount(); row++) {
                index.addRow(operands.copyRow(row), rowIds[row]);
            }
        };
        PairBuffer.readGroup(rows, firstRow, indexer, scratch);
        return index;
    }

    private void updateIndexes(LongList key, long[] operandWords, int oldRow, int newRow) {
        for (Map<LongList, SortedIndex> indexesByKey : indexes) {
            SortedIndex index = indexesByKey.get(key);
            if (index != null && newRow != RowTable.ABSENT) {
                index.addRow(operandWords, newRow);
            } else if (index != null) {
                index.removeRow(operandWords, oldRow);
                if (index.isEmpty()) {
                    indexesByKey.remove(key);
                    index.release();
                }
            }
        }
    }

    private void discardIndexes() {
        for (Map<LongList, SortedIndex> indexesByKey : indexes) {
            indexesByKey.values().forEach(SortedIndex::release);
            indexesByKey.clear();
        }
    }
}
