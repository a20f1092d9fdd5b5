package dev.lockstep.conformance.random;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates a view over {@link ShortcutWorkload}'s table at the edge of what a shortcut of the planner or of an operator allows. Its
 * result and its errors depend neither on a choice among ties nor on an order of evaluation that SQL leaves open.
 */
final class ShortcutViewGenerator {
    private static final List<String> KEYS = List.of("a", "b", "c");
    private static final List<String> CONSTANTS =
            List.of("1", "2", "3", "1::numeric", "2::bigint", "2.0", "18446744073709551618");

    private final Choices choices;

    ShortcutViewGenerator(Choices choices) {
        this.choices = choices;
    }

    String generateQuery() {
        return switch (choices.pickNumber(0, 7)) {
            case 0, 1 -> generateSimilarSelection();
            case 2 -> generateFailingTopK();
            case 3 -> generateFailingKey();
            case 4 -> generateRankOverTies();
            case 5 -> generateCalendarFrame();
            case 6 -> generateMixedScaleSum();
            default -> "SELECT a, sum(amount) FROM t WHERE %s GROUP BY 1".formatted(generateEquality("b"));
        };
    }

    /** The first keys are outputs and the others are fixed, so that views with different equalities use the same columns. */
    private String generateSimilarSelection() {
        int outputCount = Integer.parseInt(choices.pickConstant(List.of("0", "1", "2")));
        return "SELECT id%s FROM t WHERE %s"
                .formatted(
                        KEYS.stream().limit(outputCount).map(key -> ", " + key).collect(Collectors.joining()),
                        IntStream.range(outputCount, KEYS.size())
                                .mapToObj(index -> generateEquality(KEYS.get(index)))
                                .collect(Collectors.joining(" AND ")));
    }

    private String generateFailingTopK() {
        String input = choices.pickText(
                "SELECT id, a, amount FROM t WHERE %s AND amount / divisor > 1",
                "SELECT id, a, amount / divisor AS amount FROM t WHERE %s",
                "SELECT a AS id, a, sum(amount / divisor) AS amount FROM t WHERE %s GROUP BY a");
        return "SELECT id FROM (%s ORDER BY 3 DESC, 1 LIMIT 2 OFFSET %s) s%s"
                .formatted(
                        input.formatted("c = " + choices.pickConstant(List.of("1", "2", "3"))),
                        choices.pickText("0", "0", "1"),
                        choices.pickText("", " WHERE a > 1", " WHERE a = 2"));
    }

    private String generateFailingKey() {
        return choices.pickText(
                        "SELECT 6 / divisor, max(amount) FROM t WHERE %s GROUP BY 1 HAVING min(amount) < 200",
                        "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY 6 / divisor ORDER BY id) AS n FROM t WHERE %s) s WHERE n > 1",
                        "SELECT id FROM (SELECT DISTINCT ON (6 / divisor) id, a FROM t WHERE %s ORDER BY 6 / divisor, id) s WHERE a > 1",
                        "SELECT count(DISTINCT 6 / divisor) FROM t WHERE %s",
                        "SELECT count(q) FROM (SELECT 6 / divisor AS q FROM t WHERE %s UNION ALL SELECT id FROM t) s")
                .formatted("c = " + choices.pickConstant(List.of("1", "2", "3")));
    }

    /** Counts the leading ranks of a unique value, which any choice among the input's ties leaves alike. */
    private String generateRankOverTies() {
        String input = choices.pickText(
                "SELECT DISTINCT ON (a) amount, id AS value FROM t ORDER BY a, b",
                "SELECT amount, id AS value FROM t ORDER BY b LIMIT 4",
                "SELECT amount, sum(amount) OVER (ORDER BY b ROWS UNBOUNDED PRECEDING) AS value FROM t");
        return "SELECT count(amount + 1) FROM (SELECT amount, %s() OVER (ORDER BY value DESC) AS n FROM (%s) q) s WHERE n <= %s"
                .formatted(choices.pickText("rank", "dense_rank"), input, choices.pickConstant(List.of("1", "2", "3")));
    }

    private String generateCalendarFrame() {
        String frame = choices.pickText(
                "%s PRECEDING AND CURRENT ROW", "CURRENT ROW AND %s FOLLOWING", "UNBOUNDED PRECEDING AND %s PRECEDING");
        return "SELECT id, %s(amount) OVER (ORDER BY at %s RANGE BETWEEN %s) FROM t"
                .formatted(
                        choices.pickText("sum", "count", "max"),
                        choices.pickText("ASC", "DESC"),
                        frame.formatted(choices.pickConstant(List.of("'1 month'", "'2 months'", "'1 month 1 day'"))));
    }

    /** The operands have different scales, are NULL in some rows, and are never equal. */
    private String generateMixedScaleSum() {
        List<String> operands = List.of("nullif(a, 1) * 10 + 0.25", "nullif(b, 2) * 10", "nullif(c, 3) * 10 + 0.5");
        int index = choices.pickNumber(0, 2);
        return "SELECT c, %s(%s(%s, %s)) FROM t GROUP BY 1"
                .formatted(
                        choices.pickText("sum", "avg"),
                        choices.pickText("least", "greatest", "coalesce"),
                        operands.get(index),
                        operands.get((index + choices.pickNumber(1, 2)) % operands.size()));
    }

    private String generateEquality(String column) {
        return column + " = " + choices.pickConstant(CONSTANTS);
    }
}
