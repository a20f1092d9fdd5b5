package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random subqueries in group keys and below guards with PostgreSQL. It has the options of {@link RandomQueryTest}. */
class RandomSubqueryTest {
    private static final int QUERY_COUNT_PER_SEED = 50;
    private static final String SCHEMA = """
            CREATE TABLE t (a integer, b integer); CREATE TABLE u (x integer);
            INSERT INTO t VALUES (0, 1), (1, 2), (1, 3), (2, 3), (3, 4), (3, NULL), (3, 1), (NULL, 5);
            INSERT INTO u VALUES (1), (2), (4)""";

    static LongStream listSeeds() {
        return LongStream.iterate(Long.getLong("lockstep.random.seed", 1), seed -> seed + 1)
                .limit(Integer.getInteger("lockstep.random.queries", 150) / QUERY_COUNT_PER_SEED);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsExactlyTheGroupKeysThatAreWritten(long seed) {
        Choices choices = new Choices(seed, seed);
        List<GroupKeyGenerator.QueryPair> queries = Stream.generate(
                        () -> new GroupKeyGenerator(choices).generateQuery())
                .limit(QUERY_COUNT_PER_SEED)
                .toList();
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(SCHEMA);
            comparison.getPostgres().execute("SET jit = off");
            for (GroupKeyGenerator.QueryPair query : queries) {
                comparison.setOracleQuery(query.text(), query.oracleText());
                comparison.createView(query.text());
            }
            compareAfterChanges(
                    comparison, "INSERT INTO t VALUES (2, 2)", "UPDATE u SET x = nullif(x - 1, 1)", "DELETE FROM u");
        }
    }

    /** A divisor in {@code u} is zero only while no row passes the guards. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void hidesTheErrorsOfSubqueriesThatNoRowReaches(long seed) {
        Choices choices = new Choices(seed, seed);
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(SCHEMA);
            comparison.getPostgres().execute("SET jit = off");
            Stream.generate(() -> GuardGenerator.generateQuery(choices))
                    .limit(QUERY_COUNT_PER_SEED)
                    .forEach(comparison::createView);
            compareAfterChanges(
                    comparison,
                    "INSERT INTO u VALUES (0)",
                    "UPDATE u SET x = NULL WHERE x = 0; INSERT INTO t VALUES (4, 1), (5, 2), (6, 4), (7, 9), (8, NULL)",
                    "DELETE FROM u WHERE x IS NULL",
                    "DELETE FROM t WHERE a > 3; INSERT INTO u VALUES (0)");
        }
    }

    private static void compareAfterChanges(ViewComparison comparison, String... changes) {
        for (String change : changes) {
            comparison.execute(change);
            comparison.compareViews("after " + change);
            comparison.compareAdHocQueries();
        }
        assertThat(comparison.getMismatches()).isEmpty();
        assertThat(comparison.getNonemptyQueryCount()).isGreaterThan(QUERY_COUNT_PER_SEED / 2);
    }
}
