package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates projections over a source, in batches of bounded size however large the computed values are. */
final class ProjectingSource implements RowSource {
    private static final long MAX_BATCH_BYTES = 1 << 20;

    private final RowSource source;
    private final List<Evaluator> projections;
    private final ValuePool pool;
    private final boolean isSweeping;
    private final Batch output;
    private Batch input = new Batch(0);
    private int inputRow;

    /** With {@code isSweeping}, each batch invalidates the handles of the last, so that memory stays bounded. */
    ProjectingSource(RowSource source, List<Expression> projections, ValuePool pool, boolean isSweeping) {
        this.source = source;
        this.projections = projections.stream()
                .map(projection -> Evaluator.create(projection, pool))
                .toList();
        this.pool = pool;
        this.isSweeping = isSweeping;
        this.output = new Batch(projections.size());
    }

    @Override
    public @Nullable Batch fetchBatch() {
        if (isSweeping) {
            pool.sweep();
        }
        if (inputRow == input.getRowCount() && !fetchInput()) {
            return null;
        }
        output.clear();
        long maxSizeBytes = pool.getSizeBytes() + MAX_BATCH_BYTES;
        long wordBytes = 0;
        for (; inputRow < input.getRowCount() && pool.getSizeBytes() + wordBytes < maxSizeBytes; inputRow++) {
            long[] row = input.copyRow(inputRow);
            int outputRow = output.addRow(input.getWeight(inputRow));
            for (int index = 0; index < projections.size(); index++) {
                output.getColumn(index)[outputRow] = projections.get(index).evaluate(row);
            }
            for (long word : row) {
                pool.release(word);
            }
            wordBytes += (long) projections.size() * Long.BYTES;
        }
        WorkBudget.chargeCurrent(wordBytes);
        return output;
    }

    /** Retains the handles of the next input, because a sweep can come before its last row. */
    private boolean fetchInput() {
        Batch next = source.fetchBatch();
        if (next == null) {
            return false;
        }
        input = next;
        inputRow = 0;
        for (long[] column : input.getColumns()) {
            for (int row = 0; row < input.getRowCount(); row++) {
                pool.retain(column[row]);
            }
        }
        return true;
    }
}
