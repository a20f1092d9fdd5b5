package dev.lockstep.server;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.runtime.NodeOptions;
import dev.lockstep.transport.tls.ClusterCertificates;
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
    public NodeOptions createNodeOptions(Address address, String bindHost, @Nullable Path dataDirectory) {
        return new NodeOptions(address, bindHost, dataDirectory, secret, certificates, allowPlaintext);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "ClusterAccess" + sequencers;
    }
}
