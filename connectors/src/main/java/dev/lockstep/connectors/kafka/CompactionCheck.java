package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.PositionStore;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.read.SourceFreshness;
import dev.lockstep.plan.catalog.CatalogTable;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a source may pass offsets that compaction has removed. A later record supersedes each of them, except a tombstone, which
 * is itself removed {@code delete.retention.ms} after the earlier records of its key. So none is missing if the source was current within that
 * time. Before it is first current, it can have applied such an earlier record only since its first start,
 * unless it continues the rows of another source.
 */
final class CompactionCheck {
    private static final String START_TIME_NAME = "first start time";
    /** The lowest {@code delete.retention.ms} that was read since the source was last current. A raised value restores no tombstone. */
    private static final String RETENTION_NAME = "tombstone retention";

    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

    private final ConnectorContext context;
    private final PositionStore positions;
    private final boolean isAllowed;
    private final boolean needsTombstones;
    private final LongSupplier retentionFetcher;
    private final IntervalTimer refreshTimer = new IntervalTimer(REFRESH_INTERVAL);
    private @Nullable Long retentionMillis;
    private boolean isRefreshed;

    /** retentionFetcher returns the topic's {@code delete.retention.ms}. */
    CompactionCheck(ConnectorContext context, PositionStore positions, LongSupplier retentionFetcher) {
        this.context = context;
        this.positions = positions;
        isAllowed = Boolean.parseBoolean(context.getOption("allow_compaction", "false"));
        needsTombstones = !context.getOption("format", "lockstep").equals("lockstep");
        this.retentionFetcher = retentionFetcher;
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

    /** Reads and commits the topic's retention at the first call, and then periodically. No transaction may be open. */
    void refreshRetention() {
        if (!isAllowed || !needsTombstones || (isRefreshed && !refreshTimer.restartIfElapsed())) {
            return;
        }
        boolean isCurrent = isRefreshed && computeLagMillis() < REFRESH_INTERVAL.toMillis();
        isRefreshed = true;
        try {
            retentionMillis = retentionFetcher.getAsLong();
        } catch (ConnectorException _) {
            // The permission is needed only once offsets are missing.
            return;
        }
        Long savedMillis = positions.getPosition(RETENTION_NAME);
        if (savedMillis == null || retentionMillis < savedMillis || (isCurrent && retentionMillis > savedMillis)) {
            positions.commitTransaction(RETENTION_NAME, retentionMillis);
        }
    }

    boolean mayHaveRemovedTombstones() {
        if (!needsTombstones) {
            return false;
        }
        if (retentionMillis == null) {
            retentionMillis = retentionFetcher.getAsLong();
        }
        return computeLagMillis()
                >= Math.min(retentionMillis, requireNonNullElse(positions.getPosition(RETENTION_NAME), Long.MAX_VALUE));
    }

    private long computeLagMillis() {
        long currentAsOf = requireNonNullElse(
                positions.getPosition(SourceFreshness.POSITION_NAME),
                requireNonNullElse(positions.getPosition(START_TIME_NAME), 0L));
        return System.currentTimeMillis() - currentAsOf;
    }
}
