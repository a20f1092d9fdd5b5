package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A scan on the workers. The first fetch also checks that the relation is active, not in error and fresh enough. */
public final class ClusterScan implements RowScan {
    private final Environment environment;
    private final ScanRouter router;
    private final ViewStates viewStates;
    private final Snapshot snapshot;
    private final ReadRequest request;
    private @Nullable RowScan scan;

    public ClusterScan(
            Environment environment, ScanRouter router, ViewStates viewStates, Snapshot snapshot, ReadRequest request) {
        this.environment = environment;
        this.router = router;
        this.viewStates = viewStates;
        this.snapshot = snapshot;
        this.request = request;
    }

    @Override
    public CompletableFuture<Result> fetchPages() {
        return EventLoopCalls.callOnEventLoop(environment, () -> {
            CompletableFuture<Result> result = scan == null ? startScan() : scan.fetchPages();

            return result.exceptionallyCompose(failure -> explainFailure(LockstepException.from(failure)));
        });
    }

    /** Workers suspend a slow view as soon as they hear of its drop. */
    private CompletableFuture<Result> explainFailure(LockstepException failure) {
        return switch (failure.getCode()) {
            case CURSOR_EXPIRED -> throw ViewStates.createCompactedError(request.timestamp());
            case LIMIT_EXCEEDED ->
                viewStates
                        .checkNotDropped(request.relationId())
                        .thenCompose(_ -> CompletableFuture.failedFuture(failure));
            default -> throw failure;
        };
    }

    private CompletableFuture<Result> startScan() {
        scan = router.openScan(snapshot, request);
        CompletableFuture<Result> result = scan.fetchPages();
        CompletableFuture<Void> freshness = router.getSourceFreshness().checkSources(snapshot, request.relationId());
        return checkView().thenCompose(_ -> freshness).thenCompose(_ -> result);
    }

    /** Only a source makes a table unavailable, and never a system table. */
    private CompletableFuture<Void> checkTable(CatalogRelation table) {
        if (!ConnectorTable.hasAllTables(snapshot.catalog()) || table.name().contains(".")) {
            return CompletableFuture.completedFuture(null);
        }
        return viewStates
                .getViewState(snapshot.catalog(), table.id(), request.timestamp())
                .thenAccept(state -> {
                    if (state.error() != null) {
                        throw LockstepException.format(
                                state.error().code(),
                                "table \"%s\" is unavailable: %s",
                                table.name(),
                                state.error().getMessage());
                    }
                });
    }

    private CompletableFuture<Void> checkView() {
        if (!(snapshot.catalog().getRelation(request.relationId()) instanceof CatalogView view)) {
            return checkTable(snapshot.catalog().getRelation(request.relationId()));
        }
        return viewStates
                .getViewState(snapshot.catalog(), view.id(), request.timestamp())
                .thenAccept(state -> {
                    if (!state.isActive() && state.error() == null) {
                        throw LockstepException.format(
                                ErrorCode.TIMESTAMP_COMPACTED,
                                "view \"%s\" has no contents at timestamp=%d: it was created or rebuilt later, or was still backfilling",
                                view.name(),
                                request.timestamp());
                    }
                    state.checkNoError(view.name());
                });
    }
}
