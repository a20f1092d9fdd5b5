package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy reads the names of its AS OF, with or without a named snapshot, and writes the newest table. */
@Timeout(120)
class AsOfCopyTest {
    private final LockstepClient client = TestCluster.getShared().administrator;
    private final String name = TestCluster.createName("copied");
    private long timestamp;

    @AfterEach
    void dropSnapshot() {
        execute("DROP SNAPSHOT IF EXISTS @");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsTheNewestTargetFromADroppedTable(boolean isNamed) {
        createTables(isNamed);
        execute(
                "DROP TABLE @ CASCADE; ALTER TABLE @_archive RENAME TO @_old; CREATE TABLE @_archive (note text, amount int)");

        execute("INSERT INTO @_archive (amount) SELECT amount FROM @ AS OF #");
        execute("BEGIN; TABLE @ AS OF #; INSERT INTO @_archive (amount) SELECT amount FROM @; COMMIT");

        assertThat(query("SELECT sum(amount), count(note) FROM @_archive")).containsExactly(List.of(20L, 0L));
        assertThat(query("TABLE @_old")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheDefinitionsOfItsTimestampAfterOwnDdl(boolean isNamed) {
        createTables(isNamed);
        execute("""
                CREATE OR REPLACE VIEW @_plain AS SELECT -amount AS amount FROM @;
                ALTER TABLE @ RENAME TO @_old; ALTER TABLE @_archive RENAME TO @""");

        execute("""
                DROP TABLE @;
                CREATE TABLE @ AS SELECT * FROM @ AS OF #;
                CREATE TABLE @_copy (amount int);
                INSERT INTO @_copy SELECT amount FROM @_plain AS OF #""");

        assertThat(query("SELECT id, @_copy.amount FROM @, @_copy")).containsExactly(List.of(1L, 10L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void guardsACopyUnlessItHasItsOwnAsOf(boolean isNamed) {
        createTables(isNamed);
        execute("INSERT INTO @ VALUES (2, 20)");
        String copy = "BEGIN; TABLE @_archive AS OF #; INSERT INTO @_archive TABLE @ %s; COMMIT";

        for (String removal : List.of("; DELETE FROM @", "; TRUNCATE @", "; DROP TABLE @ CASCADE")) {
            assertThatThrownBy(() -> execute(copy.formatted(removal))).hasMessageContaining("could not serialize");
        }

        execute(copy.formatted("; DELETE FROM @ WHERE id = 1"));
        execute(copy.formatted("AS OF #; DELETE FROM @"));
        assertThat(query("TABLE @")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolvesNoNameOfItsQueryByOwnDdl(boolean isNamed) {
        createTables(isNamed);

        assertThatThrownBy(() -> execute("""
                        ALTER TABLE @ RENAME TO @_old; ALTER TABLE @_archive RENAME TO @;
                        SELECT * FROM @, @_old AS OF #""")).hasMessageContaining("_old\" does not exist");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void guardsASourceThatWasRenamedAndRewritten(boolean isNamed) {
        createTables(isNamed);
        execute("ALTER TABLE @ RENAME TO @_new; ALTER TABLE @_new ALTER id TYPE text");

        assertThatThrownBy(
                        () -> execute(
                                "BEGIN; TABLE @_plain AS OF #; INSERT INTO @_archive (amount) TABLE @_plain; DELETE FROM @_new; COMMIT"))
                .hasMessageContaining("was replaced");
    }

    /** In the catalog, a rewrite by release 0.2.0 is a drop and a creation. */
    @Test
    void guardsATableThatMayHaveReplacedTheSourceWithoutARecord() {
        createTables(true);
        execute("CREATE TABLE @_new AS TABLE @; DROP TABLE @ CASCADE; INSERT INTO @_new VALUES (2, 20)");
        String copy = "BEGIN; TABLE @ AS OF #; INSERT INTO @_archive TABLE @; %s; COMMIT";

        for (String removal : List.of("DELETE FROM @_new", "DROP TABLE @_new")) {
            assertThatThrownBy(() -> execute(copy.formatted(removal))).hasMessageContaining("was replaced");
        }
        execute(copy.formatted("DELETE FROM @_archive WHERE id = 2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO @ VALUES (2, 20)", "ALTER TABLE @ ADD note text"})
    void namesTheRemedyOfAConflictThatNoRetryEnds(String change) {
        createTables(true);
        execute(change);
        String script =
                "CREATE TABLE @_first AS TABLE @_archive AS OF #; CREATE TABLE @_second AS TABLE @ %s; DROP TABLE @, @_archive CASCADE";

        assertThatThrownBy(() -> execute(script.formatted("")))
                .hasMessageContaining("add AS OF to each query that it copies");
        execute(script.formatted("AS OF #"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesOnlyTheKeysThatARemovalNames(boolean isNamed) {
        execute("""
                CREATE TABLE @_rates (rate int, code text, day date, size numeric(20,2), PRIMARY KEY (day, code, size));
                INSERT INTO @_rates VALUES
                    (1, 'a code that needs a handle', '2027-01-01', 1), (2, 'USD', '2027-01-02', 1), (3, 'USD', '2027-01-01', 1)""");
        createTables(isNamed);
        execute("UPDATE @_rates SET rate = 4 WHERE rate = 3");
        String script = """
                BEGIN; TABLE @ AS OF #; INSERT INTO @_archive SELECT rate FROM @_rates;
                INSERT INTO @_rates VALUES (0, 'a code that needs a handle', '2027-01-01', 1), (0, 'USD', '%s', 1)
                    ON CONFLICT (day, code, size) DO UPDATE SET rate = 0;
                COMMIT""";

        assertThatThrownBy(() -> execute(script.formatted("2027-01-01"))).hasMessageContaining("could not serialize");
        execute(script.formatted("2027-01-02"));

        assertThat(query("SELECT sum(rate) FROM @_rates")).containsExactly(List.of(4L));
    }

    private void createTables(boolean isNamed) {
        execute("""
                CREATE TABLE @ (id int PRIMARY KEY, amount int);
                CREATE TABLE @_archive (id int, amount int);
                CREATE VIEW @_plain AS SELECT amount FROM @;
                INSERT INTO @ VALUES (1, 10)""");
        timestamp = isNamed
                ? client.execute("CREATE SNAPSHOT " + name).timestamp()
                : client.query(List.of("TABLE " + name), QueryOptions.STRICT).timestamp();
    }

    private void execute(String script) {
        client.execute(script.replace("@", name).replace("#", Long.toString(timestamp)));
    }

    private List<List<Object>> query(String query) {
        return client.query(query.replace("@", name)).toList();
    }
}
