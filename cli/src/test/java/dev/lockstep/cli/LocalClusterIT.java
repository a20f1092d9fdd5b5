package dev.lockstep.cli;

import static dev.lockstep.cli.LockstepCommand.CHECKOUT;
import static dev.lockstep.server.local.Signals.sendSignal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.server.AdminClient;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, sockets and files, driven through the command line and the PostgreSQL protocol. */
@Timeout(600)
final class LocalClusterIT {
    @TempDir
    private Path directory;

    private List<URI> gatewayUrls;

    @BeforeEach
    void startCluster() throws Exception {
        runClusterCommand("start --workers 4 --node-option checkpoint-interval=1s");
        gatewayUrls = listNodes("gateway").stream()
                .map(node -> URI.create(node.get("sql_url").asText()))
                .toList();
        execute(0, """
            CREATE TABLE entries (id integer PRIMARY KEY, amount numeric(10,2) NOT NULL);
            CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM entries;
            """);
    }

    @AfterEach
    void stopCluster() throws IOException, InterruptedException {
        runClusterCommand("stop");
    }

    @Test
    void keepsAcknowledgedWritesThroughAPausedWorkerARescaleAndARestartOfEverything() throws Exception {
        assertThat(Files.getPosixFilePermissions(directory.resolve("password")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(listNodes("sequencer"))
                .filteredOn(node -> node.get("is_leader").asBoolean())
                .hasSize(1);
        assertThat(listNodes("sequencer"))
                .anyMatch(node -> node.path("caught_up").isBoolean());
        assertThat(listNodes("log")).anyMatch(node -> node.path("free_bytes").isNumber());
        assertThat(listNodes("worker"))
                .extracting(node -> node.get("replica_group").asInt())
                .containsExactlyInAnyOrder(0, 0, 1, 1);

        String pid = listNodes("worker").getFirst().get("pid").asText();
        sendSignal("STOP", List.of(pid));
        execute(0, "INSERT INTO entries VALUES (1, 1.25), (2, 2), (3, 4)");
        assertThat(queryTotal(1)).isEqualTo("7.25");
        sendSignal("CONT", List.of(pid));

        runClusterCommand("drain worker-3");
        assertThat(listNodes("worker")).hasSize(3);

        execute(0, "UPDATE entries SET amount = 1 WHERE id = 8");
        long pastTimestamp =
                Long.parseLong(queryValue(0, "INSERT INTO entries VALUES (4, 0); SHOW last_commit_timestamp"));
        execute(1, "UPDATE entries SET amount = amount + 8 WHERE id = 2; UPDATE entries SET amount = 1 WHERE id = 9");
        executeAndWaitForCheckpoint("DELETE FROM entries WHERE id = 4");
        runClusterCommand("stop");
        assertThat(listNodes("log")).allMatch(node -> node.get("state").asText().equals("stopped"));
        runClusterCommand("start");
        assertThat(queryTotal(0)).isEqualTo("15.25");
        // The filter would divide by zero for the current total.
        assertThat(Stream.of(
                        "amount FROM total WHERE 1 / (amount - 15.25) < 0",
                        "count(*) || ' ' || sum(amount) FROM entries",
                        "amount FROM entries WHERE id = 2",
                        "string_agg(key, ', ') FROM lockstep.missed_updates"))
                .map(query -> queryValue(1, "SELECT " + query + " AS OF " + pastTimestamp))
                .containsExactly("7.25", "4 7.25", "2.00", "id = 8");
    }

    @Test
    void failsViewsThatWouldExhaustTheHeapAndKeepsServingTheOthers() throws Exception {
        execute(0, """
            CREATE MATERIALIZED VIEW pairs AS
                SELECT a.id AS a, b.id AS b, a.amount + b.id AS c, b.amount + a.id AS d FROM entries a JOIN entries b USING (amount);
            CREATE MATERIALIZED VIEW labels AS SELECT repeat(id::text, 500000) FROM entries;
            """);
        executeAndWaitForCheckpoint(IntStream.range(0, 20_000)
                .mapToObj(id -> "(%d, %d)".formatted(id, id % 4))
                .collect(Collectors.joining(", ", "INSERT INTO entries VALUES ", "")));
        assertThat(queryTotal(1)).isEqualTo("30000.00");
        for (String view : List.of("pairs", "labels")) {
            assertThatThrownBy(() -> queryValue(0, "SELECT count(*) FROM " + view))
                    .hasMessageContaining("the view is suspended");
        }
        assertThat(listNodes("worker"))
                .allMatch(node -> node.get("state").asText().equals("running"));
        execute(0, "DROP MATERIALIZED VIEW pairs; DROP MATERIALIZED VIEW labels");
    }

    @Test
    void drainsAWorkerThatHasDiedSinceItWasFoundButNotTheLastOne() throws Exception {
        LocalCluster cluster = new LocalCluster(directory);
        try (AdminClient client = new AdminClient(cluster.getAccess())) {
            List<NodeStatus> leaving = Stream.of("worker-1", "worker-2", "worker-3")
                    .map(client::findNode)
                    .toList();
            cluster.killNodes(cluster.getNodes().stream()
                    .filter(node -> node.id().equals("worker-1"))
                    .toList());

            while (leaving.stream().filter(client::drainNode).count() < leaving.size()) {
                Thread.sleep(Duration.ofMillis(500));
            }

            assertThatThrownBy(() -> client.drainNode(client.findNode("worker-0")))
                    .hasMessageContaining("is the last worker");
        }
    }

    private void executeAndWaitForCheckpoint(String sql) throws Exception {
        long timestamp = Long.parseLong(queryValue(0, sql + "; SHOW last_commit_timestamp"));
        while (getStatus().get("checkpoint_timestamp").asLong() < timestamp) {
            Thread.sleep(Duration.ofMillis(500));
        }
    }

    private void runClusterCommand(String arguments) throws IOException, InterruptedException {
        new LockstepCommand(CHECKOUT.launcher(), "-Xmx512m")
                .run("cluster " + arguments + " --data-directory " + directory);
    }

    private JsonNode getStatus() throws IOException, InterruptedException {
        return CHECKOUT.runForJson("cluster status --data-directory " + directory);
    }

    private List<JsonNode> listNodes(String role) throws IOException, InterruptedException {
        return getStatus()
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("role").asText().equals(role))
                .toList();
    }

    private void execute(int gatewayIndex, String sql) throws Exception {
        try (Connection connection = connect(gatewayIndex)) {
            connection.createStatement().execute(sql);
        }
    }

    private String queryTotal(int gatewayIndex) throws Exception {
        return queryValue(gatewayIndex, "SELECT amount FROM total");
    }

    /** Runs the statements of {@code sql} one by one, and returns the first value of the last one's result. */
    private String queryValue(int gatewayIndex, String sql) throws Exception {
        try (Connection connection = connect(gatewayIndex);
                Statement statement = connection.createStatement()) {
            for (String part : Splitter.on(';').split(sql)) {
                statement.execute(part);
            }
            ResultSet rows = statement.getResultSet();
            assertThat(rows.next()).isTrue();
            return rows.getString(1);
        }
    }

    private Connection connect(int gatewayIndex) throws SQLException {
        URI url = gatewayUrls.get(gatewayIndex);
        String[] credentials = url.getUserInfo().split(":", 2);
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d%s".formatted(url.getHost(), url.getPort(), url.getPath()),
                credentials[0],
                credentials[1]);
    }
}
