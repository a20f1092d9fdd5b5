package dev.lockstep.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.Secrets;
import dev.lockstep.server.local.LocalNode.GatewayPorts;
import dev.lockstep.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on this machine, which listens on loopback and keeps everything in one directory. */
public final class LocalCluster {
    /** The node option of a cluster whose restore has not ended. */
    public static final String RESTORE_OPTION = "await-restore";

    /** The node option with the nonce of the administrator's password that the directory's {@code password} file replaces in a standby. */
    public static final String PASSWORD_NONCE_OPTION = "standby-password-nonce";

    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration UPGRADE_IMPORT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PORT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A gateway's state, in ascending order. */
    private enum Health {
        UNAVAILABLE,
        OUTDATED_STANDBY,
        SERVING;

        static Health parseResponse(HttpResponse<String> response) {
            if (response.statusCode() == HttpURLConnection.HTTP_OK) {
                return SERVING;
            }
            return response.body().contains(Gateway.OUTDATED_STANDBY_MESSAGE) ? OUTDATED_STANDBY : UNAVAILABLE;
        }
    }

    private final ClusterDirectory directory;

    public LocalCluster(Path path) {
        directory = new ClusterDirectory(path);
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public List<LocalNode> getNodes() throws IOException {
        return directory.readLayout().nodes();
    }

    public NodeProcess getProcess(LocalNode node) {
        return new NodeProcess(directory, node);
    }

    /**
     * Creates the cluster or adds nodes up to {@code nodeCounts}, starts each node that is not running, and returns
     * when the cluster serves, or with {@link #RESTORE_OPTION} when its processes run.
     *
     * @param launcher the {@code lockstep} script
     * @param poolSizes the number of workers in each pool other than the default one
     * @param nodeOptions options of {@code lockstep node}, which are remembered for later starts; an empty value removes one
     * @return false for a standby whose views await the upgrade of its primary
     */
    public boolean start(
            Path launcher,
            Map<NodeRole, Integer> nodeCounts,
            Map<String, Integer> poolSizes,
            Map<String, String> nodeOptions)
            throws IOException, InterruptedException {
        Map<LocalNode, Process> started = new LinkedHashMap<>();
        boolean awaitsRestore = nodeOptions.containsKey(RESTORE_OPTION);
        if (isAwaitingRestore() && !awaitsRestore) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "%s holds an unfinished restore; repeat 'lockstep restore'",
                    directory.path());
        }
        LocalSettings settings;
        try (var _ = directory.createAndLock()) {
            ClusterLayout layout = extendLayout(nodeCounts, poolSizes, nodeOptions);
            settings = LocalSettings.chooseSettings(directory, layout);
            List<LocalNode> stopped = layout.nodes().stream()
                    .filter(node -> getProcess(node).findProcess().isEmpty())
                    .toList();
            waitUntilPortsAreFree(stopped);
            for (LocalNode node : stopped) {
                started.put(node, getProcess(node).start(launcher, settings));
            }
        }
        boolean servesViews = true;
        if (!awaitsRestore) {
            servesViews = waitUntilServing(started);
            waitUntilPoolsHaveJoined(started);
        }
        for (Map.Entry<LocalNode, Process> entry : started.entrySet()) {
            NodeProcess.setSessionNiceness(entry.getValue(), settings.getNiceness(entry.getKey()));
        }
        return servesViews;
    }

    /** Checks that the directory may receive an archived cluster, and gives it the secrets in the files that are not null. */
    public void prepareImport(@Nullable Path secretFile, @Nullable Path passwordFile)
            throws IOException, InterruptedException {
        if (isAwaitingRestore()) {
            stop();
        } else if (directory.hasLayout()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST, "%s already holds a cluster; use a new directory", directory.path());
        }
        try (var _ = directory.createAndLock()) {
            if (secretFile != null) {
                Secrets.writePrivateFile(directory.getSecretFile(), Secrets.readSecret(secretFile));
            }
            if (passwordFile != null) {
                Secrets.writePrivateFile(directory.getPasswordFile(), Secrets.readSecret(passwordFile));
            }
        }
    }

    /** Runs {@code restore}, and returns when the cluster serves. If that fails or a node exits, all nodes are stopped. */
    public void completeRestore(Callable<?> restore) throws IOException, InterruptedException {
        FutureTask<?> task = new FutureTask<>(() -> {
            restore.call();
            try (var _ = directory.createAndLock()) {
                directory.writeLayout(directory.readLayout().withoutOption(RESTORE_OPTION));
            }
            waitUntilServing();
            return true;
        });
        Thread.ofPlatform().daemon().start(task);
        for (; !task.isDone(); Thread.sleep(POLL_INTERVAL)) {
            for (LocalNode node : getNodes()) {
                if (getProcess(node).findProcess().isEmpty() && isAwaitingRestore()) {
                    stop();
                    throw LockstepException.format(
                            ErrorCode.UNAVAILABLE,
                            "%s exited, so repeat the restore; see %s, which ends with: %s",
                            node.id(),
                            directory.getLogFile(node),
                            readLastMessage(directory.getLogFile(node)));
                }
            }
        }
        if (task.state() == Future.State.FAILED) {
            stop();
            throw LockstepException.from(task.exceptionNow());
        }
    }

    public void waitUntilServing() throws IOException, InterruptedException {
        waitUntilServing(Map.of());
    }

    /** Returns the remembered options of the nodes, or none if the directory holds no cluster. */
    public Map<String, String> readNodeOptions() throws IOException {
        return directory.hasLayout() ? directory.readLayout().nodeOptions() : Map.of();
    }

    /** Returns the password that the administrator has in this cluster as a standby, and keeps at its promotion. */
    public AdministratorPassword readStandbyPassword() throws IOException {
        return new AdministratorPassword(
                Secrets.readSecret(directory.getPasswordFile()),
                directory.readLayout().getReplacedPasswordNonce());
    }

    /** If {@code passwordFile} is a local cluster's, returns the nonce of the password that it stands for, which an ALTER USER may have ended. */
    public static Optional<Long> findReplacedPasswordNonce(Path passwordFile) throws IOException {
        Path file = passwordFile.toAbsolutePath().normalize();
        ClusterDirectory owner = new ClusterDirectory(file.resolveSibling("."));
        return owner.hasLayout() && file.endsWith(Secrets.PASSWORD_FILE)
                ? Optional.of(owner.readLayout().getReplacedPasswordNonce())
                : Optional.empty();
    }

    /** Kills every node. A node keeps nothing in memory that it has promised to keep, so none needs a shutdown. */
    public void stop() throws IOException, InterruptedException {
        killNodes(getNodes());
    }

    /** Kills a drained node and forgets it. Its files stay. */
    public void removeNode(Address address) throws IOException, InterruptedException {
        try (var _ = directory.createAndLock()) {
            ClusterLayout layout = directory.readLayout();
            List<LocalNode> removed = layout.nodes().stream()
                    .filter(node -> node.toAddress().equals(address))
                    .toList();
            killNodes(removed);
            directory.writeLayout(layout.removeNodes(removed));
        }
    }

    /** Kills {@code nodes}, and returns when their ports and files are free. */
    public void killNodes(List<LocalNode> nodes) throws InterruptedException {
        List<ProcessHandle> handles = nodes.stream()
                .flatMap(node -> getProcess(node).findProcess().stream())
                .toList();
        handles.forEach(ProcessHandle::destroyForcibly);
        Instant deadline = Instant.now().plus(STOP_TIMEOUT);
        while (handles.stream().anyMatch(NodeProcess::hasThreads)) {
            if (Instant.now().isAfter(deadline)) {
                throw LockstepException.format(ErrorCode.TIMEOUT, "some nodes did not exit within %s", STOP_TIMEOUT);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns what an administrative client needs in order to reach the sequencers. */
    public ClusterAccess getAccess() throws IOException {
        return new ClusterAccess(
                directory.readLayout().getNodes(NodeRole.SEQUENCER).stream()
                        .map(LocalNode::toAddress)
                        .toList(),
                Secrets.readSecret(directory.getSecretFile()),
                null,
                false);
    }

    /** Returns the Java client's URL of all gateways, with the administrator's credentials. */
    public String getClientUrl() throws IOException {
        return "lockstep://" + getCredentials() + "@"
                + listGatewayPorts().stream()
                        .map(ports -> LocalNode.HOST + ":" + ports.client())
                        .collect(Collectors.joining(","));
    }

    /** Returns one gateway's URLs, with the administrator's credentials, by their names in the status. */
    public Map<String, String> getUrls(GatewayPorts ports) throws IOException {
        String authority = getCredentials() + "@" + LocalNode.HOST + ":";
        return new TreeMap<>(Map.of(
                "sql_url", "postgresql://" + authority + ports.sql() + "/lockstep",
                "http_url", "http://" + authority + ports.http(),
                "client_url", "lockstep://" + authority + ports.client()));
    }

    public List<GatewayPorts> listGatewayPorts() throws IOException {
        List<GatewayPorts> ports = new ArrayList<>();
        for (LocalNode node : getNodes()) {
            if (node.gatewayPorts() != null) {
                ports.add(node.gatewayPorts());
            }
        }
        return ports;
    }

    /** Returns the CPU time of each running process. */
    public Map<Long, Map.Entry<String, Duration>> readCpuTimes() throws IOException {
        Map<Long, Map.Entry<String, Duration>> times = new TreeMap<>();
        for (LocalNode node : getNodes()) {
            getProcess(node)
                    .findProcess()
                    .ifPresent(process -> process.info()
                            .totalCpuDuration()
                            .ifPresent(time -> times.put(
                                    process.pid(), Map.entry(node.role().name().toLowerCase(Locale.ROOT), time))));
        }
        return times;
    }

    private boolean isAwaitingRestore() throws IOException {
        return readNodeOptions().containsKey(RESTORE_OPTION);
    }

    private String getCredentials() throws IOException {
        return Gateway.SUPERUSER_NAME + ":"
                + URLEncoder.encode(Secrets.readSecret(directory.getPasswordFile()), UTF_8)
                        .replace("+", "%20");
    }

    private ClusterLayout extendLayout(
            Map<NodeRole, Integer> nodeCounts, Map<String, Integer> poolSizes, Map<String, String> nodeOptions)
            throws IOException {
        ClusterLayout previous = directory.hasLayout() ? directory.readLayout() : ClusterLayout.EMPTY;
        try (PortReservations reservations =
                PortReservations.openForUser(directory.path().resolve("run/ports"))) {
            ClusterLayout layout =
                    new LayoutPlanner(previous, reservations).extendLayout(nodeCounts, poolSizes, nodeOptions);
            reservations.reservePorts(layout, directory.path());
            directory.writeLayout(layout);
            return layout;
        }
    }

    /**
     * Starts no node unless all can start: those of a copy would otherwise join the original, whose secret they have. A
     * process that has just been killed holds its ports for a moment.
     */
    private void waitUntilPortsAreFree(List<LocalNode> nodes) throws InterruptedException {
        Instant deadline = Instant.now().plus(PORT_TIMEOUT);
        for (LocalNode node : nodes) {
            for (int port : node.listPorts()) {
                while (!LayoutPlanner.isFree(port)) {
                    if (Instant.now().isAfter(deadline)) {
                        throw LockstepException.format(
                                ErrorCode.UNAVAILABLE,
                                "port=%d of %s is in use by another process, as by a cluster of which %s is a copy",
                                port,
                                node.id(),
                                directory.path());
                    }
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        }
    }

    /**
     * Waits for every gateway that was just started; if none was, for any gateway, since the others may be paused. Returns false if a standby
     * has awaited the upgrade of its primary for {@link #UPGRADE_IMPORT_TIMEOUT}.
     */
    private boolean waitUntilServing(Map<LocalNode, Process> started) throws IOException, InterruptedException {
        List<GatewayPorts> all = listGatewayPorts();
        List<GatewayPorts> required = all.stream()
                .filter(ports -> started.keySet().stream().anyMatch(node -> ports.equals(node.gatewayPorts())))
                .toList();
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Predicate<Health> hasReached = minimum -> started.keySet().stream()
                            .allMatch(node -> getProcess(node).isListening())
                    && required.stream()
                            .allMatch(ports -> fetchHealth(client, ports).compareTo(minimum) >= 0)
                    && all.stream().anyMatch(ports -> fetchHealth(client, ports).compareTo(minimum) >= 0);
            while (!hasReached.test(Health.OUTDATED_STANDBY)) {
                waitForStart(started, deadline);
            }
            Instant importDeadline = Instant.now().plus(UPGRADE_IMPORT_TIMEOUT);
            while (!hasReached.test(Health.SERVING)) {
                if (Instant.now().isAfter(importDeadline)
                        && all.stream().anyMatch(ports -> fetchHealth(client, ports) == Health.OUTDATED_STANDBY)) {
                    return false;
                }
                waitForStart(started, deadline);
            }
            return true;
        }
    }

    /** A view can be created in a pool once the sequencers know of it. */
    private void waitUntilPoolsHaveJoined(Map<LocalNode, Process> started) throws IOException, InterruptedException {
        List<String> pools = started.keySet().stream()
                .map(LocalNode::pool)
                .filter(Objects::nonNull)
                .toList();
        if (pools.isEmpty()) {
            return;
        }
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        try (AdminClient client = new AdminClient(getAccess())) {
            while (!client.fetchPoolStatuses().keySet().containsAll(pools)) {
                waitForStart(started, deadline);
            }
        }
    }

    private void waitForStart(Map<LocalNode, Process> started, Instant deadline) throws InterruptedException {
        checkAlive(started);
        if (Instant.now().isAfter(deadline)) {
            throw LockstepException.format(
                    ErrorCode.TIMEOUT,
                    "the cluster does not serve after %s; see %s/logs",
                    START_TIMEOUT,
                    directory.path());
        }
        Thread.sleep(POLL_INTERVAL);
    }

    private void checkAlive(Map<LocalNode, Process> started) {
        started.forEach((node, process) -> {
            if (!process.isAlive()) {
                throw LockstepException.format(
                        ErrorCode.UNAVAILABLE,
                        "%s exited with status %d; see %s, which ends with: %s",
                        node.id(),
                        process.exitValue(),
                        directory.getLogFile(node),
                        readLastMessage(directory.getLogFile(node)));
            }
        });
    }

    /** Returns the last line that is not a frame of a stack trace. */
    private static String readLastMessage(Path logFile) {
        try (Stream<String> lines = Files.lines(logFile)) {
            return Streams.findLast(lines.filter(line -> !line.isBlank() && !line.startsWith("\t")))
                    .orElse("");
        } catch (IOException | UncheckedIOException failure) {
            return failure.toString();
        }
    }

    private static Health fetchHealth(HttpClient client, GatewayPorts ports) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + LocalNode.HOST + ":" + ports.http() + "/health"))
                .timeout(Duration.ofSeconds(2))
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(Health::parseResponse)
                .exceptionally(_ -> Health.UNAVAILABLE)
                .join();
    }
}
