package dev.lockstep.transport;

/** A timer or subscription that can be ended. */
@FunctionalInterface
public interface Cancellable {
    /** Prevents further callbacks. Idempotent; call it on the event loop. */
    void cancel();
}
