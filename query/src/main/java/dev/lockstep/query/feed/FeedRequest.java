package dev.lockstep.query.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for.
 *
 * @param userName the user, who must hold a read grant on each view for as long as the feed lasts
 * @param afterTimestamp the exclusive cursor, or null to start with a snapshot
 * @param minIntervalMillis the least distance between the timestamps of consecutive events; 0 for every timestamp
 * @param isCursorResumable whether the client vouches that the cursor's event was {@link FeedEvent#isResumable}
 * @param loginVersion see {@link dev.lockstep.query.Login#catalogVersion}, or Long.MAX_VALUE for whoever has the name
 *     when the feed starts
 * @param afterFingerprint the {@link FeedEvent#fingerprint} of the cursor's event, which this history must reproduce; 0 if unknown
 */
public record FeedRequest(
        String userName,
        List<FeedView> views,
        @Nullable Long afterTimestamp,
        long minIntervalMillis,
        boolean isCursorResumable,
        long loginVersion,
        long afterFingerprint) {
    public FeedRequest(
            String userName,
            List<FeedView> views,
            @Nullable Long afterTimestamp,
            long minIntervalMillis,
            boolean isCursorResumable) {
        this(userName, views, afterTimestamp, minIntervalMillis, isCursorResumable, Long.MAX_VALUE, 0);
    }

    public FeedRequest(String userName, List<FeedView> views, @Nullable Long afterTimestamp, long minIntervalMillis) {
        this(userName, views, afterTimestamp, minIntervalMillis, false);
    }

    public FeedRequest withViews(List<FeedView> newViews) {
        return new FeedRequest(
                userName,
                newViews,
                afterTimestamp,
                minIntervalMillis,
                isCursorResumable,
                loginVersion,
                afterFingerprint);
    }
}
