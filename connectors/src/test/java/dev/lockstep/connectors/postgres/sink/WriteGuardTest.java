package dev.lockstep.connectors.postgres.sink;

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

    @Test
    void leavesATableWritableThatADumpCreatesWithItsTriggers() throws SQLException {
        executeInTarget("CREATE TABLE restored (LIKE $v)");
        List<String> triggers = queryTarget("SELECT replace(pg_get_triggerdef(oid), '$v', 'restored') FROM pg_trigger");
        assertThat(triggers).hasSize(2);
        executeInTarget(String.join(";", triggers) + "; INSERT INTO restored TABLE $v");
        assertThat(queryTarget("SELECT value FROM restored")).containsExactly("1");
    }
}
