package dev.lockstep.server;

import dev.lockstep.connectors.ConnectorSupervisor;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.server.GatewayOptions;
import dev.lockstep.gateway.server.GatewayServer;
import dev.lockstep.pgwire.PgwireOptions;
import dev.lockstep.pgwire.PgwireServer;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.query.budget.CpuQuota;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import dev.lockstep.worker.client.WorkerClient;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/** Starts a gateway's core, its connectors and the servers on its three client ports. */
final class GatewayAssembly {
    private record Components(Gateway gateway, WorkerClient workers, NodeMetrics metrics, RequestTickets tickets) {}

    private GatewayAssembly() {}

    static Gateway start(
            NodeEnvironment environment,
            PrometheusMeterRegistry metrics,
            NodeDescriptor descriptor,
            NodeOptions options,
            List<Address> sequencers,
            RoleSettings.Gateway settings)
            throws IOException {
        Components components = environment
                .callOnEventLoop(() -> {
                    Messenger messenger = NodeMetrics.createMessenger(environment, metrics);
                    SequencerClient sequencer = new SequencerClient(messenger, sequencers, descriptor);
                    WorkerClient workers = new WorkerClient(messenger, sequencer);
                    Gateway core = new Gateway(environment, sequencer, workers, settings.initialPassword());
                    if (settings.standbyPassword() != null) {
                        core.setStandbyPassword(settings.standbyPassword());
                    }
                    return new Components(
                            core,
                            workers,
                            new NodeMetrics(messenger, sequencer, metrics),
                            new RequestTickets(messenger, sequencer));
                })
                .join();
        registerQueryMetrics(metrics);
        Gateway gateway = components.gateway();
        gateway.joinBudget(new HeapBudget(Runtime.getRuntime().maxMemory()), QueryResources.PROCESS.heap());
        gateway.setSecretCipher(new SecretCipher(options.secret()));
        ConnectorSupervisor.start(
                new GatewayAccess(environment, gateway, components.workers().getCoordinator()), descriptor.name());
        SslContext sslContext =
                options.certificates() == null ? null : options.certificates().createPublicServerContext();
        // The HTTP port opens last, because its health check stands for all three.
        PgwireServer.start(
                new PgwireOptions(
                        new InetSocketAddress(options.bindHost(), settings.sqlPort()),
                        sslContext,
                        settings.maxConnectionCount()),
                gateway,
                gateway.getFeeds());
        GatewayServer.start(
                gateway,
                new GatewayOptions(
                        new InetSocketAddress(options.bindHost(), settings.httpPort()),
                        new InetSocketAddress(options.bindHost(), settings.clientPort()),
                        sslContext,
                        settings.allowedOrigins(),
                        settings.maxConnectionCount(),
                        settings.threadCount()),
                components.metrics(),
                components.tickets());
        return gateway;
    }

    private static void registerQueryMetrics(MeterRegistry metrics) {
        QueryResources resources = QueryResources.PROCESS;
        Map.of("heap", resources.heap(), "native", resources.nativeMemory()).forEach((kind, memory) -> {
            Tags tags = Tags.of("kind", kind);
            metrics.gauge("lockstep.gateway.query.memory.bytes", tags, memory, QueryMemory::getUsedBytes);
            metrics.gauge("lockstep.gateway.query.memory.limit.bytes", tags, memory, QueryMemory::getLimitBytes);
            metrics.more()
                    .counter("lockstep.gateway.query.memory.refusals", tags, memory, QueryMemory::getRefusalCount);
        });
        metrics.more()
                .counter(
                        "lockstep.gateway.query.cpu.seconds",
                        Tags.empty(),
                        resources.cpu(),
                        CpuQuota::getChargedSeconds);
    }
}
