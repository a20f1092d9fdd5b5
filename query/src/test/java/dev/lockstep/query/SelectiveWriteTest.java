package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SelectiveWriteTest {
    /** A table without a key scans in another way. The deletions leave gaps between the keyed table's row ids. */
    @Test
    void changesTheSameRowsWithAndWithoutAPrimaryKey() {
        try (EmbeddedBackend backend = new EmbeddedBackend(2)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE keyed (branch int, note text, id int PRIMARY KEY, balance int);
                    CREATE TABLE keyless (branch int, note text, id int, balance int)""");
            for (String script : List.of(
                    "INSERT INTO @ SELECT nullif(g % 97, 5), 'a long note ' || g, g, g FROM generate_series(1, 20000) g",
                    "DELETE FROM @ WHERE branch = 7 OR id BETWEEN 3000 AND 6000",
                    "UPDATE @ SET branch = 7 WHERE branch = 8; UPDATE @ SET balance = 0 WHERE branch = 7",
                    "UPDATE @ SET balance = -balance WHERE note LIKE '%77' OR branch IS NULL",
                    "DELETE FROM @ WHERE 100 / balance = 1",
                    "UPDATE @ SET balance = 1 WHERE balance = 0; DELETE FROM @ WHERE 100 / balance = 1",
                    "INSERT INTO @ VALUES (9, '', 3000, 0); DELETE FROM @ WHERE branch = 9 OR id = 20000")) {
                assertThat(findOutcome(session, script.replace("@", "keyed")))
                        .isEqualTo(findOutcome(session, script.replace("@", "keyless")))
                        .isEqualTo(script.startsWith("DELETE FROM @ WHERE 100") ? "22012" : "ok");
                assertThat(runScript(session, "TABLE keyed ORDER BY id"))
                        .as(script)
                        .isEqualTo(runScript(session, "TABLE keyless ORDER BY id"));
            }
        }
    }
}
