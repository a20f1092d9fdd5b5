package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ReadRouting;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.state.StateStore;
import dev.lockstep.worker.client.WorkerClient;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Opens scans at timestamps that clients chose. Confined to the event loop.
 *
 * <p>A replica's undo logs begin at the checkpoint that it restored. If no replica of a group can read a timestamp,
 * the rows are reconstructed: a view's from its feed history, and a table's from an older checkpoint and the
 * input since.
 */
final class AsOfScans {
    private final WorkerClient workers;
    private final Timeline timeline;
    private final ScanRouter router;
    private final Supplier<Catalog> newestCatalog;

    /** The newest timestamp that a shard refused after others had returned rows. Retries skip the live shards. */
    private long partlyCompactedTimestamp;

    private final class FallbackScan implements RowScan {
        final Snapshot snapshot;
        final ReadRequest request;
        RowScan scan;
        boolean isReconstructed;
        boolean hasReturnedPages;

        FallbackScan(Snapshot snapshot, ReadRequest request) {
            this.snapshot = snapshot;
            this.request = request;
            this.isReconstructed = request.timestamp() <= partlyCompactedTimestamp && canReconstruct(snapshot, request);
            this.scan =
                    isReconstructed ? openReconstruction(snapshot, request) : router.openLiveScan(snapshot, request);
        }

        @Override
        public CompletableFuture<Result> fetchPages() {
            return scan.fetchPages()
                    .whenComplete((result, _) -> hasReturnedPages |= result != null)
                    .exceptionallyCompose(failure -> handleFailure(LockstepException.from(failure)));
        }

        private CompletableFuture<Result> handleFailure(LockstepException failure) {
            if (failure.getCode() != ErrorCode.TIMESTAMP_COMPACTED
                    || isReconstructed
                    || !canReconstruct(snapshot, request)) {
                throw failure;
            }
            if (hasReturnedPages) {
                partlyCompactedTimestamp = Math.max(partlyCompactedTimestamp, request.timestamp());
                throw new LockstepException(ErrorCode.UNAVAILABLE, failure.getMessage() + "; repeat the read");
            }
            isReconstructed = true;
            scan = openReconstruction(snapshot, request);
            return scan.fetchPages();
        }
    }

    AsOfScans(WorkerClient workers, Timeline timeline, ScanRouter router, Supplier<Catalog> newestCatalog) {
        this.newestCatalog = newestCatalog;
        this.workers = workers;
        this.timeline = timeline;
        this.router = router;
    }

    RowScan openScan(Snapshot snapshot, ReadRequest request) {
        return new FallbackScan(snapshot, request);
    }

    /** A view needs only its feed history, whose read fails beyond what is kept, and its present rows. */
    private boolean canReconstruct(Snapshot snapshot, ReadRequest request) {
        return snapshot.catalog().withoutRestoredTables().findRelation(request.relationId()) instanceof CatalogView
                || request.timestamp() >= timeline.getPublishedTimestamp() - StateStore.HISTORY_MILLIS;
    }

    /** Throws UNAVAILABLE if the view was created again after {@code catalog}, because no delta leads from the present rows to the earlier ones. */
    private RewindingScan.Origin createPresentOrigin(Catalog catalog, CatalogView view, ReadRequest request) {
        if (newestCatalog.get().getCreationVersion(view.id()) > catalog.getVersion()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "view \"%s\" was rebuilt or got other columns during the transaction; repeat it",
                    view.name());
        }
        return new RewindingScan.Origin(
                Math.max(request.timestamp(), timeline.getPublishedTimestamp()),
                later -> router.openLiveScan(new Snapshot(later.timestamp(), catalog), later),
                List.of());
    }

    private RowScan openReconstruction(Snapshot snapshot, ReadRequest request) {
        Catalog catalog = snapshot.catalog();
        if (catalog.getRelation(request.relationId()) instanceof CatalogView view) {
            return router.openRewindingScan(view, request, () -> createPresentOrigin(catalog, view, request));
        }
        if (request.relationId() == TableDefinition.MISSED_UPDATES.id()) {
            // The shards reconstruct this table themselves, as far as that is possible.
            return router.openLiveScan(snapshot, request);
        }
        OptionalLong partitionHash = ReadRouting.findPartitionHash(catalog, PhysicalPlan.EMPTY, request);
        return new WorkerScan(position ->
                position == null ? workers.startReplayScan(request, partitionHash) : workers.continueScan(position));
    }
}
