package dev.lockstep.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Pools;
import dev.lockstep.log.node.LogNode;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.storage.cold.ColdStorageSettings;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedEnvironment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real sequencers and log nodes on simulated machines, to which a scenario adds its workers and gateways. */
public final class SimulatedCluster implements AutoCloseable {
    /**
     * The size of the cluster and the settings that a simulation shortens, so that seconds of it cover snapshots,
     * garbage collection and the replacement of log nodes.
     */
    public record Settings(
            int sequencerCount,
            int logNodeCount,
            Duration timestampInterval,
            Duration retention,
            int snapshotEntryCount) {}

    /** Distinguishes the clusters of one simulation. */
    public record Site(String hostPrefix, @Nullable Standby initialStandby, BooleanSupplier hasSynchronousArchive) {
        public static final Site PRIMARY = new Site("", null);

        public Site(String hostPrefix, @Nullable Standby initialStandby) {
            this(hostPrefix, initialStandby, () -> false);
        }
    }

    private static final int PORT = 7_000;
    private static final Duration LOG_NODE_TIMEOUT = Duration.ofSeconds(2);

    private final Simulation simulation;
    private final Settings settings;
    private final Site site;
    private final EnvironmentDecorator decorator;
    private final BiConsumer<NodeProcess, SequencerNode> sequencerListener;
    private final Map<NodeRole, List<SimulatedNode>> nodesByRole = new EnumMap<>(NodeRole.class);
    private final Map<NodeRole, Consumer<NodeProcess>> startersByRole = new EnumMap<>(NodeRole.class);
    private final Map<Address, SequencerNode> sequencers = new HashMap<>();
    private final Map<Address, LogNode> logNodes = new HashMap<>();
    private final Map<Address, Address> replacedSequencers = new HashMap<>();
    private final Map<NodeRole, Integer> createdCounts = new EnumMap<>(NodeRole.class);
    private final Map<Address, String> poolsByAddress = new HashMap<>();
    private List<Address> sequencerAddresses;
    private Function<Environment, @Nullable ColdStorageSettings> coldSettingsFactory = _ -> null;

    /** {@code sequencerListener} adds a scenario's own components to each sequencer process. */
    public SimulatedCluster(
            Simulation simulation,
            Settings settings,
            EnvironmentDecorator decorator,
            BiConsumer<NodeProcess, SequencerNode> sequencerListener) {
        this(simulation, settings, Site.PRIMARY, decorator, sequencerListener);
    }

    public SimulatedCluster(
            Simulation simulation,
            Settings settings,
            Site site,
            EnvironmentDecorator decorator,
            BiConsumer<NodeProcess, SequencerNode> sequencerListener) {
        this.site = site;
        this.simulation = simulation;
        this.settings = settings;
        this.decorator = decorator;
        this.sequencerListener = sequencerListener;
        this.sequencerAddresses = IntStream.range(0, settings.sequencerCount())
                .mapToObj(index -> createAddress(NodeRole.SEQUENCER, index))
                .toList();
        addNodes(NodeRole.SEQUENCER, settings.sequencerCount(), this::startSequencer);
        addNodes(NodeRole.LOG, settings.logNodeCount(), this::startLogNode);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    /** Restarts the log nodes with cold storage. */
    public void enableColdStorage(SimulatedArchiveStore store, Duration minAge) {
        enableColdStorage(store, minAge, Duration.ZERO);
    }

    public void enableColdStorage(SimulatedArchiveStore store, Duration minAge, Duration deletionDelay) {
        restartLogNodes(machine -> new ColdStorageSettings(store.getLocation(machine), minAge, deletionDelay));
    }

    public void disableColdStorage() {
        restartLogNodes(_ -> null);
    }

    private void restartLogNodes(Function<Environment, @Nullable ColdStorageSettings> settingsFactory) {
        coldSettingsFactory = settingsFactory;
        getNodes(NodeRole.LOG).forEach(SimulatedNode::kill);
        getNodes(NodeRole.LOG).forEach(SimulatedNode::start);
    }

    public List<Address> getSequencerAddresses() {
        return sequencerAddresses;
    }

    /** Adds a machine that is no node of the cluster, and so is spared by its faults. */
    public SimulatedNode addTool(Consumer<SimulatedEnvironment> starter) {
        return simulation.addNode(
                new Address(site.hostPrefix + "tool-" + simulation.getNodes().size(), 0), starter);
    }

    /** Adds {@code count} machines of {@code role}; {@code starter} builds their processes at every start. */
    public void addNodes(NodeRole role, int count, Consumer<NodeProcess> starter) {
        startersByRole.put(role, starter);
        IntStream.range(0, count).forEach(_ -> addNode(role));
    }

    /** Returns the machines of {@code role} that have not been replaced. */
    public List<SimulatedNode> getNodes(NodeRole role) {
        return List.copyOf(nodesByRole.getOrDefault(role, List.of()));
    }

    public List<SimulatedNode> getNodes() {
        return nodesByRole.values().stream().flatMap(List::stream).toList();
    }

    public String getPool(Address worker) {
        return requireNonNull(poolsByAddress.get(worker));
    }

    public List<SimulatedNode> getWorkers(String pool) {
        return getNodes(NodeRole.WORKER).stream()
                .filter(node -> getPool(node.getAddress()).equals(pool))
                .toList();
    }

    public NodeRole getRole(SimulatedNode node) {
        return Stream.of(NodeRole.values())
                .filter(role -> getNodes(role).contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the components of the running sequencers. */
    public List<SequencerNode> getSequencers() {
        return getComponents(NodeRole.SEQUENCER, sequencers);
    }

    /** Returns the components of the running log nodes. */
    public List<LogNode> getLogNodes() {
        return getComponents(NodeRole.LOG, logNodes);
    }

    /** Returns a machine whose sequencer believes that it leads. */
    public Optional<SimulatedNode> findLeader() {
        return getNodes(NodeRole.SEQUENCER).stream()
                .filter(node -> node.isRunning()
                        && requireNonNull(sequencers.get(node.getAddress())).isLeader())
                .findFirst();
    }

    /** Destroys {@code node} and starts a new machine of its role, at a new address and with an empty disk. */
    public SimulatedNode replaceNode(SimulatedNode node) {
        NodeRole role = getRole(node);
        node.kill();
        requireNonNull(nodesByRole.get(role)).remove(node);
        if (role == NodeRole.SEQUENCER) {
            Address successor = createAddress(role, createdCounts.getOrDefault(role, 0));
            replacedSequencers.put(successor, node.getAddress());
            sequencerAddresses = sequencerAddresses.stream()
                    .map(address -> address.equals(node.getAddress()) ? successor : address)
                    .toList();
        }
        return addNode(role, getPool(node.getAddress()));
    }

    /** Kills every process, which frees its native memory. */
    @Override
    public void close() {
        simulation.getNodes().forEach(SimulatedNode::kill);
    }

    /** Adds one more machine of a role that already has some. */
    public SimulatedNode addNode(NodeRole role) {
        return addNode(role, Pools.DEFAULT);
    }

    /** Like {@link #addNode(NodeRole)}; only a worker uses {@code pool}. */
    public SimulatedNode addNode(NodeRole role, String pool) {
        Address address = createAddress(role, createdCounts.merge(role, 1, Integer::sum) - 1);
        poolsByAddress.put(address, pool);
        NodeDescriptor descriptor = new NodeDescriptor(address.host(), role, "", address.host());
        Consumer<NodeProcess> starter = requireNonNull(startersByRole.get(role));
        SimulatedNode node = simulation.addNode(address, machine -> {
            Messenger messenger = new Messenger(decorator.decorateEnvironment(role, machine));
            starter.accept(new NodeProcess(messenger, descriptor, sequencerAddresses, machine));
        });
        nodesByRole.computeIfAbsent(role, _ -> new ArrayList<>()).add(node);
        return node;
    }

    private void startSequencer(NodeProcess process) {
        Address address = process.messenger().getLocalAddress();
        SequencerConfiguration configuration = new SequencerConfiguration(
                process.sequencers(),
                replacedSequencers.get(address),
                3,
                3,
                settings.timestampInterval(),
                settings.retention(),
                LOG_NODE_TIMEOUT,
                settings.snapshotEntryCount());
        SequencerNode sequencer = new SequencerNode(process.messenger(), configuration, process.descriptor());
        sequencer.setInitialStandby(site.initialStandby);
        sequencer.setSynchronousArchive(site.hasSynchronousArchive.getAsBoolean());
        sequencers.put(address, sequencer);
        sequencerListener.accept(process, sequencer);
    }

    private void startLogNode(NodeProcess process) {
        LogService service = new LogService(
                process.messenger(),
                process.sequencers(),
                process.descriptor(),
                coldSettingsFactory.apply(process.messenger().getEnvironment()));
        logNodes.put(process.messenger().getLocalAddress(), service.getNode());
    }

    private <T> List<T> getComponents(NodeRole role, Map<Address, T> components) {
        return getNodes(role).stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> requireNonNull(components.get(node.getAddress())))
                .toList();
    }

    private Address createAddress(NodeRole role, int index) {
        return new Address(site.hostPrefix + role.name().toLowerCase(Locale.ROOT) + "-" + index, PORT);
    }
}
