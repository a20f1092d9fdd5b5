package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.NodeProcess;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.DataflowOptions;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.WorkerNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.WorkerCoordinator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A simulated cluster of all roles: the real sequencers, log nodes, workers and gateway cores. */
public final class EngineCluster {
    /** A password would get a random salt, which changes the size of the compressed catalog. */
    private static final String PASSWORD_VERIFIER =
            "SCRAM-SHA-256$4096:c2ltdWxhdGlvbjEy$+bTOFB58OhmKpkx+7gypRv4C8vgIV6g64UsGE62RED0=:7Wn1pvaVnJDUQRe2PT2hOSReMSkvu2OmYRejmLRZCRA=";

    private final Simulation simulation;
    private final EngineShape shape;
    private final int backfillRowsPerStep;
    private final SimulatedCluster cluster;
    private final Map<Address, Gateway> gateways = new HashMap<>();
    private final WorkerLimits workerLimits;
    private SemanticsVersion semantics = SemanticsVersion.CURRENT;

    public EngineCluster(Simulation simulation, EnvironmentDecorator decorator, EngineShape shape) {
        this(simulation, decorator, shape, SimulatedCluster.Site.PRIMARY);
    }

    EngineCluster(
            Simulation simulation, EnvironmentDecorator decorator, EngineShape shape, SimulatedCluster.Site site) {
        this(simulation, decorator, shape, site, 16 << simulation.getRandom().nextInt(10));
    }

    private EngineCluster(
            Simulation simulation,
            EnvironmentDecorator decorator,
            EngineShape shape,
            SimulatedCluster.Site site,
            int backfillRowsPerStep) {
        this.simulation = simulation;
        this.shape = shape;
        this.backfillRowsPerStep = backfillRowsPerStep;
        this.workerLimits = new WorkerLimits(
                simulation, shape.coordinator().stragglerTimeout().multipliedBy(2));
        this.cluster = new SimulatedCluster(
                simulation,
                shape.settings(),
                site,
                (role, environment) -> decorator.decorateEnvironment(
                        role, role == NodeRole.WORKER ? workerLimits.observeWorker(environment) : environment),
                (process, sequencer) -> new WorkerCoordinator(process.messenger(), sequencer, shape.coordinator()));
        cluster.addNodes(NodeRole.WORKER, shape.workerCount(), this::startWorker);
        cluster.addNodes(NodeRole.GATEWAY, shape.gatewayCount(), this::startGateway);
    }

    /** Starts another cluster that can continue this one's log; see {@link DataflowOptions#backfillRowsPerStep}. */
    public EngineCluster startSuccessor(EngineShape successorShape, SimulatedCluster.Site site) {
        return new EngineCluster(simulation, EnvironmentDecorator.NONE, successorShape, site, backfillRowsPerStep);
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    /** Returns the newest timestamp that each gateway has published. */
    public LongStream getPublishedTimestamps() {
        return cluster.getNodes(NodeRole.GATEWAY).stream()
                .mapToLong(node -> getGateway(node).getPublishedTimestamp());
    }

    /** The gateway may be dead, paused or cut off; a client finds that out as it would on a real network. */
    public Gateway pickGateway() {
        List<SimulatedNode> nodes = cluster.getNodes(NodeRole.GATEWAY);
        return getGateway(nodes.get(simulation.getRandom().nextInt(nodes.size())));
    }

    /** Restarts the workers with this limit instead of random ones. */
    public void setMaxJoinPairs(long limit) {
        workerLimits.setMaxJoinPairs(limit);
        restartWorkers();
    }

    /** Restarts the workers with {@code version}, as after an update of the JDK. */
    public void setSemantics(SemanticsVersion version) {
        semantics = version;
        restartWorkers();
    }

    private void restartWorkers() {
        cluster.getNodes(NodeRole.WORKER).forEach(SimulatedNode::kill);
        cluster.getNodes(NodeRole.WORKER).forEach(SimulatedNode::start);
    }

    WorkerLimits getWorkerLimits() {
        return workerLimits;
    }

    private void startWorker(NodeProcess process) {
        ResourceLimits limits = workerLimits.chooseLimits(process.messenger().getLocalAddress());
        WorkerConfiguration configuration = WorkerConfiguration.createDefault(
                        shape.threadCount(), MemoryBudget.createUnlimited())
                .withStorage(shape.storage())
                .withBufferBytes(shape.bufferBytes(), shape.bufferBytes())
                .withDataflow(new DataflowOptions(limits, backfillRowsPerStep, semantics))
                .withPool(cluster.getPool(process.messenger().getLocalAddress()));
        WorkerNode worker =
                new WorkerNode(process.messenger(), process.sequencers(), process.descriptor(), configuration);
        process.machine().addTerminationListener(worker::freeState);
    }

    private void startGateway(NodeProcess process) {
        Messenger messenger = process.messenger();
        SequencerClient sequencers = process.createSequencerClient();
        gateways.put(
                messenger.getLocalAddress(),
                new Gateway(
                        messenger.getEnvironment(),
                        sequencers,
                        new WorkerClient(messenger, sequencers),
                        PASSWORD_VERIFIER));
    }

    private Gateway getGateway(SimulatedNode node) {
        return requireNonNull(gateways.get(node.getAddress()));
    }
}
