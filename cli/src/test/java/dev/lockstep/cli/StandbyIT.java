package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.QueryResult;
import dev.lockstep.core.LockstepException;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StandbyIT {
    private static final LockstepCommand COMMAND =
            new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx512m -XX:TieredStopAtLevel=1");
    private static final String TOTAL_QUERY = "SELECT amount FROM total";
    private static final String SNAPSHOTS_QUERY = "SELECT name FROM lockstep.snapshots ORDER BY name";

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws Exception {
        RunningCluster.stopClustersIn(directory);
    }

    @Test
    void switchesOverWithoutLossAndThenFencesRunningPrimary() throws Exception {
        Database first = startCluster("first", "--node-option archive=").getDatabase();
        PostgresServer server = PostgresServer.getShared();
        String databaseName = server.createDatabase();
        Database sinkTarget = new Database(() -> server.connect(databaseName));
        first.execute("""
                CREATE TABLE postings (amount int PRIMARY KEY);
                CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM postings""");
        first.execute(
                "CREATE SINK reports FROM total INTO postgres WITH (host = '127.0.0.1', port = %d, database = '%s', user = postgres)"
                        .formatted(server.getPort(), databaseName));
        insertPosting(first, 1);
        waitUntil(() -> COMMAND.run("backup --verify " + directory.resolve("archive")));
        RunningCluster secondCluster = startCluster("second", "--standby-of ");
        Database second = secondCluster.getDatabase();

        first.execute("CREATE SNAPSHOT dropped");
        insertPosting(first, 2);
        second.waitForRows(SNAPSHOTS_QUERY, List.of("dropped"));
        assertThatThrownBy(() -> second.execute("DROP SNAPSHOT dropped"))
                .hasFieldOrPropertyWithValue("SQLState", "25006");
        second.execute("CREATE SNAPSHOT local");
        second.waitForRows(TOTAL_QUERY, List.of("3"));
        assertRefusesWrites(second);
        assertThat(COMMAND.runExpectingFailure(formatCommand("promote", "second")))
                .contains("cluster demote");

        insertPosting(first, 4);
        String cursor = first.queryCursor(TOTAL_QUERY);
        first.execute("CREATE SNAPSHOT closing; DROP SNAPSHOT dropped");
        String closingQuery = TOTAL_QUERY + " AS OF " + first.queryLong("SELECT timestamp FROM lockstep.snapshots");
        COMMAND.run(formatCommand("demote", "first"));
        assertRefusesWrites(first);
        COMMAND.run(formatCommand("promote", "second"));
        assertThat(second.queryLong(TOTAL_QUERY)).isEqualTo(7);
        second.execute(
                "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE total AFTER '%s'; FETCH 1 FROM feed".formatted(cursor));
        insertPosting(second, 8);
        second.waitForRows(SNAPSHOTS_QUERY, List.of("closing", "local"));
        assertThat(second.queryLong(closingQuery)).isEqualTo(7);
        sinkTarget.waitForRows(TOTAL_QUERY, List.of("15"));
        first.waitForRows(TOTAL_QUERY, List.of("15"));

        String refusal = COMMAND.runExpectingFailure(formatCommand("promote", "first"));
        COMMAND.run(formatCommand("promote", "first") + " "
                + refusal.substring(refusal.indexOf("--discard-after")).strip());
        insertPosting(first, 16);
        sinkTarget.waitForRows(TOTAL_QUERY, List.of("31"));
        insertPosting(second, 1_000);
        second.waitForRows("SELECT state FROM lockstep.connectors", List.of("paused"));
        waitUntil(() -> assertThat(
                        secondCluster.fetchStatus().at("/archive/error").asText())
                .contains("another history"));
        assertThat(sinkTarget.queryLong(TOTAL_QUERY))
                .isEqualTo(first.queryLong(TOTAL_QUERY))
                .isEqualTo(31);
    }

    @Test
    void keepsChangedAdministratorPasswordThroughSwitchover() throws Exception {
        RunningCluster first = startCluster("first", "--node-option archive=");
        first.getDatabase().execute("ALTER USER lockstep PASSWORD 'older'");
        waitUntil(() -> COMMAND.run(
                "backup %s --data-directory %s".formatted(directory.resolve("archive"), directory.resolve("first"))));
        RunningCluster second = startCluster("second", "--standby-of ");
        assertThat(second.getDatabase().queryLong("SELECT 1")).isEqualTo(1);

        first.getDatabase("older").execute("ALTER USER lockstep PASSWORD 'newer'");
        COMMAND.run(formatCommand("demote", "first"));
        COMMAND.run(formatCommand("promote", "second"));

        for (RunningCluster cluster : List.of(first, second)) {
            assertThat(cluster.getDatabase("newer").queryLong("SELECT 1")).isEqualTo(1);
            assertThatThrownBy(() -> cluster.getDatabase().execute("SELECT 1"))
                    .hasFieldOrPropertyWithValue("SQLState", "28P01");
        }
    }

    @Test
    void keepsChangedAdministratorPasswordInStandbyWithPasswordFileOfPrimary() throws Exception {
        startCluster("first", "--node-option archive=").getDatabase().execute("ALTER USER lockstep PASSWORD 'newer'");
        waitUntil(() -> COMMAND.run(
                "backup %s --data-directory %s".formatted(directory.resolve("archive"), directory.resolve("first"))));

        RunningCluster second = startCluster(
                "second", "--password-file %s --standby-of ".formatted(directory.resolve("first/password")));

        assertThatThrownBy(() -> second.getDatabase().execute("SELECT 1"))
                .hasFieldOrPropertyWithValue("SQLState", "28P01");
        assertThat(second.getDatabase("newer").queryLong("SELECT 1")).isEqualTo(1);
    }

    @Test
    void refusesClientLoginToFencedSynchronousPrimary() throws Exception {
        RunningCluster first = startCluster("first", "--node-option archive-synchronous=true --node-option archive=");
        startCluster("second", "--standby-of ");
        ClientConfiguration configuration =
                ClientConfiguration.fromUrl(first.getUrl("client_url").toString());
        assertThat(runBoundedQuery(configuration).results()).hasSize(1);

        COMMAND.run(formatCommand("promote", "second"));

        assertThatThrownBy(() -> runBoundedQuery(configuration.withRequestTimeout(Duration.ofSeconds(2))))
                .isInstanceOf(LockstepException.class);
    }

    @Test
    void returnsFromPromotionOfSynchronousStandbyWithoutArchive() throws Exception {
        startCluster("first", "--node-option archive=");
        waitUntil(() -> COMMAND.run("backup --verify " + directory.resolve("archive")));
        startCluster("second", "--node-option archive-synchronous=true --standby-of ");
        COMMAND.run(formatCommand("stop", "first"));
        Files.move(directory.resolve("archive"), directory.resolve("lost"));

        assertThat(COMMAND.run(formatCommand("promote", "second") + " --without-archive --discard-after 1"))
                .contains("serves only once it has an archive");
    }

    @Test
    @KnownBug(id = "R1071", failure = "the state of the new sink")
    void runsSinkThatIsCreatedAgainAfterSwitchover() throws Exception {
        Database database = startCluster("first", "--node-option archive=").getDatabase();
        PostgresServer server = PostgresServer.getShared();
        String databaseName = server.createDatabase();
        Database sinkTarget = new Database(() -> server.connect(databaseName));
        String creation =
                "CREATE SINK reports FROM total INTO postgres WITH (host = '127.0.0.1', port = %d, database = '%s', user = postgres)"
                        .formatted(server.getPort(), databaseName);
        database.execute(
                "CREATE TABLE postings (amount int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM postings");
        database.execute(creation);
        insertPosting(database, 1);
        sinkTarget.waitForRows(TOTAL_QUERY, List.of("1"));
        database.execute("DROP SINK reports");
        waitUntil(() -> COMMAND.run("backup --verify " + directory.resolve("archive")));
        COMMAND.run(formatCommand("demote", "first"));
        COMMAND.run(formatCommand("promote", "first"));
        insertPosting(database, 2);

        database.execute(creation);

        waitUntil(() -> assertThat(sinkTarget.queryLong(TOTAL_QUERY) == 3
                        || database.queryLong("SELECT count(*) FROM lockstep.connectors WHERE state = 'paused'") == 1)
                .isTrue());
        assertThat(database.queryRows("SELECT state FROM lockstep.connectors"))
                .as("the state of the new sink")
                .doesNotContain("paused");
    }

    /** Without the primary's secret, the promoted cluster cannot decrypt the sink's password, and so never connects. */
    @Test
    @KnownBug(id = "R197", failure = "the target after a write to the fenced primary")
    void fencesSinkOfRunningPrimaryBeforePromotionReturns() throws Exception {
        Database first = startCluster("first", "--node-option archive=").getDatabase();
        PostgresServer server = PostgresServer.getShared();
        String databaseName = server.createDatabase();
        Database sinkTarget = new Database(() -> server.connect(databaseName));
        first.execute(
                "CREATE TABLE postings (amount int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM postings");
        first.execute(
                "CREATE SINK reports FROM total INTO postgres WITH (host = '127.0.0.1', port = %d, database = '%s', user = postgres, password = 'unused')"
                        .formatted(server.getPort(), databaseName));
        insertPosting(first, 1);
        sinkTarget.waitForRows(TOTAL_QUERY, List.of("1"));
        waitUntil(() -> COMMAND.run("backup --verify " + directory.resolve("archive")));
        startCluster("second", "--standby-of ").getDatabase().waitForRows(TOTAL_QUERY, List.of("1"));
        COMMAND.run(formatCommand("promote", "second") + " --discard-after 1");

        insertPosting(first, 1_000);
        waitUntil(() -> assertThat(sinkTarget.queryLong(TOTAL_QUERY) != 1
                        || first.queryLong("SELECT count(*) FROM lockstep.connectors WHERE state = 'paused'") == 1)
                .isTrue());

        assertThat(sinkTarget.queryLong(TOTAL_QUERY))
                .as("the target after a write to the fenced primary")
                .isEqualTo(1);
    }

    private RunningCluster startCluster(String name, String archiveOption) throws Exception {
        COMMAND.run(formatCommand("start", name) + " --sequencers 1 --log-nodes 1 --workers 1 --gateways 1 "
                + archiveOption + directory.resolve("archive"));
        return RunningCluster.attach(directory.resolve(name), COMMAND);
    }

    private String formatCommand(String verb, String clusterName) {
        return "cluster %s --data-directory %s".formatted(verb, directory.resolve(clusterName));
    }

    private static QueryResult runBoundedQuery(ClientConfiguration configuration) {
        try (LockstepClient client = LockstepClient.connect(configuration)) {
            return client.query(List.of("SELECT 1"), QueryOptions.withMaxStaleness(Duration.ofHours(1)));
        }
    }

    private static void insertPosting(Database database, int amount) throws InterruptedException {
        waitUntil(() -> database.execute("INSERT INTO postings VALUES (%d) ON CONFLICT DO NOTHING".formatted(amount)));
    }

    private static void assertRefusesWrites(Database standby) throws InterruptedException {
        for (String sql : List.of(
                "INSERT INTO postings VALUES (500)",
                "CREATE TABLE other (id int)",
                "DROP TABLE IF EXISTS absent",
                "DROP SNAPSHOT IF EXISTS absent")) {
            waitUntil(() -> assertThatThrownBy(() -> standby.execute(sql))
                    .hasMessageContaining("this cluster is a standby")
                    .hasFieldOrPropertyWithValue("SQLState", "25006"));
        }
    }
}
