package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.tls.ClusterCertificates;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link NodeEnvironment}.
 *
 * @param address the host by which peers reach the node, and the port on which it listens; port 0 picks a free one
 * @param bindHost the interface on which it listens
 * @param dataDirectory created if absent, and locked against a second process; null for a tool that stores nothing
 * @param secret the cluster secret, which peers prove that they know without sending it
 * @param certificates enables mutual TLS between nodes
 * @param allowPlaintext permits connections beyond loopback without {@code certificates}
 */
public record NodeOptions(
        Address address,
        String bindHost,
        @Nullable Path dataDirectory,
        String secret,
        @Nullable ClusterCertificates certificates,
        boolean allowPlaintext) {
    public NodeOptions {
        checkArgument(!secret.isEmpty(), "the cluster secret must not be empty");
    }

    /** Returns the options of a node on the loopback interface, without TLS. */
    public static NodeOptions forLoopback(int port, @Nullable Path dataDirectory, String secret) {
        return new NodeOptions(new Address("127.0.0.1", port), "127.0.0.1", dataDirectory, secret, null, false);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "NodeOptions[address=%s, bindHost=%s, dataDirectory=%s]".formatted(address, bindHost, dataDirectory);
    }
}
