package dev.lockstep.client.connection;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds back the reconnections that tolerate delay while many handshakes run. The urgent connections of a client then recover
 * first, and no handshake times out behind thousands of others. Thread-safe.
 */
final class HandshakeQueue {
    private static final int MAX_RUNNING_COUNT = 768;

    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int runningCount;

    /** Runs {@code starter}, which must not block, now or later. A call of {@link #finishHandshake} must follow it. */
    synchronized void startHandshake(boolean toleratesDelay, Runnable starter) {
        if (toleratesDelay && runningCount >= MAX_RUNNING_COUNT) {
            waiting.add(starter);
        } else {
            runningCount++;
            starter.run();
        }
    }

    synchronized void finishHandshake() {
        if (--runningCount < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
            startHandshake(false, waiting.remove());
        }
    }

    synchronized void discardWaiting() {
        waiting.clear();
    }
}
