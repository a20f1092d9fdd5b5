package dev.lockstep.conformance.random;

import java.util.List;

/** Generates percentiles, modes and regressions over the table of {@link ShortcutWorkload}. */
final class StatisticsViewGenerator {
    private final Choices choices;

    StatisticsViewGenerator(Choices choices) {
        this.choices = choices;
    }

    String generateQuery() {
        String source = choices.pickText(
                "t",
                "t",
                "t JOIN (SELECT a AS other_a FROM t) u ON other_a = c",
                "t LEFT JOIN (SELECT id AS other_id FROM t) u ON other_id = id + 1");
        return "SELECT %s FROM %s%s%s"
                .formatted(
                        String.join(
                                ", ",
                                choices.generateList(
                                        1, 3, () -> generateAggregate() + " AS " + choices.createName("c"))),
                        source,
                        choices.isChosen(40) ? " WHERE b = " + choices.pickConstant(List.of("1", "2", "3")) : "",
                        choices.pickText("", " GROUP BY a", " GROUP BY a, c", " GROUP BY ROLLUP (c)"));
    }

    private String generateAggregate() {
        String fraction = choices.pickText("0", "0.01", "0.3", "0.5", "0.99", "1");
        String direction = choices.pickText("", " DESC", " NULLS FIRST");
        String value = choices.isChosen(30) ? choices.pickText("at", "amount::text", "a > c") : pickNumber();
        String call = switch (choices.pickNumber(0, 5)) {
            case 0 -> "percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)".formatted(fraction, value, direction);
            case 1 ->
                "percentile_cont(%s) WITHIN GROUP (ORDER BY %s%s)"
                        .formatted(fraction, choices.isChosen(20) ? "at - '2026-01-01'" : pickNumber(), direction);
            case 2 -> "mode() WITHIN GROUP (ORDER BY %s%s)".formatted(value, direction);
            case 3 -> "%s(%s)".formatted(choices.pickText("min", "max", "sum"), pickNumber());
            default ->
                "%s(%s, %s)"
                        .formatted(
                                choices.pickText(
                                        "corr",
                                        "covar_pop",
                                        "covar_samp",
                                        "regr_avgx",
                                        "regr_avgy",
                                        "regr_count",
                                        "regr_intercept",
                                        "regr_r2",
                                        "regr_slope",
                                        "regr_sxx",
                                        "regr_sxy",
                                        "regr_syy"),
                                pickNumber(),
                                pickNumber());
        };
        String filtered = call + (choices.isChosen(25) ? " FILTER (WHERE divisor > 1)" : "");
        // PostgreSQL's rounding errors are not small relative to a result that is exactly 0.
        return call.matches("(corr|covar|regr).*")
                ? "round(%s::numeric + 0.000314159, 3)".formatted(filtered)
                : filtered;
    }

    /** None fails: a view whose plan changes while it is in error cannot be read until it is rebuilt. A script covers errors. */
    private String pickNumber() {
        return choices.pickText(
                "amount",
                "id",
                "nullif(c, 2)",
                "b",
                "amount * 0.25",
                "amount::float8 / 8",
                "amount / nullif(divisor, 0)");
    }
}
