package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.history.FeedEvent;
import java.io.Closeable;
import java.io.IOException;

/** An open subscription. */
public interface Feed extends Closeable {
    /** Returns the next complete timestamp. Throws if the feed ends or stays silent beyond its timeout. */
    FeedEvent readEvent() throws IOException;
}
