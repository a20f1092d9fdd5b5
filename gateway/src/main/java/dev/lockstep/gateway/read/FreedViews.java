package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds the views whose rows at a past timestamp the workers have freed. Confined to the event loop. */
public record FreedViews(ViewStates viewStates, ScanRouter router) {
    public static boolean isDroppedOrRebuilt(Catalog catalog, int viewId) {
        return isDropped(catalog, viewId) || catalog.getFirstVersion(viewId) != catalog.getCreationVersion(viewId);
    }

    /** Returns false for a view that was in error at the snapshot or did not exist yet, which its scan reports. */
    public CompletableFuture<Boolean> hasFreedRows(Snapshot snapshot, int viewId) {
        Catalog catalog = snapshot.catalog();
        long timestamp = snapshot.timestamp();
        return viewStates
                .isViewActive(viewId, catalog.getFirstVersion(viewId), timestamp)
                .thenCompose(existed -> existed
                        ? viewStates
                                .getViewState(catalog, viewId, timestamp)
                                .thenCompose(state -> hasFreedRows(snapshot, viewId, state))
                        : completedFuture(false));
    }

    public CompletableFuture<Boolean> isViewInError(Snapshot snapshot, int viewId) {
        return viewStates
                .getViewState(snapshot.catalog(), viewId, snapshot.timestamp())
                .thenApply(state -> state.error() != null);
    }

    private CompletableFuture<Boolean> hasFreedRows(Snapshot snapshot, int viewId, ViewState state) {
        if (state.error() != null) {
            // An upgrade suspends a view from the last checkpoint on, although those timestamps were published with
            // rows.
            FailureCause cause = state.error().failure();
            return completedFuture(cause != null
                    && cause.isOutdated()
                    && cause.isRetroactive()
                    && (!state.isActive() || isDropped(snapshot.catalog(), viewId)));
        }
        if (!state.isActive() || !isDropped(snapshot.catalog(), viewId)) {
            return completedFuture(!state.isActive());
        }
        // A shard keeps a dropped view's state until it restores a checkpoint or needs the memory.
        ReadRequest probe =
                new ReadRequest(viewId, snapshot.timestamp(), Expressions.TRUE, List.of(), ReadRequest.START);
        return router.openLiveScan(snapshot, probe).fetchPages().handle((_, failure) -> failure != null);
    }

    private static boolean isDropped(Catalog catalog, int viewId) {
        return catalog.withoutRestoredTables().findRelation(viewId) == null;
    }
}
