package dev.lockstep.conformance.random;

/**
 * Generates joins that the optimizer splits at an OR or makes as-of joins, over inputs with ties, keys that are not strict, and conditions
 * that fail. Each condition that triggers a rewrite is in braces.
 */
final class RewrittenJoinGenerator {
    private final Choices choices;

    RewrittenJoinGenerator(Choices choices) {
        this.choices = choices;
    }

    static String enableRewrites(String template) {
        return template.replace('{', '(').replace('}', ')');
    }

    static String disableRewrites(String template) {
        return template.replace("{", "coalesce(").replace("}", ", false)");
    }

    String generateTemplate() {
        return choices.isChosen(50) ? generateDisjunctiveJoin() : generateAsOfJoin();
    }

    private String generateDisjunctiveJoin() {
        String left = generateInput("x");
        String right = generateInput("y");
        String condition = generateDisjunction("y");
        String filter = choices.pickText("true", "x.t > 1", "x.d <> 0");
        return choices.isChosen(40)
                ? "SELECT x.%s FROM %s WHERE %s AND %sEXISTS (SELECT FROM %s WHERE %s)"
                        .formatted(
                                choices.pickText("id", "g"),
                                left,
                                filter,
                                choices.pickText("", "NOT "),
                                right,
                                condition)
                : "SELECT x.%s, y.%s FROM %s %s JOIN %s ON %s WHERE %s"
                        .formatted(
                                choices.pickText("id", "g"),
                                choices.pickText("id", "g", "t"),
                                left,
                                choices.pickText("INNER", "LEFT"),
                                right,
                                condition,
                                filter);
    }

    private String generateInput(String table) {
        return choices.pickText(
                        "T",
                        "(SELECT DISTINCT ON (g) * FROM T ORDER BY g) T",
                        "(SELECT * FROM T ORDER BY g LIMIT 4) T",
                        "(SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY g) AS n FROM T) s WHERE n = 1) T",
                        "((SELECT DISTINCT ON (g) * FROM T ORDER BY g) UNION ALL SELECT * FROM T WHERE id = 1) T")
                .replaceAll("\\bT\\b", table);
    }

    private String generateDisjunction(String right) {
        String first = choices.pickText("R.a = x.a", "R.a = x.a AND x.t / R.d > 0", "R.a = x.a AND 6 / R.d > x.t");
        String second = choices.pickText(
                "R.b = x.b", "R.b = x.b AND R.t > x.t", "R.b = x.b AND R.t / x.d > 0", "R.t / x.d = 3");
        return ("{" + (choices.isChosen(50) ? first + " OR " + second : second + " OR " + first) + "}")
                .replace("R.", right + ".");
    }

    private String generateAsOfJoin() {
        String earlierJoin = choices.pickText(
                "", "JOIN y ON y.a = x.a", "LEFT JOIN y ON y.id = x.a", "LEFT JOIN y ON {y.a = x.a OR y.b = x.b}");
        String key = choices.pickText("z.t", "z.t", "coalesce(z.t, 0)", "greatest(z.t, 1)");
        String bound = earlierJoin.isEmpty() || choices.isChosen(40)
                ? choices.pickText("x.t", "6 / x.d")
                : choices.pickText("y.t", "coalesce(y.t, 9)");
        String condition = "%s AND {%s <= %s}"
                .formatted(
                        choices.pickText("true", "z.a = x.a", "z.a = x.a AND z.g <= x.g", generateDisjunction("z")),
                        key,
                        bound);
        // The errors of an outer join's condition depend on the order of the joins.
        String from = "FROM x %s %s %s WHERE %s"
                .formatted(
                        earlierJoin,
                        choices.isChosen(70)
                                ? "JOIN z ON " + condition
                                : "LEFT JOIN z ON " + condition.replace('/', '+'),
                        choices.pickText(
                                "",
                                "LEFT JOIN x w ON w.id = x.id JOIN y u ON u.id = w.id AND w.d <> 0",
                                "JOIN x w ON w.id = x.id AND w.d <> 0"),
                        choices.pickText(
                                "true", "x.d <> 0", "EXISTS (SELECT FROM x v WHERE v.id = x.id AND v.d <> 0)"));
        String group = earlierJoin.isEmpty() ? "x.id" : "x.id, y.id";
        return choices.pickText(
                        "SELECT x.id, max(%2$s) %3$s GROUP BY %1$s",
                        "SELECT DISTINCT ON (%1$s) x.id, z.id %3$s ORDER BY %1$s, %2$s DESC",
                        "SELECT k FROM (SELECT x.id * 100 + z.id AS k, rank() OVER (PARTITION BY %1$s ORDER BY %2$s DESC) AS r %3$s) s WHERE r = 1")
                .formatted(group, key, from);
    }
}
