package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random queries with PostgreSQL. The full run is {@code -Dlockstep.random.queries=10000}. */
class RandomQueryTest {
    private static final int QUERY_COUNT = Integer.getInteger("lockstep.random.queries", 200);
    private static final long FIRST_SEED = Long.getLong("lockstep.random.seed", 1);

    @ParameterizedTest
    @ValueSource(strings = {"general", "star", "range"})
    void agreesWithPostgresAtEveryTimestamp(String workloadName) {
        runScenarios(workloadName, QUERY_COUNT, RandomScenario::run);
    }

    @ParameterizedTest
    @ValueSource(strings = {"general", "star"})
    void agreesWithPostgresThroughSchemaChanges(String workloadName) {
        runScenarios(workloadName, QUERY_COUNT * 3 / 10, RandomScenario::runWithSchemaChanges);
    }

    private static void runScenarios(
            String workloadName, int queryCount, Function<RandomScenario, RandomScenario.Outcome> runner) {
        List<RandomScenario.Outcome> outcomes = LongStream.range(
                        FIRST_SEED, FIRST_SEED + queryCount / RandomScenario.QUERY_COUNT)
                .parallel()
                .mapToObj(seed -> runner.apply(new RandomScenario(workloadName, seed)))
                .toList();
        List<String> failures = outcomes.stream()
                .flatMap(outcome -> outcome.failures().stream())
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        int backfillTransactionCount = outcomes.stream()
                .mapToInt(RandomScenario.Outcome::backfillTransactionCount)
                .sum();
        int nonemptyCount = outcomes.stream()
                .mapToInt(RandomScenario.Outcome::nonemptyQueryCount)
                .sum();
        System.out.printf(
                "workload=%s, queries=%d, with rows=%d, transactions during backfills=%d, failures=%d%n",
                workloadName, queryCount, nonemptyCount, backfillTransactionCount, failures.size());

        assertThat(failures).isEmpty();
        assertThat(nonemptyCount).isGreaterThan(queryCount / 2);
        assertThat(backfillTransactionCount).isPositive();
    }
}
