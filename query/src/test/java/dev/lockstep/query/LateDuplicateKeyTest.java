package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A transaction whose changes exceed 1/32 of the heap. */
final class LateDuplicateKeyTest {
    private static final int BODY_BYTES = 1 << 20;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @Test
    @KnownBug(id = "R721", failure = "the outcomes of the INSERT and the COMMIT.*but was: \"ok, 23505\"")
    void reportsADuplicateKeyAtItsStatement() {
        SqlSession session = backend.openSession();
        runScript(session, "CREATE TABLE notes (id integer PRIMARY KEY, body text)");
        runScript(session, "BEGIN");
        long rowCount = Runtime.getRuntime().maxMemory() / 30 / BODY_BYTES;
        for (int id = 1; id <= rowCount; id++) {
            runScript(
                    session, "INSERT INTO notes VALUES (%1$d, '%1$d' || repeat('x', %2$d))".formatted(id, BODY_BYTES));
        }

        String outcomes =
                findOutcome(session, "INSERT INTO notes VALUES (1, '')") + ", " + findOutcome(session, "COMMIT");

        assertThat(runScript(session, "SELECT count(*) FROM notes")).containsExactly("0");
        assertThat(outcomes).as("the outcomes of the INSERT and the COMMIT").isEqualTo("23505, ok");
    }
}
