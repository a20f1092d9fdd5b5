package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows are written under a schema that no read of the upstream's catalog sees. */
final class RevertedSchemaChangeTest extends MirrorFixture {
    private static final String TABLE = "CREATE TABLE $t (id int PRIMARY KEY, other text, value text)";
    private static final String SWAPPED_INSERT =
            "ALTER TABLE $t RENAME value TO former; ALTER TABLE $t RENAME other TO value; INSERT INTO $t VALUES (1, 'other', 'value')";
    private static final String REVERSAL =
            "ALTER TABLE $t RENAME value TO other; ALTER TABLE $t RENAME former TO value";

    /** The other slot retains the index entries of the renames, which must not cause further snapshots. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                REVERSAL,
                "ALTER TABLE $t DROP value; ALTER TABLE $t RENAME former TO value",
                "ALTER TABLE $t DROP value; ALTER TABLE $t RENAME former TO value; ALTER TABLE $t ADD former text"
            })
    void replacesTheValuesOfAColumnThatBrieflyHadACopiedName(String reversal) throws Exception {
        useOwnServer();
        executeUpstream("SELECT pg_create_logical_replication_slot('other_consumer', 'pgoutput')");
        startMirror(TABLE);

        executeWhileDisconnected(SWAPPED_INSERT, reversal);

        assertCopiedColumnsAtMarker(101);
        List<String> slots = listSlots();
        assertCopiedColumnsAtMarker(102);
        assertThat(listSlots()).isEqualTo(slots);
    }

    @Test
    void noticesARevertedSwapInAPartitionedTable() throws Exception {
        startMirror(TABLE + " PARTITION BY RANGE (id); CREATE TABLE $t_all PARTITION OF $t DEFAULT");

        executeUpstream(SWAPPED_INSERT + ";" + REVERSAL);

        assertCopiedColumnsAtMarker(101);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP other", "RENAME other TO renamed", "ALTER value SET DEFAULT ''"})
    void takesNoSnapshotForAChangeOfOneColumn(String change) throws Exception {
        startMirror(TABLE);
        List<String> slots = listSlots();

        executeWhileDisconnected("INSERT INTO $t VALUES (1, 'other', 'value')", "ALTER TABLE $t " + change);

        assertCopiedColumnsAtMarker(101);
        assertThat(listSlots()).isEqualTo(slots);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TYPE pair ADD ATTRIBUTE third int; INSERT INTO $t VALUES (1, '(1,2,3)'); ALTER TYPE pair DROP ATTRIBUTE third",
                "INSERT INTO $t VALUES (1, '(1,2)'); ALTER TYPE pair DROP ATTRIBUTE second"
            })
    void removesADroppedAttributeOfACompositeType(String script) throws Exception {
        startMirror("CREATE TYPE pair AS (first int, second int); CREATE TABLE $t (id int PRIMARY KEY, value pair)");

        executeWhileDisconnected(script.split(";"));

        assertCopiedColumnsAtMarker(101);
    }

    private void startMirror(String upstreamDefinition) throws SQLException {
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, value text)");
        executeUpstream(upstreamDefinition);
        createSource();
        waitForState("running", "");
    }

    private void assertCopiedColumnsAtMarker(int markerId) throws SQLException {
        assertEqualityAtMarker(markerId, "SELECT id, value FROM $t");
    }
}
