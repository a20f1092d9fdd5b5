package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;

/** Waits for the results of Kafka's clients, which have timeouts of their own. */
public final class KafkaFutures {
    private KafkaFutures() {}

    public static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ConnectorException.createTransient("the connector was stopped");
        }
    }
}
