package dev.lockstep.backup;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.transport.rpc.RpcType;
import java.util.function.UnaryOperator;

/** Makes a cluster that imports its timestamps issue its own. */
public final class Promotion {
    private Promotion() {}

    /** Begins a new incarnation after the log of {@code state}, together with the catalog that {@code catalogEditor} returns. */
    static void beginPrimary(ClusterConnection cluster, ClusterState state, UnaryOperator<Catalog> catalogEditor) {
        Catalog catalog = RestorePoint.decodeCatalog(cluster.repeatUntilAvailable(
                () -> cluster.callLeader(ArchiveProtocol.EXPORT_CATALOG, new RpcType.Empty())));
        byte[] difference = CatalogCodec.encodeDifference(
                catalog, catalogEditor.apply(catalog.buildNextVersion().build()));
        CatalogChange change = new CatalogChange(
                cluster.createRandom().nextLong(), catalog.getVersion(), difference, true, null, 0, false);
        // A gateway creates the first user only in a catalog of version 0.
        ArchiveProtocol.Promotion request = new ArchiveProtocol.Promotion(
                state.history().incarnationId(), state.latestTimestamp(), catalog.getVersion() == 0 ? null : change);
        if (!cluster.repeatUntilAvailable(() -> cluster.callLeader(ArchiveProtocol.PROMOTE, request))) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the cluster changed during its promotion; repeat the command");
        }
    }
}
