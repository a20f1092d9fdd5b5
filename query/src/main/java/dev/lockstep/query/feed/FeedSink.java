package dev.lockstep.query.feed;

import dev.lockstep.core.LockstepException;

/** The receiving end of a feed. Calls come from shared threads, one at a time and in order, and must not block. */
public interface FeedSink {
    FeedFormat getFormat();

    /**
     * Returns whether the sink's bounded buffer has capacity for another event. After false, the feed pauses until
     * {@link FeedService.Feed#resume} and then continues from history.
     */
    boolean isWritable();

    /** Reports that the request is valid and its cursor is retained. Precedes the first event. */
    void handleStart();

    void handleEvent(FeedEvent event);

    /** Ends the feed. If the code is retryable, the subscriber may resume from its cursor. */
    void handleFailure(LockstepException failure);

    /**
     * Reports that the user has lost access, so that a sink with queued events discards them. It can follow {@link #handleFailure}
     * until the feed is closed, and can run concurrently with the other calls.
     */
    default void handleRevocation(LockstepException refusal) {}
}
