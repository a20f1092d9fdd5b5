package dev.lockstep.query.write;

import com.google.common.collect.Lists;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.write.StoredRows;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one table's committed rows from the workers. */
final class SnapshotRows implements StoredRows {
    private final Backend backend;
    private final Waiter waiter;
    private final TableDefinition table;
    private final boolean readsValues;
    private final WriteContext context;
    private final Supplier<Snapshot> snapshots;
    private final WorkLimit workLimit;
    private final @Nullable RowChecks rowChecks;
    private final ValuePool pool = new ValuePool();

    /**
     * @param readsValues whether the statements need the columns outside the key
     * @param snapshots chooses the snapshot of each lookup or scan
     * @param rowChecks unless null, is told if the rows differ at the snapshot of the transaction's queries
     */
    SnapshotRows(
            Backend backend,
            Waiter waiter,
            TableDefinition table,
            boolean readsValues,
            WriteContext context,
            Supplier<Snapshot> snapshots,
            WorkLimit workLimit,
            @Nullable RowChecks rowChecks) {
        this.context = context;
        this.rowChecks = rowChecks;
        this.backend = backend;
        this.waiter = waiter;
        this.table = table;
        this.readsValues = readsValues;
        this.snapshots = snapshots;
        this.workLimit = workLimit;
    }

    @Override
    public void lookUpRows(Batch keys, ValuePool keyPool, RowConsumer consumer) {
        readRows(
                Expressions.TRUE,
                ReadRequest.encodeKeys(keys, false, keyPool),
                new KeyFilter(table, keys, keyPool),
                List.of(Expressions.TRUE),
                consumer);
    }

    @Override
    public void lookUpTrimmedKeys(Batch keys, ValuePool keyPool, RowConsumer consumer) {
        readRows(
                Expressions.TRUE,
                ReadRequest.encodeKeys(keys, true, keyPool),
                null,
                List.of(Expressions.TRUE),
                consumer);
    }

    /**
     * Lets the workers filter by the predicates, unless one must be metered or reads what an earlier rule assigns.
     */
    @Override
    public void scanRows(List<RowRule> rules, int firstRuleIndex, boolean isMetered, RowConsumer consumer) {
        BitSet assignedColumns = new BitSet();
        List<Expression> predicates = new ArrayList<>();
        for (int index = 0; index < rules.size(); index++) {
            RowRule rule = rules.get(index);
            BitSet predicateColumns = Expressions.getReferencedColumns(rule.predicate());
            if (index >= firstRuleIndex) {
                boolean isLocal = predicateColumns.intersects(assignedColumns)
                        || !ExpressionCosts.hasBoundedScanCost(rule.predicate());
                predicates.add(isLocal ? Expressions.TRUE : rule.predicate());
            }
            for (RowRule.Assignment assignment : rule.assignments()) {
                assignedColumns.set(assignment.columnIndex());
            }
        }
        readRows(Expressions.or(predicates), null, null, Lists.transform(rules, RowRule::predicate), consumer);
    }

    @Override
    public List<Expression> listInitialValues() {
        CatalogTable current = context.getTable(table, backend.getCachedCatalog());
        return current.evolution().initialValues().stream()
                .limit(Math.max(0, table.columns().size() - current.getOriginalColumnCount()))
                .toList();
    }

    @Override
    public long estimateScanSize() {
        return 0;
    }

    /** Passes on both versions of at least the rows that differ between {@code earlierTimestamp} and {@code snapshot}; see {@link ReadRequest#changedAfter}. */
    void readChangedRows(long earlierTimestamp, Snapshot snapshot, RowConsumer consumer) {
        readRowsAt(snapshot, Expressions.TRUE, null, earlierTimestamp, consumer);
    }

    /** Passes on rows that have their key, and NULL elsewhere unless {@link #readsValues}. Only those that one of the {@code predicates} selects may be changed. */
    private void readRows(
            Expression filter,
            byte @Nullable [] keys,
            @Nullable KeyFilter keyFilter,
            List<Expression> predicates,
            RowConsumer consumer) {
        if (context.isUncommitted(table.id())) {
            return;
        }
        Snapshot snapshot = snapshots.get();

        Snapshot readSnapshot = context.findComparedSnapshot(table.id());
        if (rowChecks == null
                || rowChecks.hasRowNewerThanQueries()
                || readSnapshot == null
                || readSnapshot.timestamp() >= snapshot.timestamp()) {
            readRowsAt(snapshot, filter, keys, consumer);
            return;
        }
        List<Evaluator> selectors = predicates.stream()
                .map(predicate -> Evaluator.create(predicate, pool))
                .toList();
        RowSetDigest digest = new RowSetDigest(selectors);
        readRowsAt(
                snapshot,
                filter,
                keys,
                (rows, rowPool) -> digest.acceptRows(rows, rowPool) && consumer.acceptRows(rows, rowPool));
        if (!hasDigestAt(readSnapshot, filter, keys, keyFilter, digest)) {
            rowChecks.markRowNewerThanQueries();
        }
    }

    /** Returns false also if the table did not exist at {@code snapshot}, or cannot be read there. That fails only a later query. */
    private boolean hasDigestAt(
            Snapshot snapshot,
            Expression filter,
            byte @Nullable [] keys,
            @Nullable KeyFilter keyFilter,
            RowSetDigest expected) {
        RowSetDigest digest = new RowSetDigest(expected.selectors);
        try {
            if (keyFilter != null && snapshot.stored() != null) {
                readRowsAt(snapshot, keyFilter.createFilter(), null, keyFilter.selectRows(digest));
            } else {
                readRowsAt(snapshot, filter, keys, digest);
            }
        } catch (LockstepException _) {
            waiter.checkCanceled();
            return false;
        }
        return digest.sum == expected.sum;
    }

    private void readRowsAt(Snapshot snapshot, Expression filter, byte @Nullable [] keys, RowConsumer consumer) {
        readRowsAt(snapshot, filter, keys, 0, consumer);
    }

    private void readRowsAt(
            Snapshot snapshot, Expression filter, byte @Nullable [] keys, long changedAfter, RowConsumer consumer) {
        CatalogTable current = context.getTable(table, (changedAfter != 0 ? snapshot : snapshots.get()).catalog());
        int storedCount = Math.min(
                table.columns().size(),
                snapshot.catalog().getTable(table.id()).columns().size());
        List<Expression> values = current.listColumnValues(storedCount);
        List<Integer> columnList = IntStream.range(0, storedCount)
                .filter(column -> readsValues || table.primaryKey().contains(column))
                .boxed()
                .toList();
        ReadRequest request = new ReadRequest(
                table.id(),
                snapshot.timestamp(),
                Expressions.transform(
                        filter,
                        node -> node instanceof Expression.ColumnReference column && column.index() >= storedCount
                                ? values.get(column.index())
                                : node),
                columnList,
                ReadRequest.START,
                keys,
                true,
                changedAfter);
        try (QueryMeter meter = new QueryMeter(waiter)) {
            passRows(
                    new ScanSource(sent -> backend.openScan(snapshot, sent), request, waiter, meter, pool),
                    columnList,
                    values.subList(storedCount, table.columns().size()),
                    consumer);
        }
    }

    /** {@code addedValues} are the constants of the last columns, which the snapshot lacks. */
    private void passRows(
            ScanSource scan, List<Integer> columnList, List<Expression> addedValues, RowConsumer consumer) {
        for (Batch rows; (rows = scan.fetchBatch()) != null; pool.sweep()) {
            workLimit.allowRows(rows.getRowCount(), rows.getSizeBytes(pool));
            long[] nulls = new long[rows.getRowCount()];
            Arrays.fill(nulls, Words.NULL);
            long[][] tableColumns = new long[table.columns().size()][];
            Arrays.fill(tableColumns, nulls);
            for (int index = 0; index < columnList.size(); index++) {
                tableColumns[columnList.get(index)] = rows.getColumn(index);
            }
            for (int index = 0; index < addedValues.size(); index++) {
                long[] words = new long[rows.getRowCount()];
                Arrays.fill(words, Evaluator.evaluateConstant(addedValues.get(index), pool));
                tableColumns[tableColumns.length - addedValues.size() + index] = words;
            }
            if (!consumer.acceptRows(new Batch(tableColumns, rows.getWeights(), rows.getRowCount()), pool)) {
                return;
            }
        }
    }

    /** A hash, independent of their order, of the rows for which one of the {@code selectors} is true or fails. */
    private static final class RowSetDigest implements RowConsumer {
        final List<Evaluator> selectors;
        long sum;

        RowSetDigest(List<Evaluator> selectors) {
            this.selectors = selectors;
        }

        @Override
        public boolean acceptRows(Batch rows, ValuePool pool) {
            long[] words = new long[rows.getColumnCount()];
            for (int row = 0; row < rows.getRowCount(); row++) {
                long hash = Hashing.SEED;
                for (int column = 0; column < words.length; column++) {
                    words[column] = rows.getWord(column, row);
                    hash = Hashing.combine(hash, pool.hash(words[column]));
                }
                sum += isSelected(words) ? hash * rows.getWeight(row) : 0;
            }
            return true;
        }

        private boolean isSelected(long[] words) {
            return selectors.stream()
                    .mapToLong(selector -> selector.evaluate(words))
                    .anyMatch(condition -> condition == Words.TRUE || Words.isError(condition));
        }
    }
}
