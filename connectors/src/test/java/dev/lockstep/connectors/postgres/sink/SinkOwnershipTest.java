package dev.lockstep.connectors.postgres.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

final class SinkOwnershipTest extends SinkFixture {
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
        PostgresDatabase.executeUpdate(target, expandName(BYPASS_GUARD + "UPDATE $v SET value = 7"));
        CLUSTER.execute(expandName("ALTER SINK $v RESNAPSHOT"));
        waitForValue("1");

        CLUSTER.execute(expandName("DROP MATERIALIZED VIEW $v CASCADE"));
        createViewAndSink(CLUSTER, "3");
        waitForValue("3");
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

    @Test
    void succeedsASinkWhoseCursorARestoreHasDiscarded() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        // The owner has a higher id, and a cursor that is no timestamp of this history.
        changeWhileStopped("""
                UPDATE $v SET value = 7;
                UPDATE lockstep_cursors SET cursor_timestamp = 1, instance_id = 'other/' || split_part(instance_id, '/', 2) || '/999999/0'""");

        CLUSTER.execute(expandName("ALTER SINK $v RESUME"));
        waitForValue("1");
    }

    private void changeWhileStopped(String script) throws SQLException {
        stopSink();
        executeInTarget(BYPASS_GUARD + script);
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
    }
}
