package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AlteredTableTest extends MirrorFixture {
    private static final String GENERATION_QUERY =
            "SELECT slot_name FROM pg_replication_slots WHERE database = '$t' AND NOT temporary";

    @Test
    void addsAndDropsColumnsWithoutASnapshot() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t SELECT id, 1 FROM generate_series(1, 100) id");
        createSource();
        waitForEquality();
        List<String> slots = queryUpstream(GENERATION_QUERY);

        executeUpstream(
                "ALTER TABLE $t ADD tier text NOT NULL DEFAULT 'standard tier'",
                "UPDATE $t SET tier = id WHERE id < 9");
        executeLocally("ALTER TABLE $t ADD tier text NOT NULL");
        executeUpstream("UPDATE $t SET tier = 'moved', id = -id WHERE id < 5");
        waitForEquality();

        executeLocally("ALTER TABLE $t DROP amount, ADD fee int DEFAULT 0");
        executeUpstream("DELETE FROM $t WHERE id > 50");
        waitForRows("SELECT count(tier) FROM $t", List.of("50"));
        assertUnavailable("SELECT fee FROM $t");
        executeUpstream("ALTER TABLE $t ADD fee int DEFAULT 3");
        waitForRows("SELECT sum(fee) FROM $t", List.of("150"));

        executeUpstream("ALTER TABLE $t DROP amount", "INSERT INTO $t VALUES (0, 'new', 4)");
        waitForEquality();
        assertThat(queryUpstream(GENERATION_QUERY)).isEqualTo(slots);
    }

    @Test
    void takesASnapshotForNewNamesAndKeylessTablesWhileTheSinkKeepsItsTable() throws Exception {
        createTables("CREATE TABLE $t (unused int, id int, amount int)", "INSERT INTO $t VALUES (0, 1, 5), (0, 2, 6)");
        createSource();
        executeLocally("CREATE MATERIALIZED VIEW $t_total AS SELECT sum(amount) AS total FROM $t");
        executeLocally("CREATE SINK $t_sink FROM $t_total INTO postgres WITH (" + getOptions() + ")");
        waitUntil(() -> assertThat(queryUpstream("SELECT total FROM $t_total")).containsExactly("11"));

        executeLocally(
                "ALTER TABLE $t DROP unused, ADD fee int; ALTER TABLE $t RENAME id TO number; ALTER TABLE $t_total RENAME total TO sum; ALTER TABLE $t_total RENAME TO $t_sum; ALTER SINK $t_sink RETRY");
        executeUpstream("ALTER TABLE $t DROP unused, ADD fee int DEFAULT 3; ALTER TABLE $t RENAME id TO number");
        executeLocally("ALTER SOURCE $t RETRY");
        waitForEquality();
        executeLocally("CREATE OR REPLACE MATERIALIZED VIEW $t_sum AS SELECT sum(amount + fee) FROM $t");
        waitUntil(() -> assertThat(queryUpstream("SELECT total FROM $t_total")).containsExactly("17"));
    }
}
