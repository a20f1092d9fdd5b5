package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.FenceAnnouncer;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.ingest.IngestService;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.RequestAttempt;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.sequencer.ProducerList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** {@code POST /v1/transactions}, and the requests that read and retire producers. */
record TransactionEndpoint(Gateway gateway, FenceAnnouncer fences) {
    static final String TRANSACTIONS_PATH = "/v1/transactions";
    static final String PRODUCERS_PATH = "/v1/producers/";

    void describeProducer(HttpExchange exchange, Principal principal) {
        String producerId =
                ProducerIds.qualify(principal.user(), exchange.getPath().substring(PRODUCERS_PATH.length()));
        long lastSequence = gateway.getIngest().getLastSequence(producerId).join();
        principal.checkCredentials(gateway.getCachedCatalog(), gateway);
        exchange.sendJson(Map.of("last_sequence", lastSequence));
    }

    void saveTransactions(HttpExchange exchange, Principal principal) {
        exchange.checkParameterNames(name -> name.equals("producer") || name.equals("sequence"));
        String producerName = exchange.getParameters().get("producer");
        Long sequence =
                HttpExchange.parseInteger("sequence", exchange.getParameters().get("sequence"));
        if ((producerName == null) != (sequence == null)) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "producer and sequence must be given together");
        }
        String producerId = producerName == null ? null : ProducerIds.qualify(principal.user(), producerName);
        long firstSequence = sequence == null ? 0 : sequence;
        if (producerId != null && exchange.producers.clearFailure(producerId, firstSequence)) {
            throw describeSkippedLine(producerId, firstSequence);
        }
        TransactionReply reply = new TransactionReply(exchange, producerId, firstSequence);
        IngestStream stream = producerId == null
                ? gateway.getIngest().openStream(reply)
                : gateway.getIngest().openProducer(producerId, firstSequence, reply);
        try {
            stream.setLoginVersion(principal.loginVersion());
            Catalog catalog = gateway.fetchCatalog().join();
            if (producerId != null) {
                stream.setAttempt(new RequestAttempt(
                        exchange.producers.getSentAfterTimestamp(producerId),
                        gateway.getSeenTimestamp(),
                        catalog.getVersion(),
                        timestamp -> {
                            exchange.producers.recordFence(producerId, timestamp);
                            return fences.announceFence(producerId, timestamp);
                        },
                        new ClientProbe(exchange, reply)::checkConnected));
            }
            new TransactionUpload(gateway, principal, catalog, producerId, firstSequence, exchange.body, stream, reply)
                    .readLines();
            reply.awaitCompletion();
        } finally {
            stream.close();
        }
    }

    /**
     * A request that skips a failed line may have been pipelined, or the line may have been corrected on another connection. The
     * error is retryable, because a client that reads it has also read the line's.
     */
    private LockstepException describeSkippedLine(String producerId, long firstSequence) {
        long lastSequence = gateway.getIngest().getLastSequence(producerId).join();
        return firstSequence > lastSequence + 1
                        && gateway.getIngest()
                                .fenceGap(producerId, firstSequence)
                                .join()
                ? IngestService.createGapError(producerId, firstSequence, lastSequence)
                : LockstepException.format(
                        ErrorCode.UNAVAILABLE,
                        "sequence=%d skips a line that has just failed on this connection; if that is intended, send it again",
                        firstSequence);
    }

    void listProducers(HttpExchange exchange, Principal principal) {
        Catalog catalog = gateway.fetchCatalog().join();
        String userName = getOwnerName(exchange, principal, catalog);
        CatalogUser owner = catalog.findUser(userName);
        int count = 0;
        Map<String, Long> lastSequences = new TreeMap<>();
        for (String userPrefix :
                owner == null ? listUserPrefixes(userName) : List.of(ProducerIds.getUserPrefix(owner))) {
            ProducerList producers = gateway.getIngest()
                    .listProducers(userPrefix + exchange.getParameters().getOrDefault("prefix", ""))
                    .join();
            count += producers.count();
            producers
                    .lastSequences()
                    .forEach((id, sequence) -> lastSequences.put(id.substring(userPrefix.length()), sequence));
        }
        exchange.sendJson(Map.of("count", count, "last_sequences", lastSequences));
    }

    /** A superuser also retires the ids of the dropped users of that name. */
    void retireProducers(HttpExchange exchange, Principal principal) {
        Catalog catalog = gateway.fetchCatalog().join();
        String userName = getOwnerName(exchange, principal, catalog);
        String prefix = exchange.getParameters().getOrDefault("prefix", "");
        ProducerIds.checkLength("prefix", prefix);
        CatalogUser owner = catalog.findUser(userName);
        Set<String> userPrefixes = new LinkedHashSet<>();
        if (exchange.getParameters().containsKey("user")
                && principal.checkCredentials(catalog, gateway).superuser()) {
            listUserPrefixes(userName).stream()
                    .filter(userPrefix -> gateway.getIngest()
                                    .listProducers(userPrefix + prefix)
                                    .join()
                                    .count()
                            > 0)
                    .forEach(userPrefixes::add);
        }
        if (userPrefixes.isEmpty()) {
            // The sequencers tell a prefix that is already retired from one that no id has.
            userPrefixes.add(owner == null ? listUserPrefixes(userName).getLast() : ProducerIds.getUserPrefix(owner));
        }
        userPrefixes.forEach(userPrefix ->
                gateway.getIngest().retireProducers(userPrefix + prefix).join());
        exchange.sendJson(Map.of("retired_prefix", prefix));
    }

    private List<String> listUserPrefixes(String userName) {
        return ProducerIds.listUserPrefixes(
                userName, prefix -> gateway.getIngest().listProducers(prefix).join());
    }

    /** Returns the caller's name, or that of the user that a superuser names. */
    private String getOwnerName(HttpExchange exchange, Principal principal, Catalog catalog) {
        exchange.checkParameterNames(name -> name.equals("prefix") || name.equals("user"));
        String userName = exchange.getParameters().getOrDefault("user", principal.userName());
        CatalogUser caller = principal.checkCredentials(catalog, gateway);
        if (!userName.equals(caller.name()) && !caller.superuser()) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "only a superuser may access the producers of user=%s", userName);
        }
        return userName;
    }
}
