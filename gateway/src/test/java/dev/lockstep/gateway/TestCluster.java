package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.core.Cursor;
import dev.lockstep.gateway.server.GatewayOptions;
import dev.lockstep.gateway.server.GatewayServer;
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
import dev.lockstep.worker.DataflowOptions;
import dev.lockstep.worker.WorkerConfiguration;
import dev.lockstep.worker.WorkerNode;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerCoordinator;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A real cluster in this process, on loopback sockets: a sequencer, a log node, a worker and two gateways. */
final class TestCluster {
    static final String PASSWORD = "test password";
    static final String ALLOWED_ORIGIN = "https://desk.example";

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final AtomicInteger NAME_COUNTER = new AtomicInteger();
    static final Map<Gateway, RequestTickets> TICKETS = new ConcurrentHashMap<>();
    private static final Map<Gateway, NodeEnvironment> ENVIRONMENTS = new ConcurrentHashMap<>();
    private static TestCluster shared;

    final Path directory;
    final List<Gateway> gateways = new ArrayList<>();
    final List<GatewayServer> servers = new ArrayList<>();
    final List<MeterRegistry> metrics = new ArrayList<>();
    final LockstepClient administrator;

    final List<Address> sequencers;

    TestCluster(DataflowOptions dataflow) throws IOException {
        directory = Files.createTempDirectory("lockstep-gateway-test");
        Runtime.getRuntime().addShutdownHook(new Thread(this::deleteDirectory));
        NodeEnvironment sequencer = startEnvironment("sequencer");
        sequencers = List.of(sequencer.getNetwork().getLocalAddress());
        startNode(
                sequencer,
                messenger -> new WorkerCoordinator(
                        messenger,
                        new SequencerNode(
                                messenger,
                                SequencerConfiguration.createDefault(sequencers).withLogCopyCount(1),
                                describeNode("sequencer", NodeRole.SEQUENCER)),
                        CoordinatorConfiguration.DEFAULT.withReplicaCount(1).withInitialWorkerCount(1)));
        startNode(
                startEnvironment("log"),
                messenger -> new LogService(messenger, sequencers, describeNode("log", NodeRole.LOG)));
        startWorker("worker", dataflow);
        for (int index = 0; index < 2; index++) {
            gateways.add(startGateway("gateway-" + index));
            servers.add(startServer(gateways.getLast(), null, 1000));
        }
        administrator = connectAdministrator();
    }

    LockstepClient connectAdministrator() {
        return connect(Gateway.SUPERUSER_NAME, PASSWORD, servers.getFirst().getClientPort());
    }

    /** Returns the cluster that all tests share; each test uses names of its own. */
    static synchronized TestCluster getShared() {
        try {
            shared = shared == null ? new TestCluster(DataflowOptions.DEFAULT) : shared;
            return shared;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static double readGauge(Gateway gateway, String name) {
        return ENVIRONMENTS.get(gateway).getMetrics().get(name).gauge().value();
    }

    static String createName(String prefix) {
        return prefix + "_" + NAME_COUNTER.incrementAndGet();
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("the condition holds within " + TIMEOUT)
                    .isPositive();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    /** Keeps {@code gateway} from exchanging messages with the other nodes until {@code condition} holds. Its client sockets continue. */
    static void blockEventLoopUntil(Gateway gateway, BooleanSupplier condition) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        ENVIRONMENTS.get(gateway).getScheduler().execute(release::join);
        try {
            waitUntil(condition);
        } finally {
            release.complete(null);
        }
    }

    static GatewayServer startServer(Gateway gateway, SslContext sslContext, int maxConnectionCount) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return GatewayServer.start(
                gateway,
                new GatewayOptions(address, address, sslContext, List.of(ALLOWED_ORIGIN), maxConnectionCount, 1),
                _ -> CompletableFuture.completedFuture(""),
                TICKETS.get(gateway));
    }

    static LockstepClient connect(String userName, String password, int... ports) {
        String addresses =
                Arrays.stream(ports).mapToObj(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
        return LockstepClient.connect(
                "lockstep://%s:%s@%s".formatted(userName, password.replace(" ", "%20"), addresses));
    }

    /** Starts a worker of the pool that {@code dataflow} names. */
    NodeEnvironment startWorker(String name, DataflowOptions dataflow) throws IOException {
        NodeEnvironment environment = startEnvironment(name);
        startNode(
                environment,
                messenger -> new WorkerNode(
                        messenger,
                        sequencers,
                        describeNode(name, NodeRole.WORKER),
                        WorkerConfiguration.createDefault(2, MemoryBudget.createUnlimited())
                                .withDataflow(dataflow)));
        return environment;
    }

    /** Starts a gateway that has seen nothing of the cluster's past. */
    Gateway startGateway(String name) throws IOException {
        NodeEnvironment environment = startEnvironment(name);
        Gateway gateway = startNode(environment, messenger -> {
            metrics.add(messenger.getEnvironment().getMetrics());
            SequencerClient client = new SequencerClient(messenger, sequencers, describeNode(name, NodeRole.GATEWAY));
            Gateway started =
                    new Gateway(messenger.getEnvironment(), client, new WorkerClient(messenger, client), PASSWORD);
            TICKETS.put(started, new RequestTickets(messenger, client));
            return started;
        });
        ENVIRONMENTS.put(gateway, environment);
        waitUntil(gateway::isServing);
        return gateway;
    }

    TestHttpClient createHttpClient(int gatewayIndex) {
        return new TestHttpClient(servers.get(gatewayIndex).getHttpPort());
    }

    /** Creates a table (id, balance, note) and a view of the same name with the suffix _total. */
    String createAccounts() {
        String table = createName("accounts");
        administrator.execute("""
                CREATE TABLE %1$s (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL, note text);
                CREATE MATERIALIZED VIEW %1$s_total AS SELECT count(*) AS row_count, sum(balance) AS total FROM %1$s
                """.formatted(table));
        return table;
    }

    private NodeEnvironment startEnvironment(String name) throws IOException {
        return NodeEnvironment.start(
                NodeOptions.forLoopback(0, directory.resolve(name), "secret"), new SimpleMeterRegistry());
    }

    private static <T> T startNode(NodeEnvironment environment, Function<Messenger, T> factory) {
        return environment
                .callOnEventLoop(() -> factory.apply(new Messenger(environment)))
                .join();
    }

    private static NodeDescriptor describeNode(String name, NodeRole role) {
        return new NodeDescriptor(name, role, "", name);
    }

    private void deleteDirectory() {
        try (Stream<Path> paths = Files.walk(directory)) {
            paths.sorted(Comparator.reverseOrder())
                    .forEach(path -> path.toFile().delete());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns the timestamp of the subscription's cursor, or 0 if it has none. */
    static long getCursorTimestamp(Subscription subscription) {
        String cursor = subscription.getCursor();
        return cursor == null ? 0 : Cursor.parseText("cursor", cursor).timestamp();
    }
}
