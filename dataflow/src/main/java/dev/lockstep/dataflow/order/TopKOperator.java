package dev.lockstep.dataflow.order;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * OFFSET and LIMIT in each partition. The output is the first offset + limit rows minus the first offset rows, and each
 * of the two prefixes reports its own changes, so the work does not depend on the limit.
 */
public sealed class TopKOperator extends PartitionOperator<TopKOperator.Prefixes> permits ShardTopKOperator {
    private static final long MAX_CANDIDATE_ROWS = 100_000;

    private final RowOrdering ordering;
    private final int[] sortColumns;
    private final Operator.TopK topK;
    private final boolean isUnlimited;
    /** If the input only inserts, the best rows so far; the others are dropped as they arrive. */
    private @Nullable TopRows candidates;

    /** The rows before the output and those through its end; null stands for no rows and all rows respectively. */
    record Prefixes(@Nullable TopRows skipped, @Nullable TopRows included) {}

    public static TopKOperator create(OperatorContext context, Operator.TopK topK) {
        return context.getInput(0).distribution().isHashedWithin(topK.partitionColumns())
                ? new TopKOperator(context, topK)
                : new ShardTopKOperator(context, topK);
    }

    TopKOperator(OperatorContext context, Operator.TopK topK) {
        super(context, context.getInputShape(0), Ints.toArray(topK.partitionColumns()));
        this.topK = topK;
        List<RowOrdering.Key> keys =
                topK.ordering().stream().map(RowOrdering.Key::of).toList();
        ordering = new RowOrdering(keys, context.getNode().valueTypes(), pool);
        sortColumns = ordering.getSortColumns();
        isUnlimited = topK.limit() >= Long.MAX_VALUE - topK.offset();
    }

    @Override
    long estimateSummaryBytes(long rowCount) {
        long skippedCount = Math.min(rowCount, topK.offset());
        long includedCount = isUnlimited ? 0 : Math.min(rowCount, topK.offset() + topK.limit());
        return super.estimateSummaryBytes(skippedCount + includedCount + TopRows.INITIAL_RESERVE);
    }

    @Override
    long estimateExtraBytes(Partition partition, Prefixes prefixes) {
        return (prefixes.skipped() == null ? 0 : prefixes.skipped().estimateReserveGrowthBytes())
                + (prefixes.included() == null ? 0 : prefixes.included().estimateReserveGrowthBytes());
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch orderable = topK.keepErrors()
                ? Batches.removeErrorRows(rows, sortColumns, scratch, (error, row) -> emitInputRow(rows, row))
                : context.removeErrorRows(rows, sortColumns);
        if (candidates != null) {
            candidates.addRows(orderable);
        } else if (topK.limit() > 0) {
            addInput(orderable);
        }
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        if (candidates == null && topK.limit() > 0 && !updates.containsError(sortColumns)) {
            addInput(updates);
        } else {
            super.acceptUpdates(inputIndex, updates);
        }
    }

    /** With an offset, either prefix may hold more rows than the other, because their reserves differ. */
    @Override
    WordRange getRelevantRange(Prefixes prefixes) {
        return prefixes.skipped() == null && prefixes.included() != null
                ? prefixes.included().getHeldRange()
                : WordRange.ALL;
    }

    @Override
    public void assumeInsertOnlyInput() {
        if (topK.partitionColumns().isEmpty()
                && topK.limit() > 0
                && topK.limit() <= MAX_CANDIDATE_ROWS - topK.offset()) {
            candidates = new TopRows(ordering, topK.offset() + topK.limit());
        }
    }

    @Override
    protected void flush() {
        if (candidates != null) {
            Batch rows = new Batch(context.getNode().valueTypes().size());
            candidates.forEachSelectedRow(rows::appendRow);
            scratch.forEachChunk(rows, this::addInput);
        }
        super.flush();
    }

    private void emitInputRow(Batch rows, int row) {
        Batch single = new Batch(rows.getColumnCount(), 1);
        single.appendRow(rows, row, rows.getWeight(row));
        emit(single);
    }

    @Override
    Prefixes createSummary(Partition partition) {
        return new Prefixes(
                topK.offset() == 0 ? null : new TopRows(ordering, topK.offset(), partition),
                isUnlimited ? null : new TopRows(ordering, topK.offset() + topK.limit(), partition));
    }

    @Override
    void updateSummary(Partition partition, Prefixes prefixes) {
        if (prefixes.included() == null) {
            partition.forEachChange(this::addOutput);
        } else {
            prefixes.included().applyChanges(partition, scratch.getHeap(), this::addOutput);
        }
        if (prefixes.skipped() != null) {
            prefixes.skipped().applyChanges(partition, scratch.getHeap(), (words, weight) -> addOutput(words, -weight));
        }
    }
}
