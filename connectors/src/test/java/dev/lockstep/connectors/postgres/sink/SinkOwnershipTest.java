package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** In SQL, {@code $v} stands for a name that no other test has. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
final class SinkOwnershipTest {
    private static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    private static final PostgresServer SERVER = PostgresServer.getShared();

    private String databaseName;
    private Connection target;

    @BeforeEach
    void createDatabase() throws SQLException {
        databaseName = SERVER.createDatabase();
        target = SERVER.connect(databaseName);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        CLUSTER.execute(expandName("DROP SINK IF EXISTS $v"));
        target.close();
    }

    @Test
    void refusesTheTableOfAnotherClustersSinkUntilItsClaimIsDeleted() throws SQLException {
        ConnectorCluster other = new ConnectorCluster();
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        createViewAndSink(other, "2");
        waitForFailure(other, "belongs to another sink");
        assertThat(queryTarget("SELECT value FROM $v")).containsExactly("1");

        CLUSTER.execute(expandName("ALTER SINK $v SET (user = absent)"));
        waitForFailure(CLUSTER, "does not exist");
        PostgresDatabase.executeUpdate(target, "DELETE FROM lockstep_cursors");
        other.execute(expandName("ALTER SINK $v RETRY"));
        waitForValue("2");
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
        waitForFailure(CLUSTER, "belongs to another sink");
        other.execute(expandName("DROP SINK $v"));
    }

    @Test
    void refusesViewsWhoseNamesShareTheirFirst63Bytes() {
        String prefix = "é".repeat(32);
        CLUSTER.execute(
                "CREATE MATERIALIZED VIEW \"%1$sa\" AS SELECT 1 AS value; CREATE MATERIALIZED VIEW \"%1$sb\" AS SELECT 2 AS value"
                        .formatted(prefix));
        createSink(CLUSTER, "\"%1$sa\", \"%1$sb\"".formatted(prefix));

        waitForFailure(CLUSTER, "would share a table");
    }

    @Test
    void repairsItsTableOnRequestAndSucceedsADroppedSink() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        PostgresDatabase.executeUpdate(target, expandName("UPDATE $v SET value = 7"));
        CLUSTER.execute(expandName("ALTER SINK $v RESNAPSHOT"));
        waitForValue("1");

        CLUSTER.execute(expandName("DROP MATERIALIZED VIEW $v CASCADE"));
        createViewAndSink(CLUSTER, "3");
        waitForValue("3");
    }

    @Test
    void takesANewSnapshotIfItsCursorHasAnotherFingerprint() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = absent)"));
        waitForFailure(CLUSTER, "does not exist");

        PostgresDatabase.executeUpdate(target, expandName("UPDATE $v SET value = 7"));
        PostgresDatabase.executeUpdate(
                target, "UPDATE lockstep_cursors SET cursor_fingerprint = cursor_fingerprint # 1");
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
        waitForValue("1");
    }

    @Test
    void createsNoTableBeforeItsFirstSnapshot() throws SQLException {
        CLUSTER.execute(expandName("CREATE TABLE $v_divisors (divisor int)"));
        CLUSTER.execute(expandName("INSERT INTO $v_divisors VALUES (0)"));
        createViewAndSink(CLUSTER, "(SELECT sum(12 / divisor) FROM $v_divisors)");
        waitForFailure(CLUSTER, "division by zero");
        assertThat(queryTarget("SELECT to_regclass('$v') IS NULL")).containsExactly("t");

        CLUSTER.execute(expandName("UPDATE $v_divisors SET divisor = 3"));
        waitForValue("4");
    }

    private void createViewAndSink(ConnectorCluster cluster, String value) {
        cluster.execute(expandName("CREATE MATERIALIZED VIEW $v AS SELECT %s AS value".formatted(value)));
        createSink(cluster, "$v");
    }

    private void createSink(ConnectorCluster cluster, String viewNames) {
        cluster.execute(expandName(
                "CREATE SINK $v FROM %s INTO postgres WITH (host = '127.0.0.1', port = %d, database = %s, user = postgres)"
                        .formatted(viewNames, SERVER.getPort(), databaseName)));
    }

    private void waitForValue(String expectedValue) {
        waitUntil(() -> assertThat(queryTarget("SELECT value FROM $v")).containsExactly(expectedValue));
    }

    private void waitForFailure(ConnectorCluster cluster, String expectedError) {
        waitUntil(() -> assertThat(cluster.queryRows(expandName(
                        "SELECT last_error FROM lockstep.connectors WHERE name = '$v' AND state = 'failed'")))
                .singleElement()
                .asString()
                .contains(expectedError));
    }

    private List<String> queryTarget(String query) throws SQLException {
        return PostgresDatabase.queryRows(target, expandName(query), row -> row.getString(1));
    }

    private String expandName(String sql) {
        return sql.replace("$v", "sink_" + databaseName);
    }
}
