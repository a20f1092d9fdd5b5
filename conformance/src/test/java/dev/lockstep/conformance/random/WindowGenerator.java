package dev.lockstep.conformance.random;

import dev.lockstep.sql.decorrelation.Plans;
import java.util.List;
import java.util.stream.Collectors;

/** Generates the select list of one query with window functions. */
final class WindowGenerator {
    private final Choices choices;
    private final List<Term> columns;
    private final ExpressionGenerator expressions;
    /** A window ordered on all columns. The functions that tell peers apart share it, so they agree on duplicates. */
    private final String totalWindow;

    WindowGenerator(Choices choices, List<Term> columns) {
        this.choices = choices;
        this.columns = columns;
        this.expressions = new ExpressionGenerator(choices, columns, null);
        this.totalWindow = generatePartitioning() + "ORDER BY "
                + generateOrdering(choices, Plans.concatenate(pickColumns(0, 2), columns));
    }

    static String generateOrdering(Choices choices, List<Term> keys) {
        return keys.stream()
                .map(key -> key.text() + choices.pickText("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    Term generateTerm(ValueType type) {
        String value = expressions.generateTerm(type).text();
        return switch (choices.pickNumber(0, 7)) {
            case 0, 1 -> new Term(value, type);
            case 2 -> expressions.generateAggregate(type, " OVER (" + generatePeerWindow() + ")");
            case 3 ->
                expressions.generateAggregate(type, " OVER (" + totalWindow + generateFrame("ROWS", "1", "2") + ")");
            case 4 ->
                new Term(
                        choices.pickText("first_value(%s)", "last_value(%s)", "nth_value(%s, 2)")
                                        .formatted(value) + " OVER (" + totalWindow + generateFrame("ROWS", "1", "2")
                                + ")",
                        type);
            default ->
                type == ValueType.INTEGER || type == ValueType.BIGINT
                        ? generateRank(type)
                        : new Term(
                                "%s(%s%s) OVER (%s)"
                                        .formatted(
                                                choices.pickText("lag", "lead"),
                                                value,
                                                choices.pickText(
                                                        "",
                                                        ", 2",
                                                        ", 1, "
                                                                + expressions
                                                                        .generateTerm(type)
                                                                        .text()),
                                                totalWindow),
                                type);
        };
    }

    private Term generateRank(ValueType type) {
        String call = choices.isChosen(50)
                ? choices.pickText("row_number()", "row_number()", "ntile(3)") + " OVER (" + totalWindow + ")"
                : choices.pickText("rank()", "dense_rank()", "floor(4 * percent_rank()", "floor(4 * cume_dist()")
                        + " OVER (" + generatePeerWindow() + ")";
        return new Term("(" + call + (call.startsWith("floor") ? "))::" : ")::") + type.getSqlName(), type);
    }

    /** Returns a window whose frame holds whole peer groups, so that ties do not matter. */
    private String generatePeerWindow() {
        Term key = choices.pickElement(columns);
        String ordered = generatePartitioning() + "ORDER BY " + generateOrdering(choices, List.of(key));
        return switch (choices.pickNumber(0, 3)) {
            case 0 -> generatePartitioning();
            case 1 -> ordered + generateFrame("GROUPS", "1", "2");
            default ->
                ordered
                        + switch (key.type()) {
                            case INTEGER, BIGINT, NUMERIC, DECIMAL, DOUBLE -> generateFrame("RANGE", "1", "2");
                            case DATE, TIMESTAMP, INTERVAL -> generateFrame("RANGE", "'1 day'", "'1 month'");
                            default -> "";
                        };
        };
    }

    private String generateFrame(String unit, String smallOffset, String largeOffset) {
        return choices.isChosen(25)
                ? ""
                : " " + unit + " BETWEEN "
                        + choices.pickText(
                                        "UNBOUNDED PRECEDING AND CURRENT ROW",
                                        "UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
                                        "%1$s PRECEDING AND CURRENT ROW",
                                        "%1$s PRECEDING AND %2$s FOLLOWING",
                                        "%2$s PRECEDING AND %1$s PRECEDING",
                                        "%1$s FOLLOWING AND UNBOUNDED FOLLOWING",
                                        "CURRENT ROW AND %1$s FOLLOWING",
                                        "UNBOUNDED PRECEDING AND %1$s PRECEDING")
                                .formatted(smallOffset, largeOffset);
    }

    private String generatePartitioning() {
        List<Term> keys = pickColumns(0, 2);
        return keys.isEmpty() ? "" : "PARTITION BY " + Term.joinTexts(keys) + " ";
    }

    private List<Term> pickColumns(int lowestCount, int highestCount) {
        return choices.generateList(lowestCount, highestCount, () -> choices.pickElement(columns));
    }
}
