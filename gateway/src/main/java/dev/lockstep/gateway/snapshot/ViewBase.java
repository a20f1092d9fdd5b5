package dev.lockstep.gateway.snapshot;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.transport.rpc.StoredCodec;
import java.util.List;
import java.util.Map;

/**
 * A view's rows at {@code timestamp}: those of a scan at {@code scanTimestamp}, plus the deltas in {@code patches}.
 *
 * @param catalogVersion the newest at {@code timestamp}
 * @param servingVersion see {@link #getServingVersion}
 * @param patches each has an encoded {@link Patch}
 */
@SuppressWarnings("ArrayRecordComponent")
record ViewBase(
        long timestamp,
        long scanTimestamp,
        String pool,
        long catalogVersion,
        long servingVersion,
        byte[] columns,
        ExportWriter.ExportedRelation scan,
        List<Extent> patches) {
    /** The newest base of each view of a series. */
    record Round(Map<Integer, ViewBase> basesByViewId) {
        static final StoredCodec<Round> CODEC = StoredCodec.of(Round.class);
    }

    /** A copy of a view's feed history. It is much faster to read, because it lacks the timestamps without a change, and all other views. */
    record Patch(List<ViewDelta> deltas) {
        static final StoredCodec<Patch> CODEC = StoredCodec.of(Patch.class);
    }

    /** Returns the version from which a view has had its pool and its state. The pool's history has all its changes since that became active. */
    static long getServingVersion(Catalog catalog, int viewId) {
        List<ViewPlacement.Move> moves = catalog.getPlacement(viewId).moves();
        return Math.max(
                catalog.getActivationVersion(viewId),
                moves.isEmpty() ? 0 : moves.getLast().version());
    }

    static byte[] encodeColumns(CatalogView view) {
        return new ByteWriter().writeList(view.columns(), Column::writeTo).toByteArray();
    }

    List<Column> decodeColumns() {
        return new ByteReader(columns).readList(Column::readFrom);
    }
}
