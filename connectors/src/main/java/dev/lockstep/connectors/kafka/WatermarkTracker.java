package dev.lockstep.connectors.kafka;

import com.google.common.base.Throwables;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds the timestamp as of which a reader is current. Each watermark takes several round trips, so another thread fetches it. */
final class WatermarkTracker implements AutoCloseable {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);

    /** The end offsets of the partitions, requested after {@code timestamp} was published and the reader had reached positions. */
    private record Watermark(
            long timestamp, Map<TopicPartition, Long> endOffsets, Map<TopicPartition, Long> positions) {}

    private final TopicReader reader;
    private final BrokerClient client;
    private final LongSupplier publishedTimestamp;
    private final IntervalTimer requestTimer = new IntervalTimer(REQUEST_INTERVAL);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kafka-watermarks").daemon().factory());
    private @Nullable Future<Watermark> request;
    private Watermark newest;
    private Watermark pending;

    /** Waits for the first watermark, so that a truncated log is found before any record is applied. */
    WatermarkTracker(TopicReader reader, BrokerClient client, LongSupplier publishedTimestamp) {
        this.reader = reader;
        this.client = client;
        this.publishedTimestamp = publishedTimestamp;
        newest = fetchWatermark(reader.copyPositions());
        pending = newest;
        reader.checkEndOffsets(newest.endOffsets, newest.positions);
    }

    /** Returns the timestamp of a watermark that the reader has reached, or 0. Throws the failure of a request, or a gap. */
    long pollReachedTimestamp() {
        if (request != null && request.isDone()) {
            if (request.state() == Future.State.FAILED) {
                Throwables.throwIfUnchecked(request.exceptionNow());
            }
            newest = request.resultNow();
            request = null;
            reader.checkEndOffsets(newest.endOffsets, newest.positions);
        }
        if (request == null && requestTimer.restartIfElapsed()) {
            Map<TopicPartition, Long> positions = reader.copyPositions();
            request = executor.submit(() -> fetchWatermark(positions));
        }
        if (!reader.hasReached(pending.endOffsets)) {
            return 0;
        }
        long timestamp = pending.timestamp;
        pending = newest;
        return timestamp;
    }

    /** Returns once the client is no longer in use. */
    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    /** Returns a watermark that claims nothing if the leaders cannot be confirmed. */
    private Watermark fetchWatermark(Map<TopicPartition, Long> positions) {
        long timestamp = publishedTimestamp.getAsLong();
        Map<TopicPartition, Long> endOffsets = reader.fetchEndOffsets(client);
        return endOffsets == null
                ? new Watermark(0, Map.of(), positions)
                : new Watermark(timestamp, endOffsets, positions);
    }
}
