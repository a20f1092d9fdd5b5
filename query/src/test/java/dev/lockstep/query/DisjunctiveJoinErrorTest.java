package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join on an OR fails only by an alternative whose keys match. */
final class DisjunctiveJoinErrorTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @ParameterizedTest
    @CsvSource({"JOIN, 0", "LEFT JOIN, 1"})
    void hidesTheErrorOfAnAlternativeWhoseKeyIsNull(String join, String expectedCount) {
        String query = "SELECT count(*) FROM x %s y ON (y.a = x.a AND 10 / y.d > 10) OR (y.b = x.b AND y.d / x.d > 0)"
                .formatted(join);
        runScript(session, """
                CREATE TABLE x (a integer, b integer, d integer);
                CREATE TABLE y (a integer, b integer, d integer);
                INSERT INTO x VALUES (1, NULL, 0);
                INSERT INTO y VALUES (1, 2, 5);
                CREATE MATERIALIZED VIEW v AS\s""" + query);

        assertThat(runScript(session, "TABLE v; " + query)).containsExactly(expectedCount, expectedCount);

        runScript(session, "UPDATE x SET b = 2");
        assertThat(findOutcome(session, "TABLE v")).isEqualTo("22012");
    }
}
