package dev.lockstep.gateway.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** What a connection's earlier exchanges say about a producer's next request on it. Thread-safe. */
final class ProducerConnection {
    /** The sequence number of the line that ended each producer's previous reply with an error. */
    private final Map<String, Long> failedSequences = new ConcurrentHashMap<>();

    private final LongSupplier timestampSource;
    private volatile long idleTimestamp;

    ProducerConnection(LongSupplier timestampSource) {
        this.timestampSource = timestampSource;
        recordIdle();
    }

    /** Records that the connection's next request has not been sent yet, unless its client pipelines. */
    void recordIdle() {
        idleTimestamp = timestampSource.getAsLong();
    }

    /** Returns the newest timestamp that the gateway knew before the current request was sent. */
    long getIdleTimestamp() {
        return idleTimestamp;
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
