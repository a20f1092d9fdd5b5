package dev.lockstep.query.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for.
 *
 * @param userName the user, who must hold a read grant on each view for as long as the feed lasts
 * @param afterTimestamp the exclusive cursor, or null to start with a snapshot
 * @param minIntervalMillis the least distance between the timestamps of consecutive events; 0 for every timestamp
 */
public record FeedRequest(
        String userName, List<FeedView> views, @Nullable Long afterTimestamp, long minIntervalMillis) {}
