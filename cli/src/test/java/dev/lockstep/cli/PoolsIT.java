package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class PoolsIT {
    private static final LockstepCommand COMMAND =
            new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx512m -Xms128m -XX:TieredStopAtLevel=1");
    private static final String SIZE_OPTIONS =
            " --sequencers 1 --log-nodes 1 --gateways 1 --workers 1 --node-option threads=1 --node-option checkpoint-interval=2s";

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory);
    }

    @Test
    void addsRestoresAndRemovesPoolWhoseViewHasSinkAndCursor() throws Exception {
        String original = " --data-directory " + directory.resolve("original");
        COMMAND.run("cluster start" + original + SIZE_OPTIONS);
        RunningCluster cluster = RunningCluster.attach(directory.resolve("original"), COMMAND);
        Database database = cluster.getDatabase();
        try (PostgresServer server = PostgresServer.start()) {
            Database postgres = new Database(() -> server.connect("postgres"));
            database.execute("""
                    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
                    INSERT INTO accounts VALUES (1, 100);
                    CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS amount FROM accounts;
                    CREATE MATERIALIZED VIEW largest AS SELECT max(balance) AS amount FROM accounts;
                    CREATE SINK reports FROM total, largest INTO postgres WITH (host = '127.0.0.1', port = %d, database = 'postgres', user = 'postgres')
                    """.formatted(server.getPort()));
            String sinkQuery = "SELECT total.amount, largest.amount FROM total, largest";
            postgres.waitForRows(sinkQuery, List.of("100|100"));
            String cursor = database.queryCursor("TABLE total");

            COMMAND.run("cluster start --pool risk=1" + original);
            database.execute("ALTER MATERIALIZED VIEW total SET (pool = 'risk')");
            database.execute("INSERT INTO accounts VALUES (2, 200)");
            postgres.waitForRows(sinkQuery, List.of("300|200"));
            assertThat(cluster.fetchNodes()
                            .filter(node -> node.path("pool").asText().equals("risk")))
                    .hasSize(1);

            COMMAND.run("backup " + directory.resolve("archive") + original);
            assertRestoredPoolContinuesFeed(cursor);

            database.execute("ALTER MATERIALIZED VIEW total RESET (pool)");
            COMMAND.run("cluster drain worker-1" + original);
            database.execute("INSERT INTO accounts VALUES (3, 300)");
            postgres.waitForRows(sinkQuery, List.of("600|300"));
            database.waitForRows("SELECT name FROM lockstep.pools", List.of("default"));
        }
    }

    /** {@code cursor} precedes the move, so its feed starts in the default pool. */
    private void assertRestoredPoolContinuesFeed(String cursor) throws Exception {
        COMMAND.run("restore %s --pool risk=1 --data-directory %s"
                        .formatted(directory.resolve("archive"), directory.resolve("restored"))
                + SIZE_OPTIONS);
        RunningCluster restored = RunningCluster.attach(directory.resolve("restored"), COMMAND);
        restored.getDatabase().waitForRows("TABLE total", List.of("300"));
        try (Connection connection = restored.getDatabase().factory().connect()) {
            connection
                    .createStatement()
                    .execute("BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE total AFTER '%s'".formatted(cursor));
            Database.waitUntil(() -> assertThat(Database.queryRows(connection, "FETCH 100 FROM feed"))
                    .anyMatch(row -> row.endsWith("|300")));
        }
        restored.stopNodes();
    }
}
