package dev.lockstep.server;

import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;

/** Starts a gateway's core and the servers on its three client ports. */
final class GatewayAssembly {
    private GatewayAssembly() {}

    @SuppressWarnings("DoNotCallSuggester")
    static void start(
            NodeEnvironment environment,
            PrometheusMeterRegistry metrics,
            NodeDescriptor descriptor,
            NodeOptions options,
            List<Address> sequencers,
            RoleSettings.Gateway settings)
            throws IOException {
        throw new IOException("this build has no gateway");
    }
}
