package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions that fail only at extreme values. */
final class ExtremeValueErrorTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @Test
    void reportsNoStepLimitForARowThatAJoinDrops() {
        assertJoinHidesErrors("selections.id = notes.id % 10");
    }

    @Test
    void reportsNoStepLimitForARowThatJoinKeysExclude() {
        assertJoinHidesErrors("selections.id = notes.id");
    }

    @Test
    void reportsNoExtremeIntervalOfARowThatAJoinDrops() {
        SqlSession session = backend.openSession();
        runScript(session, """
                CREATE TABLE contracts (id integer PRIMARY KEY, term interval);
                CREATE TABLE selections (id integer PRIMARY KEY);
                INSERT INTO contracts VALUES (1, '1 day'), (2, '178956970 years 7 months 2147483647 days 24 hours');
                INSERT INTO selections VALUES (1)""");

        assertThat(
                        runScript(
                                session,
                                "SELECT contracts.id FROM selections JOIN contracts ON selections.id = contracts.id % 10 WHERE term = '1 day'"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "selections JOIN contracts ON selections.id = contracts.id % 10 WHERE @",
                "contracts JOIN selections ON selections.id = contracts.id WHERE @",
                "selections LEFT JOIN contracts ON selections.id = contracts.id % 10 AND @",
                "contracts WHERE @ AND id % 10 IN (TABLE selections)"
            })
    void agreesWithAViewOnAnExtremeInterval(String source) {
        SqlSession session = backend.openSession();
        String query = "SELECT count(contracts.id) FROM " + source.replace("@", "term = '1 day'");
        runScript(session, """
                CREATE TABLE contracts (id integer PRIMARY KEY, term interval);
                CREATE TABLE selections (id integer PRIMARY KEY);
                INSERT INTO contracts VALUES (1, '1 day'), (2, '178956970 years 7 months 2147483647 days 24 hours'), (3, '2 days');
                INSERT INTO selections VALUES (1), (3)""");
        runScript(session, "CREATE MATERIALIZED VIEW counts AS " + query);

        assertThat(findOutcome(session, query)).isEqualTo(findOutcome(session, "TABLE counts"));
        if (!source.contains("LEFT")) {
            assertThat(runScript(session, query)).containsExactly("1");
        }
        runScript(session, "INSERT INTO selections VALUES (2)");
        assertThat(findOutcome(session, query)).isEqualTo("22008");
    }

    @Test
    @KnownBug(id = "H43", failure = "out of range|out_of_range")
    void reportsNoExtremeIntervalOfAUnionsRowThatAJoinDrops() {
        SqlSession session = backend.openSession();
        runScript(session, """
                CREATE TABLE contracts (id integer PRIMARY KEY, term interval);
                CREATE TABLE offers (id integer PRIMARY KEY, term interval);
                CREATE TABLE selections (id integer PRIMARY KEY);
                INSERT INTO contracts VALUES (1, '1 day'), (2, '178956970 years 7 months 2147483647 days 24 hours');
                INSERT INTO selections VALUES (1)""");

        assertThat(runScript(session, """
                        SELECT terms.id FROM selections JOIN (TABLE contracts UNION ALL TABLE offers) terms
                        ON selections.id = terms.id % 10 WHERE term = '1 day'""")).containsExactly("1");
    }

    private void assertJoinHidesErrors(String condition) {
        SqlSession session = backend.openSession();
        runScript(session, """
                CREATE TABLE notes (id integer PRIMARY KEY, body text);
                CREATE TABLE selections (id integer PRIMARY KEY);
                INSERT INTO notes VALUES (1, 'a'), (2, repeat('a', 100000));
                INSERT INTO selections VALUES (1)""");
        String query = "SELECT notes.id FROM selections JOIN notes ON " + condition + " WHERE ";
        assertThat(runScript(session, query + "1 / (100000 - length(body)) = 0"))
                .containsExactly("1");

        assertThat(runScript(session, query + "body NOT LIKE '%" + "a_".repeat(5000) + "b%'"))
                .containsExactly("1");
    }
}
