package dev.lockstep.dataflow.read;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.table.RowSelector;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenCustomHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a view's rows at a past timestamp t from its rows at a later one, p: view(t) = view(p) - sum of the deltas in
 * (t, p]. Call {@link #addDeltas} for all those deltas, then {@link #rewindPage} for each page of {@link #getLaterRequest},
 * and last {@link #pollRemovedRows} until it returns null.
 *
 * <p>One such pass derives the rows in a range of hashes, which shrinks until its changed rows fit the heap's share. Further passes,
 * each with any p, follow for as long as {@link #startNextPass} returns true.
 */
public final class ViewRewinder {
    private static final int MAX_PAGE_ROW_COUNT = 8192;
    private static final int ENTRY_OVERHEAD_BYTES = 48;
    private static final long HASH_LIMIT = 1L << Integer.SIZE;

    private final ReadRequest request;
    private final List<Column> columns;
    private final int columnCount;
    private final long maxSizeBytes;
    private final Expression infallibleFilter;
    private final Expression earlyFilter;
    private final ValuePool pool = new ValuePool();

    /** The sum of the deltas, less what has been subtracted from pages. It retains the handles of its rows. */
    private final Object2LongLinkedOpenCustomHashMap<long[]> netWeights =
            new Object2LongLinkedOpenCustomHashMap<>(LongArrays.HASH_STRATEGY);

    /** The pass derives the rows whose {@link #hashRow} is at least {@code fromHash} and below {@code toHash}. */
    private long fromHash;

    private long toHash = HASH_LIMIT;

    /** The selected rows have one of {@code hashes} as the {@link ValuePool#hash} of their word at {@code columnIndex}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record KeyHashes(int columnIndex, long[] hashes) {}

    /** @param maxSizeBytes limits the heap for the changed rows */
    public ViewRewinder(ReadRequest request, List<Column> columns, long maxSizeBytes) {
        this.request = request;
        this.columns = columns;
        this.columnCount = columns.size();
        this.maxSizeBytes = maxSizeBytes;
        // A filter that can fail must see only the rows that the view had at the request's timestamp.
        this.infallibleFilter = Expressions.isFallible(request.filter())
                ? Expressions.TRUE
                : Expressions.bindNow(request.filter(), request.timestamp());
        this.earlyFilter = ExpressionCosts.selectBoundedConjuncts(infallibleFilter);
    }

    /** Returns the read of the view at {@code laterTimestamp}, through which the deltas are added. */
    public ReadRequest getLaterRequest(long laterTimestamp) {
        List<Integer> allColumns = IntStream.range(0, columnCount).boxed().toList();
        return new ReadRequest(request.relationId(), laterTimestamp, earlyFilter, allColumns, ReadRequest.START);
    }

    /** Returns the first column that the filter fixes. The deltas may omit the rows with other values there. */
    public Optional<KeyHashes> findKeyHashes() {
        Equalities equalities = new Equalities(infallibleFilter);
        for (int index = 0; index < columnCount; index++) {
            Expression column =
                    new Expression.ColumnReference(index, columns.get(index).type());
            List<long[]> keys = equalities.listPrefixes(List.of(column), 1, pool);
            if (keys.getFirst().length == 1) {
                return Optional.of(new KeyHashes(
                        index, keys.stream().mapToLong(key -> pool.hash(key[0])).toArray()));
            }
        }
        return Optional.empty();
    }

    /** Adds deltas, in any order. */
    public void addDeltas(List<ViewDelta> deltas) {
        addDeltas(deltas, 1);
    }

    /** Adds deltas with their weights multiplied by {@code sign}, which is -1 for those that lead from an earlier p to t. */
    public void addDeltas(List<ViewDelta> deltas, int sign) {
        try (RowSelector selector = new RowSelector(
                earlyFilter, deltas.stream().mapToLong(ViewDelta::rowCount).sum(), pool)) {
            for (ViewDelta delta : deltas) {
                Batch rows = delta.decodeRows(pool);
                selector.selectRows(rows);
                for (int index = 0; index < selector.getMatches().getRowCount(); index++) {
                    int row = (int) selector.getMatches().getWeight(index);
                    long[] words = rows.copyRow(row);
                    if (isInRange(words)) {
                        addNetWeight(words, sign * rows.getWeight(row));
                    }
                    while (getEntryBytes() > maxSizeBytes && canShrinkRange()) {
                        shrinkRange();
                    }
                }
            }
        }
        pool.sweep();
        while (getSizeBytes() > maxSizeBytes && canShrinkRange()) {
            shrinkRange();
            pool.sweep();
        }
    }

    /** Returns the requested rows and columns of {@code laterPage}, without the rows that the deltas added. */
    public ReadPage rewindPage(ReadPage laterPage) {
        Batch laterRows = new Batch(columnCount);
        laterPage.appendTo(laterRows, pool);
        Batch rows = new Batch(columnCount);
        for (int index = 0; index < laterRows.getRowCount(); index++) {
            long[] row = laterRows.copyRow(index);
            long addedWeight = Math.clamp(netWeights.getLong(row), 0, laterRows.getWeight(index));
            if (addedWeight > 0) {
                addNetWeight(row, -addedWeight);
            }
            if (addedWeight < laterRows.getWeight(index) && isInRange(row)) {
                rows.appendRow(row, laterRows.getWeight(index) - addedWeight);
            }
        }
        return buildPage(rows);
    }

    /** Returns a page of the rows that the deltas removed, or null after the last. */
    public @Nullable ReadPage pollRemovedRows() {
        Batch rows = new Batch(columnCount);
        while (!netWeights.isEmpty() && rows.getRowCount() < MAX_PAGE_ROW_COUNT) {
            long[] row = netWeights.firstKey();
            long weight = netWeights.removeFirstLong();
            checkState(weight < 0, "viewId=%s lacks a row that its history added", request.relationId());
            rows.appendRow(row, -weight);
            releaseRow(row);
        }
        return rows.isEmpty() ? null : buildPage(rows);
    }

    /** Ends a pass, and returns whether rows remain for another. */
    public boolean startNextPass() {
        fromHash = toHash;
        toHash = HASH_LIMIT;
        return fromHash < HASH_LIMIT;
    }

    /** Returns the heap that the changed rows take. */
    public long getSizeBytes() {
        return pool.getSizeBytes() + getEntryBytes();
    }

    private long getEntryBytes() {
        return (long) netWeights.size() * (ENTRY_OVERHEAD_BYTES + columnCount * Long.BYTES);
    }

    private boolean canShrinkRange() {
        return netWeights.size() > 1 && toHash - fromHash > 1;
    }

    /** Leaves the last quarter of the range to a later pass. */
    private void shrinkRange() {
        toHash -= Math.ceilDiv(toHash - fromHash, 4);
        for (Iterator<long[]> rows = netWeights.keySet().iterator(); rows.hasNext(); ) {
            long[] row = rows.next();
            if (!isInRange(row)) {
                rows.remove();
                releaseRow(row);
            }
        }
    }

    private boolean isInRange(long[] row) {
        if (toHash - fromHash == HASH_LIMIT) {
            return true;
        }
        long hash = hashRow(row);
        return hash >= fromHash && hash < toHash;
    }

    /** Returns a hash below {@link #HASH_LIMIT}. */
    private long hashRow(long[] row) {
        long hash = Hashing.SEED;
        for (long word : row) {
            hash = Hashing.combine(hash, pool.hash(word));
        }
        return hash >>> Integer.SIZE;
    }

    private void addNetWeight(long[] row, long weight) {
        long oldWeight = netWeights.addTo(row, weight);
        if (oldWeight == 0) {
            for (long word : row) {
                pool.retain(word);
            }
        } else if (oldWeight == -weight) {
            netWeights.removeLong(row);
            releaseRow(row);
        }
    }

    private ReadPage buildPage(Batch rows) {
        try (PageBuilder page = new PageBuilder(request, null, rows.getRowCount(), pool)) {
            page.tryAddRows(rows, Long.MAX_VALUE);
            return page.build(ReadPage.END, List.of());
        } finally {
            pool.sweep();
        }
    }

    private void releaseRow(long[] row) {
        for (long word : row) {
            pool.release(word);
        }
    }
}
