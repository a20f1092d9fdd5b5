package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.logical.SortKey;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Applies a {@link Reduction} to the rows of one page, which have the relation's {@code columns}. */
record PageReducer(Batch rows, List<Integer> columns, ValuePool pool) {
    Batch reduceRows(Reduction reduction) {
        return switch (reduction) {
            case Reduction.FirstRows first -> rows.getRowCount() <= first.limit() ? rows : selectFirstRows(first);
            case Reduction.Groups groups -> new GroupReducer(this, groups).reduceRows();
        };
    }

    /** Returns each row's word of an expression over the relation's columns. */
    long[] evaluateColumn(Expression expression) {
        if (expression instanceof ColumnReference column) {
            return rows.getColumn(columns.indexOf(column.index()));
        }
        Evaluator evaluator = Evaluator.create(Expressions.remapColumns(expression, columns::indexOf), pool);
        long[] words = new long[rows.getRowCount()];
        Arrays.setAll(words, row -> evaluator.evaluate(rows.copyRow(row)));
        return words;
    }

    private Batch selectFirstRows(Reduction.FirstRows first) {
        BitSet errorRows = new BitSet();
        // A sort key that the reduction omits may read a cell that holds an error.
        for (long[] words : rows.getColumns()) {
            markErrors(words, errorRows);
        }
        IntComparator order = first.ordering().stream()
                .map(key -> createComparator(key, errorRows))
                .reduce(IntComparator::thenComparing)
                .orElseThrow();
        IntHeapPriorityQueue firstRows = new IntHeapPriorityQueue(order.reversed());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (firstRows.size() == first.limit() && order.compare(row, firstRows.firstInt()) < 0) {
                firstRows.dequeueInt();
            }
            if (firstRows.size() < first.limit()) {
                firstRows.enqueue(row);
            }
        }
        Batch selected = new Batch(rows.getColumnCount());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (errorRows.get(row) || order.compare(row, firstRows.firstInt()) <= 0) {
                selected.appendRow(rows, row, rows.getWeight(row));
            }
        }
        return selected;
    }

    private IntComparator createComparator(SortKey key, BitSet errorRows) {
        long[] words = evaluateColumn(key.expression());
        markErrors(words, errorRows);
        LongComparator order = SortOrder.createComparator(key, pool);
        return (left, right) -> order.compare(words[left], words[right]);
    }

    private void markErrors(long[] words, BitSet errorRows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (Words.isError(words[row])) {
                errorRows.set(row);
            }
        }
    }
}
