package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.PositionStore;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.read.SourceFreshness;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides whether a source may pass offsets that compaction has removed. A later record supersedes each of them, except a tombstone, which
 * is itself removed {@code delete.retention.ms} after the earlier records of its key. So none is missing if the source was current within that
 * time. Before it is first current, it can have applied such an earlier record only since its first start,
 * unless it continues the rows of another source.
 */
final class CompactionCheck {
    private static final String START_TIME_NAME = "first start time";

    private final ConnectorContext context;
    private final PositionStore positions;
    private final boolean isAllowed;
    private final boolean needsTombstones;
    private final Supplier<Long> tombstoneRetentionMillis;

    /** retentionFetcher returns the topic's {@code delete.retention.ms}. It is called at most once, when offsets are missing. */
    CompactionCheck(ConnectorContext context, PositionStore positions, Supplier<Long> retentionFetcher) {
        this.context = context;
        this.positions = positions;
        isAllowed = Boolean.parseBoolean(context.getOption("allow_compaction", "false"));
        needsTombstones = !context.getOption("format", "lockstep").equals("lockstep");
        tombstoneRetentionMillis = Suppliers.memoize(retentionFetcher::get);
    }

    /** Adds the time of the first start to the open transaction, or 0 if the table may have rows from before it. */
    void recordStart() {
        if (isAllowed && needsTombstones && positions.getPosition(START_TIME_NAME) == null) {
            TableDefinition table =
                    context.getRelations(CatalogTable.class).getFirst().definition();
            boolean hasRows = new TableScan(context.getCluster(), table, "true", List.of(0)).fetchBatch() != null;
            positions.putPosition(START_TIME_NAME, hasRows ? 0 : System.currentTimeMillis());
        }
    }

    boolean isAllowed() {
        return isAllowed;
    }

    boolean mayHaveRemovedTombstones() {
        long currentAsOf = requireNonNullElse(
                positions.getPosition(SourceFreshness.POSITION_NAME),
                requireNonNullElse(positions.getPosition(START_TIME_NAME), 0L));
        return needsTombstones && System.currentTimeMillis() - currentAsOf >= tombstoneRetentionMillis.get();
    }
}
