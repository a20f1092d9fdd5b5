package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DroppedColumnRewriteTest {
    @Test
    void ignoresAnErrorInADroppedColumn() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(
                    session,
                    "CREATE TABLE t (id integer PRIMARY KEY, credit numeric(2) NOT NULL, code integer); INSERT INTO t VALUES (1, 99, 7)");
            runScript(ChangeStreamSessions.openSession(backend), "UPDATE t SET credit = credit + 99 WHERE id = 1");
            runScript(session, "ALTER TABLE t DROP credit");

            runScript(session, "ALTER TABLE t ALTER code TYPE text");

            assertThat(runScript(session, "SELECT code FROM t")).containsExactly("7");
        }
    }
}
