package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ReadRouting;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.ScanPosition;
import dev.lockstep.worker.client.ScanResult;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.rpc.ReplicaCaller;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a key lookup to the one shard that can answer it, and any other scan to all. Confined to the event loop. */
public final class ScanRouter {
    private final WorkerClient workers;
    private final Timeline timeline;
    private final AsOfScans asOfScans;
    private final SourceFreshness sourceFreshness = new SourceFreshness(this);

    private final ComputeThreads rewinderThreads;

    public ScanRouter(
            Environment environment, WorkerClient workers, Timeline timeline, Supplier<Catalog> newestCatalog) {
        this.rewinderThreads = new ComputeThreads(environment, "rewinder", 2);
        this.workers = workers;
        this.timeline = timeline;
        this.asOfScans = new AsOfScans(workers, timeline, this, newestCatalog);
    }

    SourceFreshness getSourceFreshness() {
        return sourceFreshness;
    }

    public RowScan openScan(Snapshot snapshot, ReadRequest request) {
        return snapshot.isAsOf() ? asOfScans.openScan(snapshot, request) : openLiveScan(snapshot, request);
    }

    public RowScan openRewindingScan(CatalogView view, ReadRequest request, Supplier<RewindingScan.Origin> origins) {
        return new RewindingScan(workers, view, request, rewinderThreads, origins);
    }

    /** Opens a scan that reaches back only as far as the shards' undo logs. */
    RowScan openLiveScan(Snapshot snapshot, ReadRequest request) {
        return new WorkerScan(position -> readPages(snapshot, request, position));
    }

    /**
     * Starts or continues a scan. Workers that have restored a newer checkpoint cannot read the snapshot's timestamp;
     * that is retryable unless the client chose it. A silent peer may still have it, and so is asked twice, which takes as long as
     * the retries of any other read. An AS OF read is reconstructed instead.
     */
    public CompletableFuture<ScanResult> readPages(
            Snapshot snapshot, ReadRequest request, @Nullable ScanPosition position) {
        Supplier<CompletableFuture<ScanResult>> reader = () -> position != null
                ? workers.continueScan(position)
                : workers.startScan(request, findPartitionHash(snapshot.catalog(), request));
        CompletableFuture<ScanResult> result = reader.get().exceptionallyCompose(failure -> {
            LockstepException cause = LockstepException.from(failure);
            return cause.getCode() == ErrorCode.TIMESTAMP_COMPACTED
                            && ReplicaCaller.isUnanswered(cause)
                            && !snapshot.isAsOf()
                    ? reader.get()
                    : CompletableFuture.failedFuture(cause);
        });
        return result.thenApply(pages -> checkNotFailed(pages, snapshot)).exceptionally(failure -> {
            LockstepException cause = LockstepException.from(failure);
            throw cause.getCode() == ErrorCode.TIMESTAMP_COMPACTED && !snapshot.isAsOf()
                    ? new LockstepException(
                            ErrorCode.UNAVAILABLE, cause.getMessage() + "; read again at a new timestamp")
                    : cause;
        });
    }

    /** A replay may have failed a view at a timestamp that was first published with its rows; a retry reads a later one. */
    private static ScanResult checkNotFailed(ScanResult result, Snapshot snapshot) {
        for (ReadPage page : result.pages()) {
            for (ViewError error : page.errors()) {
                if (error.failure() != null) {
                    throw new LockstepException(
                            snapshot.isAsOf() ? error.code() : ErrorCode.UNAVAILABLE, error.getMessage());
                }
            }
        }
        return result;
    }

    /** Another plan may partition a view differently, so a lookup is routed only if this catalog's plan is active. */
    private OptionalLong findPartitionHash(Catalog catalog, ReadRequest request) {
        Timeline.State state = timeline.findState(request.timestamp());
        if (state == null || state.activeCatalogVersion() != catalog.getVersion()) {
            return OptionalLong.empty();
        }
        return ReadRouting.findPartitionHash(catalog, catalog.getPhysicalPlan(), request);
    }
}
