package dev.lockstep.connectors.source;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogConnector.Request;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether a source's tables are available, which is saved with its data. Its transitions:
 *
 * <pre>
 * available --hideTables--> snapshot required --revealTables--> available
 * available --hideUntilVerified--> hidden --hideTables or RESNAPSHOT--> snapshot required
 *                                  hidden --revealTables--> available
 * available --RESNAPSHOT--> snapshot required
 * any       --saveGap-----> gap --RESNAPSHOT--> snapshot required
 *                           gap --ACCEPT GAP, revealTables--> available
 * </pre>
 */
public final class SourceState {
    /** The connector's revision when it found the gap. */
    public static final String GAP_REVISION = "gap_revision";

    /** Present while the tables are hidden, but the upstream's history must be verified before a snapshot replaces them. */
    private static final String AWAITS_VERIFICATION = "awaits_verification";

    /** A row of {@link ConnectorTable#UNAVAILABLE_TABLES}. */
    private record Entry(long sourceId, long tableId, boolean isPartial, String reason) {
        /** catalog must have been fetched after this entry was read. */
        boolean isOfDroppedSource(Catalog catalog) {
            return catalog.getConnectors().stream().noneMatch(connector -> connector.id() == sourceId);
        }
    }

    private final ConnectorContext context;
    private final CatalogConnector source;
    private final SourceWriter writer;
    private final ChangeDraft draft;

    /** The entries of other sources for the tables of this one. Those of a mirror's tables are of dropped sources. */
    private final List<Entry> inheritedEntries = new ArrayList<>();

    private @Nullable String hiddenReason;
    private boolean isPartial;

    /** Reads the state that belongs to writer's positions. Throws a saved gap on which no operator has decided. */
    public SourceState(ConnectorContext context, SourceWriter writer) {
        this.context = context;
        this.source = context.getDefinition();
        this.writer = writer;
        draft = context.getCluster().createDraft(ConnectorTable.UNAVAILABLE_TABLES, writer.getBuilder());
        for (Entry entry : readEntries(context.getCluster())) {
            if (entry.sourceId() == source.id()) {
                hiddenReason = entry.reason();
                isPartial = entry.isPartial();
            } else if (source.relationIds().contains((int) entry.tableId())) {
                inheritedEntries.add(entry);
            }
        }
        Long gapRevision = writer.getPosition(GAP_REVISION);
        if (gapRevision != null && source.getRevision(Request.RESNAPSHOT) <= gapRevision && !isGapAccepted()) {
            throw new ConnectorException(String.valueOf(hiddenReason), false);
        }
    }

    /** Makes the tables of dropped sources available, unless they hold only a part of a snapshot or transaction. */
    public static void releaseTables(GatewayAccess cluster) {
        List<Entry> entries = readEntries(cluster);
        Catalog catalog = cluster.fetchCatalog();
        Predicate<Entry> isReleasable =
                entry -> !entry.isPartial() || catalog.findRelation((int) entry.tableId()) == null;
        List<Long> sourceIds = entries.stream()
                .filter(entry -> entry.isOfDroppedSource(catalog))
                .filter(isReleasable)
                .map(Entry::sourceId)
                .distinct()
                .toList();
        if (!sourceIds.isEmpty()) {
            // An entry can become partial until its source is fenced.
            sourceIds.forEach(sourceId -> SourceWriter.fenceSource(cluster, sourceId.intValue()));
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            ChangeDraft draft = cluster.createDraft(ConnectorTable.UNAVAILABLE_TABLES, builder);
            readEntries(cluster).stream()
                    .filter(entry -> sourceIds.contains(entry.sourceId()))
                    .filter(isReleasable)
                    .forEach(entry -> Drafts.deleteRow(draft, entry.sourceId(), entry.tableId()));
            GatewayAccess.awaitResult(cluster.gateway().beginTransaction().commit(builder.buildChunk()));
        }
    }

    /** Returns whether an operator has requested a snapshot, or one is unfinished. */
    public boolean isSnapshotRequired() {
        boolean isUnfinished = isHidden() && writer.getPosition(AWAITS_VERIFICATION) == null;
        return !isGapAccepted() && (isUnfinished || isSnapshotRequested());
    }

    /** Returns whether an operator has run RESNAPSHOT since the tables last became available. */
    public boolean isSnapshotRequested() {
        return hasUnhandledRevision(source.getRevision(Request.RESNAPSHOT));
    }

    /** Returns whether the connector has reached revision since its tables last became available. */
    public boolean hasUnhandledRevision(long revision) {
        return revision > requireNonNullElse(writer.getPosition(ConnectorTable.HANDLED_REVISION), 0L);
    }

    /** Saves the handled revision that release 0.1.0 lacked, with which the workers compare the retention revision. */
    public void saveMissingRevision() {
        if (!isHidden() && writer.getPosition(ConnectorTable.HANDLED_REVISION) == null) {
            writer.commitTransaction(ConnectorTable.HANDLED_REVISION, 0);
            writer.saveCommitted();
        }
    }

    /** Returns whether an operator has decided to continue after the saved gap. */
    public boolean isGapAccepted() {
        Long gapRevision = writer.getPosition(GAP_REVISION);
        return gapRevision != null
                && source.getRevision(Request.ACCEPT_GAP)
                        > Math.max(gapRevision, source.getRevision(Request.RESNAPSHOT));
    }

    public boolean isHidden() {
        return hiddenReason != null;
    }

    /**
     * Makes the tables and their views unavailable, from the open transaction on.
     *
     * @param isPartialChange whether the tables will hold a part of a snapshot or transaction
     */
    public void hideTables(String reason, boolean isPartialChange) {
        hiddenReason = context.redactSecrets(reason);
        isPartial |= isPartialChange;
        writer.removePosition(AWAITS_VERIFICATION);
        writer.removePosition(GAP_REVISION);
        for (CatalogTable table : context.getRelations(CatalogTable.class)) {
            Drafts.insertRow(draft, (long) source.id(), (long) table.id(), table.name(), isPartial, hiddenReason);
        }
    }

    /** Like {@link #hideTables}, but requires no snapshot yet, since one would conceal a gap that has not been found. */
    public void hideUntilVerified(String reason, boolean isPartialChange) {
        hideTables(reason, isPartialChange);
        writer.putPosition(AWAITS_VERIFICATION, 1);
    }

    /** Makes the tables available with the open transaction, which ends a snapshot or an accepted gap. */
    public void revealTables() {
        source.relationIds().forEach(tableId -> Drafts.deleteRow(draft, (long) source.id(), (long) tableId));
        if (source.isMirror()) {
            inheritedEntries.forEach(entry -> Drafts.deleteRow(draft, entry.sourceId(), entry.tableId()));
        }
        writer.removePosition(AWAITS_VERIFICATION);
        writer.removePosition(GAP_REVISION);
        writer.putPosition(ConnectorTable.HANDLED_REVISION, source.getRevision(Request.RETRY));
        hiddenReason = null;
        isPartial = false;
    }

    /**
     * Deletes the entries of the tables that dropped sources have left with a part of their rows, and returns the ids of those tables.
     * In the open transaction, the caller deletes their rows unless the operator has accepted them.
     */
    public Set<Integer> takeOverPartialTables() {
        Catalog catalog = context.getCluster().fetchCatalog();
        Set<Integer> tableIds = new HashSet<>();
        for (Entry entry : inheritedEntries) {
            if (entry.isPartial() && entry.isOfDroppedSource(catalog)) {
                Drafts.deleteRow(draft, entry.sourceId(), entry.tableId());
                tableIds.add((int) entry.tableId());
            }
        }
        return tableIds;
    }

    /**
     * Saves that the source has missed changes, after the committed transactions, and returns the failure to throw. The
     * tables are unavailable and every attempt fails in the same way until an operator decides.
     */
    public ConnectorException saveGap(String cause) {
        return saveGap(cause, () -> {});
    }

    /** Like {@link #saveGap(String)}, in one transaction with what positionWriter adds. */
    public ConnectorException saveGap(String cause, Runnable positionWriter) {
        // An ACCEPT GAP or RESNAPSHOT of a later revision precedes this gap, but would count as the decision on it.
        writer.requireUnaltered(source);
        String message = "%s; to continue, run ALTER SOURCE %s %s"
                .formatted(
                        cause, SqlText.quoteIdentifier(source.name()), source.isMirror() ? "RESNAPSHOT" : "ACCEPT GAP");
        writer.rollBackTransaction();
        positionWriter.run();
        hideTables(message, false);
        writer.commitTransaction(GAP_REVISION, source.getRevision(Request.RETRY));
        writer.saveCommitted();
        return new ConnectorException(message, false);
    }

    private static List<Entry> readEntries(GatewayAccess cluster) {
        List<Entry> entries = new ArrayList<>();
        cluster.readRows(
                "SELECT source_id, table_id, is_partial, reason FROM "
                        + ConnectorTable.UNAVAILABLE_TABLES.getTableName(),
                row -> entries.add(new Entry(
                        Long.parseLong(row[0]), Long.parseLong(row[1]), "t".equals(row[2]), requireNonNull(row[3]))));
        return entries;
    }
}
