package dev.lockstep.query.feed;

/** Delivers change feeds: a snapshot unless the request has a cursor, then each timestamp's delta exactly once. */
public interface FeedService {
    /** Starts a feed. Thread-safe and non-blocking; a refusal also arrives through {@link FeedSink#handleFailure}. */
    Feed openFeed(FeedRequest request, FeedSink sink);

    /** Controls an open feed from any thread. */
    interface Feed {
        /** Signals that {@link FeedSink#isWritable} has become true again. */
        void resume();

        /** Ends the feed. The sink may still receive events that are under way. Idempotent. */
        void close();
    }
}
