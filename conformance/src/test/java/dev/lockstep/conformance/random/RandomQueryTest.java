package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares random queries with PostgreSQL. The full run is {@code -Dlockstep.random.queries=10000}. */
class RandomQueryTest {
    private static final int QUERY_COUNT = Integer.getInteger("lockstep.random.queries", 300);
    private static final long FIRST_SEED = Long.getLong("lockstep.random.seed", 1);

    @Test
    void agreesWithPostgresAtEveryTimestamp() {
        List<RandomScenario.Outcome> outcomes = LongStream.range(
                        FIRST_SEED, FIRST_SEED + QUERY_COUNT / RandomScenario.QUERY_COUNT)
                .parallel()
                .mapToObj(seed -> new RandomScenario(seed).run())
                .toList();
        List<String> failures = outcomes.stream()
                .flatMap(outcome -> outcome.failures().stream())
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        int nonemptyCount = outcomes.stream()
                .mapToInt(RandomScenario.Outcome::nonemptyQueryCount)
                .sum();
        System.out.printf(
                "queries=%d, distinct queries with rows=%d, failures=%d%n",
                QUERY_COUNT, nonemptyCount, failures.size());

        assertThat(failures).isEmpty();
        assertThat(nonemptyCount).isGreaterThan(QUERY_COUNT / 2);
    }
}
