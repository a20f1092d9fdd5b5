package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk of 200 columns takes 1.6 MB. Nothing counts one that an operator keeps between timestamps. */
final class WideViewHeapTest {
    private static final int VIEW_COUNT = 12;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    private final SqlSession session = backend.openSession();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH RECURSIVE r AS (SELECT * FROM @ e WHERE parent_id < 1 UNION ALL SELECT c.* FROM r JOIN @ c ON c.parent_id = r.id) SELECT * FROM r",
                "WITH RECURSIVE r AS (SELECT * FROM @ e WHERE parent_id < 1 UNION SELECT c.* FROM r JOIN @ c ON c.parent_id = r.id) SELECT * FROM r",
                "SELECT e.id AS outer_id, p.* FROM @ e LEFT JOIN LATERAL (SELECT * FROM @ x WHERE x.c0 = e.c0 AND x.id <= e.id ORDER BY x.id DESC LIMIT 1) p ON true",
                "SELECT e.* FROM @ e JOIN @ x ON x.c0 = e.c1 AND x.id >= e.id",
                "SELECT *, lag(c1) OVER (PARTITION BY c0 ORDER BY id) FROM @ e",
                "SELECT DISTINCT ON (c0) * FROM @ e ORDER BY c0, c1",
                "SELECT * FROM @ e EXCEPT SELECT * FROM @ x WHERE id < 0"
            })
    void keepsNoChunkBetweenTimestamps(String query) {
        createViews("entities", query);
        createViews("others", query);
        // This fills the arrays that all operators of the shard share.
        writeRows("others");
        long liveBytes = measureLiveBytes();

        writeRows("entities");

        assertThat(measureLiveBytes() - liveBytes).isLessThan(VIEW_COUNT << 20);
    }

    private void createViews(String table, String query) {
        runScript(
                session,
                "CREATE TABLE %s (id bigint PRIMARY KEY, parent_id bigint, %s)"
                        .formatted(
                                table,
                                IntStream.range(0, 200)
                                        .mapToObj("c%d bigint"::formatted)
                                        .collect(Collectors.joining(", "))));
        for (int index = 0; index < VIEW_COUNT; index++) {
            String input = "(SELECT * FROM %s WHERE c2 <> %d)".formatted(table, index);
            runScript(
                    session, "CREATE MATERIALIZED VIEW %s_%d AS %s".formatted(table, index, query.replace("@", input)));
        }
    }

    private void writeRows(String table) {
        runScript(
                session,
                "INSERT INTO %s (id, parent_id, c0, c1, c2) SELECT n, 0, n, n, -1 FROM generate_series(1, 600) n"
                        .formatted(table));
        runScript(session, "UPDATE %s SET c3 = 1".formatted(table));
        runScript(session, "DELETE FROM " + table);
        backend.advanceTime(1);
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
