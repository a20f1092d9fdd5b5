package dev.lockstep.conformance.random;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries whose outputs and HAVING repeat computed keys of grouping sets, next to subqueries and below negations and guards.
 * PostgreSQL has bugs of its own there, so it gets an oracle query that computes the keys before the aggregation and all else after it.
 */
final class GroupKeyGenerator {
    /** A query or expression, and its equivalent in the oracle query. */
    record QueryPair(String text, String oracleText) {}

    /** PostgreSQL and Lockstep find no key within another one, nor in {@link #OTHER_CONDITIONS}. */
    private static final List<String> KEYS = List.of(
            "a IS NOT NULL",
            "NOT (a IN (0, 2))",
            "a NOT BETWEEN 1 AND 2",
            "a IN (SELECT x FROM u WHERE x * 2 > 0)",
            "a + 1 NOT IN (SELECT x FROM u WHERE x > 1)",
            "a > ALL (SELECT x FROM u WHERE x < 2)",
            "a > (SELECT min(x) FROM u WHERE x * 3 > a)",
            "EXISTS (SELECT FROM u WHERE x * 2 = a)",
            "a = 0 OR EXISTS (SELECT FROM u WHERE x = a)",
            "a > 0 AND EXISTS (SELECT FROM u WHERE x = a)");

    private static final List<String> OTHER_CONDITIONS = List.of(
            "a IS NULL",
            "a IN (0, 2)",
            "a = 1",
            "count(*) > 2",
            "count(*) > (SELECT min(x) FROM u)",
            "count(*) NOT IN (SELECT x FROM u WHERE x * 2 > a)",
            "a + 1 IN (SELECT x FROM u WHERE x > 1) IS TRUE",
            "EXISTS (SELECT FROM u WHERE x = a)");

    private final Choices choices;
    private final List<String> keys;

    GroupKeyGenerator(Choices choices) {
        this.choices = choices;
        this.keys = choices.generateList(1, 3, () -> choices.pickElement(KEYS)).stream()
                .distinct()
                .toList();
    }

    QueryPair generateQuery() {
        String grouping = choices.pickText(
                "a, %s", "a, ROLLUP (%s)", "ROLLUP (a, %s)", "ROLLUP (%s, a)", "CUBE (a, %s)", "GROUPING SETS (a, %s)");
        QueryPair output = generateCondition(2);
        QueryPair having = generateCondition(3);
        return new QueryPair(
                "SELECT a, count(*), %s AS result FROM t GROUP BY %s HAVING %s"
                        .formatted(output.text(), grouping.formatted(formatKeys("(%s)")), having.text()),
                "SELECT a, row_count AS count, %s AS result FROM (SELECT a, %s, count(*) AS row_count FROM (SELECT a, %s FROM t OFFSET 0) t GROUP BY %s OFFSET 0) g WHERE %s"
                        .formatted(
                                output.oracleText(),
                                formatKeys("k%2$d"),
                                formatKeys("(%s) AS k%d"),
                                grouping.formatted(formatKeys("k%2$d")),
                                having.oracleText()));
    }

    /** {@code template} gets each key's text and index. */
    private String formatKeys(String template) {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> template.formatted(keys.get(index), index))
                .collect(Collectors.joining(", "));
    }

    private QueryPair generateCondition(int depth) {
        if (depth == 0 || choices.isChosen(25)) {
            int index = choices.pickNumber(0, keys.size() - 1);
            String other = choices.pickElement(OTHER_CONDITIONS);
            return choices.isChosen(45)
                    ? new QueryPair(keys.get(index), "k" + index)
                    : new QueryPair(other, other.replace("count(*)", "row_count"));
        }
        QueryPair left = generateCondition(depth - 1);
        QueryPair right = generateCondition(depth - 1);
        String connective = choices.pickText(" OR ", " AND ");
        String template = choices.pickText(
                "(%s)" + connective + "(%s)",
                "NOT ((%s)" + connective + "(%s))",
                "CASE WHEN %s THEN %s ELSE true END",
                "coalesce(%s, %s)");
        // The parser of PostgreSQL merges a left operand with the same connective, which is then no key.
        boolean isMerged = template.contains(connective)
                && keys.contains(left.text())
                && left.text().contains(connective + "EXISTS");
        return new QueryPair(
                template.formatted(left.text(), right.text()),
                template.formatted(isMerged ? left.text() : left.oracleText(), right.oracleText()));
    }
}
