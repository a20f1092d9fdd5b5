package dev.lockstep.client;

import dev.lockstep.core.LockstepException;

/** Receives a feed on a shared event loop, so it must not block. {@link Subscription#pause} applies backpressure. */
@FunctionalInterface
public interface SubscriptionListener {
    /** Receives each whole timestamp once, in order, across any number of failovers. */
    void handleEvent(ChangeEvent event);

    /** Reports a lost connection, after which the subscription resumes by itself. */
    default void handleReconnect(LockstepException cause) {}
}
