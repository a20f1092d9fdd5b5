package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.lockstep.server.local.LocalCluster;
import dev.lockstep.server.local.Signals;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** A local cluster with two gateways, whose nodes a test kills and pauses by id. */
final class RunningCluster {
    private final Path directory;
    private final LockstepCommand command;
    private final String options;
    private final Map<String, JsonNode> nodesById = new HashMap<>();
    private String queriedGatewayId;

    RunningCluster(Path directory) throws Exception {
        this(directory, CHECKOUT, "");
    }

    /** @param options further arguments of {@code cluster start} */
    RunningCluster(Path directory, LockstepCommand command, String options) throws Exception {
        this.directory = directory;
        this.command = command;
        this.options = "--workers 2 --gateways 2 " + options;
        startNodes();
    }

    private RunningCluster(Path directory, LockstepCommand command) throws Exception {
        this.directory = directory;
        this.command = command;
        this.options = "";
        loadNodes();
    }

    /** Returns a cluster of any size that another command has started. */
    static RunningCluster attach(Path directory, LockstepCommand command) throws Exception {
        return new RunningCluster(directory, command);
    }

    /** Stops the cluster in each subdirectory of {@code parent} that has one. */
    static void stopClustersIn(Path parent) throws Exception {
        for (Path child : MoreFiles.listFiles(parent)) {
            if (Files.exists(child.resolve("cluster.json"))) {
                new LocalCluster(child).stop();
            }
        }
    }

    /** Starts the nodes that are not running. */
    void startNodes() throws Exception {
        command.run("cluster start --data-directory %s %s".formatted(directory, options));
        loadNodes();
    }

    private void loadNodes() throws Exception {
        fetchNodes().forEach(node -> nodesById.put(node.get("id").asText(), node));
        queriedGatewayId = Objects.requireNonNullElse(
                queriedGatewayId, listNodeIds("gateway").getFirst());
    }

    JsonNode fetchStatus() throws Exception {
        return CHECKOUT.runForJson("cluster status --data-directory " + directory);
    }

    /** Returns the nodes of the current status. */
    Stream<JsonNode> fetchNodes() throws Exception {
        return Streams.stream(fetchStatus().get("nodes"));
    }

    void stopNodes() throws Exception {
        CHECKOUT.run("cluster stop --data-directory " + directory);
    }

    List<String> listNodeIds(String role) {
        return nodesById.keySet().stream()
                .filter(id -> nodesById.get(id).get("role").asText().equals(role))
                .sorted()
                .toList();
    }

    String getLeaderId() {
        return listNodeIds("sequencer").stream()
                .filter(id -> nodesById.get(id).get("is_leader").asBoolean())
                .findFirst()
                .orElseThrow();
    }

    /** Later statements use the other gateway if nodeId is one. */
    void sendSignal(String signalName, String nodeId) throws Exception {
        queriedGatewayId = listNodeIds("gateway").stream()
                .filter(id -> !id.equals(nodeId) && (id.equals(queriedGatewayId) || nodeId.equals(queriedGatewayId)))
                .findFirst()
                .orElseThrow();
        Signals.sendSignal(signalName, List.of(nodesById.get(nodeId).get("pid").asText()));
    }

    /** Returns the {@code sql_url} or {@code http_url} of a gateway. */
    URI getUrl(String fieldName) {
        return URI.create(nodesById.get(queriedGatewayId).get(fieldName).asText());
    }

    Database getDatabase() {
        return new Database(() -> connect(getUrl("sql_url").getUserInfo().split(":", 2)[1]));
    }

    Database getDatabase(String administratorPassword) {
        return new Database(() -> connect(administratorPassword));
    }

    /** Returns a column of a connector's row in {@code lockstep.connectors}, or "" before it has one. */
    String getConnectorStatus(String name, String columnName) throws SQLException {
        return String.join(
                "",
                getDatabase()
                        .queryRows("SELECT %s FROM lockstep.connectors WHERE name = '%s'".formatted(columnName, name)));
    }

    String readLogs() throws IOException {
        List<String> logs = new ArrayList<>();
        for (JsonNode node : nodesById.values()) {
            logs.add(Files.readString(Path.of(node.get("log_file").asText())));
        }
        return String.join("\n", logs);
    }

    private Connection connect(String password) throws SQLException {
        URI url = getUrl("sql_url");
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d%s".formatted(url.getHost(), url.getPort(), url.getPath()),
                url.getUserInfo().split(":", 2)[0],
                password);
    }
}
