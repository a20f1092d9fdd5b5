package dev.lockstep.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerEpochs;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.plan.catalog.Catalog;

/** {@code POST /v1/transactions}. */
record TransactionEndpoint(Gateway gateway) {
    static final String TRANSACTIONS_PATH = "/v1/transactions";

    private static final ImmutableSet<String> PARAMETER_NAMES =
            ImmutableSet.of("producer", "producer_epoch", "sequence");

    void saveTransactions(HttpExchange exchange, Principal principal) {
        exchange.checkParameterNames(PARAMETER_NAMES::contains);
        String producerName = exchange.getParameters().get("producer");
        String epoch = exchange.getParameters().get("producer_epoch");
        Long sequence =
                HttpExchange.parseInteger("sequence", exchange.getParameters().get("sequence"));
        if (producerName != null && epoch == null) {
            throw new LockstepException(
                    ErrorCode.PRODUCER_EPOCH_REQUIRED,
                    "producer requires producer_epoch; get one from POST /v1/producers/ID/epochs with {\"first_sequence\":F},"
                            + " where F is the first unacknowledged sequence number, and keep it for retries");
        }
        if ((producerName == null) != (sequence == null) || (producerName == null) != (epoch == null)) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "producer, producer_epoch and sequence must be given together");
        }
        String producerId = producerName == null ? null : ProducerIds.qualify(principal.user(), producerName);
        long firstSequence = sequence == null ? 0 : sequence;
        TransactionReply reply = new TransactionReply(exchange, producerId != null);
        IngestStream stream = producerId == null
                ? gateway.getIngest().openStream(reply)
                : gateway.getIngest()
                        .openProducer(
                                producerId, ProducerEpochs.parseId(requireNonNull(epoch)), firstSequence, null, reply);
        try {
            stream.setLoginVersion(principal.loginVersion());
            Catalog catalog = gateway.fetchStrictSnapshot().join().catalog();
            new TransactionUpload(gateway, principal, catalog, producerId, firstSequence, exchange.body, stream, reply)
                    .readLines();
            reply.awaitCompletion();
        } finally {
            stream.close();
        }
    }
}
