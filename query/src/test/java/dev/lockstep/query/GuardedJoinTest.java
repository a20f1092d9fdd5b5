package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without its key, the join would have 2.5 billion rows. */
@Timeout(120)
final class GuardedJoinTest {
    @Test
    void keepsTheJoinKeyOfAGuardedSubquery() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE items (id integer PRIMARY KEY);
                    INSERT INTO items SELECT id FROM generate_series(1, 50000) id""");

            assertThat(runScript(session, """
                    SELECT CASE WHEN id = 1 THEN (SELECT count(*) FROM items a, items b
                        WHERE (a.id = b.id AND a.id * 2 > 100) OR (a.id = b.id AND b.id * 2 <= 100)) END
                    FROM items WHERE id = 1""")).containsExactly("50000");
        }
    }
}
