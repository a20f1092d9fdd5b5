package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedView;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Keeps a table in PostgreSQL equal to each view. Invariant: in every snapshot of the database, the tables hold the
 * views as of the timestamp in {@link CursorTable}. A database transaction covers all timestamps that have arrived
 * while the previous one ran, so a slow database gets fewer, consolidated changes.
 */
public final class PostgresSink implements Connector {
    private static final Duration IDLE_COMMIT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HOLD_INTERVAL = Duration.ofSeconds(5);

    /** The failures after which a feed cannot resume from its cursor. */
    private static final Set<ErrorCode> SNAPSHOT_CAUSES = Set.of(ErrorCode.CURSOR_EXPIRED, ErrorCode.LIMIT_EXCEEDED);

    private final ConnectorContext context;
    private final GatewayAccess cluster;
    private final PostgresDatabase database;

    public PostgresSink(ConnectorContext context) {
        this.context = context;
        this.cluster = context.getCluster();
        this.database = new PostgresDatabase(context);
    }

    @Override
    public void runAttempt() throws IOException, SQLException, InterruptedException {
        List<CatalogView> views = context.getRelations(CatalogView.class);
        try (Connection connection = database.connect();
                SinkWriter writer = new SinkWriter(database, connection, views)) {
            // The database may have been replaced or restored since the last report.
            context.reportCurrentAsOf(writer.getCursor());
            boolean needsSnapshot = writer.getCursor() == CursorTable.NO_CURSOR;
            holdHistory(needsSnapshot ? cluster.gateway().getPublishedTimestamp() : writer.getCursor());
            if (needsSnapshot) {
                context.reportSnapshotStart();
            }
            FeedRequest request = new FeedRequest(
                    cluster.getSuperuserName(),
                    views.stream()
                            .map(view -> new FeedView(view.id(), view.name(), view.columns(), null))
                            .toList(),
                    needsSnapshot ? null : cluster.gateway().createCursor(writer.getCursor()),
                    0);
            try (FeedQueue feed = new FeedQueue(cluster.gateway().getFeeds(), request);
                    SnapshotSpool spool = new SnapshotSpool()) {
                copyEvents(feed, spool, writer, views);
            } catch (LockstepException failure) {
                if (writer.getCursor() == CursorTable.NO_CURSOR || !SNAPSHOT_CAUSES.contains(failure.getCode())) {
                    throw failure;
                }
                writer.resetCursor();
                throw ConnectorException.createTransient("%s; the sink takes a new snapshot", failure.getMessage());
            }
        }
    }

    /** Commits only at the end of a timestamp at which no view is in error, since an error withholds changes. */
    private void copyEvents(FeedQueue feed, SnapshotSpool spool, SinkWriter writer, List<CatalogView> views)
            throws IOException, SQLException, InterruptedException {
        IntervalTimer commitTimer = new IntervalTimer(IDLE_COMMIT_INTERVAL);
        IntervalTimer holdTimer = new IntervalTimer(HOLD_INTERVAL);
        while (true) {
            List<FeedEvent> events = feed.takeEvents(IDLE_COMMIT_INTERVAL);
            FeedEvent lastConsistent = events.stream()
                    .filter(event -> event.isComplete() && event.errors().isEmpty())
                    .reduce((_, later) -> later)
                    .orElse(null);
            for (FeedEvent event : events) {
                addEvent(event, spool, writer);
                if (event == lastConsistent && (writer.hasChanges() || commitTimer.restartIfElapsed())) {
                    // The cursor is saved with its epoch, which the gateway may know only after a strict read.
                    context.checkActive(cluster.fetchCatalog());
                    writer.commitChanges(event.timestamp());
                    context.reportPosition(Long.toString(event.timestamp()));
                    context.reportCurrentAsOf(event.timestamp());
                }
                for (FeedEvent.ViewError error : event.errors()) {
                    context.reportSuspension("view \"%s\" is in error: %s"
                            .formatted(views.get(error.viewIndex()).name(), error.message()));
                }
            }
            if (writer.getCursor() != CursorTable.NO_CURSOR && holdTimer.restartIfElapsed()) {
                holdHistory(writer.getCursor());
            }
        }
    }

    private static void addEvent(FeedEvent event, SnapshotSpool spool, SinkWriter writer)
            throws IOException, SQLException {
        if (event.isSnapshot()) {
            spool.addParts(event);
            if (event.isComplete()) {
                spool.drainParts(writer);
            }
            return;
        }
        for (FeedEvent.Part part : event.parts()) {
            writer.addRows(part.viewIndex(), part.bytes());
        }
    }

    private void holdHistory(long timestamp) {
        context.checkActive(cluster.gateway().getCachedCatalog());
        cluster.holdHistory(
                context.getDefinition().id(), Set.copyOf(context.getDefinition().relationIds()), timestamp);
    }
}
