package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.IngestStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;

/**
 * How a producer's request fails. An error says that its line is not applied, and no later one either; but the producer
 * may have sent the line before on another connection, and may have pipelined further requests on this one.
 */
final class ProducerRequests {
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

    /**
     * Ends the connection after a reply whose last line is an error. A response that has promised to keep it open does so,
     * unless a request is already waiting, which the client must have sent without knowing of the error.
     */
    static void closeAfterErrorLine(HttpExchange exchange) {
        if (!exchange.isResponseStarted() || exchange.inbox.hasQueuedRequest()) {
            exchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        }
    }
}
