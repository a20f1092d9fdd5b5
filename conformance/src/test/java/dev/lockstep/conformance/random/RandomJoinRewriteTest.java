package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.LockstepDatabase;
import dev.lockstep.conformance.database.QueryResult;
import dev.lockstep.conformance.database.ResultComparator;
import dev.lockstep.dataflow.ShardConfiguration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The rewrites of joins keep a query's rows and its choices among ties, and add no error. They may avoid one, since they evaluate fewer
 * pairs. It has the options of {@link RandomQueryTest}.
 */
class RandomJoinRewriteTest {
    private static final int QUERY_COUNT_PER_SEED = 50;
    private static final List<String> TABLES = List.of("x", "y", "z");

    static LongStream listSeeds() {
        return LongStream.iterate(Long.getLong("lockstep.random.seed", 1), seed -> seed + 1)
                .limit(Integer.getInteger("lockstep.random.queries", 150) / QUERY_COUNT_PER_SEED);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithThePlanWithoutRewrites(long seed) {
        Choices choices = new Choices(seed, seed);
        List<String> templates = Stream.generate(new RewrittenJoinGenerator(choices)::generateTemplate)
                .limit(QUERY_COUNT_PER_SEED)
                .toList();
        Map<String, String> mismatches = new LinkedHashMap<>();
        int nonemptyCount = 0;
        try (LockstepDatabase database = new LockstepDatabase(ShardConfiguration.of(0, 2))) {
            TABLES.forEach(table -> database.execute(
                    "CREATE TABLE %s (id integer PRIMARY KEY, a integer, b integer, t integer, g integer, d integer)"
                            .formatted(table)));
            database.execute(IntStream.range(0, templates.size())
                    .mapToObj(index -> "CREATE MATERIALIZED VIEW v%d (c) AS %s;"
                            .formatted(index, RewrittenJoinGenerator.enableRewrites(templates.get(index))))
                    .collect(Collectors.joining()));
            for (int round = 0; round < 4; round++) {
                TABLES.forEach(table -> replaceRows(database, table, choices));
                for (int index = 0; index < templates.size(); index++) {
                    String query = RewrittenJoinGenerator.enableRewrites(templates.get(index));
                    QueryResult expected = database.query(RewrittenJoinGenerator.disableRewrites(templates.get(index)));
                    if (expected instanceof QueryResult.Failed failure) {
                        assertThat(failure.sqlState()).as(query).isEqualTo("22012");
                        continue;
                    }
                    nonemptyCount += ((QueryResult.Succeeded) expected).rows().isEmpty() ? 0 : 1;
                    for (QueryResult actual : List.of(database.query(query), database.readView("v" + index))) {
                        ResultComparator.findDifference(expected, actual, true)
                                .ifPresent(difference -> mismatches.putIfAbsent(query, difference + "\n"));
                    }
                }
            }
        }
        assertThat(mismatches).isEmpty();
        assertThat(nonemptyCount).isGreaterThan(QUERY_COUNT_PER_SEED);
    }

    private static void replaceRows(LockstepDatabase database, String table, Choices choices) {
        String rows = IntStream.rangeClosed(1, 6)
                .mapToObj(id -> Stream.generate(() -> choices.pickText("1", "2", "3", "4", "NULL"))
                        .limit(3)
                        .collect(Collectors.joining(
                                ", ",
                                "(" + id + ", ",
                                ", %d, %d)".formatted(choices.pickNumber(1, 3), choices.isChosen(12) ? 0 : 1))))
                .collect(Collectors.joining(", "));
        database.execute("DELETE FROM %1$s; INSERT INTO %1$s VALUES %2$s".formatted(table, rows));
    }
}
