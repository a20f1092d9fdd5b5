package dev.lockstep.connectors.source;

import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.Batch;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sql.binder.Binder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A strict read of a source's own table, which also works while the table is unavailable. */
public final class TableScan {
    private final RowScan scan;
    private final Batch rows;
    private final ValuePool pool = new ValuePool();
    private boolean isFinished;

    /** Starts a scan of some columns of the rows that satisfy a SQL predicate. */
    public TableScan(GatewayAccess cluster, TableDefinition table, String predicate, List<Integer> columns) {
        this(cluster, table, Binder.bindRowFilter(CatalogTable.of(table), predicate), columns, null);
    }

    /** Starts a lookup of normalized primary keys, which returns those that exist. */
    public TableScan(GatewayAccess cluster, TableDefinition table, Batch keys, ValuePool keyPool) {
        this(cluster, table, Expressions.TRUE, table.primaryKey(), ReadRequest.encodeKeys(keys, false, keyPool));
    }

    private TableScan(
            GatewayAccess cluster,
            TableDefinition table,
            Expression filter,
            List<Integer> columns,
            byte @Nullable [] keys) {
        Snapshot snapshot = GatewayAccess.awaitResult(cluster.gateway().acquireSnapshot(ReadOptions.STRICT));
        scan = cluster.gateway()
                .openUncheckedScan(
                        snapshot,
                        new ReadRequest(
                                table.id(), snapshot.timestamp(), filter, columns, ReadRequest.START, keys, false));
        rows = new Batch(columns.size());
    }

    /** Returns the pool of the last batch. */
    public ValuePool getPool() {
        return pool;
    }

    /** Returns the next rows, or null at the end. It invalidates the previous batch. */
    public @Nullable Batch fetchBatch() {
        rows.clear();
        pool.sweep();
        while (rows.isEmpty() && !isFinished) {
            RowScan.Result result = GatewayAccess.awaitResult(scan.fetchPages());
            isFinished = result.isLast();
            result.pages().forEach(page -> page.appendTo(rows, pool));
        }
        return rows.isEmpty() ? null : rows;
    }
}
