package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The semantics of the PostgreSQL source and sink, without faults. */
@Timeout(300)
final class PostgresConnectorsIT {
    private static final String PASSWORD = "connector password";
    private static final String TOASTED_VALUE =
            "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 400))";

    private static RunningCluster cluster;
    private static PostgresServer server;
    private static Database lockstep;
    private static Database postgres;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        server = PostgresServer.start("wal_level = logical", "max_replication_slots = 30", "max_wal_senders = 30");
        postgres = new Database(() -> server.connect("postgres"));
        postgres.execute("CREATE PUBLICATION changes FOR ALL TABLES; CREATE SCHEMA copies");
        cluster = new RunningCluster(directory);
        lockstep = cluster.getDatabase();
    }

    @AfterAll
    static void stopServers() throws Exception {
        cluster.stopNodes();
        server.close();
        assertThat(cluster.readLogs()).doesNotContain(PASSWORD);
    }

    @Test
    void copiesEveryTypeAndDuplicateRowsInBothDirections() throws Exception {
        String insert = """
                INSERT INTO typed VALUES
                    (true, -1, 9223372036854775807, -12.5, 1.100, 1e-300, E'a\\tb\\n\\\\N \\r''é😀', 'x', '2024-02-29',
                        '2024-01-01 01:02:03.456789', '2024-01-01 00:00+05:30', '1 mon -2 days 03:00', gen_random_uuid()),
                    (null, null, null, null, null, null, '', null, null, null, null, null, null),
                    (null, null, null, null, null, null, '', null, null, null, null, null, null)""";
        createTables("""
                CREATE TABLE typed (a boolean, b smallint, c bigint, d numeric(10,2), e numeric, f double precision,
                    g text, h varchar(5), i date, j timestamp, k timestamptz, l interval, m uuid)""");
        postgres.execute(insert);
        lockstep.execute("CREATE MATERIALIZED VIEW typed_view AS SELECT * FROM typed");
        createSource("typed");
        createSink("typed_view");
        String query = "SELECT a, b, c, d, e, f, g, h, i, j, k, l, m FROM ";

        for (String change : List.of("SELECT 1", insert, "BEGIN; TRUNCATE typed; " + insert + "; COMMIT")) {
            postgres.execute(change);
            postgres.waitForRows(query + "copies.typed_view", postgres.queryRows(query + "typed"));
        }
    }

    @Test
    void keepsUnchangedToastValuesThroughUpdatesAndKeyChanges() throws Exception {
        createTables("CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)");
        postgres.execute(
                "INSERT INTO documents SELECT id, 0, %s FROM generate_series(1, 4) id".formatted(TOASTED_VALUE));
        lockstep.execute("INSERT INTO documents VALUES (99, 0, 'replaced by the snapshot')");
        createSource("documents");
        String query = "SELECT id, revision, body FROM documents";

        for (String change : List.of(
                "SELECT 1",
                "UPDATE documents SET revision = 1; DELETE FROM documents WHERE id = 4",
                "UPDATE documents SET id = id + 10",
                """
                UPDATE documents SET body = %1$s WHERE id = 11; INSERT INTO documents VALUES (5, 0, %1$s);
                UPDATE documents SET revision = 2; UPDATE documents SET id = id + 100; UPDATE documents SET id = -id""".formatted(TOASTED_VALUE),
                "ALTER TABLE documents ADD ignored jsonb, REPLICA IDENTITY FULL; UPDATE documents SET id = -id")) {
            postgres.execute(change);
            lockstep.waitForRows(query, postgres.queryRows(query));
        }
        assertThat(cluster.getConnectorStatus("documents", "last_error")).isEqualTo("null");
    }

    @Test
    void stopsAtAnIncompatibleSchemaChangeAndDropsItsSlot() throws Exception {
        createTables("CREATE TABLE prices (id int PRIMARY KEY, cents int)");
        postgres.execute("INSERT INTO prices VALUES (1, 5)");
        createSource("prices");
        lockstep.waitForRows("SELECT * FROM prices", List.of("1|5"));
        String slotQuery = "SELECT count(*) FROM pg_replication_slots";
        long slotCount = postgres.queryLong(slotQuery);

        postgres.execute(
                "ALTER TABLE prices ALTER cents TYPE numeric USING cents * 100; INSERT INTO prices VALUES (2, 700)");

        waitForFailure("prices", "incompatible schema: source table \"prices\" has values in column \"cents\"");
        assertThatThrownBy(() -> lockstep.queryRows("SELECT * FROM prices")).hasMessageContaining("unavailable");
        lockstep.execute("DROP SOURCE prices");
        lockstep.waitForRows("SELECT * FROM prices", List.of("1|5"));
        postgres.waitForRows(slotQuery, List.of(Long.toString(slotCount - 1)));
        lockstep.waitForRows("SELECT name FROM lockstep.connectors WHERE name = 'prices'", List.of());
        postgres.execute("ALTER TABLE prices ALTER cents TYPE bigint");
        createSource("prices");
        lockstep.waitForRows("SELECT * FROM prices", List.of("1|500", "2|700"));
    }

    @Test
    void takesANewSnapshotAfterChangesThatReplicationDoesNotReport() throws Exception {
        Map<String, String> changesByTable = Map.of(
                "readded", "ALTER TABLE readded DROP amount, ADD amount int",
                "rewritten", "ALTER TABLE rewritten ALTER amount TYPE int USING amount * 100",
                "omitted", """
                        ALTER PUBLICATION listed DROP TABLE omitted; INSERT INTO omitted VALUES (2, 6);
                        ALTER PUBLICATION listed ADD TABLE omitted""",
                "attached", "ALTER TABLE attached ATTACH PARTITION attached_other FOR VALUES IN (2)",
                "detached", "ALTER TABLE detached DETACH PARTITION detached_first",
                "truncated", "TRUNCATE truncated_first",
                "reverted", """
                        CREATE TABLE reverted_third PARTITION OF reverted FOR VALUES IN (3);
                        INSERT INTO reverted VALUES (3, 7), (1, 8); DROP TABLE reverted_third""");
        postgres.execute("CREATE PUBLICATION listed WITH (publish_via_partition_root)");
        for (String table : changesByTable.keySet()) {
            boolean isPartitioned =
                    List.of("attached", "detached", "truncated", "reverted").contains(table);
            String definition = "CREATE TABLE %s (id int, amount int)".formatted(table);
            lockstep.execute(definition);
            postgres.execute(definition + (isPartitioned ? """
                     PARTITION BY LIST (id); CREATE TABLE %1$s_first PARTITION OF %1$s FOR VALUES IN (1);
                    CREATE TABLE %1$s_other AS SELECT 2 AS id, 6 AS amount""".formatted(table) : ""));
            postgres.execute(
                    "INSERT INTO %1$s VALUES (1, 5); ALTER PUBLICATION listed ADD TABLE %1$s".formatted(table));
            createSource(table, "listed");
            lockstep.waitForRows("SELECT * FROM " + table, List.of("1|5"));
        }

        postgres.execute(String.join(";", changesByTable.values()));

        for (String table : changesByTable.keySet()) {
            lockstep.waitForRows("SELECT * FROM " + table, postgres.queryRows("SELECT * FROM " + table));
        }
    }

    @Test
    void keepsStreamingThroughMaintenanceThatChangesNoRow() throws Exception {
        createTables("CREATE TABLE maintained (id int PRIMARY KEY)");
        postgres.execute("INSERT INTO maintained VALUES (1); CREATE PUBLICATION maintained FOR TABLE maintained");
        createSource("maintained", "maintained");
        lockstep.waitForRows("SELECT * FROM maintained", List.of("1"));
        String versionQuery =
                "SELECT value FROM lockstep.source_positions WHERE name IN ('file of %1$s', 'columns of %1$s')"
                        .formatted("maintained");

        for (String change : List.of("VACUUM FULL maintained", "ALTER TABLE maintained ALTER id SET DEFAULT 0")) {
            List<String> versions = lockstep.queryRows(versionQuery);
            postgres.execute(change);
            waitUntil(() ->
                    assertThat(lockstep.queryRows(versionQuery)).isNotEmpty().isNotEqualTo(versions));
        }

        // The second heartbeat from now carries a status that was taken after the changes.
        for (int count = 0; count < 2; count++) {
            lockstep.waitForIncrease("SELECT heartbeat_timestamp FROM lockstep.connectors WHERE name = 'maintained'");
        }
        assertThat(cluster.getConnectorStatus("maintained", "state, last_error"))
                .isEqualTo("running|null");
    }

    @Test
    void refusesTablesThatWouldLoseRowsOrDigits() throws Exception {
        postgres.execute(
                "CREATE TABLE rounded (amount numeric(9,3)); CREATE TABLE merged (a int, b int, PRIMARY KEY (a, b))");
        lockstep.execute("CREATE TABLE rounded (amount numeric(9,2)); CREATE TABLE merged (a int PRIMARY KEY, b int)");
        createSource("rounded");
        createSource("merged");

        waitForFailure("rounded", "column \"amount\" that numeric(9,2) cannot hold");
        waitForFailure("merged", "has more key columns");
    }

    @Test
    void withholdsAllTablesOfASinkWhileOneViewIsInError() throws Exception {
        lockstep.execute("""
                CREATE TABLE divisors (id int PRIMARY KEY, divisor int);
                CREATE MATERIALIZED VIEW quotients AS SELECT 12 / divisor AS quotient FROM divisors;
                CREATE MATERIALIZED VIEW divisor_count AS SELECT count(*) AS row_count FROM divisors""");
        lockstep.execute("INSERT INTO divisors VALUES (1, 3), (2, 3)");
        lockstep.execute("CREATE SINK quotients FROM quotients, divisor_count INTO postgres WITH (%s, schema = copies)"
                .formatted(getOptions()));
        String query = "SELECT quotient, row_count FROM copies.quotients, copies.divisor_count";
        postgres.waitForRows(query, List.of("4|2", "4|2"));

        lockstep.execute("INSERT INTO divisors VALUES (3, 0)");
        waitForFailure("quotients", "division by zero");
        assertThat(postgres.queryRows(query)).containsExactly("4|2", "4|2");

        lockstep.execute("UPDATE divisors SET divisor = 2 WHERE id >= 2");
        postgres.waitForRows(query, List.of("4|3", "6|3", "6|3"));
    }

    @Test
    void leavesAForeignTableAloneAndNoticesAMovedCursor() throws Exception {
        postgres.execute("CREATE TABLE copies.answer AS SELECT 7 AS value");
        lockstep.execute("CREATE MATERIALIZED VIEW answer AS SELECT 42 AS value");
        createSink("answer");
        waitForFailure("answer", "exists without the columns");
        assertThat(postgres.queryRows("SELECT value FROM copies.answer")).containsExactly("7");

        postgres.execute("DROP TABLE copies.answer");
        lockstep.execute("DROP SINK answer");
        createSink("answer");
        postgres.waitForRows("SELECT value FROM copies.answer", List.of("42"));

        postgres.execute("""
                UPDATE copies.lockstep_cursors SET cursor_timestamp = 0 WHERE table_name = 'answer';
                SET lockstep.is_sink = on; UPDATE copies.answer SET value = 7""");
        postgres.waitForRows("SELECT value FROM copies.answer", List.of("42"));
        waitUntil(() ->
                assertThat(cluster.getConnectorStatus("answer", "last_error")).contains("the cursor is no longer"));
    }

    @Test
    void removesThePasswordFromErrors() throws Exception {
        lockstep.execute("CREATE TABLE unpublished (id int)");
        lockstep.execute(
                "CREATE SOURCE unpublished FROM postgres INTO unpublished WITH (%s, publication = changes, schema = '%s')"
                        .formatted(getOptions(), PASSWORD));

        waitForFailure("unpublished", "truncate of \"***\".\"unpublished\"");
    }

    private static void createTables(String sql) throws SQLException {
        postgres.execute(sql);
        lockstep.execute(sql);
    }

    private static void createSource(String table) throws SQLException {
        createSource(table, "changes");
    }

    private static void createSource(String table, String publication) throws SQLException {
        lockstep.execute("CREATE SOURCE %1$s FROM postgres INTO %1$s WITH (%2$s, publication = %3$s)"
                .formatted(table, getOptions(), publication));
    }

    private static void createSink(String view) throws SQLException {
        lockstep.execute(
                "CREATE SINK %1$s FROM %1$s INTO postgres WITH (%2$s, schema = copies)".formatted(view, getOptions()));
    }

    private static String getOptions() {
        return "host = '127.0.0.1', port = %d, database = postgres, user = postgres, password = '%s'"
                .formatted(server.getPort(), PASSWORD);
    }

    private static void waitForFailure(String name, String expectedError) throws InterruptedException {
        waitUntil(() -> assertThat(cluster.getConnectorStatus(name, "state, last_error"))
                .startsWith("failed|")
                .contains(expectedError));
    }
}
