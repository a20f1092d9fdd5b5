package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Conditions that the planner treats as infallible, although they fail at extreme values. */
final class ExtremeValueErrorTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @Test
    @KnownBug(id = "H43", failure = "the filter fails for a row with error=limit_exceeded")
    void reportsNoStepLimitForARowThatAJoinDrops() {
        assertJoinHidesErrors("selections.id = notes.id % 10");
    }

    @Test
    void reportsNoStepLimitForARowThatJoinKeysExclude() {
        assertJoinHidesErrors("selections.id = notes.id");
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
