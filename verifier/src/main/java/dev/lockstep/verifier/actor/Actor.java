package dev.lockstep.verifier.actor;

import java.io.Closeable;
import java.io.IOException;

/** A client that repeats one step on a thread of its own. */
public interface Actor extends Closeable {
    /** After a retryable failure, the step runs again. */
    void runStep() throws IOException, InterruptedException;

    @Override
    default void close() throws IOException {}
}
