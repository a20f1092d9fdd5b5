package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random queries with PostgreSQL. The full run is {@code -Dlockstep.random.queries=10000}. */
class RandomQueryTest {
    private static final int QUERY_COUNT = Integer.getInteger("lockstep.random.queries", 200);
    private static final long FIRST_SEED = Long.getLong("lockstep.random.seed", 1);

    @ParameterizedTest
    @ValueSource(strings = {"general", "star", "shortcuts", "range", "recursive", "statistics"})
    void agreesWithPostgresAtEveryTimestamp(String workloadName) {
        List<RandomScenario.Outcome> outcomes = LongStream.range(
                        FIRST_SEED, FIRST_SEED + QUERY_COUNT / RandomScenario.QUERY_COUNT)
                .parallel()
                .mapToObj(seed -> new RandomScenario(workloadName, seed).run())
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
                workloadName, QUERY_COUNT, nonemptyCount, backfillTransactionCount, failures.size());

        assertThat(failures).isEmpty();
        assertThat(nonemptyCount).isGreaterThan(QUERY_COUNT / 2);
        assertThat(backfillTransactionCount).isPositive();
    }
}
