package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.log.BlobId;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.worker.coordinator.WorkerLeases;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores all tables and materialized views at one timestamp. Confined to the event loop. */
final class SnapshotExport {
    private final ExportContext context;
    private final Snapshot snapshot;
    private final ExportWriter writer;
    private final String sourceLeaseName;
    private final Map<Integer, Extent> rowsByRelationId = new TreeMap<>();
    private final Map<Integer, ExportManifest.ReadError> errorsByRelationId = new TreeMap<>();
    private List<BlobId> checkpointRoots = List.of();
    private long checkpointTimestamp;

    SnapshotExport(ExportContext context, Snapshot snapshot, ExportWriter writer) {
        this.context = context;
        this.snapshot = snapshot;
        this.writer = writer;
        this.sourceLeaseName =
                "export/checkpoints/" + context.environment().getRandom().nextLong(Long.MAX_VALUE);
    }

    CompletableFuture<SnapshotService.Creation> exportSnapshot(
            String leaseName, @Nullable Long expiryTimestamp, SnapshotCommit commit) {
        Catalog catalog = snapshot.catalog();
        CompletableFuture<?> progress = leaseCheckpoints();
        for (CatalogRelation relation : Iterables.concat(
                catalog.getMaterializedViews(), catalog.getTables(), List.of(Catalog.MISSED_UPDATES))) {
            progress = progress.thenCompose(_ -> exportRelation(relation));
        }
        return progress.thenCompose(_ -> checkSharedBlobs())
                .thenCompose(_ -> writer.appendBytes(this::encodeCatalog))
                .thenCompose(extent -> writer.commitManifest(
                        leaseName,
                        new ExportManifest.Relations(extent, rowsByRelationId, errorsByRelationId),
                        expiryTimestamp,
                        checkpointRoots,
                        commit::commitUpdate))
                .whenComplete((_, _) -> context.sequencer()
                        .getLeaseService()
                        .updateLeases(LeaseUpdate.forRemoval(List.of(sourceLeaseName))))
                .thenApply(_ -> new SnapshotService.Creation(
                        snapshot.timestamp(),
                        errorsByRelationId.keySet().stream()
                                .map(id -> catalog.getRelation(id).name())
                                .toList()));
    }

    /** Retains all checkpoints whose runs the replicas may read now. The lease is refused if one has been released meanwhile. */
    private CompletableFuture<Boolean> leaseCheckpoints() {
        return context.sequencer()
                .listLeases(WorkerLeases.CHECKPOINT_PREFIX)
                .thenCompose(leases -> {
                    checkpointRoots = leases.values().stream()
                            .flatMap(lease -> lease.roots().stream())
                            .toList();
                    checkpointTimestamp = leases.keySet().stream()
                            .mapToLong(name -> Long.parseLong(name.substring(WorkerLeases.CHECKPOINT_PREFIX.length())))
                            .max()
                            .orElse(0);
                    Lease lease = new Lease(checkpointRoots, BlobRanges.EMPTY, null, writer.getExpiryTimestamp());
                    return context.sequencer()
                            .getLeaseService()
                            .updateLeases(LeaseUpdate.forAddition(sourceLeaseName, lease, BlobRanges.EMPTY));
                })
                .thenCompose(isApplied -> isApplied ? completedFuture(true) : leaseCheckpoints());
    }

    private CompletableFuture<?> exportRelation(CatalogRelation relation) {
        return context.pools()
                .openReader(snapshot.catalog(), relation.id())
                .viewStates()
                .getViewState(snapshot.catalog(), relation.id(), snapshot.timestamp())
                .thenCompose(state -> {
                    ViewError error = state.error();
                    if (error != null && !error.isMarker()) {
                        // No retry changes a snapshot.
                        return recordError(
                                relation,
                                error.code().isRetryable() ? ErrorCode.TIMESTAMP_COMPACTED : error.code(),
                                "in error: " + error.getMessage());
                    }
                    if (!state.isActive() && relation instanceof CatalogView) {
                        return recordError(relation, ErrorCode.TIMESTAMP_COMPACTED, "still backfilling");
                    }
                    boolean hasRuns = relation instanceof CatalogTable table
                            && !table.definition().hasPrimaryKey();
                    return writer.exportRelation(relation, hasRuns ? checkpointTimestamp : 0)
                            .thenAccept(exported -> rowsByRelationId.put(relation.id(), exported.rows()));
                });
    }

    private CompletableFuture<Void> recordError(CatalogRelation relation, ErrorCode code, String condition) {
        errorsByRelationId.put(
                relation.id(),
                new ExportManifest.ReadError(
                        code.getId(),
                        "at the snapshot's timestamp=%d, \"%s\" was %s"
                                .formatted(snapshot.timestamp(), relation.name(), condition)));
        return completedFuture(null);
    }

    /** A replica that has lost its lease may have returned runs that no checkpoint retains. */
    private CompletableFuture<?> checkSharedBlobs() {
        if (writer.getSharedBlobs().isEmpty()) {
            return completedFuture(true);
        }
        List<BlobId> retained = new ArrayList<>();
        return ManifestTree.collectBlobs(writer.getStore(), checkpointRoots, BlobRanges.EMPTY, retained)
                .thenRun(() -> {
                    if (!new HashSet<>(retained).containsAll(writer.getSharedBlobs())) {
                        throw LockstepException.format(
                                ErrorCode.UNAVAILABLE,
                                "a replica read a released checkpoint at timestamp=%d; repeat the statement",
                                snapshot.timestamp());
                    }
                });
    }

    /** Leaves out all passwords, which would otherwise outlive their change. */
    private byte[] encodeCatalog() {
        Catalog catalog = snapshot.catalog();
        Catalog.Builder builder = catalog.buildNextVersion();
        catalog.getConnectors().forEach(connector -> builder.removeConnector(connector.name()));
        catalog.getUsers()
                .forEach(user -> builder.putUser(new CatalogUser(
                        user.name(),
                        null,
                        user.superuser(),
                        user.grants(),
                        List.of(),
                        user.nonce(),
                        CatalogUser.NO_NONCE,
                        user.revocationCount())));
        return CatalogCodec.encode(builder.build().withVersion(catalog.getVersion()));
    }
}
