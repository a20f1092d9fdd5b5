package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to chosen brokers, one at a time to each. Kafka's public clients choose the broker themselves and reconnect
 * silently. Here the loss of a connection always fails a request, the current or the next one.
 */
final class BrokerClient implements AutoCloseable {
    private static final String CLIENT_ID = "lockstep";

    /** {@code body} is null if the connection failed or timed out. */
    record Response(Node broker, @Nullable AbstractResponse body) {}

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final Map<Node, AbstractRequest.Builder<?>> unsentRequests = new HashMap<>();
    private final Map<String, Node> pendingBrokersById = new HashMap<>();

    /** The brokers whose connection was opened, and whose disconnection has not been reported. */
    private final Set<Node> connectedBrokers = new HashSet<>();

    BrokerClient(Map<String, Object> settings) {
        AdminClientConfig config = new AdminClientConfig(settings);
        client = ClientUtils.createNetworkClient(
                config,
                config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
                CLIENT_ID,
                metrics,
                CLIENT_ID,
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    boolean isPending(Node broker) {
        return pendingBrokersById.containsKey(broker.idString());
    }

    /** No request may be pending at broker. */
    void addRequest(Node broker, AbstractRequest.Builder<?> request) {
        pendingBrokersById.put(broker.idString(), broker);
        unsentRequests.put(broker, request);
    }

    /** Sends the requests whose connections are ready, and returns the responses that arrive within timeout. */
    List<Response> pollResponses(Duration timeout) {
        if (Thread.currentThread().isInterrupted()) {
            throw ConnectorException.createTransient("the connector was stopped");
        }
        List<Response> responses = new ArrayList<>();
        long nowMillis = Time.SYSTEM.milliseconds();
        for (Node broker : List.copyOf(unsentRequests.keySet())) {
            boolean isLost = connectedBrokers.contains(broker) && client.connectionFailed(broker);
            if (!isLost && client.ready(broker, nowMillis)) {
                client.send(
                        client.newClientRequest(broker.idString(), unsentRequests.remove(broker), nowMillis, true),
                        nowMillis);
            }
            if (client.connectionFailed(broker)) {
                responses.add(completeRequest(broker, null));
            } else {
                connectedBrokers.add(broker);
            }
        }
        for (ClientResponse response : client.poll(timeout.toMillis(), nowMillis)) {
            if (response.versionMismatch() != null) {
                throw response.versionMismatch();
            }
            Node broker = pendingBrokersById.get(response.destination());
            if (broker != null) {
                responses.add(completeRequest(broker, response.responseBody()));
            }
        }
        return responses;
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private Response completeRequest(Node broker, @Nullable AbstractResponse body) {
        pendingBrokersById.remove(broker.idString());
        unsentRequests.remove(broker);
        if (body == null) {
            connectedBrokers.remove(broker);
        }
        return new Response(broker, body);
    }
}
