package dev.lockstep.dataflow.order;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;

/**
 * The first rows of each partition among this shard's rows: the candidates for a top-k after an exchange. A restore into
 * another shard count changes which rows those are. The operator therefore stores the integral of its output, which moves
 * with the rows, and corrects it at its first timestamp.
 */
final class ShardTopKOperator extends TopKOperator {
    private final Arrangement emittedRows;
    private boolean isCorrected;

    /** {@code topK} has a limit and no offset, and its input is hashed. */
    ShardTopKOperator(OperatorContext context, Operator.TopK topK) {
        super(context, topK);
        emittedRows =
                new Arrangement(context, "output", context.getInputShape(0).withoutUniqueKey(), new int[0], false);
    }

    @Override
    protected void flush() {
        if (!isCorrected) {
            isCorrected = true;
            correctOutput();
        }
        super.flush();
    }

    @Override
    void emitOutput(Batch rows) {
        emittedRows.addRows(rows);
        super.emitOutput(rows);
    }

    private void correctOutput() {
        int width = context.getNode().valueTypes().size();
        Batch changes = new Batch(width);
        RowTable table = emittedRows.getTable();
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            changes.appendRow(emittedRows.readValues(row, new long[width]), -emittedRows.getWeight(row));
        }
        forEachSummary(prefixes -> requireNonNull(prefixes.included()).forEachSelectedRow(changes::appendRow));
        RowAccumulator correction = context.createAccumulator(width, 0);
        scratch.forEachChunk(changes, correction::addRows);
        correction.drain(this::emitOutput);
    }
}
