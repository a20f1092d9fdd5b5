package dev.lockstep.pgwire.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.statement.Statement;
import java.util.List;

/** An open SUBSCRIBE, read as an endless cursor. It belongs to a session's thread. */
public final class Subscription implements RowCursor {
    private final SqlSession session;
    private final List<FeedView> views;
    private final FeedRows layout;
    private final EventQueue events;
    private final ValuePool pool = new ValuePool();
    private final Batch rows;
    private final QueryMemory.Reservation reservation;
    private final boolean hasFingerprints;
    private final ColumnCodec codec = new ColumnCodec();
    private boolean isAtTimestampEnd;

    /** Opens the feed. */
    public Subscription(Statement.Subscribe statement, FeedService feeds, SqlSession session) {
        this.session = session;
        hasFingerprints = statement.hasFingerprints();
        reservation = session.getWaiter().openHeapReservation();
        FeedRequest request = createRequest(statement, session);
        views = request.views();
        layout = FeedRows.forStatement(statement);
        rows = new Batch(layout.columns().size());
        events = new EventQueue(new RowFeedFormat(layout, session.getSettings().getTimeZone(), null));
        events.openFeed(feeds, request, session.getWaiter());
    }

    static FeedRequest createRequest(Statement.Subscribe statement, SqlSession session) {
        return new FeedRequest(
                session.getUserName(),
                statement.views().stream()
                        .map(item -> new FeedView(
                                item.view().id(),
                                item.view().name(),
                                item.view().columns(),
                                item.filter()))
                        .toList(),
                statement.afterTimestamp(),
                statement.minIntervalMillis(),
                statement.isCursorResumable(),
                statement.afterFingerprint());
    }

    @Override
    public Batch fetchBatch() {

        do {
            FeedEvent event = takeEvent();
            for (FeedEvent.Part part : event.parts()) {
                Batch decoded = new Batch(rows.getColumnCount());
                codec.decodeBatch(new ByteReader(part.bytes()), decoded, pool);
                rows.appendAll(decoded);
                reservation.resize(rows.getCapacityBytes() + pool.getSizeBytes());
            }
            isAtTimestampEnd = event.isComplete();
            if (isAtTimestampEnd) {
                layout.appendClosingRows(event, hasFingerprints, views, pool, rows);
            }
        } while (rows.isEmpty());
        return rows;
    }

    /** Returns whether the last batch ended a timestamp and {@link #fetchBatch} would have to wait for the next. */
    public boolean isCaughtUp() {
        return isAtTimestampEnd && events.isEmpty();
    }

    @Override
    public ValuePool getPool() {
        return pool;
    }

    @Override
    public void close() {
        events.close();
        reservation.close();
    }

    private FeedEvent takeEvent() {
        rows.clear();
        pool.sweep();
        FeedEvent event = events.takeEvent(session.getWaiter());
        session.observeTimestamp(event.timestamp());
        return event;
    }
}
