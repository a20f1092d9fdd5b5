package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UpstreamFailureTest extends MirrorFixture {
    private static final String KEYLESS_TABLE = "CREATE TABLE $t (id int, amount int)";
    private static final String RECREATION_FAILURE = "the status after the correction.*was replaced";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAfterARestoreButNotAfterACrash(boolean hasNewTimeline) throws Exception {
        useOwnServer();
        startMirror();
        List<String> slots = listSlots();
        executeUpstream("INSERT INTO $t VALUES (2, 5)");
        waitForEquality();
        server.saveBackup();
        server.restart();
        executeUpstream("INSERT INTO $t SELECT id, 1 FROM generate_series(100, 199) id");
        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);

        disconnectSource();
        server.restoreBackup();
        if (hasNewTimeline) {
            server.writeFile("postgresql.auto.conf", "restore_command = 'false'");
            server.writeFile("recovery.signal", "");
        }
        server.restart();
        // The new log passes the saved position before the source connects.
        waitUntil(() -> executeUpstream("INSERT INTO $t VALUES (3, 5)"));
        executeUpstream("SELECT pg_switch_wal()", "INSERT INTO $t VALUES (4, 5)");
        reconnectSource();

        assertGapLastsUntilSnapshot("the upstream was restored");
    }

    @Test
    void stopsAfterARestoreThatHasAlsoChangedTheCatalog() throws Exception {
        useOwnServer();
        executeLocally(KEYED_TABLE);
        executeUpstream(KEYED_TABLE + " PARTITION BY LIST (id)");
        createSource();
        waitForStreaming();
        server.saveBackup();
        server.restart();
        executeUpstream("CREATE TABLE $t_new PARTITION OF $t DEFAULT", "INSERT INTO $t VALUES (1, 5)");
        waitForEquality();

        disconnectSource();
        server.restoreBackup();
        server.restart();
        executeUpstream("CREATE TABLE other ()", "SELECT pg_switch_wal()", "DROP TABLE other");
        reconnectSource();

        waitForState("failed", "the upstream was restored");
        executeLocally("DROP SOURCE $t");
        waitForRows("TABLE $t", List.of("1|5"));
    }

    /** Each line is a transaction. The scripts restore a whole dump, only its data, or a backup table. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE $t (id int, amount int)\nINSERT INTO $t VALUES (0, 1)\nALTER TABLE $t ADD PRIMARY KEY (id)\nALTER PUBLICATION $t ADD TABLE $t",
                "CREATE TABLE $t (id int, amount int)\nALTER TABLE $t ADD PRIMARY KEY (id)\nALTER PUBLICATION $t ADD TABLE $t",
                "CREATE TABLE $t (id int, amount int); INSERT INTO $t VALUES (0, 1); ALTER TABLE $t ADD PRIMARY KEY (id); ALTER PUBLICATION $t ADD TABLE $t",
                "DROP PUBLICATION $t\nCREATE TABLE $t (id int, amount int); ALTER TABLE $t ADD PRIMARY KEY (id); CREATE PUBLICATION $t FOR TABLE $t",
                "CREATE TABLE $t (id int, amount int); ALTER TABLE $t ADD PRIMARY KEY (id)\nALTER PUBLICATION $t ADD TABLE $t",
                "CREATE TABLE $t (id int, amount int); INSERT INTO $t VALUES (0, 1); ALTER TABLE $t ADD PRIMARY KEY (id)\nUPDATE $t SET amount = 2\nALTER PUBLICATION $t ADD TABLE $t",
                KEYED_TABLE + "\nINSERT INTO $t VALUES (0, 1)\nALTER PUBLICATION $t ADD TABLE $t",
                KEYED_TABLE + "\nALTER PUBLICATION $t ADD TABLE $t",
                "CREATE TABLE backup (id int PRIMARY KEY, amount int)\nINSERT INTO backup VALUES (0, 1)\nALTER TABLE backup RENAME TO $t\nALTER PUBLICATION $t ADD TABLE $t"
            })
    void stopsAfterARestoreFromADumpDuringWhichTheTableWasMissing(String dump) throws Exception {
        dropMirroredTable(KEYED_TABLE);

        executeUpstream(dump.lines().toArray(String[]::new));
        executeLocally("ALTER SOURCE $t RETRY");

        assertGapLastsUntilSnapshot("was replaced");
    }

    /** A restore creates all tables before it loads the first. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "INSERT INTO $t VALUES (0, 1)"})
    void stopsAfterARestoreOfAKeylessTable(String load) throws Exception {
        dropMirroredTable(KEYLESS_TABLE);

        executeUpstream(KEYLESS_TABLE, load, "ALTER PUBLICATION $t ADD TABLE $t");
        executeLocally("ALTER SOURCE $t RETRY");

        assertGapLastsUntilSnapshot("was replaced");
    }

    @Test
    void stopsAfterARestoreOfTheDatabaseUnderItsFormerOid() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        executeUpstream("CREATE DATABASE $t_backup TEMPLATE $t", "INSERT INTO $t VALUES (1, 5)");
        String databaseOid = queryUpstream("SELECT oid FROM pg_database WHERE datname = '$t'")
                .getFirst();
        createSource(getOptions());
        waitForStreaming();
        executeUpstream("DROP TABLE $t");
        waitForState("failed", "is not published");

        try (Connection connection = server.connect("postgres")) {
            PostgresDatabase.executeUpdate(connection, "DROP DATABASE %s WITH (FORCE)".formatted(name));
            PostgresDatabase.executeUpdate(
                    connection, "CREATE DATABASE %1$s TEMPLATE %1$s_backup OID %2$s".formatted(name, databaseOid));
        }
        executeLocally("ALTER SOURCE $t RETRY");

        assertThat(waitForStatus("running|", "was replaced"))
                .as("the status after the restore")
                .startsWith("failed|");
        assertGapLastsUntilSnapshot("the upstream's database was replaced or altered");
    }

    /** The slot remains, in the renamed database. */
    @Test
    void stopsAfterACopyOfTheDatabaseHasTakenItsName() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        executeUpstream("CREATE DATABASE $t_backup TEMPLATE $t", "INSERT INTO $t VALUES (1, 5)");
        createSource(getOptions());
        waitForStreaming();
        disconnectSource();

        try (Connection connection = server.connect("postgres")) {
            waitUntil(() -> assertThat(PostgresDatabase.queryRows(
                            connection, "SELECT FROM pg_stat_activity WHERE datname = ?", _ -> true, name))
                    .isEmpty());
            PostgresDatabase.executeUpdate(
                    connection,
                    "ALTER DATABASE %1$s RENAME TO %1$s_old; ALTER DATABASE %1$s_backup RENAME TO %1$s"
                            .formatted(name));
        }
        reconnectSource();

        assertThat(waitForStatus("was replaced", "not created in this database"))
                .contains("RESNAPSHOT");
        assertGapLastsUntilSnapshot("the upstream's database was replaced");
        assertThat(queryUpstream("SELECT slot_name FROM pg_replication_slots WHERE database = '$t_old'"))
                .isEmpty();
    }

    /** Earlier releases saved none of the deleted positions. */
    @Test
    void stopsAfterARestoreWhileItAwaitsASnapshotSinceBeforeTheUpgrade() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        executeUpstream("CREATE DATABASE $t_backup TEMPLATE $t", "INSERT INTO $t VALUES (1, 5)");
        createSource(getOptions());
        waitForStreaming();
        executeUpstream("DROP TABLE $t");
        waitForState("failed", "is not published");
        disconnectSource();
        deletePositions("database_oid", "verified_database_xid", "verified_start_time", "marker_generation");

        try (Connection connection = server.connect("postgres")) {
            PostgresDatabase.executeUpdate(connection, "DROP DATABASE %s WITH (FORCE)".formatted(name));
            PostgresDatabase.executeUpdate(connection, "CREATE DATABASE %1$s TEMPLATE %1$s_backup".formatted(name));
        }
        reconnectSource();

        assertThat(waitForStatus("running|", "an earlier release")).startsWith("failed|");
        assertGapLastsUntilSnapshot("an earlier release");
    }

    @Test
    void takesASnapshotAfterAGrantOnTheDatabaseWhileItWasStreaming() throws Exception {
        startMirror();
        waitForStreaming();
        executeUpstream("GRANT CREATE ON DATABASE $t TO PUBLIC", "ALTER TABLE $t RENAME amount TO cents");
        waitForState("failed", "");

        executeUpstream(
                "VACUUM FREEZE", "ALTER DATABASE $t SET work_mem = '8MB'", "ALTER TABLE $t RENAME cents TO amount");

        assertSnapshotFollowsCorrection();
    }

    @Test
    @KnownBug(id = "R99", failure = "the status after the correction.*was replaced or altered")
    void takesASnapshotAfterAGrantOnTheDatabaseWhileItAwaitsOne() throws Exception {
        startMirror();
        executeUpstream("ALTER TABLE $t RENAME amount TO cents");
        waitForState("failed", "");

        executeUpstream("GRANT CREATE ON DATABASE $t TO PUBLIC", "ALTER TABLE $t RENAME cents TO amount");

        assertSnapshotFollowsCorrection();
    }

    /** A copy of a database has the same OIDs of tables, and the marker slot belongs to no database. */
    @Test
    void stopsAfterARestoreOfTheDatabaseFromATemplate() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        executeUpstream("CREATE DATABASE $t_backup TEMPLATE $t", "INSERT INTO $t VALUES (1, 5)");
        createSource(getOptions());
        waitForStreaming();
        executeUpstream("DROP TABLE $t");
        waitForState("failed", "is not published");

        try (Connection connection = server.connect("postgres")) {
            PostgresDatabase.executeUpdate(connection, "DROP DATABASE %s WITH (FORCE)".formatted(name));
            PostgresDatabase.executeUpdate(connection, "CREATE DATABASE %1$s TEMPLATE %1$s_backup".formatted(name));
        }
        executeLocally("ALTER SOURCE $t RETRY");

        assertGapLastsUntilSnapshot("the upstream's database was replaced");
    }

    /** Each line is a transaction. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                KEYED_TABLE + "\nINSERT INTO $t VALUES (2, 6)\nALTER PUBLICATION $t ADD TABLE $t",
                KEYED_TABLE + "; INSERT INTO $t VALUES (2, 6); ALTER PUBLICATION $t ADD TABLE $t",
                KEYED_TABLE + "\nDROP PUBLICATION $t; CREATE PUBLICATION $t FOR TABLE $t",
                "CREATE TABLE $t (id int, amount int)\nALTER TABLE $t ADD PRIMARY KEY (id); ALTER PUBLICATION $t ADD TABLE $t"
            })
    @KnownBug(id = "R73", failure = RECREATION_FAILURE)
    void takesASnapshotOfADroppedTableThatIsCreatedAgain(String script) throws Exception {
        dropMirroredTable(KEYED_TABLE);

        executeUpstream(script.lines().toArray(String[]::new));

        assertSnapshotFollowsCorrection();
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "INSERT INTO $t VALUES (2, 6)"})
    @KnownBug(id = "R73", failure = RECREATION_FAILURE)
    void takesASnapshotOfAKeylessTableThatIsCreatedAgain(String load) throws Exception {
        dropMirroredTable(KEYLESS_TABLE);

        executeUpstream(KEYLESS_TABLE, load, "ALTER PUBLICATION $t ADD TABLE $t");

        assertSnapshotFollowsCorrection();
    }

    @Test
    @KnownBug(id = "R73", failure = RECREATION_FAILURE)
    void takesASnapshotOfATableThatIsCreatedAgainWithColumnPrivileges() throws Exception {
        dropMirroredTable(KEYED_TABLE);
        executeUpstream("CREATE USER $t REPLICATION");
        executeLocally("ALTER SOURCE $t SET (user = $t)");

        executeUpstream(KEYED_TABLE, "GRANT SELECT (id, amount) ON $t TO $t", "ALTER PUBLICATION $t ADD TABLE $t");

        assertSnapshotFollowsCorrection();
    }

    @Test
    void stopsAfterARestoreWhileItAwaitsASnapshot() throws Exception {
        useOwnServer();
        startMirror();
        server.saveBackup();
        server.restart();
        executeUpstream("SELECT pg_switch_wal()", "INSERT INTO $t VALUES (2, 5)");
        waitForEquality();
        executeUpstream("ALTER TABLE $t RENAME amount TO cents");
        waitForState("failed", "has no published column");

        server.restoreBackup();
        server.restart();
        executeLocally("ALTER SOURCE $t RETRY");

        assertGapLastsUntilSnapshot("the upstream was restored");
    }

    @Test
    void stopsAfterARestoreOfADroppedTableWhoseNewLogHasPassedThePosition() throws Exception {
        useOwnServer();
        startMirror();
        server.saveBackup();
        server.restart();
        executeUpstream("INSERT INTO $t VALUES (2, 5)");
        waitForEquality();
        executeUpstream("DROP TABLE $t");
        waitForState("failed", "is not published");

        disconnectSource();
        server.restoreBackup();
        server.restart();
        executeUpstream("CREATE TABLE other ()", "SELECT pg_switch_wal()", "DROP TABLE other");
        reconnectSource();

        assertGapLastsUntilSnapshot("the upstream was restored");
    }

    @Test
    void takesASnapshotAfterACrashWhileItAwaitsOneAndRetainsNoLog() throws Exception {
        useOwnServer();
        startMirror();
        executeUpstream("ALTER TABLE $t RENAME amount TO cents");
        waitUntil(() -> assertThat(queryUpstream("SELECT restart_lsn FROM pg_replication_slots"))
                .containsExactly("null"));

        server.crash();
        server.restart();
        executeUpstream("ALTER TABLE $t RENAME cents TO amount; UPDATE $t SET amount = 6");
        executeLocally("ALTER SOURCE $t RETRY");

        waitForEquality();
        assertThat(queryUpstream("SELECT slot_type FROM pg_replication_slots")).containsExactly("logical");
    }

    /** The overload matches the driver's varchar parameter, so the creation of the marker waits for the lock. */
    @Test
    void takesASnapshotAfterACrashWhileItCreatesItsMarker() throws Exception {
        useOwnServer();
        executeUpstream("""
                CREATE FUNCTION pg_create_physical_replication_slot(slot_name varchar) RETURNS name LANGUAGE sql AS
                'SELECT pg_advisory_xact_lock(1); SELECT (pg_catalog.pg_create_physical_replication_slot($1::name)).slot_name'""");
        startMirror();

        try (Connection connection = server.connect(name)) {
            PostgresDatabase.queryRows(connection, "SELECT pg_advisory_lock(1)", _ -> true);
            executeUpstream("ALTER TABLE $t ALTER amount TYPE int USING amount * 2");
            waitUntil(() -> assertThat(queryUpstream("SELECT wait_event FROM pg_stat_activity"))
                    .contains("advisory"));
            server.crash();
        }
        server.restart();

        waitForEquality();
        assertThat(queryUpstream("SELECT slot_type FROM pg_replication_slots")).containsExactly("logical");
    }

    @Test
    void takesASnapshotAfterACrashWhileItsSlotAwaitsAnOpenTransaction() throws Exception {
        useOwnServer();
        startMirror();

        assertSnapshotFollowsCrashInSlotCreation();
    }

    @Test
    @KnownBug(id = "R66", failure = "the status after the crash.*restarted without replication slot")
    void takesASnapshotAfterACrashWithoutAFreeSlot() throws Exception {
        useOwnServer();
        startMirror();
        occupyFreeSlots();

        assertSnapshotFollowsCrashInSlotCreation();
    }

    private void occupyFreeSlots() throws SQLException {
        executeUpstream("""
                SELECT pg_create_physical_replication_slot('other_' || index)
                FROM generate_series(2, current_setting('max_replication_slots')::int) AS index""");
    }

    private void assertSnapshotFollowsCrashInSlotCreation() throws Exception {
        try (Connection connection = server.connect(name)) {
            connection.setAutoCommit(false);
            PostgresDatabase.queryRows(connection, "SELECT txid_current()", row -> row.getLong(1));
            executeUpstream("ALTER TABLE $t ALTER amount TYPE int USING amount * 2");
            waitUntil(() -> assertThat(queryUpstream("SELECT wait_event FROM pg_stat_activity"))
                    .contains("transactionid"));
            waitForState("snapshotting", "");
            server.crash();
        }

        server.restart();

        String statusQuery = "SELECT state, last_error FROM lockstep.connectors WHERE name = '$t'";
        waitUntil(() -> assertThat(queryLocally(statusQuery).getFirst()).containsPattern("^(running|failed)"));
        assertThat(queryLocally(statusQuery).getFirst())
                .as("the status after the crash")
                .doesNotStartWith("failed");
        waitForEquality();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAfterARestoreThatCoincidesWithAChangeOfThePublication(boolean dropsFormerPublication) throws Exception {
        useOwnServer();
        startMirror();
        server.saveBackup();
        server.restart();
        executeUpstream("INSERT INTO $t VALUES (2, 5)");
        waitForEquality();

        disconnectSource();
        server.restoreBackup();
        server.restart();
        executeUpstream("CREATE TABLE other ()", "SELECT pg_switch_wal()", "CREATE PUBLICATION other FOR TABLE $t");
        if (dropsFormerPublication) {
            executeUpstream("DROP PUBLICATION $t");
        }
        executeLocally("ALTER SOURCE $t SET (user = postgres, publication = other)");

        assertGapLastsUntilSnapshot("the upstream was restored");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER PUBLICATION $t RENAME TO other",
                "DROP PUBLICATION $t; CREATE PUBLICATION other FOR TABLE $t"
            })
    void takesASnapshotFromAnotherPublicationWhileItsSlotLags(String script) throws Exception {
        useOwnServer();
        startMirror();
        executeUpstream("INSERT INTO $t VALUES (2, 5)");
        waitForEquality();

        // The crash takes the slot back to before the insert.
        disconnectSource();
        server.crash();
        server.restart();
        executeUpstream(script, "INSERT INTO $t VALUES (3, 5)");
        executeLocally("ALTER SOURCE $t SET (user = postgres, publication = other)");

        waitForEquality();
    }

    @Test
    void takesASnapshotIfItsMarkerHasTheLastFreeSlot() throws Exception {
        useOwnServer();
        startMirror();
        occupyFreeSlots();

        executeUpstream("ALTER TABLE $t ALTER amount TYPE int USING amount * 2");

        waitForEquality();
    }

    /** The second script's transaction is applied in parts. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE $t ALTER body TYPE text USING %s",
                "INSERT INTO $t SELECT id, repeat('x', 1000000) FROM generate_series(10, 109) AS id; INSERT INTO $t VALUES (3, %s)"
            })
    void stopsAfterARestoreWhileItsTablesArePartial(String script) throws Exception {
        useOwnServer();
        createTables("CREATE TABLE $t (id int PRIMARY KEY, body text)", "CREATE PUBLICATION $t FOR TABLE $t");
        try (PausingProxy proxy = new PausingProxy(server.getPort(), Duration.ofHours(1))) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            server.saveBackup();
            server.restart();
            executeUpstream("INSERT INTO $t VALUES (2, '')");
            waitForEquality();
            executeUpstream(script.formatted("'%s' || repeat('x', 100000)".formatted(PausingProxy.TRIGGER.repeat(2))));
            waitForRows("SELECT is_partial FROM lockstep.unavailable_tables WHERE table_name = '$t'", List.of("t"));

            executeLocally("ALTER SOURCE $t SET (user = absent, port = %d)".formatted(server.getPort()));
            waitForState("failed", "\"absent\" does not exist");
        }
        server.restoreBackup();
        server.restart();
        executeUpstream("CREATE TABLE other ()", "SELECT pg_switch_wal()", "DROP TABLE other");
        reconnectSource();

        assertGapLastsUntilSnapshot("the upstream was restored");
    }

    @Test
    void takesASnapshotForAChangeOfTheCatalogAfterACrash() throws Exception {
        useOwnServer();
        startMirror();
        executeUpstream("INSERT INTO $t VALUES (2, 5)");
        waitForEquality();

        // The crash takes the slot back to before the insert.
        disconnectSource();
        server.crash();
        server.restart();
        executeUpstream("ALTER TABLE $t ALTER amount TYPE int USING amount + 1");
        reconnectSource();

        waitForEquality();
    }

    @Test
    void dropsTheSlotOfADiscardedHistoryAtASnapshot() throws Exception {
        startMirror();
        String slotName = listSlots().getFirst().replaceFirst("\\d+$", "999999999");
        executeUpstream("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(slotName));

        executeLocally("ALTER SOURCE $t RESNAPSHOT");

        waitUntil(() -> assertThat(listSlots()).hasSize(1).doesNotContain(slotName));
    }

    @Test
    void stopsWhenItsSlotIsLost() throws Exception {
        startMirror();
        disconnectSource();
        waitUntil(() -> executeUpstream(
                "SELECT pg_drop_replication_slot('%s')".formatted(listSlots().getFirst())));
        executeUpstream("INSERT INTO $t VALUES (2, 5)");

        reconnectSource();

        assertGapLastsUntilSnapshot("was dropped, invalidated or advanced");
    }

    @Test
    void reportsAPausedWalsenderAndRefusesBoundedReads() throws Exception {
        useOwnServer();
        startMirror();
        executeLocally("CREATE MATERIALIZED VIEW $t_view AS SELECT * FROM $t");
        String boundedRead = "SET min_timestamp = 0; SET max_staleness = '3s'; TABLE ";
        waitUntil(() -> executeLocally(boundedRead + "$t_view"));
        waitForState("running", "null");
        String pid =
                queryUpstream("SELECT active_pid FROM pg_replication_slots").getFirst();

        sendSignal("STOP", pid);
        try {
            executeUpstream("UPDATE $t SET amount = 6");
            waitForState("lagging", "");
            assertRefused(boundedRead + "$t", ErrorCode.STALENESS_EXCEEDED);
            assertRefused(boundedRead + "$t_view", ErrorCode.STALENESS_EXCEEDED);
            waitUntil(() -> executeLocally(boundedRead + "lockstep.connectors"));
            executeLocally("SET min_timestamp = 0; SET max_staleness = '1h'; TABLE $t");
            assertThat(queryLocally("SELECT lag_ms > 3000 FROM lockstep.connectors WHERE name = '$t'"))
                    .containsExactly("t");
            waitUntil(() -> assertThat(readGauge("lockstep.connector.running")).isZero());
            assertThat(readGauge("lockstep.connector.lag.seconds")).isGreaterThan(3);
            for (String path : List.of("/health", "/v1/status")) {
                try (Stream<String> lines = CLUSTER.fetchLines(path)) {
                    assertThat(lines.toList().toString())
                            .containsPattern(name + "\",\"direction\":\"source\",\"state\":\"(lagging|retrying)\"");
                }
            }
        } finally {
            sendSignal("CONT", pid);
        }

        waitUntil(() -> executeLocally(boundedRead + "$t_view"));
        assertThat(queryLocally("TABLE $t_view")).containsExactly("1|6");
    }

    @Test
    void keepsItsConnectionThroughAPauseInTheMiddleOfAMessage() throws Exception {
        createTables("CREATE TABLE $t (body text)", "CREATE PUBLICATION $t FOR TABLE $t");
        try (PausingProxy proxy = new PausingProxy(server.getPort(), Duration.ofMillis(1200))) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForState("running", "null");

            executeUpstream(
                    "INSERT INTO $t VALUES ('%s' || repeat('x', 100000))".formatted(PausingProxy.TRIGGER.repeat(2)));

            waitForEquality();
            assertThat(proxy.getPauseCount()).isPositive();
            waitForState("running", "null");
        }
    }

    @Test
    void reconnectsAfterADisconnectionInsideASkippedValue() throws Exception {
        executeUpstream("CREATE TABLE $t (id int PRIMARY KEY, attachment text)", "CREATE PUBLICATION $t FOR TABLE $t");
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY)");
        try (PausingProxy proxy = new PausingProxy(server.getPort(), Duration.ZERO)) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForState("running", "null");
            proxy.disconnectAtNextTrigger();

            executeUpstream("INSERT INTO $t VALUES (1, repeat('x', 1000000) || '%s' || repeat('x', 5000000))"
                    .formatted(PausingProxy.TRIGGER.repeat(2)));

            waitForRows("TABLE $t", List.of("1"));
            assertThat(proxy.getPauseCount()).isPositive();
        }
    }

    private void startMirror() throws SQLException {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForEquality();
    }

    private void dropMirroredTable(String definition) throws SQLException {
        createTables(definition, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForEquality();
        executeUpstream("DROP TABLE $t");
        waitForState("failed", "is not published");
    }

    private void assertSnapshotFollowsCorrection() throws SQLException {
        executeLocally("ALTER SOURCE $t RETRY");
        assertThat(waitForStatus("running|", "was replaced"))
                .as("the status after the correction")
                .startsWith("running|");
        waitForEquality();
    }

    /** Returns the first status of the source that contains one of {@code fragments}. */
    private String waitForStatus(String... fragments) {
        AtomicReference<String> status = new AtomicReference<>("");
        waitUntil(() -> {
            status.set(queryLocally("SELECT state, last_error FROM lockstep.connectors WHERE name = '$t'")
                    .getFirst());
            assertThat(status.get()).containsAnyOf(fragments);
        });
        return requireNonNull(status.get());
    }

    private void assertGapLastsUntilSnapshot(String expectedError) throws SQLException {
        waitForState("failed", expectedError);
        assertUnavailable("TABLE $t");
        waitUntil(() -> assertThat(listSlots()).isEmpty());

        executeLocally("ALTER SOURCE $t RETRY");
        long timestamp = System.currentTimeMillis();
        waitForRows(
                "SELECT state FROM lockstep.connectors WHERE name = '$t' AND heartbeat_timestamp > "
                        + (timestamp + 500),
                List.of("failed"));
        waitForState("failed", expectedError);
        assertUnavailable("TABLE $t");

        executeLocally("ALTER SOURCE $t RESNAPSHOT");
        waitForEquality();
    }

    private double readGauge(String gaugeName) {
        return CLUSTER.getMetrics()
                .get(gaugeName)
                .tag("connector", name)
                .gauge()
                .value();
    }

    private static void sendSignal(String signalName, String pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -%s %s".formatted(signalName, pid))
                        .start()
                        .waitFor())
                .isZero();
    }
}
