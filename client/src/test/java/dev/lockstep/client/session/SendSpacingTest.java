package dev.lockstep.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendSpacingTest {
    private final SendWindow window = new SendWindow(_ -> {});

    @Test
    void spacesSmallSegmentsOnlyWhileManyAreInFlight() {
        sendSegments(4);
        assertThat(window.getSpacingNanos()).isZero();

        sendSegments(1);
        long spacingNanos = window.getSpacingNanos();
        sendSegments(1);

        assertThat(spacingNanos).isPositive().isLessThan(window.getSpacingNanos());
    }

    @Test
    void neverDelaysALargeSegmentOrAChunk() {
        sendSegments(20);
        window.addChunk(new byte[64 << 10], List.of(new CompletableFuture<>()));
        assertThat(window.getSpacingNanos()).isZero();

        window.sendWaiting();
        window.addChunk(new byte[100], List.of());
        assertThat(window.getSpacingNanos()).isZero();
    }

    private void sendSegments(int segmentCount) {
        for (int index = 0; index < segmentCount; index++) {
            window.addChunk(new byte[100], List.of(new CompletableFuture<>()));
            window.sendWaiting();
        }
    }
}
