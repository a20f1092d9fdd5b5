package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
    @KnownBug(id = "H43", failure = "out of range|out_of_range")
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
