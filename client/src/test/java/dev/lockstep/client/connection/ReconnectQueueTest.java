package dev.lockstep.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReconnectQueueTest {
    @Test
    void startsAWaitingHandshakeWhenAnotherSucceedsOrFails() {
        ReconnectQueue queue = new ReconnectQueue(Runnable::run);
        List<CompletableFuture<Void>> started = new ArrayList<>();
        for (int index = 0; index < 3 * ReconnectQueue.MAX_HANDSHAKE_COUNT; index++) {
            queue.submitHandshake(() -> {
                started.add(new CompletableFuture<>());
                return started.getLast();
            });
        }
        assertThat(started).hasSize(ReconnectQueue.MAX_HANDSHAKE_COUNT);

        started.get(3).complete(null);
        started.get(5).completeExceptionally(new IOException("connection refused"));

        assertThat(started).hasSize(ReconnectQueue.MAX_HANDSHAKE_COUNT + 2);
    }
}
