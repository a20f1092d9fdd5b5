package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Upstream statements that lose no change, and so need no snapshot. A snapshot shows as a new slot. */
final class NeedlessSnapshotTest extends MirrorFixture {
    private static final boolean CONNECTED = true;
    private static final String SLOT_FAILURE = "the slots after the statements";

    /** No script writes the ids 0 and -2. */
    private int markerId = 2;

    /** Each case is a list of transactions. The rows of the large reloads fill several segments. */
    static Stream<Arguments> listReloads() {
        String reload = "TRUNCATE $t; INSERT INTO $t SELECT id, %d FROM generate_series(1, %d) AS id";
        String splitReload = reload.replace("TRUNCATE $t;", "BEGIN; TRUNCATE $t; COMMIT;");
        return Stream.of(
                arguments(CONNECTED, List.of("TRUNCATE $t; INSERT INTO $t VALUES (2, 6); UPDATE $t SET amount = 7")),
                arguments(CONNECTED, List.of("VACUUM FULL $t", "INSERT INTO $t VALUES (2, 6)")),
                arguments(CONNECTED, List.of("TRUNCATE $t", "INSERT INTO $t VALUES (3, 7); TRUNCATE $t")),
                arguments(CONNECTED, List.of(reload.formatted(3, 30_000), reload.formatted(4, 20_000))),
                arguments(CONNECTED, List.of(splitReload.formatted(3, 30_000), splitReload.formatted(4, 20_000))),
                arguments(!CONNECTED, List.of(reload.formatted(1, 3), reload.formatted(2, 2))),
                arguments(!CONNECTED, List.of(splitReload.formatted(1, 3), splitReload.formatted(2, 2))),
                arguments(!CONNECTED, List.of("VACUUM FULL $t", reload.formatted(1, 3), splitReload.formatted(2, 2))));
    }

    @ParameterizedTest
    @MethodSource("listReloads")
    void followsReloadsOfATableInAPublicationOfAllTables(boolean isConnected, List<String> scripts) throws Exception {
        assertReloadsKeepTheSlot("CREATE TABLE $t (id int PRIMARY KEY, amount int, note text)", isConnected, scripts);
    }

    @ParameterizedTest
    @MethodSource("listReloads")
    @KnownBug(id = "R37", failure = SLOT_FAILURE)
    void followsReloadsOfATableWithoutToastInAPublicationOfAllTables(boolean isConnected, List<String> scripts)
            throws Exception {
        assertReloadsKeepTheSlot(KEYED_TABLE, isConnected, scripts);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | VACUUM FULL $t
            true  | DROP TABLE $t_empty
            true  | CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (-1, 5)
            false | CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (-1, 5)
            true  | ALTER TABLE $t ATTACH PARTITION $t_detached DEFAULT; INSERT INTO $t VALUES (-1, 5)
            false | BEGIN; ALTER TABLE $t ATTACH PARTITION $t_detached DEFAULT; COMMIT; INSERT INTO $t VALUES (-1, 5)
            """)
    @KnownBug(id = "R680", failure = SLOT_FAILURE)
    void followsTheMaintenanceOfPartitions(boolean isConnected, String statement) throws Exception {
        executeLocally(KEYED_TABLE);
        executeUpstream(
                KEYED_TABLE + " PARTITION BY RANGE (id)",
                "CREATE TABLE $t_used PARTITION OF $t FOR VALUES FROM (0) TO (999)",
                "CREATE TABLE $t_empty PARTITION OF $t FOR VALUES FROM (999) TO (9999)",
                "CREATE TABLE $t_detached (LIKE $t)",
                "INSERT INTO $t VALUES (1, 5)");
        createSource();

        assertScriptsKeepTheSlot(isConnected, List.of(statement));
    }

    @Test
    void followsReloadsWhileConnectedAndThenDisconnected() throws Exception {
        assertReloadsKeepTheSlot(
                "CREATE TABLE $t (id int PRIMARY KEY, amount int, note text)",
                CONNECTED,
                List.of("TRUNCATE $t; INSERT INTO $t VALUES (2, 6); UPDATE $t SET amount = 7"));

        assertScriptsKeepTheSlot(
                !CONNECTED,
                List.of(
                        "VACUUM FULL $t",
                        "TRUNCATE $t; INSERT INTO $t VALUES (3, 7)",
                        "BEGIN; TRUNCATE $t; COMMIT; INSERT INTO $t VALUES (4, 8)"));
    }

    private void assertReloadsKeepTheSlot(String definition, boolean isConnected, List<String> scripts)
            throws SQLException {
        createTables(definition, "INSERT INTO $t VALUES (1, 5)", "CREATE PUBLICATION $t FOR ALL TABLES");
        createSource(getOptions());

        assertScriptsKeepTheSlot(isConnected, scripts);
    }

    private void assertScriptsKeepTheSlot(boolean isConnected, List<String> scripts) throws SQLException {
        waitForStreaming();
        List<String> slots = listSlots();

        if (isConnected) {
            executeUpstream(scripts.toArray(String[]::new));
        } else {
            executeWhileDisconnected(scripts.toArray(String[]::new));
        }

        markerId -= 2;
        // Sorting keeps the comparison of 20,000 rows linear.
        executeUpstream("INSERT INTO $t (id) VALUES (%d)".formatted(markerId));
        waitForRows("SELECT count(*) FROM $t WHERE id = " + markerId, List.of("1"));
        assertThat(queryLocally("SELECT * FROM $t ORDER BY id"))
                .isEqualTo(queryUpstream("SELECT * FROM $t ORDER BY id"));
        assertThat(listSlots()).as(SLOT_FAILURE).isEqualTo(slots);
    }
}
