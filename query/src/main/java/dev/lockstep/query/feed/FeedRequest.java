package dev.lockstep.query.feed;

import dev.lockstep.core.Cursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for.
 *
 * @param userName the user, who must hold a read grant on each view for as long as the feed lasts
 * @param cursor the exclusive start, or null to start with a snapshot
 * @param minIntervalMillis the least distance between the timestamps of consecutive events; 0 for every timestamp
 * @param loginVersion see {@link dev.lockstep.query.Login#catalogVersion}, or Long.MAX_VALUE for whoever has the name
 *     when the feed starts
 */
public record FeedRequest(
        String userName, List<FeedView> views, @Nullable Cursor cursor, long minIntervalMillis, long loginVersion) {
    public FeedRequest(String userName, List<FeedView> views, @Nullable Cursor cursor, long minIntervalMillis) {
        this(userName, views, cursor, minIntervalMillis, Long.MAX_VALUE);
    }

    public FeedRequest withCursor(@Nullable Cursor newCursor) {
        return new FeedRequest(userName, views, newCursor, minIntervalMillis, loginVersion);
    }

    public FeedRequest withViews(List<FeedView> newViews) {
        return new FeedRequest(userName, newViews, cursor, minIntervalMillis, loginVersion);
    }
}
