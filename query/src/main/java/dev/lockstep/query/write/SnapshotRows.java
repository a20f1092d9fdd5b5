package dev.lockstep.query.write;

import dev.lockstep.change.RowRule;
import dev.lockstep.core.Batch;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.StoredRows;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.read.QueryMeter;
import dev.lockstep.query.read.ScanSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one table's committed rows from the workers. */
final class SnapshotRows implements StoredRows {
    private final Backend backend;
    private final Waiter waiter;
    private final TableDefinition table;
    private final boolean readsValues;
    private final Supplier<Snapshot> snapshots;
    private final WorkLimit workLimit;
    private final ValuePool pool = new ValuePool();

    /**
     * @param readsValues whether lookups need the columns outside the key
     * @param snapshots chooses the snapshot of each lookup or scan
     */
    SnapshotRows(
            Backend backend,
            Waiter waiter,
            TableDefinition table,
            boolean readsValues,
            Supplier<Snapshot> snapshots,
            WorkLimit workLimit) {
        this.backend = backend;
        this.waiter = waiter;
        this.table = table;
        this.readsValues = readsValues;
        this.snapshots = snapshots;
        this.workLimit = workLimit;
    }

    @Override
    public void lookUpRows(Batch keys, ValuePool keyPool, RowConsumer consumer) {
        BitSet columns = new BitSet();
        columns.set(0, readsValues ? table.columns().size() : 0);
        readRows(Expressions.TRUE, ReadRequest.encodeKeys(keys, keyPool), columns, consumer);
    }

    /**
     * Lets the workers filter by the predicates, unless one must be metered or reads what an earlier rule assigns.
     */
    @Override
    public void scanRows(List<RowRule> rules, int firstRuleIndex, RowConsumer consumer) {
        BitSet columns = new BitSet();
        BitSet assignedColumns = new BitSet();
        List<Expression> predicates = new ArrayList<>();
        for (int index = 0; index < rules.size(); index++) {
            RowRule rule = rules.get(index);
            BitSet predicateColumns = Expressions.getReferencedColumns(rule.predicate());
            columns.or(predicateColumns);
            if (index >= firstRuleIndex) {
                boolean isLocal = predicateColumns.intersects(assignedColumns)
                        || !ExpressionCosts.hasBoundedCost(rule.predicate());
                predicates.add(isLocal ? Expressions.TRUE : rule.predicate());
            }
            for (RowRule.Assignment assignment : rule.assignments()) {
                columns.or(Expressions.getReferencedColumns(assignment.value()));
                assignedColumns.set(assignment.columnIndex());
            }
        }
        readRows(Expressions.or(predicates), null, columns, consumer);
    }

    @Override
    public long estimateScanSize() {
        return 0;
    }

    /** Passes on rows that have their key and {@code columns}, and NULL elsewhere. */
    private void readRows(Expression filter, byte @Nullable [] keys, BitSet columns, RowConsumer consumer) {
        Snapshot snapshot = snapshots.get();
        if (!snapshot.catalog().hasTable(table)) {
            // An unassigned id is that of a table which this transaction creates, and which has no committed rows.
            if (table.id() < snapshot.catalog().getNextId()) {
                throw WriteFailure.forCatalogConflict(table.name()).toException();
            }
            return;
        }
        table.primaryKey().forEach(columns::set);
        List<Integer> columnList = columns.stream().boxed().toList();
        ReadRequest request =
                new ReadRequest(table.id(), snapshot.timestamp(), filter, columnList, ReadRequest.START, keys, true);
        try (QueryMeter meter = new QueryMeter(waiter)) {
            passRows(
                    new ScanSource(sent -> backend.openScan(snapshot, sent), request, waiter, meter, pool),
                    columnList,
                    consumer);
        }
    }

    private void passRows(ScanSource scan, List<Integer> columnList, RowConsumer consumer) {
        for (Batch rows; (rows = scan.fetchBatch()) != null; pool.sweep()) {
            workLimit.allowRows(rows.getRowCount(), rows.getSizeBytes(pool));
            long[] nulls = new long[rows.getRowCount()];
            Arrays.fill(nulls, Words.NULL);
            long[][] tableColumns = new long[table.columns().size()][];
            Arrays.fill(tableColumns, nulls);
            for (int index = 0; index < columnList.size(); index++) {
                tableColumns[columnList.get(index)] = rows.getColumn(index);
            }
            if (!consumer.acceptRows(new Batch(tableColumns, rows.getWeights(), rows.getRowCount()), pool)) {
                return;
            }
        }
    }
}
