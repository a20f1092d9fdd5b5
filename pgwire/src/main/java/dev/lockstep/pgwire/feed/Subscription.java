package dev.lockstep.pgwire.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An open SUBSCRIBE, read either as an endless cursor or as finished messages. It belongs to a session's thread. */
public final class Subscription implements RowCursor {
    private final SqlSession session;
    private final List<FeedView> views;
    private final FeedRows layout;
    private final EventQueue events;
    private final ValuePool pool = new ValuePool();
    private final Batch rows;
    private final QueryMemory.Reservation reservation;
    private @Nullable ColumnCodec codec;
    private boolean isAtTimestampEnd;

    /**
     * Opens the feed.
     *
     * @param encoder the encoder that {@link #streamMessages} will get, or null to use {@link #fetchBatch}
     */
    public Subscription(
            Statement.Subscribe statement, FeedService feeds, SqlSession session, @Nullable RowEncoder encoder) {
        this.session = session;
        reservation = session.getWaiter().openHeapReservation();
        views = statement.views().stream()
                .map(item -> new FeedView(
                        item.view().id(), item.view().name(), item.view().columns(), item.filter()))
                .toList();
        layout = FeedRows.forStatement(statement);
        rows = new Batch(layout.columns().size());
        events = new EventQueue(new RowFeedFormat(layout, session.getSettings().getTimeZone(), encoder));
        FeedRequest request = new FeedRequest(
                session.getUserName(),
                views,
                statement.cursor(),
                statement.minIntervalMillis(),
                session.getLogin().catalogVersion());
        events.openFeed(feeds, request, session.getWaiter());
    }

    /** Sends rows until the statement is canceled, the feed fails or the connection closes. */
    public void streamMessages(RowEncoder encoder, ClientChannel client) {
        while (true) {
            if (events.isEmpty()) {
                client.flush();
            }
            FeedEvent event = takeEvent();
            for (FeedEvent.Part part : event.parts()) {
                client.getOutput().writeMessages(part.bytes());
                client.flushIfFull();
            }
            if (event.isComplete()) {
                layout.appendClosingRows(event, views, pool, rows);
                encoder.writeRows(rows, pool, client.getOutput());
                client.flushIfFull();
            }
        }
    }

    @Override
    public Batch fetchBatch() {
        if (codec == null) {
            codec = new ColumnCodec();
        }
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
                layout.appendClosingRows(event, views, pool, rows);
            }
        } while (rows.isEmpty());
        return rows;
    }

    /** Returns whether the last batch ended a timestamp and {@link #fetchBatch} would have to wait for the next. */
    public boolean isCaughtUp() {
        return isAtTimestampEnd && events.isEmpty();
    }

    @Override
    public void checkAccess() {
        session.awaitRecentCatalog();
        events.checkAccess();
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
        session.awaitRecentCatalog();
        FeedEvent event = events.takeEvent(session.getWaiter());
        session.observeFeedTimestamp(event.timestamp());
        return event;
    }
}
