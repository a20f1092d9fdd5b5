package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The error collections of a shard's operators. A collection is the sum of the weights of the offending rows for each
 * error code, so retracting a row retracts its error. A row of the table is (owner, view id, error code id, count).
 */
public final class ErrorCounts {
    /** The view id of an error that belongs to every view that depends on the operator. */
    public static final int ALL_VIEWS = -1;

    /** The view id of the entry with which release 0.1.0 marked an operator as failed. */
    private static final int FAILED = -2;

    private static final int KEY_WIDTH = 3;

    private final RowTable table;

    /** The count of one error code in one operator, which {@code owner} identifies. */
    public record Entry(long owner, int viewId, ErrorCode code, long count) {}

    public ErrorCounts(StateStore store) {
        table = store.openTable("errors", TableLayout.of(KEY_WIDTH, 1).withPartitioning(Partitioning.LOCAL));
    }

    public void add(long owner, int viewId, ErrorCode code, long count) {
        int row = table.findOrInsert(new long[] {owner, viewId, code.getId()});
        long sum = table.get(row, KEY_WIDTH) + count;
        if (sum == 0) {
            table.remove(row);
        } else {
            table.set(row, KEY_WIDTH, sum);
        }
    }

    public List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            ErrorCode code = ErrorCode.fromId((int) table.get(row, 2));
            entries.add(new Entry(table.get(row, 0), (int) table.get(row, 1), code, table.get(row, KEY_WIDTH)));
        }
        return entries;
    }

    public Set<Long> listFailedOwners() {
        if (table.getRowCount() == 0) {
            return Set.of();
        }
        return listEntries().stream()
                .filter(entry -> entry.viewId() == FAILED)
                .map(Entry::owner)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public void removeOwner(long owner) {
        for (Entry entry : listEntries()) {
            if (entry.owner() == owner) {
                add(owner, entry.viewId(), entry.code(), -entry.count());
            }
        }
    }
}
