package dev.lockstep.conformance.random;

import java.util.List;

/** Generates the queries of {@link RangeWorkload}: ranges, thresholds, as-of joins, joins with OR, converted sums and frames. */
final class RangeViewGenerator {
    private final Choices choices;

    RangeViewGenerator(Choices choices) {
        this.choices = choices;
    }

    String generateQuery() {
        return switch (choices.pickNumber(0, 10)) {
            case 0, 1 -> generateJoin(generateRange());
            case 2 -> generateJoin(generateDisjunction());
            case 3, 4 -> generateAsOfJoin();
            case 5 -> generateBuckets();
            case 6, 7 -> generateThreshold();
            case 8 -> generateConvertedSum();
            case 9 -> generateRangeExistence();
            default -> generateWindow();
        };
    }

    private String generateJoin(String predicate) {
        String table = choices.pickText("quotes", "quotes", "limits", "clock");
        String condition = choices.isChosen(50)
                ? predicate
                : "u.%s = t.k AND (%s)".formatted(table.equals("quotes") ? "k" : "id", predicate);
        String outputs = choices.pickText("t.id", "t.id, u.n", "u.id, t.label", "count(*), sum(t.amount)");
        return choices.pickText(
                "SELECT %s FROM trades t %s JOIN %s u ON %s"
                        .formatted(outputs, choices.pickText("", "LEFT"), table, condition),
                "SELECT %s FROM %s u, trades t WHERE %s".formatted(outputs, table, condition),
                "SELECT t.id FROM trades t WHERE %s EXISTS (SELECT FROM %s u WHERE %s)"
                        .formatted(choices.pickText("", "NOT"), table, condition),
                "SELECT t.id, EXISTS (SELECT FROM %s u WHERE %s) FROM trades t".formatted(table, condition),
                "SELECT t.id, (SELECT %s FROM %s u WHERE %s) AS s FROM trades t"
                        .formatted(choices.pickText("count(*)", "sum(u.amount)"), table, condition),
                "SELECT t.id, u.n, l.label FROM trades t LEFT JOIN %s u ON %s LEFT JOIN limits l ON l.id = u.k"
                        .formatted(table, condition));
    }

    private String generateRangeExistence() {
        return "SELECT %s FROM trades t WHERE %s EXISTS (SELECT FROM %s u WHERE %s%s)"
                .formatted(
                        choices.pickText("t.id", "count(*), sum(t.amount)"),
                        choices.pickText("", "NOT"),
                        choices.pickText("quotes", "trades"),
                        choices.pickText("", "u.k = t.k AND ", "u.k = t.k AND u.amount > 9 AND "),
                        choices.pickText(
                                "u.n BETWEEN t.n + 1 AND t.n + 2",
                                "u.at < t.at AND u.at >= t.at - interval '2 days'",
                                "u.label > t.label AND u.label < t.label || '5'"));
    }

    private String generateRange() {
        return choices.isChosen(60)
                ? generateComparison()
                : "%s %s %s"
                        .formatted(
                                generateComparison(),
                                choices.pickText("AND", "AND", "OR", "AND NOT"),
                                generateComparison());
    }

    private String generateComparison() {
        String column = pickColumn();
        return choices.pickText(
                        "t.%2$s %1$s u.%2$s",
                        "t.%2$s %1$s u.%2$s",
                        "t.%2$s <> u.%2$s",
                        "(u.%2$s IS NULL OR t.%2$s %1$s u.%2$s)",
                        "t.n - u.n BETWEEN 0 AND 5",
                        "u.n BETWEEN t.n - 3 AND t.n",
                        "t.amount BETWEEN u.n AND u.amount",
                        "abs(t.amount - u.amount) %1$s 3",
                        "t.amount * u.amount %1$s 90",
                        "t.n / nullif(u.n, 0) %1$s 1",
                        "round(t.amount / nullif(u.amount, 0), 1) %1$s 0.5",
                        "t.ratio * u.n - u.ratio %1$s t.amount",
                        "u.day - t.day %1$s 7",
                        "t.day + u.n %1$s u.day",
                        "t.at - u.at %1$s interval '3 days'",
                        "extract(epoch FROM t.at - u.at) %1$s 64800",
                        "extract(day FROM t.at - u.at) %1$s -2",
                        "greatest(t.n, u.n) %1$s least(t.amount, u.amount)",
                        "CASE WHEN t.k = 0 THEN u.n ELSE u.amount END %1$s coalesce(t.n, u.k)")
                .formatted(choices.pickText("<", "<=", ">", ">="), column);
    }

    private String generateDisjunction() {
        return choices.pickText(
                "t.n = u.n OR t.label = u.label",
                "u.n IN (t.n, t.id, t.k)",
                "(t.day = u.day AND t.n < u.n) OR (t.amount = u.amount AND u.k = 1)",
                "t.n IS NOT DISTINCT FROM u.n OR t.ratio = u.ratio",
                "t.day = u.day OR (t.day IS NULL AND u.day IS NULL)",
                "t.n = u.n OR u.n IS NULL",
                "t.label = u.label OR t.n BETWEEN u.n AND u.id",
                "(t.n = u.n OR t.day = u.day) AND (t.k = u.k OR t.at = u.at)");
    }

    private String generateAsOfJoin() {
        String column = pickColumn();
        boolean isBackward = choices.isChosen(60);
        String bound = "%s%s t.%s"
                .formatted(
                        isBackward ? "<" : ">",
                        choices.pickText("", "="),
                        column.equals("day") ? choices.pickText("day", "at") : column);
        String condition = "%su.%s %s%s"
                .formatted(
                        choices.pickText("", "u.k = t.k AND ", "u.k = t.k AND "),
                        column,
                        bound,
                        choices.pickText("", "", " AND u.id <> t.id", " AND u.n > t.n - 9", " AND u.amount > 0"));
        return choices.pickText(
                        "SELECT t.id, (SELECT %3$s FROM quotes u WHERE %1$s) AS nearest FROM trades t",
                        "SELECT t.k, %3$s FROM trades t %4$s JOIN quotes u ON %1$s GROUP BY t.k",
                        "SELECT t.id, (SELECT u.id FROM quotes u WHERE %1$s ORDER BY %2$s, u.id LIMIT 1) AS nearest FROM trades t",
                        "SELECT t.id, q.n FROM trades t %4$s JOIN LATERAL (SELECT u.n FROM quotes u WHERE %1$s ORDER BY %2$s, u.n LIMIT 1) q ON true",
                        "SELECT DISTINCT ON (t.id) t.id, u.n FROM trades t %4$s JOIN quotes u ON %1$s ORDER BY t.id, %2$s, u.n",
                        "SELECT * FROM (SELECT t.id, u.n, row_number() OVER (PARTITION BY t.id ORDER BY %2$s, u.n) AS r FROM trades t %4$s JOIN quotes u ON %1$s) s WHERE r = 1",
                        "SELECT * FROM (SELECT t.id, u.n, rank() OVER (PARTITION BY t.id ORDER BY %2$s) AS r FROM trades t %4$s JOIN quotes u ON %1$s) s WHERE r = 1",
                        "SELECT t.id, q.n FROM trades t %4$s JOIN quotes q ON q.k = t.k AND q.%5$s = (SELECT %3$s FROM quotes u WHERE %1$s)",
                        "SELECT t.id, q.n FROM trades t JOIN quotes q ON q.k = t.k WHERE q.%5$s = (SELECT %3$s FROM quotes u WHERE u.k = q.k AND u.%5$s %6$s)")
                .formatted(
                        condition,
                        "u." + column + (isBackward ? " DESC" : ""),
                        "%s(u.%s)".formatted(isBackward ? "max" : "min", column),
                        choices.pickText("", "LEFT"),
                        column,
                        bound);
    }

    private String generateBuckets() {
        return choices.pickText(
                        "SELECT CASE WHEN %s THEN 1 WHEN %s THEN 2 END AS bucket, sum(t.amount) FROM %s GROUP BY 1",
                        "SELECT t.k, count(*) FILTER (WHERE %s), sum(CASE WHEN %s THEN t.amount ELSE 0 END) FROM %s GROUP BY 1",
                        "SELECT t.id, %s AS first, %s AS second FROM %s",
                        "SELECT t.id, %s AS first FROM %3$s WHERE t.amount / (u.n / 8) > 4",
                        "SELECT count(*) FROM %3$s WHERE t.n * u.n * 1000000 > 0")
                .formatted(
                        generateComparison(),
                        generateComparison(),
                        choices.pickText(
                                "trades t, clock u",
                                "clock u, trades t",
                                "trades t JOIN clock u ON u.id = 0",
                                "trades t JOIN limits u ON u.id = t.k",
                                "quotes t LEFT JOIN limits u ON u.id = t.k"));
    }

    private String generateThreshold() {
        String source = choices.pickText("quotes u", "trades u", "limits u") + choices.pickText("", " WHERE u.k = t.k");
        return choices.pickText(
                        "SELECT t.id FROM trades t WHERE t.amount %1$s (SELECT avg(u.amount) FROM %2$s) + (SELECT stddev(u.n) FROM %2$s) / 2",
                        "SELECT t.id FROM trades t WHERE t.amount * (SELECT count(*) FROM %2$s) %1$s (SELECT sum(u.amount) FROM %2$s)",
                        "SELECT t.id FROM trades t WHERE 2 * t.n %1$s (SELECT min(u.n) FROM %2$s) + (SELECT max(u.n) FROM %2$s) + (SELECT n FROM clock WHERE id = 0)",
                        "SELECT t.id FROM trades t WHERE t.%3$s = (SELECT max(u.%3$s) FROM %2$s)",
                        "SELECT t.id, t.%3$s %1$s (SELECT u.%3$s FROM clock u WHERE u.id = 0) AS result FROM trades t",
                        "SELECT id FROM (SELECT id, amount, avg(amount) OVER (PARTITION BY k) AS mean FROM trades) t WHERE amount %1$s mean",
                        "SELECT t.id, s.total FROM trades t JOIN (SELECT k, sum(n) AS total FROM quotes GROUP BY k) s USING (k) WHERE 50 * t.n %1$s s.total")
                .formatted(choices.pickText("<", ">="), source, pickColumn());
    }

    private String generateConvertedSum() {
        return "SELECT u.label, %s(%s) FROM %s t %s JOIN limits u ON u.id = t.k GROUP BY 1"
                .formatted(
                        choices.pickText("sum", "sum", "avg"),
                        generateTerm(3),
                        choices.pickText("trades", "quotes"),
                        choices.pickText("", "LEFT"));
    }

    private String generateTerm(int depth) {
        if (depth == 0 || choices.isChosen(15)) {
            return choices.pickText(
                    "t.amount",
                    "t.amount",
                    "t.n",
                    "u.amount",
                    "u.n",
                    "0",
                    "1.5",
                    "coalesce(u.amount, 1)",
                    "(u.day - t.day)");
        }
        return choices.pickText(
                        "(%s * %s)",
                        "(%s * %s)",
                        "(%s + %s)",
                        "(%s - %s)",
                        "(- %s)",
                        "abs(%s)",
                        "CASE WHEN t.n > 9 THEN %s ELSE %s END",
                        "CASE WHEN u.n > 9 THEN %s ELSE %s END",
                        "CASE WHEN t.id > 5 THEN %s END")
                .formatted(generateTerm(depth - 1), generateTerm(depth - 1));
    }

    private String generateWindow() {
        int distance = choices.pickElement(List.of(1, 5, 40));
        String frame = choices.pickText(
                        "n, id ROWS %d PRECEDING",
                        "id ROWS BETWEEN %d PRECEDING AND 2 FOLLOWING",
                        "n RANGE %d PRECEDING",
                        "id",
                        "n, id DESC",
                        "id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")
                .formatted(distance);
        String partition = choices.pickText("", "PARTITION BY k");
        return choices.pickText(
                "SELECT id, %s OVER (%s ORDER BY %s) FROM trades"
                        .formatted(
                                choices.pickText("sum(amount)", "max(amount)", "min(label)", "count(day)"),
                                partition,
                                frame),
                "SELECT id, label, %s OVER (%s ORDER BY %s) FROM quotes"
                        .formatted(choices.pickText("rank()", "dense_rank()"), partition, pickColumn()),
                "SELECT id, amount, %s OVER (%s ORDER BY n, id) FROM trades"
                        .formatted(choices.pickText("row_number()", "lag(day)", "lead(n, 3)"), partition));
    }

    private String pickColumn() {
        return choices.pickText("n", "amount", "ratio", "day", "at", "label");
    }
}
