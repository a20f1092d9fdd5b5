package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that sharing never changes a result. Many overlapping views of one snowflake schema are maintained together and
 * compared with their queries, which are planned alone and evaluated from scratch.
 */
final class SharedPlanTest {
    private final EmbeddedBackend backend =
            new EmbeddedBackend(new LocalEngine(ShardConfiguration.of(0, 3).withBackfillRowsPerStep(2), false), 1);
    private final SqlSession session = ChangeStreamSessions.openSession(backend);
    private final List<String> queries = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lockstep.sharedPlanSeeds", 8));
    }

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sharedViewsEqualTheirQueries(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        run(SnowflakeWorkload.SCHEMA);
        for (int round = 0; round < 6; round++) {
            if (round % 3 == 0) {
                createViews(IntStream.range(0, 8)
                        .mapToObj(_ -> SnowflakeWorkload.generateFamily(random))
                        .flatMap(List::stream)
                        .toList());
            }
            for (int commit = 0; commit < 3; commit++) {
                run(IntStream.range(0, 20)
                        .mapToObj(_ -> SnowflakeWorkload.generateChange(random))
                        .collect(Collectors.joining(";")));
            }
            for (int index = 0; index < queries.size(); index++) {
                assertThat(run("SELECT * FROM v" + index))
                        .as("seed=%d round=%d: %s", seed, round, queries.get(index))
                        .containsExactlyInAnyOrderElementsOf(run(queries.get(index)));
            }
        }
    }

    @Test
    void joinsAnotherViewsGroupsOnlyForSums() {
        run(SnowflakeWorkload.SCHEMA + "CREATE TABLE fees (region_id integer NOT NULL, amount integer NOT NULL);");
        String from = " FROM fees JOIN regions USING (region_id) GROUP BY zone";
        run(
                "INSERT INTO regions VALUES (1, 'a', 0), (2, 'a', 0); INSERT INTO fees VALUES (1, 5), (1, 5), (1, 7), (2, 1)");
        createViews(List.of("SELECT region_id, sum(amount) FROM fees GROUP BY 1"));
        for (String aggregate : List.of("sum(amount)", "sum(region_id)", "count(*)")) {
            createViews(List.of("SELECT zone, " + aggregate + from));
            String viewName = "v" + (queries.size() - 1);
            run("UPDATE regions SET zone = zone || 'x' WHERE region_id = 1; INSERT INTO fees VALUES (1, 2)");

            assertThat(run("SELECT * FROM " + viewName))
                    .as(aggregate)
                    .containsExactlyInAnyOrderElementsOf(run(queries.getLast()));
            run("DROP MATERIALIZED VIEW " + viewName);
        }
    }

    private void createViews(List<String> newQueries) {
        run(Scripts.formatViews(queries.size(), newQueries));
        queries.addAll(newQueries);
    }

    private List<String> run(String script) {
        return Scripts.runScript(session, script);
    }
}
