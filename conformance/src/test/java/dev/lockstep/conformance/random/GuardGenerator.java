package dev.lockstep.conformance.random;

import java.util.List;

/** Generates queries whose subqueries divide by {@code u.x} or {@code t.a}, below guards that only the rows with {@code a > 3} pass. */
final class GuardGenerator {
    private static final List<String> FAILING_RELATIONS = List.of(
            "SELECT x FROM u WHERE 6 / x > 1",
            "SELECT x FROM u WHERE x > 6 / a",
            "SELECT v.x FROM u JOIN u v ON v.x = 4 / u.x",
            "SELECT v.x FROM u, u v WHERE 2 / v.x = 4 / u.x",
            "SELECT v.x FROM u LEFT JOIN u v ON u.x = 4 / v.x",
            "SELECT v.x FROM u FULL JOIN u v ON v.x = 4 / u.x",
            "SELECT x FROM u WHERE x IN (SELECT 4 / x FROM u)",
            "SELECT x FROM (SELECT x FROM u WHERE 6 / x > 1) s JOIN u USING (x)",
            "SELECT x FROM (SELECT 4 / x AS x FROM u) s JOIN u USING (x)",
            "SELECT max(x) AS x FROM u GROUP BY 2 / x",
            "SELECT rank() OVER (PARTITION BY 2 / x ORDER BY x) AS x FROM u",
            "SELECT x FROM u WHERE to_timestamp(6 / x) < now()",
            "SELECT x FROM u WHERE 6 / x > 2 UNION ALL SELECT x FROM u WHERE 4 / x = 1",
            "WITH w AS (SELECT x FROM u WHERE 6 / x > 1 ORDER BY x LIMIT 2) TABLE w");

    private GuardGenerator() {}

    static String generateQuery(Choices choices) {
        String condition = choices.pickText(
                        "(SELECT sum(x) FROM (%s) r) > b",
                        "(SELECT count(*) FROM (%s) r WHERE x = b) > 0",
                        "b IN (%s)",
                        "b NOT IN (%s)",
                        "b > ALL (%s)",
                        "EXISTS (SELECT FROM (%s) r WHERE x > 1)",
                        "EXISTS (SELECT FROM (%s) r WHERE x < b)")
                .formatted(choices.pickElement(FAILING_RELATIONS));
        String inner = choices.pickText(
                        "%s", "NOT (%s)", "b = 1 OR %s", "CASE WHEN b <> 2 THEN %s END", "nullif(%s, false)")
                .formatted(condition);
        String guarded = choices.pickText(
                        "CASE WHEN a > 3 THEN %s ELSE true END",
                        "CASE WHEN a <= 3 OR a IS NULL THEN true ELSE %s END",
                        "(a > 3) IS NOT TRUE OR (%s)",
                        "coalesce(nullif((a > 3) IS NOT TRUE, false), %s)")
                .formatted(inner);
        return choices.pickText(
                        "SELECT a, %s AS result FROM t",
                        "SELECT a, b FROM t WHERE %s",
                        "SELECT a, b FROM t GROUP BY a, b HAVING %s",
                        "SELECT avg(b) FILTER (WHERE %s) FROM t")
                .formatted(guarded);
    }
}
