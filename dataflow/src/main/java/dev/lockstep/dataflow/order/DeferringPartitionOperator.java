package dev.lockstep.dataflow.order;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.runtime.DeferringOperator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PartitionOperator} that can defer its output. Invariant: of a partition that the table of deferred partitions lists
 * with a limit, the consumers have exactly the output of that many leading rows.
 *
 * @param <S> the summary of one partition
 */
abstract class DeferringPartitionOperator<S> extends PartitionOperator<S> implements DeferringOperator {
    static final int UNLIMITED = Integer.MAX_VALUE;

    private static final String ROLE = "deferred";
    private static final int MIN_DEFERRED_ROWS = 16;
    private static final int RANGE_PARTITION_COUNT = 64;

    private final TableLayout layout;
    private @Nullable RowTable limits;
    private boolean isDeferring;
    private long remainingRowCount;

    DeferringPartitionOperator(OperatorContext context, StreamShape shape, int[] partitionColumns) {
        super(context, shape, partitionColumns);
        layout = shape.createLayout(partitionColumns, 1);
        if (context.getShard().store().findTable(context.getStateName() + "/" + ROLE) != null) {
            limits = context.openTable(ROLE, layout);
        }
    }

    /** Returns the limit of a partition that is deferred from now on, before its changes are stored. */
    abstract int beginDeferral(Partition partition, S summary);

    /** Returns the limit at which a partition's output is complete. */
    abstract int countRows(Partition partition, S summary);

    /** Outputs what raising the limit from {@code from} to {@code to} adds. */
    abstract void addDeferredOutput(Partition partition, S summary, int from, int to);

    @Override
    public final void planOutput(long rowCount) {
        if (limits == null) {
            limits = context.openTable(ROLE, layout);
        }
        isDeferring = true;
        remainingRowCount = rowCount;
    }

    @Override
    public final boolean hasDeferredOutput() {
        return limits != null && limits.getRowCount() > 0;
    }

    /** Returns the number of leading rows whose output the consumers have, or {@link #UNLIMITED}. */
    final int getLimit(Partition partition) {
        if (limits == null || limits.getRowCount() == 0) {
            return UNLIMITED;
        }
        int row = limits.find(partition.getKey().words());
        return row == RowTable.ABSENT ? UNLIMITED : (int) limits.get(row, layout.keyWidth());
    }

    @Override
    void prepareSummary(Partition partition, S summary) {
        if (isDeferring && partition.getSize() >= MIN_DEFERRED_ROWS && getLimit(partition) == UNLIMITED) {
            RowTable table = requireNonNull(limits);
            int limit = beginDeferral(partition, summary);
            table.set(table.findOrInsert(partition.getKey().words()), layout.keyWidth(), limit);
        }
    }

    @Override
    protected final void flush() {
        super.flush();
        if (isDeferring && hasDeferredOutput()) {
            collectOutput(() -> raiseLimits(requireNonNull(limits)));
        }
        isDeferring = false;
    }

    /** Visits the partitions in an order that depends only on their keys, so that replicas raise the same limits. */
    private void raiseLimits(RowTable table) {
        IntArrayList rows = new IntArrayList();
        for (long from = 0, to; from < RowTable.POSITION_LIMIT && remainingRowCount > 0; from = to) {
            to = table.getRangeEnd(from, RANGE_PARTITION_COUNT);
            rows.clear();
            table.scanRange(from, to, rows);
            rows.sort((int first, int second) -> Long.compare(hashKey(table, first), hashKey(table, second)));
            for (int index = 0; index < rows.size() && remainingRowCount > 0; index++) {
                raiseLimit(table, rows.getInt(index));
            }
        }
    }

    private void raiseLimit(RowTable table, int row) {
        int from = (int) table.get(row, layout.keyWidth());
        visitPartition(readKey(table, row), (partition, summary) -> {
            int rowCount = countRows(partition, summary);
            int to = from + (int) Math.min(rowCount - from, remainingRowCount);
            remainingRowCount -= Math.max(1, to - from);
            addDeferredOutput(partition, summary, from, to);
            if (to == rowCount) {
                table.remove(row);
            } else {
                table.set(row, layout.keyWidth(), to);
            }
        });
    }

    private long hashKey(RowTable table, int row) {
        return Arrays.stream(readKey(table, row).words()).map(pool::hash).reduce(Hashing.SEED, Hashing::combine);
    }
}
