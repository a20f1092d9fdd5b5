package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.QueryExecutor;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.QueryPlan;
import dev.lockstep.optimizer.ScanRequest;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.Backend;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.statement.Statement.Select;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one ad hoc query: workers scan and filter at the snapshot, and this process evaluates the rest. */
public final class QueryRunner {
    private final Backend backend;
    private final Waiter waiter;
    private final Snapshot snapshot;
    private final QueryMeter meter;
    private final ValuePool pool = new ValuePool();

    /** The value of {@code now()}. A time that the client chose may lie between two timestamps, and has the rows of the earlier one. */
    private long nowTimestamp;

    public QueryRunner(Backend backend, Waiter waiter, Snapshot snapshot) {
        this.backend = backend;
        this.waiter = waiter;
        this.snapshot = snapshot;
        this.meter = new QueryMeter(waiter);
    }

    /** Returns false for a query such as {@code SELECT 1}, whose answer is the same at every timestamp. */
    public static boolean needsSnapshot(Select select) {
        return select.asOfTimestamp() != null
                || !LogicalPlans.getScannedRelationIds(select.plan()).isEmpty()
                || containsNow(select);
    }

    private static boolean containsNow(Select select) {
        return LogicalPlans.listNodes(select.plan()).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .anyMatch(Expressions::containsNow);
    }

    /** Starts the query. Its memory stays reserved until the cursor is exhausted or closed. */
    public RowCursor run(Select query) {
        Select select = snapshot.isAsOf() || snapshot.catalog().hasPlacements()
                ? new Select(
                        new FreedViewInliner(backend, waiter, snapshot).inlineViews(query.plan()),
                        query.columns(),
                        query.ordering(),
                        query.asOfTimestamp())
                : query;
        nowTimestamp = snapshot.isAsOf() && containsNow(select)
                ? waiter.await(backend.findReadTimestamp(snapshot.timestamp()))
                : snapshot.timestamp();
        meter.addHeapGauge(pool::getSizeBytes);
        ExpandingCursor cursor = meter.runComputation(() -> openCursor(select));
        meter.addHeapGauge(cursor::getSizeBytes);
        return new MeteredCursor(cursor, meter);
    }

    private ExpandingCursor openCursor(Select select) {
        boolean isSorted = !select.ordering().isEmpty();
        ScanQuery query = ScanQuery.match(select.plan());
        if (query != null && isSorted && query.limit() != LogicalPlan.TopK.UNLIMITED) {
            query = null;
        }
        int columnCount = select.columns().size();
        long limit = query != null ? query.limit() : Long.MAX_VALUE;
        RowSource rows = query != null && !isSorted ? streamRows(query, true) : materializeRows(select, query);
        return new ExpandingCursor(rows, columnCount, limit, pool);
    }

    private RowSource materializeRows(Select select, @Nullable ScanQuery query) {
        RowSource source = query != null ? streamRows(query, false) : RowSource.of(evaluatePlan(select.plan()));
        Batch rows = select.ordering().isEmpty()
                ? Objects.requireNonNull(source.fetchBatch())
                : RowSorter.sortRows(source, select.plan().getColumnCount(), select.ordering(), pool, meter);
        meter.addHeapGauge(rows::getCapacityBytes);
        return RowSource.of(rows);
    }

    private RowSource streamRows(ScanQuery query, boolean isSweeping) {
        List<Integer> columns = query.getReferencedColumns();
        RowSource scan = openScan(query.relationId(), query.filter(), columns);
        List<Expression> projections = query.projections().stream()
                .map(projection -> Expressions.remapColumns(bindNow(projection), columns::indexOf))
                .toList();
        long projectionBytes = projections.stream()
                .mapToLong(ExpressionCosts::estimateSizeBytes)
                .sum();
        meter.addHeapGauge(() -> projectionBytes);
        return new ProjectingSource(scan, projections, pool, isSweeping);
    }

    private Batch evaluatePlan(LogicalPlan plan) {
        QueryPlan queryPlan = Optimizer.planQuery(snapshot.catalog(), plan, nowTimestamp);
        try (var executor = new QueryExecutor(queryPlan.plan(), nowTimestamp, pool)) {
            meter.setExecutor(executor);
            for (int index = 0; index < queryPlan.scans().size(); index++) {
                ScanRequest request = queryPlan.scans().get(index);
                RowSource scan = openScan(request.relationId(), request.filter(), request.columns());
                long rowCount = 0;
                for (Batch rows; rowCount < request.rowLimit() && (rows = scan.fetchBatch()) != null; ) {
                    rowCount += rows.getRowCount();
                    executor.addInput(index, rows);
                }
            }
            return executor.finish();
        } finally {
            meter.setExecutor(null);
        }
    }

    private RowSource openScan(int relationId, Expression filter, List<Integer> columns) {
        ReadRequest request =
                new ReadRequest(relationId, snapshot.timestamp(), bindNow(filter), columns, ReadRequest.START);
        return new ScanSource(
                sent -> UserScans.openScan(backend, waiter.getUserName(), snapshot, sent),
                request,
                waiter,
                meter,
                pool);
    }

    private Expression bindNow(Expression expression) {
        return Expressions.bindNow(expression, nowTimestamp);
    }
}
