package dev.lockstep.gateway.connection;

import dev.lockstep.core.Cursor;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on the results of one request, and tells whether a feed can continue them. */
public final class ResultTimestamps implements Consumer<StatementResult.Rows> {
    private final SqlSession session;
    private final Consumer<StatementResult.Rows> handler;
    private final LongSummaryStatistics readTimestamps = new LongSummaryStatistics();

    public ResultTimestamps(SqlSession session, Consumer<StatementResult.Rows> handler) {
        this.session = session;
        this.handler = handler;
    }

    @Override
    public void accept(StatementResult.Rows rows) {
        if (session.getLastReadTimestamp() != 0) {
            readTimestamps.accept(session.getLastReadTimestamp());
        }
        handler.accept(rows);
    }

    /** Returns the cursor of the reply, which is resumable only if every result has the rows of {@code timestamp}. */
    public @Nullable Cursor findCursor(long timestamp) {
        Cursor cursor = session.findCursor(timestamp);
        return cursor == null || (readTimestamps.getMin() >= timestamp && readTimestamps.getMax() <= timestamp)
                ? cursor
                : new Cursor(cursor.timestamp(), cursor.lineageId(), false);
    }
}
