package dev.lockstep.dataflow.read;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.table.BoundsFilter;
import dev.lockstep.dataflow.table.RowDescriptions;
import dev.lockstep.dataflow.table.RowSelector;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.RowFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Filters and projects a relation's rows into a page, in bounded time and memory. A chunk whose filter exceeds the bound goes
 * into the page as {@link DeferredRows}.
 */
final class PageBuilder implements AutoCloseable {
    /** Bounds the time that one page keeps the shard from its next step to about a millisecond. */
    private static final int MAX_EXAMINED_ROW_COUNT = 8192;

    private static final int MIN_LISTED_KEY_COUNT = 16;
    private static final int MAX_PAGE_BYTES = ReadPage.TARGET_BYTES;

    /** A reader reserves memory for later pages from the size of the first. */
    private static final int MAX_FIRST_PAGE_BYTES = MAX_PAGE_BYTES / ReadPage.GROWTH_AFTER_FIRST_PAGE;

    private static final long MAX_PAGE_UNITS = 2 << 20;
    private static final long MAX_CHUNK_UNITS = 8 << 20;

    /** Bounds a chunk whose functions take much longer than they charge. */
    private static final long MAX_CHUNK_NANOS = 20_000_000;

    private final WorkBudget budget = new WorkBudget(this::checkWork);
    private final ReadRequest request;
    private final @Nullable TableDefinition table;
    private final Expression predicate;
    private final ValuePool pool;

    /** A list of keys costs one probe for each row, and no compilation. Any other conjuncts have a selector. */
    private final Equalities.@Nullable KeySet keys;

    private final @Nullable RowSelector selector;
    private final int[] columns;
    private final Batch output;
    private long examinedRowCount;
    private long sizeBytes;
    private long unitLimit;
    private long firstCheckNanos;
    private boolean hasChecked;
    private @Nullable Batch deferredRows;
    private @Nullable String errorCell;
    private @Nullable RowFilter guardedFilter;

    private static final class WorkLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        WorkLimitException() {
            super(null, null, false, false);
        }
    }

    /** {@code scanRowCount} is the number of rows that all pages together examine; {@code table} is null for a view. */
    PageBuilder(ReadRequest request, @Nullable TableDefinition table, long scanRowCount, ValuePool pool) {
        this.request = request;
        this.table = table;
        this.predicate = Expressions.bindNow(request.filter(), request.timestamp());
        this.pool = pool;
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
        int listIndex = Iterables.indexOf(
                conjuncts,
                conjunct -> conjuncts.size() == 1 || conjunct.getChildren().size() >= MIN_LISTED_KEY_COUNT);
        this.keys = listIndex < 0 ? null : Equalities.findKeySet(conjuncts.remove(listIndex), pool);
        this.selector = keys != null && conjuncts.isEmpty()
                ? null
                : new RowSelector(
                        Expressions.guardFallibleConjuncts(keys == null ? predicate : Expressions.and(conjuncts)),
                        scanRowCount,
                        pool);
        this.columns = Ints.toArray(request.columns());
        this.output = new Batch(columns.length);
    }

    boolean isFull() {
        return examinedRowCount >= MAX_EXAMINED_ROW_COUNT
                || sizeBytes >= getMaxSizeBytes()
                || deferredRows != null
                || budget.getChargedUnits() >= MAX_PAGE_UNITS;
    }

    ValuePool getPool() {
        return pool;
    }

    BoundsFilter createBoundsFilter() {
        return new BoundsFilter(Expressions.guardFallibleConjuncts(predicate));
    }

    BitSet getNeededColumns() {
        BitSet needed = Expressions.getReferencedColumns(predicate);
        Arrays.stream(columns).forEach(needed::set);
        return needed;
    }

    long getMaxSizeBytes() {
        return request.position() == ReadRequest.START ? MAX_FIRST_PAGE_BYTES : MAX_PAGE_BYTES;
    }

    /** Returns the result of {@code task}, or null if it exceeded the work that one chunk may take. */
    <T> @Nullable T tryCall(Supplier<T> task) {
        hasChecked = false;
        unitLimit = budget.getChargedUnits() + MAX_CHUNK_UNITS;
        try {
            return budget.call(task);
        } catch (WorkLimitException _) {
            return null;
        }
    }

    private void checkWork() {
        firstCheckNanos = hasChecked ? firstCheckNanos : System.nanoTime();
        hasChecked = true;
        if (budget.getChargedUnits() > unitLimit || System.nanoTime() - firstCheckNanos > MAX_CHUNK_NANOS) {
            throw new WorkLimitException();
        }
    }

    /** Returns at most the number of {@code rows} that pass the filter and {@code isCounted}, without adding any. */
    int countMatches(Batch rows, IntPredicate isCounted) {
        if (selector != null && tryCall(() -> selector.selectRows(rows)) == null) {
            return 0;
        }
        IntStream matches = selector == null
                ? IntStream.range(0, rows.getRowCount())
                : Arrays.stream(
                                selector.getMatches().getWeights(),
                                0,
                                selector.getMatches().getRowCount())
                        .mapToInt(Math::toIntExact);
        return (int) matches.filter(row -> keys == null || keys.words().contains(rows.getWord(keys.column(), row)))
                .filter(isCounted)
                .count();
    }

    /** Accounts for work, in rows, whether or not it yields any. */
    void countExaminedRows(int rowCount) {
        examinedRowCount += rowCount;
    }

    /**
     * Adds the rows that pass the filter to a page that is not full, and throws the error of a row for which it fails.
     *
     * @return false, with nothing added, if they take more than {@code maxAddedBytes}
     */
    boolean tryAddRows(Batch rows, long maxAddedBytes) {
        int oldRowCount = output.getRowCount();
        long oldSizeBytes = sizeBytes;
        Batch filtered = tryCall(() -> {
            addMatches(rows);
            return output;
        });
        if (filtered != null && sizeBytes - oldSizeBytes <= maxAddedBytes) {
            return true;
        }
        output.setRowCount(oldRowCount);
        sizeBytes = oldSizeBytes;
        if (filtered == null) {
            Batch unfiltered = DeferredRows.selectColumns(rows, request.columns(), getDeferredFilter());
            deferredRows = unfiltered.getSizeBytes(pool) <= maxAddedBytes ? unfiltered : null;
        }
        return deferredRows != null;
    }

    private void addMatches(Batch rows) {
        if (selector != null) {
            addSelectedRows(rows, selector);
            return;
        }
        for (int row = 0; row < rows.getRowCount(); row++) {
            addListedRow(rows, row, Words.TRUE);
        }
    }

    /** Applies the list of keys, if any, to a row for which the other conjuncts have {@code result}, which is true or an error. */
    private void addListedRow(Batch rows, int row, long result) {
        long key = keys == null ? Words.NULL : rows.getWord(keys.column(), row);
        if (Words.isError(key)) {
            handleFilterFailure(rows, row, key);
        } else if (keys == null || keys.words().contains(key)) {
            if (Words.isError(result)) {
                handleFilterFailure(rows, row, result);
            } else {
                addRow(rows, row);
            }
        }
    }

    private void addSelectedRows(Batch rows, RowSelector selector) {
        selector.selectRows(rows);
        for (int index = 0; index < selector.getErrors().getRowCount(); index++) {
            addListedRow(
                    rows,
                    (int) selector.getErrors().getWeight(index),
                    selector.getErrors().getWord(0, index));
        }
        for (int index = 0; index < selector.getMatches().getRowCount(); index++) {
            addListedRow(rows, (int) selector.getMatches().getWeight(index), Words.TRUE);
        }
    }

    private void handleFilterFailure(Batch rows, int row, long errorWord) {
        if (request.keepsFailingRows()) {
            addRow(rows, row);
            return;
        }
        // The selector lets a NULL conjunct hide only the errors of fallible ones, but a cell can hold one too.
        guardedFilter = guardedFilter != null ? guardedFilter : new RowFilter(predicate);
        if (!Words.isError(guardedFilter.evaluateRow(rows, row, pool))) {
            return;
        }
        throw table == null
                ? RowFilter.createFailure(errorWord)
                : new LockstepException(
                        Words.toError(errorWord),
                        RowDescriptions.describeError(
                                table,
                                rows.copyRow(row),
                                Expressions.getReferencedColumns(predicate).stream(),
                                errorWord,
                                pool));
    }

    @Override
    public void close() {
        if (selector != null) {
            selector.close();
        }
    }

    ReadPage build(long nextPosition, List<ViewError> errors) {
        Reduction reduction = request.reduction();
        ReadPage page = ReadPage.of(
                reduction == null ? output : new PageReducer(output, request.columns(), pool).reduceRows(reduction),
                pool,
                nextPosition,
                errors);
        return new ReadPage(
                page.rowCount() + (deferredRows == null ? 0 : deferredRows.getRowCount()),
                page.rows(),
                deferredRows == null
                        ? page.deferredRows()
                        : DeferredRows.encode(deferredRows, getDeferredFilter(), pool),
                nextPosition,
                errors,
                errorCell);
    }

    private Expression getDeferredFilter() {
        return request.keepsFailingRows() ? Expressions.TRUE : predicate;
    }

    private void addRow(Batch rows, int row) {
        int target = output.addRow(rows.getWeight(row));
        for (int index = 0; index < columns.length; index++) {
            long word = rows.getWord(columns[index], row);
            output.getColumn(index)[target] = word;
            if (Words.isError(word) && errorCell == null && table != null) {
                errorCell = RowDescriptions.describeError(
                        table, rows.copyRow(row), IntStream.of(columns[index]), word, pool);
            }
            sizeBytes += Words.isHandle(word) ? pool.getByteCount(word) : Long.BYTES;
        }
    }
}
