package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.IngestStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.Map;

/**
 * How a producer's request fails. An error says that its line is not applied, and no later one either; but the producer
 * may have sent the line before on another connection, and may have pipelined further requests on this one.
 */
final class ProducerRequests {
    /** The failed sequence number of each producer whose response had already promised to keep the connection open. */
    private static final AttributeKey<Map<String, Long>> FAILED_SEQUENCES =
            AttributeKey.valueOf(ProducerRequests.class, "failedSequences");

    private ProducerRequests() {}

    static boolean isProducerRequest(HttpExchange exchange) {
        try {
            return exchange.getPath().equals(TransactionEndpoint.TRANSACTIONS_PATH)
                    && exchange.getParameters().containsKey("producer");
        } catch (LockstepException _) {
            return false;
        }
    }

    /** Returns the failure to report. A retryable one says nothing about an earlier attempt that is still queued. */
    static LockstepException describeFailure(LockstepException failure) {
        return failure.getCode().isRetryable() && failure.getCode() != ErrorCode.OUTCOME_UNKNOWN
                ? IngestStream.createUnknownOutcome(failure)
                : failure;
    }

    /** Sends the whole response, after which no pipelined request is served. */
    static void sendFailure(HttpExchange exchange, LockstepException failure) {
        exchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        exchange.sendFailure(describeFailure(failure));
    }

    /** Returns the connection's failed sequence numbers by producer id, which only the connection's thread uses. */
    static Map<String, Long> getFailedSequences(HttpExchange exchange) {
        exchange.channel.attr(FAILED_SEQUENCES).setIfAbsent(new HashMap<>());
        return exchange.channel.attr(FAILED_SEQUENCES).get();
    }
}
