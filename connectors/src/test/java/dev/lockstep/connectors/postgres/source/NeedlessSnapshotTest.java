package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upstream statements that lose no change, and so need no snapshot. A snapshot shows as a new slot. */
final class NeedlessSnapshotTest extends MirrorFixture {
    private static final String SLOT_FAILURE = "the slots after the statements";

    @Test
    void followsReloadsOfATableInAPublicationOfAllTables() throws Exception {
        assertReloadsKeepTheSlot("CREATE TABLE $t (id int PRIMARY KEY, amount int, note text)");
    }

    @Test
    @KnownBug(id = "R37", failure = SLOT_FAILURE)
    void followsReloadsOfATableWithoutToastInAPublicationOfAllTables() throws Exception {
        assertReloadsKeepTheSlot(KEYED_TABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VACUUM FULL $t",
                "DROP TABLE $t_empty",
                "CREATE TABLE $t_new PARTITION OF $t DEFAULT; INSERT INTO $t VALUES (-1, 5)"
            })
    @KnownBug(id = "R680", failure = SLOT_FAILURE)
    void followsTheMaintenanceOfPartitions(String statement) throws Exception {
        executeLocally(KEYED_TABLE);
        executeUpstream(
                KEYED_TABLE + " PARTITION BY RANGE (id)",
                "CREATE TABLE $t_used PARTITION OF $t FOR VALUES FROM (0) TO (999)",
                "CREATE TABLE $t_empty PARTITION OF $t FOR VALUES FROM (999) TO (9999)",
                "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
        List<String> slots = listSlots();

        executeUpstream(statement);

        assertEqualityAtMarker(101);
        assertThat(listSlots()).as(SLOT_FAILURE).isEqualTo(slots);
    }

    private void assertReloadsKeepTheSlot(String definition) throws SQLException {
        createTables(definition, "INSERT INTO $t VALUES (1, 5)", "CREATE PUBLICATION $t FOR ALL TABLES");
        createSource(getOptions());
        waitForStreaming();
        List<String> slots = listSlots();

        executeUpstream("TRUNCATE $t; INSERT INTO $t VALUES (2, 6); UPDATE $t SET amount = 7");
        assertEqualityAtMarker(101);
        executeWhileDisconnected(
                "VACUUM FULL $t",
                "TRUNCATE $t; INSERT INTO $t VALUES (3, 7)",
                "BEGIN; TRUNCATE $t; COMMIT; INSERT INTO $t VALUES (4, 8)");

        assertEqualityAtMarker(102);
        assertThat(listSlots()).as(SLOT_FAILURE).isEqualTo(slots);
    }
}
