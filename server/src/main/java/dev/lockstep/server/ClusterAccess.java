package dev.lockstep.server;

import dev.lockstep.backup.ClusterConnection;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node or an administrative tool needs in order to talk to a cluster's nodes.
 *
 * @param allowPlaintext permits connections beyond loopback without {@code certificates}
 */
public record ClusterAccess(
        List<Address> sequencers, String secret, @Nullable ClusterCertificates certificates, boolean allowPlaintext) {
    private static final String LOOPBACK_HOST = "127.0.0.1";

    public NodeOptions createNodeOptions(Address address, String bindHost, @Nullable Path dataDirectory) {
        return new NodeOptions(address, bindHost, dataDirectory, secret, certificates, allowPlaintext);
    }

    /** Starts an event loop that can call the nodes, but has no port or disk. */
    public NodeEnvironment startToolEnvironment() throws IOException {
        return NodeEnvironment.start(
                createNodeOptions(new Address(LOOPBACK_HOST, 0), LOOPBACK_HOST, null), new SimpleMeterRegistry());
    }

    /** {@code environment} must be from {@link #startToolEnvironment}, and serve nothing else. */
    public ClusterConnection connect(NodeEnvironment environment) {
        return environment
                .callOnEventLoop(() -> new ClusterConnection(new Messenger(environment), sequencers))
                .join();
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "ClusterAccess" + sequencers;
    }
}
