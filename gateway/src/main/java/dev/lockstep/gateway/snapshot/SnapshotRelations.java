package dev.lockstep.gateway.snapshot;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;

/** The rows of the named snapshot at {@code timestamp}. */
record SnapshotRelations(
        ExportContext context, long timestamp, ExportManifest manifest, ExportReader.SizedCatalog sized)
        implements Snapshot.StoredRelations {
    @Override
    public RowScan openScan(ReadRequest request) {
        ExportManifest.Relations relations = (ExportManifest.Relations) manifest.content();
        return context.openLazyScan(() -> {
            ExportManifest.ReadError error = relations.errorsByRelationId().get(request.relationId());
            if (error != null) {
                throw new LockstepException(ErrorCode.fromId(error.codeId()), error.message());
            }
            Extent rows = relations.rowsByRelationId().get(request.relationId());
            if (rows == null) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_TABLE,
                        "a table of the query was created after the snapshot's timestamp=%d",
                        timestamp);
            }
            return context.reader()
                    .openScan(manifest, rows, sized.catalog().getRelation(request.relationId()), request);
        });
    }

    @Override
    public long getCatalogHeapBytes() {
        return sized.heapBytes();
    }
}
