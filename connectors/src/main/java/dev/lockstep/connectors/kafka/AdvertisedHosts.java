package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Hosts;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/** Kafka's clients connect to the hosts that the brokers advertise. {@code security_protocol = auto} omits TLS only if those are loopback hosts too. */
public final class AdvertisedHosts implements HostResolver {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    private final List<String> bootstrapServers;
    private final boolean needsLoopback;

    public AdvertisedHosts(ConnectorContext context) {
        bootstrapServers = context.getDefinition().getListOption("bootstrap_servers");
        needsLoopback = context.getOption("security_protocol").equals("auto")
                && KafkaSettings.resolveProtocol(context).equals("plaintext");
    }

    /** Checks the brokers that a bootstrap server advertises, and connects to no other host. It must precede the creation of other clients. */
    public void checkCluster(Map<String, Object> settings) {
        if (!needsLoopback) {
            return;
        }
        try (BrokerClient client = new BrokerClient(settings)) {
            int pendingCount = 0;
            for (String server : bootstrapServers) {
                client.addRequest(
                        new Node(- ++pendingCount, Utils.getHost(server), Utils.getPort(server)),
                        new MetadataRequest.Builder(List.of(), false));
            }
            while (pendingCount > 0) {
                for (BrokerClient.Response response : client.pollResponses(POLL_TIMEOUT)) {
                    if (response.body() instanceof MetadataResponse metadata) {
                        checkBrokers(metadata.brokers());
                        return;
                    }
                    pendingCount--;
                }
            }
        }
        throw new TimeoutException("none of bootstrap_servers=%s answers".formatted(bootstrapServers));
    }

    /** Throws if one of brokers would get plaintext that the user has not asked for. */
    public void checkBrokers(Collection<Node> brokers) {
        for (Node broker : brokers) {
            if (!broker.isEmpty() && !isAllowed(broker.host())) {
                throw ConnectorException.createPermanent(
                        "a broker is advertised at host=%s, which is no loopback address; set security_protocol = ssl, or plaintext to connect without TLS",
                        broker.host());
            }
        }
    }

    /** A client treats a refused host as a broker that is down. The next attempt's {@link #checkCluster} names it. */
    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        if (!isAllowed(host)) {
            throw new UnknownHostException("host=%s is no loopback address".formatted(host));
        }
        return InetAddress.getAllByName(host);
    }

    boolean isRestricted() {
        return needsLoopback;
    }

    private boolean isAllowed(String host) {
        return !needsLoopback || Hosts.isLoopback(host.contains(":") ? "[" + host + "]" : host);
    }
}
