package dev.lockstep.gateway.http;

import dev.lockstep.gateway.connection.BacklogMonitor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** What a connection's earlier exchanges say about a producer's next request on it. Thread-safe. */
final class ProducerConnection {
    /** The sequence number of the line that ended each producer's previous reply with an error. */
    private final Map<String, Long> failedSequences = new ConcurrentHashMap<>();

    /** The fences that the connection's own refusals have set, until idleTimestamp passes them. */
    private final Map<String, Long> fenceTimestamps = new ConcurrentHashMap<>();

    /** The fences that were announced before the connection was opened. */
    private final Map<String, Long> announcedTimestamps;

    private final LongSupplier timestampSource;
    private volatile long idleTimestamp;

    ProducerConnection(LongSupplier timestampSource, BacklogMonitor.OpenPosition opening) {
        this.timestampSource = timestampSource;
        this.idleTimestamp = opening.timestamp();
        this.announcedTimestamps = opening.fenceTimestamps();
    }

    /**
     * Records that the connection's next request has not been sent yet, unless its client pipelines.
     *
     * @param seenTimestamp the connection's highest timestamp, which the gateway may not have published yet
     */
    void recordIdle(long seenTimestamp) {
        idleTimestamp = Math.max(seenTimestamp, timestampSource.getAsLong());
        fenceTimestamps.values().removeIf(timestamp -> timestamp < idleTimestamp);
    }

    /** Records the fence of a refusal that the current response will report, and that the next request therefore follows. */
    void recordFence(String producerId, long fenceTimestamp) {
        fenceTimestamps.put(producerId, fenceTimestamp);
    }

    /** Returns a timestamp that exceeds only those of the producer's fences that were set before the current request was sent. */
    long getSentAfterTimestamp(String producerId) {
        long fenceTimestamp = Math.max(
                fenceTimestamps.getOrDefault(producerId, -1L), announcedTimestamps.getOrDefault(producerId, -1L));
        return Math.max(idleTimestamp, fenceTimestamp + 1);
    }

    void recordFailure(String producerId, long sequence) {
        failedSequences.put(producerId, sequence);
    }

    /** Forgets the producer's failed line, and returns whether the request that starts at firstSequence skips it. */
    boolean clearFailure(String producerId, long firstSequence) {
        Long failedSequence = failedSequences.remove(producerId);
        return failedSequence != null && firstSequence > failedSequence;
    }
}
