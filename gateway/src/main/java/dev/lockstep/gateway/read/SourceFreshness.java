package dev.lockstep.gateway.read;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sql.binder.Binder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Extends a read's freshness bound to the sources that it depends on. Each source saves, with its data, a timestamp
 * before which it has applied all that its upstream had committed. Confined to the event loop.
 */
public final class SourceFreshness {
    /** The name of that timestamp in {@link ConnectorTable#POSITIONS}. */
    public static final String POSITION_NAME = "current_as_of";

    private static final int VALUE_COLUMN = 2;

    /** A source's position at readTimestamp. It is a lower bound for every later read. */
    private record Lookup(long readTimestamp, CompletableFuture<Long> position) {}

    private final ScanRouter router;
    private final ListMultimap<Integer, CatalogConnector> sourcesByRelationId = ArrayListMultimap.create();
    private final Map<Integer, Lookup> lookupsBySourceId = new HashMap<>();
    private long catalogVersion;

    SourceFreshness(ScanRouter router) {
        this.router = router;
    }

    /** Fails with STALENESS_EXCEEDED if a source of the relation is behind {@link Snapshot#minSourceTimestamp}. */
    CompletableFuture<Void> checkSources(Snapshot snapshot, int relationId) {
        if (snapshot.minSourceTimestamp() == 0
                || snapshot.catalog().getConnectors().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        indexSources(snapshot.catalog());
        return CompletableFuture.allOf(sourcesByRelationId.get(relationId).stream()
                .map(source ->
                        getPosition(snapshot, source).thenAccept(position -> checkPosition(snapshot, source, position)))
                .toArray(CompletableFuture[]::new));
    }

    private static void checkPosition(Snapshot snapshot, CatalogConnector source, long position) {
        if (position < snapshot.minSourceTimestamp()) {
            throw LockstepException.format(
                    ErrorCode.STALENESS_EXCEEDED,
                    "source \"%s\" may be more than max_staleness behind its upstream: at timestamp=%d it has %s=%d",
                    source.name(),
                    snapshot.timestamp(),
                    POSITION_NAME,
                    position);
        }
    }

    private void indexSources(Catalog catalog) {
        if (catalog.getVersion() != catalogVersion) {
            catalogVersion = catalog.getVersion();
            sourcesByRelationId.clear();
            lookupsBySourceId.clear();
            for (CatalogConnector connector : catalog.getConnectors()) {
                if (connector.direction() == CatalogConnector.Direction.SOURCE) {
                    Dependencies.findDependents(catalog, connector.relationIds())
                            .forEach(id -> sourcesByRelationId.put(id, connector));
                }
            }
        }
    }

    private CompletableFuture<Long> getPosition(Snapshot snapshot, CatalogConnector source) {
        Lookup lookup = lookupsBySourceId.get(source.id());
        if (lookup == null || !isReusable(lookup, snapshot)) {
            CatalogTable table = snapshot.catalog().getTable(ConnectorTable.POSITIONS.getTableName());
            Expression filter =
                    Binder.bindRowFilter(table, "source_id = %d AND name = '%s'".formatted(source.id(), POSITION_NAME));
            ReadRequest request =
                    new ReadRequest(table.id(), snapshot.timestamp(), filter, List.of(VALUE_COLUMN), ReadRequest.START);
            lookup = new Lookup(snapshot.timestamp(), readValue(router.openScan(snapshot, request)));
            lookupsBySourceId.put(source.id(), lookup);
        }
        return lookup.position();
    }

    private static boolean isReusable(Lookup lookup, Snapshot snapshot) {
        return !lookup.position().isCompletedExceptionally()
                && (lookup.readTimestamp() == snapshot.timestamp()
                        || (lookup.readTimestamp() < snapshot.timestamp()
                                && lookup.position().getNow(0L) >= snapshot.minSourceTimestamp()));
    }

    private static CompletableFuture<Long> readValue(RowScan scan) {
        return scan.fetchPages().thenCompose(result -> {
            Batch rows = new Batch(1);
            result.pages().forEach(page -> page.appendTo(rows, new ValuePool()));
            return rows.isEmpty() && !result.isLast()
                    ? readValue(scan)
                    : CompletableFuture.completedFuture(rows.isEmpty() ? 0 : rows.getColumn(0)[0]);
        });
    }
}
