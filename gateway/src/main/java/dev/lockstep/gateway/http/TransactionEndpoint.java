package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.sequencer.ProducerList;
import java.util.Map;
import java.util.TreeMap;

/** {@code POST /v1/transactions}, and the requests that read and retire producers. */
record TransactionEndpoint(Gateway gateway) {
    static final String PRODUCERS_PATH = "/v1/producers/";

    void describeProducer(HttpExchange exchange, Principal principal) {
        String producerId =
                ProducerIds.qualify(principal.userName(), exchange.getPath().substring(PRODUCERS_PATH.length()));
        exchange.sendJson(Map.of(
                "last_sequence", gateway.getIngest().getLastSequence(producerId).join()));
    }

    void saveTransactions(HttpExchange exchange, Principal principal) {
        exchange.checkParameterNames(name -> name.equals("producer") || name.equals("sequence"));
        String producerName = exchange.getParameters().get("producer");
        Long sequence =
                HttpExchange.parseInteger("sequence", exchange.getParameters().get("sequence"));
        if ((producerName == null) != (sequence == null)) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "producer and sequence must be given together");
        }
        String producerId = producerName == null ? null : ProducerIds.qualify(principal.userName(), producerName);
        TransactionReply reply = new TransactionReply(exchange);
        long firstSequence = sequence == null ? 0 : sequence;
        IngestStream stream = producerId == null
                ? gateway.getIngest().openStream(reply)
                : gateway.getIngest().openProducer(producerId, firstSequence, reply);
        try {
            new TransactionUpload(
                            gateway, principal.userName(), producerId, firstSequence, exchange.body, stream, reply)
                    .readLines();
            reply.awaitCompletion();
        } finally {
            stream.close();
        }
    }

    void listProducers(HttpExchange exchange, Principal principal) {
        String userPrefix = getUserPrefix(exchange, principal);
        ProducerList producers = gateway.getIngest()
                .listProducers(userPrefix + exchange.getParameters().getOrDefault("prefix", ""))
                .join();
        Map<String, Long> lastSequences = new TreeMap<>();
        producers
                .lastSequences()
                .forEach((id, sequence) -> lastSequences.put(id.substring(userPrefix.length()), sequence));
        exchange.sendJson(Map.of("count", producers.count(), "last_sequences", lastSequences));
    }

    void retireProducers(HttpExchange exchange, Principal principal) {
        String userPrefix = getUserPrefix(exchange, principal);
        String prefix = exchange.getParameters().getOrDefault("prefix", "");
        ProducerIds.checkLength("prefix", prefix);
        gateway.getIngest().retireProducers(userPrefix + prefix).join();
        exchange.sendJson(Map.of("retired_prefix", prefix));
    }

    /** Returns the prefix of the caller's producer ids, or of those of the user that a superuser names. */
    private String getUserPrefix(HttpExchange exchange, Principal principal) {
        exchange.checkParameterNames(name -> name.equals("prefix") || name.equals("user"));
        String userName = exchange.getParameters().getOrDefault("user", principal.userName());
        CatalogUser caller = Authenticator.requireUser(gateway.fetchCatalog().join(), principal.userName());
        if (!userName.equals(caller.name()) && !caller.superuser()) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "only a superuser may access the producers of user=%s", userName);
        }
        return ProducerIds.getUserPrefix(userName);
    }
}
