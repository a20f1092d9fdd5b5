package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.control.ControlState;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogArchive;
import dev.lockstep.plan.catalog.CatalogCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's checkpoint that is not in tables: format version, active catalog, and during a backfill the
 * pending catalog and the cursors; since version 2, also the control state.
 */
public record PlanState(
        Catalog activeCatalog, @Nullable Catalog pendingCatalog, BackfillProgress backfill, ControlState control) {
    public static final PlanState EMPTY =
            new PlanState(Catalog.EMPTY, null, BackfillProgress.NONE, ControlState.INITIAL);

    private static final int FORMAT_VERSION = 5;

    /** Returns the state in which a new pool has this one's tables, and is about to backfill its views at {@code timestamp}. */
    public PlanState toSeed(long timestamp) {
        return new PlanState(Catalog.EMPTY, getLatestCatalog(), BackfillProgress.NONE, control.toSeed(timestamp));
    }

    /** Returns whether the backfill has no state yet, as in the result of {@link #toSeed}. */
    public boolean isSeed() {
        return activeCatalog.getVersion() == 0
                && pendingCatalog != null
                && backfill.cursors().isEmpty();
    }

    /** Returns whether a cursor may count slices that an earlier release has hashed by added columns too. All shards get the same answer. */
    public boolean hasOutdatedCursors() {
        return backfill.hashesAddedColumns()
                && getLatestCatalog().withPreparedTables().getTables().stream()
                        .anyMatch(table -> !table.definition().hasPrimaryKey()
                                && table.getOriginalColumnCount()
                                        < table.columns().size());
    }

    public Catalog getLatestCatalog() {
        return pendingCatalog == null ? activeCatalog : pendingCatalog;
    }

    /** Encodes the state; {@code archive} has encoded the active catalogs of the shard's earlier checkpoints. */
    public byte[] encode(CatalogArchive archive) {
        ByteWriter output = new ByteWriter()
                .writeVarint(FORMAT_VERSION)
                .writeList(archive.encodeCatalog(activeCatalog), (bytes, writer) -> writer.writeBytes(bytes))
                .writeNullable(
                        pendingCatalog,
                        (catalog, writer) -> writer.writeBytes(CatalogCodec.encodeDifference(activeCatalog, catalog)));
        backfill.writeTo(output);
        return output.writeNullable(control, ControlState::writeTo).toByteArray();
    }

    public static PlanState decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int formatVersion = reader.readVersion("plan state", 1, FORMAT_VERSION);
        Catalog active = CatalogArchive.decodeCatalog(
                formatVersion == 1 ? List.of(reader.readBytes()) : reader.readList(ByteReader::readBytes));
        return new PlanState(
                active,
                reader.readNullable(_ -> CatalogCodec.applyDifference(active, reader.readBytes())),
                BackfillProgress.readFrom(reader, formatVersion),
                formatVersion == 1
                        ? ControlState.INITIAL
                        : requireNonNull(reader.readNullable(_ -> ControlState.readFrom(reader, formatVersion))));
    }
}
