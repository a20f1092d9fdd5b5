package dev.lockstep.query.read;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.QueryExecutor;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.Reduction;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.QueryPlan;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.Backend;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.statement.Statement.Select;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one ad hoc query: workers scan and filter at the snapshot, and this process evaluates the rest. */
public final class QueryRunner {
    private static final Set<ErrorCode> RANGE_ERRORS =
            Set.of(ErrorCode.NUMERIC_OUT_OF_RANGE, ErrorCode.DATETIME_OUT_OF_RANGE);

    private final Backend backend;
    private final Waiter waiter;
    private final Snapshot snapshot;
    private final QueryMeter meter;
    private final ValuePool pool = new ValuePool();

    /** The value of {@code now()}. A time that the client chose may lie between two timestamps, and has the rows of the earlier one. */
    private long nowTimestamp;

    private boolean hasReadAllScans;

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
        if (!snapshot.isAsOf() && !snapshot.catalog().hasPlacements()) {
            return startQuery(query);
        }
        FreedViewInliner inliner = new FreedViewInliner(backend, waiter, snapshot);
        LogicalPlan plan = inliner.inlineViews(query.plan());
        for (Select check : inliner.listErrorChecks(query.plan())) {
            try (RowCursor rows = new QueryRunner(backend, waiter, snapshot).startQuery(check)) {
                while (rows.fetchBatch() != null) {
                    waiter.checkCanceled();
                }
            }
        }
        return startQuery(new Select(plan, query.columns(), query.ordering(), query.asOfTimestamp()));
    }

    private RowCursor startQuery(Select select) {
        nowTimestamp = snapshot.isAsOf() && snapshot.stored() == null && containsNow(select)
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
        RowSource scan = openScan(query.relationId(), query.filter(), columns, null);
        List<Expression> projections = query.projections().stream()
                .map(projection -> Expressions.remapColumns(bindNow(projection), columns::indexOf))
                .toList();
        long projectionBytes = projections.stream()
                .mapToLong(ExpressionCosts::estimateSizeBytes)
                .sum();
        meter.addHeapGauge(() -> projectionBytes);
        return new ProjectingSource(scan, projections, pool, isSweeping);
    }

    /** A filter below a join fails only at an overflowed cell or an extreme value. The query is then repeated, since the join may drop that row. */
    private Batch evaluatePlan(LogicalPlan query) {
        LogicalPlan plan = Optimizer.bindNow(query, nowTimestamp);
        QueryPlan queryPlan = Optimizer.planQuery(snapshot.catalog(), plan, nowTimestamp);
        ScanReductions reductions = new ScanReductions(plan);
        try {
            return runPlan(queryPlan, reductions);
        } catch (LockstepException failure) {
            if (hasReadAllScans || !RANGE_ERRORS.contains(failure.getCode())) {
                throw failure;
            }
            QueryPlan deferring = Optimizer.planQueryWithDeferredErrors(snapshot.catalog(), plan, nowTimestamp);
            if (deferring.scans().equals(queryPlan.scans())) {
                throw failure;
            }
            pool.sweep();
            return runPlan(deferring, reductions);
        }
    }

    /** If a join exceeds the memory, a pass that stores no rows finds the keys of both its sides, so that it then stores only those with a match. */
    private Batch runPlan(QueryPlan queryPlan, ScanReductions reductions) {
        ScanScheduler scheduler = new ScanScheduler(
                snapshot.catalog(),
                queryPlan,
                reductions,
                scan -> openScan(
                        scan.relationId(),
                        reductions.getCheckedFilter(scan),
                        scan.columns(),
                        reductions.findReduction(scan)),
                this::fetchRelationSizes,
                pool);
        meter.addHeapGauge(scheduler::getSizeBytes);
        try {
            return executePlan(queryPlan, scheduler);
        } catch (AbortedException failure) {
            if (!scheduler.hasLinks() || !meter.hasExceededMemory()) {
                throw failure;
            }
        }
        pool.sweep();
        scheduler.runScans((_, _) -> pool.sweep(), true);
        return executePlan(queryPlan, scheduler);
    }

    private Batch executePlan(QueryPlan plan, ScanScheduler scheduler) {
        try (var executor = new QueryExecutor(plan.plan(), nowTimestamp, pool)) {
            meter.setExecutor(executor);
            scheduler.runScans((rows, index) -> executor.addInput(index, rows), false);
            hasReadAllScans = true;
            return executor.finish();
        } finally {
            meter.setExecutor(null);
        }
    }

    private Map<Integer, Long> fetchRelationSizes() {
        return waiter.await(backend.fetchStatistics()).stream()
                .flatMap(shard -> shard.relationSizeBytes().entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
    }

    private ScanSource openScan(
            int relationId, Expression filter, List<Integer> columns, @Nullable Reduction reduction) {
        // An unfolded constant would count as fallible, and so widen the lookups of an index.
        Expression bound = Expressions.containsNow(filter) ? ConstantFolder.fold(bindNow(filter)) : filter;
        ReadRequest request = new ReadRequest(relationId, snapshot.timestamp(), bound, columns, ReadRequest.START)
                .withReduction(reduction);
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
