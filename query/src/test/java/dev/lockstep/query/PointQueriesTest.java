package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.query.read.PointQueries;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointQueriesTest {
    private static final ReadOptions STRICT = new ReadOptions(null, null, 0);

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(new LocalEngine(3, false), 1_000_000);

    private final SqlSession session = backend.openSession();
    private final PointQueries queries = new PointQueries(backend);

    @BeforeEach
    void createTable() {
        Scripts.runScript(session, """
                CREATE TABLE t (id bigint PRIMARY KEY, small integer, name text);
                CREATE MATERIALIZED VIEW names AS SELECT name FROM t;
                INSERT INTO t VALUES (1, 10, 'a name that is not inline'), (2, 20, 'b'), (3, 30, 'b'), (12345678901, 40, '');
                CREATE USER reader PASSWORD 'a password';
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM t WHERE id = %s", "select name, id, name from t where small=%s;"})
    void answersEachConstantAsASessionDoes(String format) {
        for (int constant : List.of(1, 2, 20, 7, 0)) {
            String query = format.formatted(constant);
            assertThat(runQuery(session.getUserName(), query)).contains(Scripts.runScript(session, query));
        }
    }

    @Test
    void answersTextAndLongConstants() {
        assertThat(runQuery(session.getUserName(), "SELECT id FROM t WHERE name = ''"))
                .contains(List.of("12345678901"));
        assertThat(runQuery(session.getUserName(), "SELECT id FROM t WHERE name = 'a name that is not inline'"))
                .contains(List.of("1"));
        assertThat(runQuery(session.getUserName(), "SELECT small FROM t WHERE id = 12345678901"))
                .contains(List.of("40"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM t WHERE id >= 2",
                "SELECT * FROM t WHERE id = '2'",
                "SELECT * FROM t WHERE small = 12345678901",
                "SELECT * FROM t -- WHERE id = 2",
                "SELECT id * id FROM t WHERE id = 2",
                "SELECT DISTINCT name FROM t WHERE id = 2",
                "SELECT * FROM names WHERE name = 'b'",
                "SELECT * FROM missing WHERE id = 2"
            })
    void leavesOtherQueriesToASession(String query) {
        assertThat(runQuery(session.getUserName(), query)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT name FROM second_row WHERE id = %d",
                "SELECT name FROM second_row WHERE 2 = %d",
                "SELECT id FROM named_row WHERE name = '%d'"
            })
    void keepsTheFilterOfAViewThatHasTheFirstConstant(String format) {
        Scripts.runScript(session, """
                INSERT INTO t VALUES (4, 50, '2'), (5, 60, '1');
                CREATE VIEW second_row AS SELECT * FROM t WHERE id = 2;
                CREATE VIEW named_row AS SELECT * FROM t WHERE name = '2';
                """);
        for (int constant : List.of(2, 1)) {
            String query = format.formatted(constant);
            List<String> expected = Scripts.runScript(session, query);
            assertThat(runQuery(session.getUserName(), query)).isIn(Optional.empty(), Optional.of(expected));
        }
    }

    @Test
    void answersThroughAViewWithoutAFilter() {
        Scripts.runScript(session, "CREATE VIEW renamed AS SELECT small AS amount, id AS code FROM t");
        assertThat(runQuery(session.getUserName(), "SELECT amount FROM renamed WHERE code = 2"))
                .contains(List.of("20"));
    }

    @Test
    void leavesAnOrderedViewToASession() {
        Scripts.runScript(session, "CREATE MATERIALIZED VIEW largest AS SELECT * FROM t ORDER BY small DESC LIMIT 3");
        assertThat(runQuery(session.getUserName(), "SELECT * FROM largest WHERE name = 'b'"))
                .isEmpty();
    }

    @Test
    void leavesABackfillingViewToASession() {
        Backend backfilling = Reflection.newProxy(
                Backend.class,
                (_, method, arguments) -> method.getName().equals("areViewsActive")
                        ? CompletableFuture.completedFuture(false)
                        : method.invoke(backend, arguments));
        String query = "SELECT * FROM names WHERE name = ''";
        assertThat(runQuery(session.getUserName(), query)).isPresent();
        assertThat(new PointQueries(backfilling)
                        .runQuery(session.getUserName(), query, STRICT)
                        .join())
                .isEmpty();
    }

    @Test
    void followsTheGrantsOfEachUser() {
        String query = "SELECT small FROM t WHERE id = 1";
        assertThat(runQuery(session.getUserName(), query)).isPresent();
        assertThat(runQuery("reader", query)).isEmpty();
        Scripts.runScript(session, "GRANT SELECT ON t TO reader");
        assertThat(runQuery("reader", query)).contains(List.of("10"));
        Scripts.runScript(session, "REVOKE SELECT ON t FROM reader");
        assertThat(runQuery("reader", query)).isEmpty();
    }

    private Optional<List<String>> runQuery(String userName, String query) {
        return queries.runQuery(userName, query, STRICT)
                .join()
                .map(result -> Scripts.formatBatch(result.rows(), result.columns(), result.pool()));
    }
}
