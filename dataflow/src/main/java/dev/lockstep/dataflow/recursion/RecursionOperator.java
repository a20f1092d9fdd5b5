package dev.lockstep.dataflow.recursion;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.Operator;
import java.util.List;

/**
 * Maintains a recursion. Every row in the loop carries the number of its iteration, and the step derives iteration i + 1 from
 * iteration i alone. Changes are therefore applied in ascending order of iterations, each of which is then final: dWorkingTable(i + 1)
 * follows from dWorkingTable(i) and from the changes of the step's other inputs. No row can support itself through a cycle, and an
 * iteration without changes costs nothing. dOut = dWorkingTable without the numbers, consolidated.
 *
 * <p>Invariant: between timestamps, the working table has the rows of the iterations before the {@linkplain IterationSizes cutoff}, and
 * the error collection has one entry if the iteration at the cutoff has rows. Both depend only on the integrals of the inputs.
 */
public final class RecursionOperator extends StreamOperator {
    private static final int SEED_INPUT = 0;
    private static final int WORKING_TABLE_INPUT = 2;

    private final int[] valueColumns;
    private final IterationSizes sizes;
    private final PendingChanges pendingChanges;
    private final IterationRows rows;

    // Like all rows below, these have the iteration in column 0.
    private final RowAccumulator derivedRows;
    private final RowAccumulator workingTableDelta;

    /** Rows on their way to {@link #workingTableDelta}, in scratch arrays of the current flush. */
    private Batch changedRows = new Batch(0);

    private final RowAccumulator output;
    private List<StreamOperator> loopOperators = List.of();

    /** For each of {@link #loopOperators}, its input row count at its last flush. */
    private long[] flushedRowCounts = {};

    public RecursionOperator(OperatorContext context, Operator.Recursion recursion) {
        super(context);
        int width = 1 + context.getNode().valueTypes().size();
        valueColumns = Batches.listRange(1, width);
        sizes = new IterationSizes(context, recursion);
        pendingChanges = new PendingChanges(width, scratch.getHeap());
        rows = recursion.isDistinct()
                ? new DistinctRows(context, recursion.keyColumns(), pendingChanges, this::recordChange)
                : new CountedRows(context, this::recordChange);
        derivedRows = context.createAccumulator(width, 0);
        workingTableDelta = context.createAccumulator(width, 0);

        output = context.createAccumulator(valueColumns.length, 0);
    }

    /** @param operators the working table and all operators that depend on it, in topological order */
    public void connectLoop(List<StreamOperator> operators) {
        loopOperators = operators;
        flushedRowCounts = new long[operators.size()];
        operators.forEach(operator -> operator.getContext().markInLoop());
    }

    @Override
    protected void accept(int inputIndex, Batch chunk) {
        if (inputIndex == WORKING_TABLE_INPUT) {
            output.addRows(Batches.projectColumns(chunk, valueColumns));
            return;
        }
        Batch valid = context.removeErrorRows(chunk, Batches.listRange(0, chunk.getColumnCount()));
        long[][] columns = new long[1 + valueColumns.length][];
        System.arraycopy(
                valid.getColumns(), valid.getColumnCount() - valueColumns.length, columns, 1, valueColumns.length);
        columns[0] = scratch.allocateColumn();
        for (int row = 0; row < valid.getRowCount(); row++) {
            columns[0][row] = inputIndex == SEED_INPUT ? 0 : valid.getWord(0, row) + 1;
        }
        derivedRows.addRows(new Batch(columns, valid.getWeights(), valid.getRowCount()));
    }

    @Override
    protected void flush() {
        if (derivedRows.isEmpty()) {
            return;
        }
        changedRows = scratch.allocateBatch(1 + valueColumns.length);
        sizes.loadTotals();
        boolean wasExceeded = sizes.isLimitExceeded();
        derivedRows.drain(pendingChanges::addRows);
        // Each changed iteration may push out one of the last. Moving the cutoff for each would scan all rows as many
        // times.
        long toleratedBytes = sizes.getTotalBytes();
        while (!hasFailed() && (!pendingChanges.isEmpty() || sizes.exceedsLimitBy(0) || sizes.canRaiseCutoff())) {
            if (pendingChanges.isEmpty()) {
                toleratedBytes = 0;
                moveCutoff();
            } else {
                applyFirstIteration();
                if (sizes.exceedsLimitBy(toleratedBytes)) {
                    moveCutoff();
                }
            }
            runStep();
        }
        sizes.storeTotals();
        if (sizes.isLimitExceeded() != wasExceeded) {
            context.addError(Words.fromError(ErrorCode.RECURSION_LIMIT_EXCEEDED), wasExceeded ? -1 : 1);
        }
        output.drain(this::emit);
    }

    private void applyFirstIteration() {
        Batch changes = pendingChanges.removeFirstIteration();
        long[] words = new long[changes.getColumnCount()];
        for (int row = 0; row < changes.getRowCount(); row++) {
            for (int column = 0; column < words.length; column++) {
                words[column] = changes.getWord(column, row);
            }
            countRows(1);
            rows.applyChange(words, changes.getWeight(row));
        }
    }

    private void recordChange(long[] words, long weight) {
        long sizeBytes = (long) Long.BYTES * words.length;
        for (long word : words) {
            sizeBytes += Words.isHandle(word) ? pool.getByteCount(word) : 0;
        }
        sizes.addBytes(words[0], Math.multiplyExact(sizeBytes, weight));
        if (words[0] < sizes.getCutoff()) {
            changeWorkingTable(words, weight);
        }
    }

    /** Scans all rows, which happens only while the recursion exceeds its size limit or recovers from that. */
    private void moveCutoff() {
        long oldCutoff = sizes.getCutoff();
        sizes.recomputeCutoff();
        rows.forEachRow((words, weight) -> {
            countRows(1);
            boolean isIncluded = words[0] < sizes.getCutoff();
            if (isIncluded != (words[0] < oldCutoff)) {
                changeWorkingTable(words, isIncluded ? weight : -weight);
            }
        });
    }

    private void changeWorkingTable(long[] words, long weight) {
        changedRows.appendRow(words, weight);
        if (changedRows.getRowCount() == Scratch.CHUNK_ROWS) {
            consolidateChangedRows();
        }
    }

    private void consolidateChangedRows() {
        workingTableDelta.addRows(changedRows);
        changedRows.clear();
    }

    /** Passes the changes of the working table through the loop, which returns them to {@link #accept} as changes of later iterations. */
    private void runStep() {
        consolidateChangedRows();
        for (int index = 0; index < flushedRowCounts.length; index++) {
            flushedRowCounts[index] = loopOperators.get(index).getInputRowCount();
        }
        workingTableDelta.drain(chunk -> loopOperators.getFirst().push(0, chunk));
        for (int index = 1; index < flushedRowCounts.length; index++) {
            if (loopOperators.get(index).getInputRowCount() != flushedRowCounts[index]) {
                loopOperators.get(index).finishInput();
            }
        }
        derivedRows.drain(pendingChanges::addRows);
    }
}
