package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An INSERT that proposes one key twice. */
final class RepeatedConflictKeyTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @ParameterizedTest
    @CsvSource({"NOTHING, ok", "UPDATE SET id = excluded.id WHERE false, 21000"})
    void failsUnlessTheActionIsDoNothing(String action, String expectedOutcome) {
        SqlSession session = backend.openSession();
        runScript(session, "CREATE TABLE items (id integer PRIMARY KEY)");

        assertThat(findOutcome(session, "INSERT INTO items VALUES (7), (7) ON CONFLICT (id) DO " + action))
                .isEqualTo(expectedOutcome);
    }
}
