package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import dev.lockstep.backup.ArchiveAgent;
import dev.lockstep.backup.ArchiveSettings;
import dev.lockstep.sequencer.DirectoryOrigin;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import dev.lockstep.worker.WorkerNode;
import dev.lockstep.worker.coordinator.WorkerCoordinator;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the components of one role in this process. A node has no shutdown: it may be killed at any time. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private Node() {}

    public static void start(
            NodeDescriptor descriptor, NodeOptions options, List<Address> sequencers, RoleSettings settings)
            throws IOException {
        PrometheusMeterRegistry metrics = NodeMetrics.createRegistry();
        new JvmMemoryMetrics().bindTo(metrics);
        new ProcessorMetrics().bindTo(metrics);
        new FileDescriptorMetrics().bindTo(metrics);
        NodeEnvironment environment = NodeEnvironment.start(options, metrics);
        // Handlers are registered in the same task as the messenger, so that no message finds the node half built.
        switch (settings) {
            case RoleSettings.Sequencer role -> {
                DirectoryIdentity identity = new DirectoryIdentity(requireNonNull(options.dataDirectory()));
                DirectoryOrigin origin = identity.readOrigin();
                if (origin == DirectoryOrigin.COPIED) {
                    LOGGER.warn("dataDirectory={} was copied, moved or restored", identity.directory());
                }
                environment
                        .callOnEventLoop(() -> {
                            Messenger messenger = NodeMetrics.createMessenger(environment, metrics);
                            SequencerNode sequencer = new SequencerNode(messenger, role.sequencer(), descriptor);
                            sequencer.setDiscardAfterTimestamp(role.discardAfterTimestamp());
                            sequencer.setInitialStandby(role.initialStandby());
                            sequencer.setSynchronousArchive(role.hasSynchronousArchive());
                            var _ = sequencer.setDirectoryOrigin(origin).thenRunAsync(identity::saveIdentity);
                            return new WorkerCoordinator(messenger, sequencer, role.coordinator());
                        })
                        .join();
            }
            case RoleSettings.Log role -> {
                environment
                        .callOnEventLoop(() -> new LogService(
                                NodeMetrics.createMessenger(environment, metrics),
                                sequencers,
                                descriptor,
                                role.coldStorage()))
                        .join();
                startArchiveAgent(options, sequencers, role);
            }
            case RoleSettings.Worker role ->
                environment
                        .callOnEventLoop(() -> new WorkerNode(
                                NodeMetrics.createMessenger(environment, metrics),
                                sequencers,
                                descriptor,
                                role.worker()))
                        .join();
            case RoleSettings.Gateway role ->
                GatewayAssembly.start(environment, metrics, descriptor, options, sequencers, role);
        }
        LOGGER.info("Started {} at {} with {}", descriptor.name(), options.address(), settings);
    }

    /** The agent has an event loop of its own, so that its transfers delay no write of the log node. */
    private static void startArchiveAgent(NodeOptions options, List<Address> sequencers, RoleSettings.Log settings)
            throws IOException {
        ArchiveSettings archive = settings.archive();
        if (archive != null) {
            NodeEnvironment environment = new ClusterAccess(
                            sequencers, options.secret(), options.certificates(), options.allowPlaintext())
                    .startToolEnvironment();
            environment
                    .callOnEventLoop(() -> new ArchiveAgent(new Messenger(environment), sequencers, archive))
                    .join();
        }
    }
}
