package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.QueryExecutor;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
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

/** Runs one ad hoc query: workers scan and filter at the snapshot, and this process evaluates the rest. */
public final class QueryRunner {
    private final Backend backend;
    private final Waiter waiter;
    private final Snapshot snapshot;
    private final ValuePool pool = new ValuePool();

    public QueryRunner(Backend backend, Waiter waiter, Snapshot snapshot) {
        this.backend = backend;
        this.waiter = waiter;
        this.snapshot = snapshot;
    }

    /** Returns false for a query such as {@code SELECT 1}, whose answer is the same at every timestamp. */
    public static boolean needsSnapshot(Select select) {
        return select.asOfTimestamp() != null
                || !LogicalPlans.getScannedRelationIds(select.plan()).isEmpty()
                || LogicalPlans.listNodes(select.plan()).stream()
                        .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                        .anyMatch(Expressions::containsNow);
    }

    public RowCursor run(Select select) {
        boolean isSorted = !select.ordering().isEmpty();
        ScanQuery query = ScanQuery.match(select.plan());
        if (query != null && isSorted && query.limit() != LogicalPlan.TopK.UNLIMITED) {
            query = null;
        }
        RowSource source = query != null ? streamRows(query, !isSorted) : RowSource.of(evaluatePlan(select.plan()));
        if (isSorted) {
            source = RowSource.of(RowSorter.sortRows(source, select.plan().getColumnCount(), select.ordering(), pool));
        }
        return new ResultCursor(source, select.columns().size(), query != null ? query.limit() : Long.MAX_VALUE, pool);
    }

    /** With {@code isSweeping}, each batch invalidates the handles of the last, so that memory stays bounded. */
    private RowSource streamRows(ScanQuery query, boolean isSweeping) {
        List<Integer> columns = query.getReferencedColumns();
        RowSource scan = openScan(query.relationId(), query.filter(), columns);
        List<Expression> projections = query.projections().stream()
                .map(projection -> Expressions.remapColumns(bindNow(projection), columns::indexOf))
                .toList();
        Kernel kernel = KernelCompiler.interpret(Expressions.TRUE, projections, pool);
        Batch output = new Batch(projections.size());
        return () -> {
            if (isSweeping) {
                pool.sweep();
            }
            Batch input = scan.fetchBatch();
            if (input == null) {
                return null;
            }
            output.clear();
            kernel.apply(input, output, new Batch(1));
            return output;
        };
    }

    private Batch evaluatePlan(LogicalPlan plan) {
        QueryPlan queryPlan = Optimizer.planQuery(snapshot.catalog(), plan, snapshot.timestamp());
        HeapGuard heapGuard = new HeapGuard();
        try (var executor = new QueryExecutor(queryPlan.plan(), snapshot.timestamp(), pool, ResourceLimits.DEFAULT)) {
            for (int index = 0; index < queryPlan.scans().size(); index++) {
                ScanRequest request = queryPlan.scans().get(index);
                RowSource scan = openScan(request.relationId(), request.filter(), request.columns());
                long rowCount = 0;
                for (Batch rows; rowCount < request.rowLimit() && (rows = scan.fetchBatch()) != null; ) {
                    rowCount += rows.getRowCount();
                    executor.addInput(index, rows);
                    heapGuard.checkHeap();
                }
            }
            return executor.finish();
        }
    }

    private RowSource openScan(int relationId, Expression filter, List<Integer> columns) {
        ReadRequest request =
                new ReadRequest(relationId, snapshot.timestamp(), bindNow(filter), columns, ReadRequest.START);
        return new ScanSource(backend.openScan(snapshot, request), columns.size(), waiter, pool);
    }

    private Expression bindNow(Expression expression) {
        return Expressions.bindNow(expression, snapshot.timestamp());
    }
}
