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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** In SQL, {@code $v} stands for a name that no other test has. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
abstract class SinkFixture {
    static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    static final PostgresServer SERVER = PostgresServer.getShared();
    static final String SINK_SESSIONS_QUERY =
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'lockstep%'";

    /** Lets a session write the tables like a sink. */
    static final String BYPASS_GUARD = "SET lockstep.is_sink = on;";

    String databaseName;
    Connection target;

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

    void createViewAndSink(ConnectorCluster cluster, String value) {
        cluster.execute(expandName("CREATE MATERIALIZED VIEW $v AS SELECT %s AS value".formatted(value)));
        createSink(cluster, "$v");
    }

    void createSink(ConnectorCluster cluster, String viewNames) {
        cluster.execute(expandName(
                "CREATE SINK $v FROM %s INTO postgres WITH (host = '127.0.0.1', port = %d, database = %s, user = postgres)"
                        .formatted(viewNames, SERVER.getPort(), databaseName)));
    }

    void stopSink() {
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = absent)"));
        waitForFailure(CLUSTER, "does not exist");
        waitUntil(() -> assertThat(queryTarget(SINK_SESSIONS_QUERY)).isEmpty());
    }

    void waitForValue(String expectedValue) {
        waitUntil(() -> assertThat(queryTarget("SELECT value FROM $v")).containsExactly(expectedValue));
    }

    void waitForFailure(ConnectorCluster cluster, String expectedError) {
        waitUntil(() -> assertThat(cluster.queryRows(expandName(
                        "SELECT last_error FROM lockstep.connectors WHERE name = '$v' AND state = 'failed'")))
                .singleElement()
                .asString()
                .contains(expectedError));
    }

    void executeInTarget(String script) throws SQLException {
        PostgresDatabase.executeUpdate(target, expandName(script));
    }

    List<String> queryTarget(String query) throws SQLException {
        return PostgresDatabase.queryRows(target, expandName(query), row -> row.getString(1));
    }

    String expandName(String sql) {
        return sql.replace("$v", "sink_" + databaseName);
    }
}
