package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SinkWriterTest extends SinkFixture {
    @Test
    void takesASnapshotIfATableIsReplacedWhileItIsDisconnected() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        stopSink();
        executeInTarget("DROP TABLE $v; CREATE TABLE $v (value int, lockstep_row_hash uuid)");

        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));

        waitForValue("1");
    }

    /** Exceeds the memory that a sink has for changes. */
    private static final String LARGE_INSERT =
            "INSERT INTO $v_rows SELECT id, 1, id || repeat('x', 10000) FROM generate_series(1, 4000) AS id";

    /** The {@code instance_id} of an earlier release has four parts, without the hash of the tables' OIDs. */
    @Test
    void takesASnapshotIfATableIsReplacedDuringTheUpgrade() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
        stopSink();
        executeInTarget("""
                UPDATE lockstep_cursors SET instance_id = substring(instance_id FROM '^(?:[^/]*/){3}[^/]*');
                DROP TABLE $v; CREATE TABLE $v (value int, lockstep_row_hash uuid)""");
        String cursorTimestamp =
                queryTarget("SELECT cursor_timestamp FROM lockstep_cursors").getFirst();

        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));

        waitUntil(() -> assertThat(
                        queryTarget("SELECT 1 FROM lockstep_cursors WHERE cursor_timestamp > " + cursorTimestamp))
                .isNotEmpty());
        assertThat(queryTarget("SELECT value FROM $v"))
                .as("the rows of the table that was replaced at the upgrade")
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE INDEX ON $v (lockstep_row_hash)"})
    void takesNoSnapshotForItsOwnChanges(String indexCreation) throws SQLException {
        CLUSTER.execute(expandName("CREATE TABLE $v_rows (value int)"));
        CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (1)"));
        CLUSTER.execute(expandName("CREATE MATERIALIZED VIEW $v AS SELECT value FROM $v_rows"));
        createSink(CLUSTER, "$v");
        waitForValue("1");
        executeInTarget("DROP TABLE $v; CREATE TABLE $v (value int, lockstep_row_hash uuid);" + indexCreation);
        waitForValue("1");
        List<String> versions = queryTarget("SELECT xmin FROM $v");

        for (int round = 0; round < 2; round++) {
            CLUSTER.execute(expandName("ALTER SINK $v SET (user = absent)"));
            waitForFailure(CLUSTER, "does not exist");
            CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
            CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (2), (2)"));
            waitUntil(() -> assertThat(queryTarget("SELECT value FROM $v")).contains("2"));
            CLUSTER.execute(expandName("UPDATE $v_rows SET value = 3 WHERE value = 2"));
            waitUntil(() -> assertThat(queryTarget("SELECT value FROM $v")).doesNotContain("2"));
        }

        assertThat(queryTarget("SELECT xmin FROM $v WHERE value = 1")).isEqualTo(versions);
    }

    /** The event trigger delays the commit of each shared object, so that both sinks find it missing. */
    @Test
    void startsTwoSinksTogetherInANewSchema() throws SQLException {
        executeInTarget("""
                CREATE FUNCTION delay_creation() RETURNS event_trigger LANGUAGE plpgsql AS $body$ BEGIN
                    PERFORM pg_sleep(0.5) FROM pg_event_trigger_ddl_commands() WHERE object_identity LIKE '%lockstep\\_%s' OR object_type = 'function';
                END $body$;
                CREATE EVENT TRIGGER delay_creation ON ddl_command_end EXECUTE FUNCTION delay_creation()""");
        String sinkTemplate =
                "CREATE MATERIALIZED VIEW %1$s AS SELECT 1 AS value; CREATE SINK %1$s FROM %1$s INTO postgres WITH (host = '127.0.0.1', port = %2$d, database = %3$s, user = postgres);";
        CLUSTER.execute(expandName(sinkTemplate.formatted("$v", SERVER.getPort(), databaseName)
                + sinkTemplate.formatted("$v_other", SERVER.getPort(), databaseName)));
        try {
            waitUntil(() -> assertThat(queryTarget("SELECT a.value + b.value FROM $v a, $v_other b"))
                    .containsExactly("2"));
            assertThat(
                            CLUSTER.queryRows(
                                    expandName(
                                            "SELECT name FROM lockstep.connectors WHERE name LIKE '$v%' AND last_error LIKE '%duplicate key%'")))
                    .isEmpty();
        } finally {
            CLUSTER.execute(expandName("DROP SINK $v_other"));
        }
    }

    @Test
    void opensNoTransactionWhileAViewIsInError() throws SQLException {
        createLargeView();
        CLUSTER.execute(expandName("CREATE TABLE $v_divisors (divisor bigint)"));
        CLUSTER.execute(
                expandName(
                        "CREATE MATERIALIZED VIEW $v_quotients AS SELECT (12 / divisor + divisor)::int AS value FROM $v_divisors"));
        createSink(CLUSTER, "$v, $v_quotients");
        waitUntil(() -> assertThat(queryTarget("SELECT count(*) FROM $v")).containsExactly("0"));
        CLUSTER.execute(expandName("INSERT INTO $v_divisors VALUES (0)"));
        waitForFailure(CLUSTER, "division by zero");

        // The sink reports the second error once it has received the rows before it.
        CLUSTER.execute(expandName(LARGE_INSERT));
        CLUSTER.execute(expandName("UPDATE $v_divisors SET divisor = 9999999999"));
        waitForFailure(CLUSTER, "out of range");
        assertThat(queryTarget(SINK_SESSIONS_QUERY + " AND xact_start IS NOT NULL"))
                .isEmpty();

        CLUSTER.execute(expandName("DELETE FROM $v_rows WHERE id > 3000"));
        CLUSTER.execute(expandName("DELETE FROM $v_divisors"));
        waitUntil(() -> assertThat(queryTarget("SELECT count(*) FROM $v")).containsExactly("3000"));
    }

    @Test
    void keepsAUniqueIndexThroughALargeTransaction() throws SQLException {
        createLargeView();
        CLUSTER.execute(expandName(LARGE_INSERT));
        createSink(CLUSTER, "$v");
        waitUntil(() -> executeInTarget("CREATE UNIQUE INDEX ON $v (position)"));

        // Each row takes the position of a row that is far from it in the delta.
        CLUSTER.execute(expandName("UPDATE $v_rows SET version = -1"));

        waitUntil(() -> assertThat(queryTarget("SELECT count(*) FROM $v WHERE version = -1"))
                .containsExactly("4000"));
    }

    @Test
    void recreatesADroppedTableOfAViewThatDoesNotChange() throws SQLException {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");

        executeInTarget("DROP TABLE $v");

        waitForValue("1");
    }

    @Test
    void reconnectsToATableWithATruncatedColumnName() throws SQLException {
        CLUSTER.execute(
                expandName("CREATE MATERIALIZED VIEW $v AS SELECT 1 AS value, 2 AS \"%s\"".formatted("é".repeat(40))));
        createSink(CLUSTER, "$v");
        waitForValue("1");
        executeInTarget(BYPASS_GUARD + "UPDATE $v SET value = 7");

        CLUSTER.execute(expandName("ALTER SINK $v RESNAPSHOT"));

        waitForValue("1");
    }

    @Test
    void reportsNoLagForANewDatabaseThatItCannotOpen() {
        createViewAndSink(CLUSTER, "1");
        String query = expandName("SELECT lag_ms FROM lockstep.connectors WHERE name = '$v' AND lag_ms >= 0");
        waitUntil(() -> assertThat(CLUSTER.queryRows(query)).isNotEmpty());

        CLUSTER.execute(expandName("ALTER SINK $v SET (database = $v_missing)"));

        waitUntil(() -> assertThat(CLUSTER.queryRows(expandName(
                        "SELECT lag_ms FROM lockstep.connectors WHERE name = '$v' AND last_error LIKE '%$v_missing%'")))
                .containsExactly("null"));
    }

    @Test
    void keepsTheTimestampOfItsOldRowsUntilASnapshotCommits() throws SQLException {
        CLUSTER.execute(expandName("CREATE TABLE $v_divisors (divisor int)"));
        CLUSTER.execute(expandName("INSERT INTO $v_divisors VALUES (3)"));
        createViewAndSink(CLUSTER, "(SELECT sum(12 / divisor) FROM $v_divisors)");
        waitForValue("4");
        CLUSTER.execute(expandName("UPDATE $v_divisors SET divisor = 0"));
        waitForFailure(CLUSTER, "division by zero");
        List<String> cursors = queryTarget("SELECT cursor_timestamp FROM lockstep_cursors");

        CLUSTER.execute(expandName("ALTER SINK $v RESNAPSHOT"));
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT lag_ms FROM lockstep.connectors WHERE name = '$v'")))
                .containsExactly("null"));
        assertThat(queryTarget("SELECT cursor_timestamp FROM lockstep_cursors")).isEqualTo(cursors);

        CLUSTER.execute(expandName("UPDATE $v_divisors SET divisor = 2"));
        waitForValue("6");
    }

    @Test
    void writesTheSameRowsWithInsertAndCopy() throws SQLException {
        createLargeView();
        CLUSTER.execute(expandName("""
                CREATE MATERIALIZED VIEW "$v?;" AS SELECT id, length(body) > 0 AS "a?", body, E'\\\\N' AS b, E'\\t\\n\\r\\\\s"{,}' AS c,
                    '' AS d, NULL::text AS e, 'NULL' AS f, 1.50 AS g, 2.5::numeric(9, 3) AS h, 'NaN'::float8 AS i, DATE '2020-02-29' AS j,
                    TIMESTAMPTZ '2020-01-01 01:02:03.456789+02' AS k, INTERVAL '1 day -2 hours' AS l, 'x '::varchar(4) AS m FROM $v_rows"""));
        CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (1, 1, repeat('x', 300000))"));
        createSink(CLUSTER, "\"$v?;\"");
        String query = "SELECT to_jsonb(t) - '{id,body,lockstep_row_hash}'::text[] FROM \"$v?;\" t";
        waitUntil(() -> assertThat(queryTarget(query)).hasSize(1));
        String copiedRow = queryTarget(query).getFirst();
        CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (2, 1, 'x')"));
        waitUntil(() -> assertThat(queryTarget(query)).containsExactly(copiedRow, copiedRow));
    }

    private void createLargeView() {
        CLUSTER.execute(expandName("CREATE TABLE $v_rows (id int PRIMARY KEY, version int, body text)"));
        CLUSTER.execute(
                expandName(
                        "CREATE MATERIALIZED VIEW $v AS SELECT (4001 + id * version) % 4001 AS position, version, body FROM $v_rows"));
    }
}
