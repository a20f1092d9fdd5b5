package dev.lockstep.client.connection;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Limits the concurrent handshakes of one event loop. Thousands at once would all finish last, and meanwhile delay the connections
 * that bypass this queue. Confined to that event loop.
 */
final class ReconnectQueue {
    static final int MAX_HANDSHAKE_COUNT = 32;

    private final Executor eventLoop;
    private final Queue<Supplier<CompletableFuture<?>>> waitingHandshakes = new ArrayDeque<>();
    private int handshakeCount;

    ReconnectQueue(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Calls {@code handshake} in its turn. It counts against the limit until its result is complete. */
    void submitHandshake(Supplier<CompletableFuture<?>> handshake) {
        waitingHandshakes.add(handshake);
        startHandshakes();
    }

    private void startHandshakes() {
        while (handshakeCount < MAX_HANDSHAKE_COUNT && !waitingHandshakes.isEmpty()) {
            handshakeCount++;
            var _ = waitingHandshakes.remove().get().whenCompleteAsync((_, _) -> finishHandshake(), eventLoop);
        }
    }

    private void finishHandshake() {
        handshakeCount--;
        startHandshakes();
    }
}
