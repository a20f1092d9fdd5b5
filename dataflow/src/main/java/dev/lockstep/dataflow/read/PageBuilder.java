package dev.lockstep.dataflow.read;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.table.RowSelector;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters and projects a relation's rows into a page. */
final class PageBuilder implements AutoCloseable {
    /** Bounds the time that one page keeps the shard from its next step to about a millisecond. */
    private static final int MAX_EXAMINED_ROW_COUNT = 8192;

    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final ValuePool pool;

    /** A list of keys costs one probe for each row, and no compilation. Any other filter has a selector. */
    private final Equalities.@Nullable KeySet keys;

    private final @Nullable RowSelector selector;
    private final int[] columns;
    private final Batch output;
    private long examinedRowCount;
    private long sizeBytes;

    /** {@code scanRowCount} is the number of rows that all pages together examine. */
    PageBuilder(ReadRequest request, long scanRowCount, ValuePool pool) {
        Expression predicate = Expressions.bindNow(request.filter(), request.timestamp());
        this.pool = pool;
        this.keys = Equalities.findKeySet(predicate, pool);
        this.selector = keys == null ? new RowSelector(predicate, scanRowCount, pool) : null;
        this.columns = Ints.toArray(request.columns());
        this.output = new Batch(columns.length);
    }

    boolean isFull() {
        return examinedRowCount >= MAX_EXAMINED_ROW_COUNT || sizeBytes >= MAX_PAGE_BYTES;
    }

    /** Accounts for work, in rows, whether or not it yields any. */
    void countExaminedRows(int rowCount) {
        examinedRowCount += rowCount;
    }

    /** Adds the rows that pass the filter, and throws the error of a row for which the filter fails. */
    void addRows(Batch rows) {
        if (selector != null) {
            addSelectedRows(rows, selector);
            return;
        }
        long[] words = rows.getColumn(requireNonNull(keys).column());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (Words.isError(words[row])) {
                throw createFilterFailure(words[row]);
            }
            if (keys.words().contains(words[row])) {
                addRow(rows, row);
            }
        }
    }

    private static LockstepException createFilterFailure(long errorWord) {
        ErrorCode code = Words.toError(errorWord);
        return LockstepException.format(code, "the filter fails for a row with error=%s", code.getWireName());
    }

    private void addSelectedRows(Batch rows, RowSelector selector) {
        selector.selectRows(rows);
        if (!selector.getErrors().isEmpty()) {
            throw createFilterFailure(selector.getErrors().getWord(0, 0));
        }
        for (int index = 0; index < selector.getMatches().getRowCount(); index++) {
            addRow(rows, (int) selector.getMatches().getWeight(index));
        }
    }

    @Override
    public void close() {
        if (selector != null) {
            selector.close();
        }
    }

    ReadPage build(long nextPosition, List<ViewError> errors) {
        return ReadPage.of(output, pool, nextPosition, errors);
    }

    private void addRow(Batch rows, int row) {
        int target = output.addRow(rows.getWeight(row));
        for (int index = 0; index < columns.length; index++) {
            long word = rows.getWord(columns[index], row);
            output.getColumn(index)[target] = word;
            sizeBytes += Words.isHandle(word) ? pool.getByteCount(word) : Long.BYTES;
        }
    }
}
