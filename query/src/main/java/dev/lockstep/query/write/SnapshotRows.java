package dev.lockstep.query.write;

import dev.lockstep.change.RowRule;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.StoredRows;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Backend;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.StagingTable;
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
    private final CatalogTable table;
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
            CatalogTable table,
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
        try {
            readRowsAt(snapshots.get(), filter, keys, columns, consumer);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.UNDEFINED_COLUMN) {
                throw failure;
            }
            // The cached catalog has a column that was added after the newest timestamp that this gateway knows.
            readRowsAt(waiter.await(backend.acquireSnapshot(ReadOptions.STRICT)), filter, keys, columns, consumer);
        }
    }

    private void readRowsAt(
            Snapshot snapshot, Expression filter, byte @Nullable [] keys, BitSet columns, RowConsumer consumer) {
        if (!(snapshot.catalog().findRelation(table.id()) instanceof CatalogTable committed
                && isSameTable(committed))) {
            // An unassigned id is that of a table which this transaction creates, and which has no committed rows.
            if (table.id() < snapshot.catalog().getNextId()) {
                throw WriteFailure.forCatalogConflict(table.name()).toException();
            }
            return;
        }
        table.definition().primaryKey().forEach(columns::set);
        List<Integer> columnList =
                columns.get(0, committed.columns().size()).stream().boxed().toList();
        Expression committedFilter = Expressions.transform(
                filter,
                node -> node instanceof ColumnReference column
                                && column.index() >= committed.columns().size()
                        ? table.getInitialValue(column.index())
                        : node);
        ReadRequest request = new ReadRequest(
                table.id(), snapshot.timestamp(), committedFilter, columnList, ReadRequest.START, keys, true);
        try (QueryMeter meter = new QueryMeter(waiter)) {
            passRows(
                    new ScanSource(sent -> backend.openScan(snapshot, sent), request, waiter, meter, pool),
                    columnList,
                    committed.columns().size(),
                    consumer);
        }
    }

    /** Returns whether {@code committed} is this table, rather than one that a concurrent transaction has created under its id. */
    private boolean isSameTable(CatalogTable committed) {
        TableDefinition original = table.getOriginalDefinition();
        return committed
                .getOriginalDefinition()
                .equals(StagingTable.isStaging(committed) ? original.withName(committed.name()) : original);
    }

    /** The columns from {@code committedColumnCount} on are those that this transaction adds. */
    private void passRows(ScanSource scan, List<Integer> columnList, int committedColumnCount, RowConsumer consumer) {
        for (Batch rows; (rows = scan.fetchBatch()) != null; pool.sweep()) {
            workLimit.allowRows(rows.getRowCount(), rows.getSizeBytes(pool));
            long[] nulls = new long[rows.getRowCount()];
            Arrays.fill(nulls, Words.NULL);
            long[][] tableColumns = new long[table.columns().size()][];
            Arrays.fill(tableColumns, nulls);
            for (int index = 0; index < columnList.size(); index++) {
                tableColumns[columnList.get(index)] = rows.getColumn(index);
            }
            for (int column = committedColumnCount; column < tableColumns.length; column++) {
                tableColumns[column] = new long[rows.getRowCount()];
                Arrays.fill(tableColumns[column], Evaluator.evaluateConstant(table.getInitialValue(column), pool));
            }
            if (!consumer.acceptRows(new Batch(tableColumns, rows.getWeights(), rows.getRowCount()), pool)) {
                return;
            }
        }
    }
}
