package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteGuardTest extends SinkFixture {
    @BeforeEach
    void startSink() {
        createViewAndSink(CLUSTER, "1");
        waitForValue("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET track_counts = off; INSERT INTO $v VALUES (7, gen_random_uuid())",
                "SET session_replication_role = replica; UPDATE $v SET value = 7",
                "DELETE FROM $v",
                "TRUNCATE $v",
                "CREATE TABLE parent (value int); ALTER TABLE $v INHERIT parent; UPDATE parent SET value = 7"
            })
    void refusesOtherWriters(String script) {
        assertThatThrownBy(() -> executeInTarget(script)).hasMessageContaining("a Lockstep sink writes it");
    }

    /** None of these changes the checksum of the row hashes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE $v DISABLE TRIGGER ALL; UPDATE $v SET value = 7; ALTER TABLE $v ENABLE TRIGGER ALL",
                "DROP FUNCTION lockstep_refuse_write CASCADE; UPDATE $v SET value = 7",
                "ALTER TABLE $v ALTER value TYPE int USING 7"
            })
    void takesASnapshotAfterAWriteThatBypassesTheTriggers(String script) throws SQLException {
        executeInTarget(script);
        waitForValue("1");
        refusesOtherWriters("SET session_replication_role = replica; DELETE FROM $v");
    }

    /** pg_restore creates a table and loads it in separate transactions. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "CREATE TABLE $v (value int, lockstep_row_hash uuid)",
                "CREATE TABLE $v AS SELECT 7 AS value, gen_random_uuid() AS lockstep_row_hash"
            })
    void guardsATableThatReplacesItsOwn(String creation) throws SQLException {
        executeInTarget("DROP TABLE $v;" + creation);
        waitForValue("1");
        refusesOtherWriters("INSERT INTO $v VALUES (7, gen_random_uuid())");
    }

    /** The sink changes a row by deleting and inserting it, and the triggers of a foreign key run in the sink's session. */
    @ParameterizedTest
    @ValueSource(strings = {"CASCADE", "SET NULL"})
    void refusesAWriteThatAForeignKeyCascades(String action) throws SQLException {
        createParentAndChild();
        executeInTarget(
                "CREATE UNIQUE INDEX ON $v_parent (id); ALTER TABLE $v_child ADD FOREIGN KEY (id) REFERENCES $v_parent (id) ON DELETE "
                        + action);

        CLUSTER.execute(expandName("UPDATE $v_rows SET amount = 6"));

        waitForFailure(CLUSTER, "a Lockstep sink writes it");
        assertThat(queryTarget("SELECT amount FROM $v_parent JOIN $v_child USING (id)"))
                .containsExactly("5");
    }

    @Test
    void repeatsNoChangeAfterItsCursorIsLowered() throws SQLException {
        createParentAndChild();
        String cursorQuery = "SELECT cursor_timestamp FROM lockstep_cursors WHERE table_name = '$v_child'";
        String oldCursor = queryTarget(cursorQuery).getFirst();
        insertAndWaitForRow(2);

        executeInTarget("UPDATE lockstep_cursors SET cursor_timestamp = " + oldCursor);
        insertAndWaitForRow(3);

        assertThat(queryTarget("SELECT id FROM $v_child")).containsExactlyInAnyOrder("1", "2", "3");
    }

    @Test
    void failsWhileATableHasAnInheritanceChild() throws SQLException {
        executeInTarget("CREATE TABLE archive () INHERITS ($v); INSERT INTO archive VALUES (7)");
        waitForFailure(CLUSTER, "has the inheritance children [archive]");

        executeInTarget("ALTER TABLE archive NO INHERIT $v");
        CLUSTER.execute(expandName("ALTER SINK $v RETRY"));

        waitUntil(() -> assertThat(
                        CLUSTER.queryRows(expandName("SELECT state FROM lockstep.connectors WHERE name = '$v'")))
                .containsExactly("running"));
        assertThat(queryTarget("SELECT value FROM archive")).containsExactly("7");
    }

    @Test
    void failsWhileATableIsPartitioned() throws SQLException {
        executeInTarget("""
                ALTER TABLE $v RENAME TO former; CREATE TABLE $v (LIKE former) PARTITION BY LIST (value);
                CREATE TABLE other_values PARTITION OF $v DEFAULT""");
        waitForFailure(CLUSTER, "is partitioned");

        executeInTarget("DROP TABLE $v");
        CLUSTER.execute(expandName("ALTER SINK $v RETRY"));

        waitForValue("1");
    }

    @Test
    void leavesATableWritableThatADumpCreatesWithItsTriggers() throws SQLException {
        executeInTarget("CREATE TABLE restored (LIKE $v)");
        List<String> triggers = queryTarget("SELECT replace(pg_get_triggerdef(oid), '$v', 'restored') FROM pg_trigger");
        assertThat(triggers).hasSize(2);
        executeInTarget(String.join(";", triggers) + "; INSERT INTO restored TABLE $v");
        assertThat(queryTarget("SELECT value FROM restored")).containsExactly("1");
    }

    private void createParentAndChild() {
        CLUSTER.execute(expandName("""
                DROP SINK $v; CREATE TABLE $v_rows (id int PRIMARY KEY, amount int);
                CREATE MATERIALIZED VIEW $v_parent AS SELECT id, amount FROM $v_rows;
                CREATE MATERIALIZED VIEW $v_child AS SELECT id FROM $v_rows"""));
        createSink(CLUSTER, "$v_parent, $v_child");
        insertAndWaitForRow(1);
    }

    private void insertAndWaitForRow(int id) {
        CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (%d, 5)".formatted(id)));
        waitUntil(() -> assertThat(queryTarget("SELECT id FROM $v_child")).contains(Integer.toString(id)));
    }
}
