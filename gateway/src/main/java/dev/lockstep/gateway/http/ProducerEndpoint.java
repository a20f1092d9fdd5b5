package dev.lockstep.gateway.http;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.ingest.ProducerEpochs;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.sequencer.ProducerHistory;
import dev.lockstep.sequencer.ProducerList;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The requests that read and retire producers, and open their epochs. */
record ProducerEndpoint(Gateway gateway) {
    static final String PRODUCERS_PATH = "/v1/producers/";
    private static final String EPOCHS_SUFFIX = "/epochs";
    static final String EPOCHS_PATH = PRODUCERS_PATH + EPOCHS_SUFFIX;

    record EpochRequest(@Nullable Long firstSequence) {}

    /** Returns path without its producer id, if any. An id may itself end with the suffix, so the method decides. */
    static String removeProducerId(HttpMethod method, String path) {
        if (!path.startsWith(PRODUCERS_PATH)) {
            return path;
        }
        return method.equals(HttpMethod.POST)
                        && path.substring(PRODUCERS_PATH.length()).endsWith(EPOCHS_SUFFIX)
                ? EPOCHS_PATH
                : PRODUCERS_PATH;
    }

    void describeProducer(HttpExchange exchange, Principal principal) {
        String producerId =
                ProducerIds.qualify(principal.user(), exchange.getPath().substring(PRODUCERS_PATH.length()));
        long lastSequence = gateway.getIngest().getLastSequence(producerId).join();
        principal.checkCredentials(gateway.getCachedCatalog(), gateway);
        exchange.sendJson(Map.of("last_sequence", lastSequence));
    }

    void openEpoch(HttpExchange exchange, Principal principal) throws IOException {
        exchange.checkParameterNames(_ -> false);
        String path = exchange.getPath();
        String producerId = ProducerIds.qualify(
                principal.user(), path.substring(PRODUCERS_PATH.length(), path.length() - EPOCHS_SUFFIX.length()));
        long firstSequence = readFirstSequence(exchange, principal);
        principal.checkCredentials(gateway.fetchCatalog().join(), gateway);
        ProducerHistory history = gateway.getIngest()
                .getEpochs()
                .openEpoch(producerId, firstSequence)
                .join();
        exchange.sendJson(ImmutableMap.of(
                "producer_epoch",
                ProducerEpochs.formatId(history.getEpochId()),
                "last_sequence",
                history.getStartSequence()));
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

    private static long readFirstSequence(HttpExchange exchange, Principal principal) throws IOException {
        try (QueryMemory.Reservation reservation = ConnectionContext.openReservation(principal.userName())) {
            Long firstSequence =
                    exchange.readJson(EpochRequest.class, reservation).firstSequence();
            if (firstSequence == null) {
                throw new LockstepException(
                        ErrorCode.INVALID_REQUEST,
                        "first_sequence is required: the first unacknowledged sequence number, or 1 for a new producer");
            }
            return firstSequence;
        }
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
