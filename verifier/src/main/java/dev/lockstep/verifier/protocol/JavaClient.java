package dev.lockstep.verifier.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The product's Java client, behind an interface so that the verifier shares no code with it. */
public interface JavaClient extends AutoCloseable {
    /** Creates clients that know all gateways. */
    interface Factory {
        JavaClient connect(String userName, String password);
    }

    /** Opens a producer for inserts into bigint columns. The client fetches each table's definition only once. */
    ProducerStream openProducer(String producerId, long firstSequence);

    /**
     * Follows a view with one bigint column, and passes each event's timestamp and weighted sum to listener.
     *
     * @param cursor empty to start with a snapshot
     * @return a future of the error code that ends the feed
     */
    CompletableFuture<String> subscribe(String viewName, String cursor, BiConsumer<Long, Long> listener);

    @Override
    void close();
}
