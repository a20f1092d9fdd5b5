package dev.lockstep.connectors.sink;

import com.google.common.collect.Lists;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.ConnectorTask;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedView;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Copies the feed of a sink's views to its target. Invariant: the target's committed content is the views as of its cursor. A commit
 * covers all timestamps that have arrived while the previous one ran, so a slow target gets fewer, larger transactions.
 */
public final class Sink implements Connector {
    private static final Duration IDLE_COMMIT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HOLD_INTERVAL = Duration.ofSeconds(5);

    /** The failures after which a feed cannot resume from its cursor. */
    private static final Set<ErrorCode> SNAPSHOT_CAUSES = Set.of(ErrorCode.CURSOR_EXPIRED, ErrorCode.LIMIT_EXCEEDED);

    private final ConnectorContext context;
    private final GatewayAccess cluster;
    private final SinkTarget.Factory targetFactory;

    /** Whether the target has refused a row since the last commit. Only a later timestamp, which the backlog ends with, may lack that row. */
    private boolean hasRefusedRow;

    public Sink(ConnectorContext context, SinkTarget.Factory targetFactory) {
        this.context = context;
        this.cluster = context.getCluster();
        this.targetFactory = targetFactory;
    }

    @Override
    public void runAttempt() throws IOException, SQLException, InterruptedException {
        List<CatalogView> views = context.getRelations(CatalogView.class);
        try (SinkTarget target = targetFactory.openTarget(context, views)) {
            Cursor cursor = target.getCursor();
            // The target may have been replaced or restored since the last report.
            context.reportCurrentAsOf(cursor == null ? 0 : cursor.timestamp());
            holdHistory(cursor == null ? cluster.gateway().getPublishedTimestamp() : cursor.timestamp());
            if (cursor == null) {
                context.reportSnapshotStart();
            }
            FeedRequest request = new FeedRequest(
                    cluster.getSuperuserName(),
                    views.stream()
                            .map(view -> new FeedView(view.id(), view.name(), view.columns(), null))
                            .toList(),
                    cursor,
                    0);
            try (FeedQueue feed = new FeedQueue(cluster.gateway().getFeeds(), request);
                    SnapshotSpool spool = new SnapshotSpool()) {
                copyEvents(feed, spool, target, views);
            } catch (SQLException failure) {
                hasRefusedRow |= !ConnectorTask.isTransient(failure);
                throw failure;
            } catch (LockstepException failure) {
                if (target.getCursor() == null || !SNAPSHOT_CAUSES.contains(failure.getCode())) {
                    throw failure;
                }
                target.resetCursor();
                throw ConnectorException.createTransient("%s; the sink takes a new snapshot", failure.getMessage());
            }
        }
    }

    /** Commits only at the end of a timestamp at which no view is in error, since an error withholds changes. */
    private void copyEvents(FeedQueue feed, SnapshotSpool spool, SinkTarget target, List<CatalogView> views)
            throws IOException, SQLException, InterruptedException {
        IntervalTimer commitTimer = new IntervalTimer(IDLE_COMMIT_INTERVAL);
        IntervalTimer holdTimer = new IntervalTimer(HOLD_INTERVAL);
        long minCommitTimestamp = hasRefusedRow ? cluster.gateway().getPublishedTimestamp() : 0;
        while (true) {
            List<FeedEvent> events = feed.takeEvents(IDLE_COMMIT_INTERVAL);
            FeedEvent lastConsistent = events.stream()
                    .filter(event ->
                            event.isComplete() && event.errors().isEmpty() && event.timestamp() >= minCommitTimestamp)
                    .reduce((_, later) -> later)
                    .orElse(null);
            for (FeedEvent event : events) {
                addEvent(event, spool, target);
                if (event == lastConsistent
                        && (target.getCursor() == null || target.hasChanges() || commitTimer.restartIfElapsed())) {
                    // The cached catalog may not show yet that the sink was dropped.
                    Catalog catalog = cluster.fetchCatalog();
                    context.checkActive(catalog);
                    checkColumnTypes(catalog, views);
                    target.commitChanges(event.getCursor());
                    hasRefusedRow = false;
                    context.reportPosition(Long.toString(event.timestamp()));
                    context.reportCurrentAsOf(event.timestamp());
                }
                for (FeedEvent.ViewError error : event.errors()) {
                    context.reportSuspension("view \"%s\" is in error: %s"
                            .formatted(views.get(error.viewIndex()).name(), error.message()));
                }
            }
            Cursor cursor = target.getCursor();
            if (cursor != null && holdTimer.restartIfElapsed()) {
                holdHistory(cursor.timestamp());
            }
        }
    }

    /** A view of an earlier release can lose a column's length or precision when it is bound again, and its feed continues. */
    private static void checkColumnTypes(Catalog catalog, List<CatalogView> views) {
        for (CatalogView view : views) {
            if (!Lists.transform(catalog.getRelation(view.id()).columns(), Column::type)
                    .equals(Lists.transform(view.columns(), Column::type))) {
                throw ConnectorException.createTransient("a column of view \"%s\" has got another type", view.name());
            }
        }
    }

    private static void addEvent(FeedEvent event, SnapshotSpool spool, SinkTarget target)
            throws IOException, SQLException {
        if (event.isSnapshot()) {
            spool.addParts(event);
            if (event.isComplete()) {
                spool.drainParts(event.timestamp(), target);
            }
            return;
        }
        for (FeedEvent.Part part : event.parts()) {
            target.addRows(event.timestamp(), part.viewIndex(), part.bytes());
        }
    }

    private void holdHistory(long timestamp) {
        context.checkActive(cluster.gateway().getCachedCatalog());
        cluster.holdHistory(
                context.getDefinition().id(), Set.copyOf(context.getDefinition().relationIds()), timestamp);
    }
}
