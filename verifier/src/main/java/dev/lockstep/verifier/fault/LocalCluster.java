package dev.lockstep.verifier.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.verifier.protocol.Gateway;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Controls a cluster on this machine as an operator does: through the launcher, signals and the nodes' directories. */
public final class LocalCluster {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(4);

    /** The output of {@code lockstep cluster status --json}. */
    record Status(JsonNode fields) {
        List<Node> getNodes() {
            return fields.path("nodes").valueStream().map(Node::new).toList();
        }

        List<Node> getActiveNodes(Node.Role role) {
            return getNodes().stream()
                    .filter(node -> node.getRole() == role && !node.isDrained())
                    .toList();
        }

        boolean isHealthy() {
            return fields.path("is_serving").asBoolean()
                    && getNodes().stream().allMatch(Node::isHealthy)
                    && getActiveNodes(Node.Role.WORKER).stream()
                            .collect(Collectors.groupingBy(Node::getPool))
                            .values()
                            .stream()
                            .allMatch(Status::hasEqualGroups);
        }

        /** A group that lacks a replica has not recovered, even if every worker is serving or spare. */
        private static boolean hasEqualGroups(List<Node> workers) {
            Map<Integer, Long> replicaCounts = workers.stream()
                    .filter(node -> node.getReplicaGroup() >= 0)
                    .collect(Collectors.groupingBy(Node::getReplicaGroup, Collectors.counting()));
            return Set.copyOf(replicaCounts.values()).size() == 1
                    || workers.stream().allMatch(node -> node.getReplicaGroup() >= 0);
        }

        boolean isResizing() {
            return fields.hasNonNull("pending_replica_group_count");
        }

        int getReplicaGroupCount() {
            return fields.path("replica_group_count").asInt();
        }

        long getCheckpointTimestamp() {
            return fields.path("checkpoint_timestamp").asLong();
        }

        String describeHealth() {
            ObjectNode summary = fields.deepCopy();
            summary.putArray("nodes")
                    .addAll(getNodes().stream()
                            .filter(node -> !node.isHealthy())
                            .map(node -> node.fields()
                                    .<ObjectNode>deepCopy()
                                    .<ObjectNode>without(List.of("http_url", "sql_url", "client_url")))
                            .toList());
            return summary.toString();
        }
    }

    private final Path launcher;
    private final Path directory;

    /** The pid of each node that was seen running and has not been killed since. */
    private final Map<String, Long> expectedPids = new HashMap<>();

    public LocalCluster(Path launcher, Path directory) {
        this.launcher = launcher;
        this.directory = directory;
    }

    public List<Gateway.Urls> getGatewayUrls() throws IOException, InterruptedException {
        return getStatus().getActiveNodes(Node.Role.GATEWAY).stream()
                .map(node -> new Gateway.Urls(
                        URI.create(node.fields().path("http_url").asText()),
                        URI.create(node.fields().path("sql_url").asText())))
                .toList();
    }

    /** Returns the Java client's URL of all gateways. */
    public String getClientUrl() throws IOException, InterruptedException {
        return getStatus().getActiveNodes(Node.Role.GATEWAY).stream()
                .map(node -> node.fields().path("client_url").asText())
                .reduce((joined, url) -> joined + "," + url.substring(url.indexOf('@') + 1))
                .orElseThrow();
    }

    /** Returns the pools of the cluster's workers. */
    public List<String> listPools() throws IOException, InterruptedException {
        return getStatus().getActiveNodes(Node.Role.WORKER).stream()
                .map(Node::getPool)
                .distinct()
                .toList();
    }

    Status getStatus() throws IOException, InterruptedException {
        return new Status(new ObjectMapper()
                .readTree(runClusterCommand(COMMAND_TIMEOUT, "status", "--json")
                        .lines()
                        .toList()
                        .getLast()));
    }

    /** Starts the stopped nodes, and waits until the cluster serves. */
    void startNodes(String... options) throws IOException, InterruptedException {
        runClusterCommand(COMMAND_TIMEOUT, "start", options);
    }

    void drainNode(Node node, Duration timeout) throws IOException, InterruptedException {
        runClusterCommand(timeout, "drain", node.getId());
    }

    /**
     * Returns the nodes whose process has ended without {@link #killNodes}, also if a start of other nodes has restarted
     * them since.
     */
    List<Node> findUnexpectedExits(Status status) {
        List<Node> exitedNodes = status.getNodes().stream()
                .filter(node ->
                        !node.isRunning() || expectedPids.getOrDefault(node.getId(), node.getPid()) != node.getPid())
                .toList();
        expectedPids.clear();
        status.getNodes().stream()
                .filter(Node::isRunning)
                .forEach(node -> expectedPids.put(node.getId(), node.getPid()));
        return exitedNodes;
    }

    void killNodes(List<Node> nodes) throws InterruptedException {
        nodes.forEach(node -> expectedPids.remove(node.getId()));
        List<ProcessHandle> processes = nodes.stream()
                .flatMap(node -> ProcessHandle.of(node.getPid()).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        for (ProcessHandle process : processes) {
            // An orphan stays a zombie if nothing reaps it; it then has no command.
            while (process.isAlive() && process.info().command().isPresent()) {
                Thread.sleep(10);
            }
        }
    }

    static void sendSignal(String signalName, Node node) throws IOException, InterruptedException {
        if (node.getPid() <= 0) {
            throw new IOException("node=%s has no process".formatted(node));
        }
        runProgram(List.of("sh", "-c", "kill -%s %d".formatted(signalName, node.getPid())), COMMAND_TIMEOUT);
    }

    static void copyDirectory(Path source, Path target) throws IOException, InterruptedException {
        runProgram(List.of("cp", "-a", source.toString(), target.toString()), COMMAND_TIMEOUT);
    }

    private String runClusterCommand(Duration timeout, String name, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                List.of(launcher.toString(), "cluster", name, "--data-directory", directory.toString()));
        command.addAll(List.of(arguments));
        return runProgram(command, timeout);
    }

    private static String runProgram(List<String> command, Duration timeout) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
        Process process = builder.start();
        process.onExit().orTimeout(timeout.toSeconds(), TimeUnit.SECONDS).exceptionally(_ -> process.destroyForcibly());
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(
                    "command=%s failed or exceeded timeout=%ds: %s".formatted(command, timeout.toSeconds(), output));
        }
        return output;
    }
}
