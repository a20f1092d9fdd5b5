package dev.lockstep.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Suppliers;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.server.GatewayOptions;
import dev.lockstep.gateway.server.GatewayServer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.ConnectorActivation;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.transport.runtime.NodeOptions;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.WorkerNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerCoordinator;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** A cluster in this process, on loopback sockets and real files, whose gateway runs the connectors. Tests share it. */
public final class ConnectorCluster {
    private static final Supplier<ConnectorCluster> SHARED = Suppliers.memoize(ConnectorCluster::new);

    private static final String PASSWORD = "administrator password";
    private static final int TIMEOUT_SECONDS = 90;

    private final Path directory;
    private final List<Address> addresses;
    private final NodeEnvironment gatewayEnvironment;
    private final GatewayAccess access;
    private final Map<NodeEnvironment, RequestTickets> tickets = new ConcurrentHashMap<>();
    private final GatewayServer server;
    private final HttpClient http = HttpClient.newHttpClient();

    public ConnectorCluster() {
        directory = Path.of("target", "cluster-" + UUID.randomUUID());
        NodeEnvironment sequencerEnvironment = startEnvironment(NodeRole.SEQUENCER);
        addresses = List.of(sequencerEnvironment.getNetwork().getLocalAddress());
        SequencerConfiguration sequencing =
                SequencerConfiguration.createDefault(addresses).withLogCopyCount(1);
        CoordinatorConfiguration coordination =
                CoordinatorConfiguration.DEFAULT.withReplicaCount(1).withInitialWorkerCount(1);
        WorkerConfiguration shards = WorkerConfiguration.createDefault(2, MemoryBudget.createUnlimited());
        startNode(
                sequencerEnvironment,
                messenger -> new WorkerCoordinator(
                        messenger,
                        new SequencerNode(messenger, sequencing, describeNode(NodeRole.SEQUENCER)),
                        coordination));
        startNode(
                startEnvironment(NodeRole.LOG),
                messenger -> new LogService(messenger, addresses, describeNode(NodeRole.LOG)));
        startNode(
                startEnvironment(NodeRole.WORKER),
                messenger -> new WorkerNode(messenger, addresses, describeNode(NodeRole.WORKER), shards));
        gatewayEnvironment = startEnvironment(NodeRole.GATEWAY);
        access = startGateway(gatewayEnvironment, describeNode(NodeRole.GATEWAY));
        ConnectorSupervisor.start(access, "gateway");
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = GatewayServer.start(
                access.gateway(),
                new GatewayOptions(address, address, null, List.of(), 100, 1),
                _ -> CompletableFuture.completedFuture(""),
                tickets.get(gatewayEnvironment));
    }

    public static ConnectorCluster getShared() {
        return SHARED.get();
    }

    /** Repeats assertion until it holds. */
    public static void waitUntil(Executable assertion) {
        IntervalTimer timer = new IntervalTimer(Duration.ofSeconds(TIMEOUT_SECONDS));
        for (Throwable failure; (failure = catchThrowable(assertion::execute)) != null; ) {
            if (timer.restartIfElapsed()) {
                throw new AssertionError("after %d s: %s".formatted(TIMEOUT_SECONDS, failure), failure);
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    public GatewayAccess getAccess() {
        return access;
    }

    /** Starts another gateway, which runs no connectors. */
    public GatewayAccess addGateway() {
        String name = "gateway-" + UUID.randomUUID();
        return startGateway(startEnvironment(name), new NodeDescriptor(name, NodeRole.GATEWAY, "", name));
    }

    /** Runs action while the gateway of the connectors hears nothing from the cluster. Their threads continue. */
    public void runWhileDisconnected(Executable action) throws Throwable {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        var _ = gatewayEnvironment.callOnEventLoop(() -> start.complete(true) && end.join());
        start.join();
        try {
            action.execute();
        } finally {
            end.complete(true);
        }
    }

    public Catalog getCatalog() {
        return access.fetchCatalog();
    }

    /** Returns the context that connector would have after the promotion of a standby. */
    public ConnectorContext createPromotedContext(CatalogConnector connector) {
        Catalog marked = getCatalog()
                .buildNextVersion()
                .putConnector(ConnectorActivation.PROMOTE.markConnector(connector))
                .build();
        return new ConnectorContext(
                access,
                ConnectorActivation.resolveMarks(marked, 7, System.currentTimeMillis())
                        .findConnector(connector.name()),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
    }

    public MeterRegistry getMetrics() {
        return gatewayEnvironment.getMetrics();
    }

    public void execute(String script) {
        access.openSession().executeScript(script, rows -> rows.cursor().fetchBatch());
    }

    /** Returns each row as its values, separated by {@code |}. */
    public List<String> queryRows(String query) {
        List<String> rows = new ArrayList<>();
        access.readRows(query, row -> rows.add(String.join("|", row)));
        return rows;
    }

    /** Returns the lines of the response to a GET. The caller closes the stream. */
    public Stream<String> fetchLines(String path) throws IOException, InterruptedException {
        byte[] credentials = (Gateway.SUPERUSER_NAME + ":" + PASSWORD).getBytes(UTF_8);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getHttpPort() + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofLines()).body();
    }

    private GatewayAccess startGateway(NodeEnvironment environment, NodeDescriptor descriptor) {
        GatewayAccess started = startNode(environment, messenger -> {
            SequencerClient sequencer = new SequencerClient(messenger, addresses, descriptor);
            WorkerClient workers = new WorkerClient(messenger, sequencer);
            tickets.put(environment, new RequestTickets(messenger, sequencer));
            return new GatewayAccess(
                    environment, new Gateway(environment, sequencer, workers, PASSWORD), workers.getCoordinator());
        });
        waitUntil(() -> assertThat(started.gateway().isServing()).isTrue());
        return started;
    }

    private NodeEnvironment startEnvironment(NodeRole role) {
        return startEnvironment(role.name());
    }

    private NodeEnvironment startEnvironment(String name) {
        try {
            return NodeEnvironment.start(
                    NodeOptions.forLoopback(0, directory.resolve(name), "secret"), new SimpleMeterRegistry());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static <T> T startNode(NodeEnvironment environment, Function<Messenger, T> factory) {
        return environment
                .callOnEventLoop(() -> factory.apply(new Messenger(environment)))
                .join();
    }

    private static NodeDescriptor describeNode(NodeRole role) {
        return new NodeDescriptor(role.name(), role, "", role.name());
    }
}
