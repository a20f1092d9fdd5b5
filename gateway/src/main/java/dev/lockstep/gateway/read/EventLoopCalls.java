package dev.lockstep.gateway.read;

import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Moves work onto a node's event loop. */
public final class EventLoopCalls {
    private EventLoopCalls() {}

    /** Runs action on the event loop. The result fails if action throws. */
    public static <T> CompletableFuture<T> callOnEventLoop(
            Environment environment, Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(action, environment.getScheduler()).thenCompose(Function.identity());
    }
}
