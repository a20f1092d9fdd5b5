package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparisons of a key with a constant expression that fails. */
final class FailingKeyConstantTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM items",
                "SELECT count(*) FROM items",
                "SELECT * FROM totals",
                "SELECT * FROM copies",
                "SELECT * FROM items JOIN totals USING (id)",
                "SELECT * FROM items LEFT JOIN totals USING (id)",
                "UPDATE items SET amount = 0",
                "DELETE FROM items"
            })
    void reportsTheErrorOfTheConstant(String statement) {
        SqlSession session = backend.openSession();
        runScript(session, """
                CREATE TABLE items (id integer PRIMARY KEY, amount integer);
                CREATE MATERIALIZED VIEW totals AS SELECT amount AS id, count(*) FROM items GROUP BY amount;
                CREATE MATERIALIZED VIEW copies AS SELECT * FROM items WHERE amount > 0;
                INSERT INTO items VALUES (1, 1), (2, 2)""");
        String longList = IntStream.range(10, 200).mapToObj(String::valueOf).collect(Collectors.joining(","));

        for (String condition :
                List.of("id = 1 / 0", "id IN (1, 1 / 0)", "id = 1 / 0 AND id = 1", "id IN (1 / 0, " + longList + ")")) {
            assertThat(findOutcome(session, statement + " WHERE " + condition))
                    .as(condition)
                    .isEqualTo("22012");
        }
    }
}
