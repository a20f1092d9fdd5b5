package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ExceededRecursionTest {
    /** The insert takes seconds. With a scan of the million rows for each of its iterations it takes about 20 minutes. */
    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void addsRowsToEveryIterationOfARecursionAtItsSizeLimit() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE entities (id integer PRIMARY KEY, parent_id integer);
                    CREATE MATERIALIZED VIEW ancestors AS WITH RECURSIVE r AS (
                        SELECT id, parent_id AS ancestor_id, 1 AS depth FROM entities
                        UNION ALL SELECT r.id, e.parent_id, depth + 1 FROM r JOIN entities e ON e.id = r.ancestor_id)
                    SELECT count(ancestor_id) FROM r""");
            runScript(session, "INSERT INTO entities SELECT n, 1 FROM generate_series(1, 13) n");
            assertThatThrownBy(() -> runScript(session, "TABLE ancestors")).hasMessageContaining("max_recursion_size");

            runScript(session, "INSERT INTO entities SELECT n, 1 FROM generate_series(14, 43) n");

            assertThatThrownBy(() -> runScript(session, "TABLE ancestors")).hasMessageContaining("max_recursion_size");
            runScript(session, "UPDATE entities SET parent_id = NULL WHERE id = 1");
            assertThat(runScript(session, "TABLE ancestors")).containsExactly("42");
        }
    }
}
