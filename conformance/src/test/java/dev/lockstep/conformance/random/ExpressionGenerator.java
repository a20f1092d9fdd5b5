package dev.lockstep.conformance.random;

import static dev.lockstep.conformance.random.ValueType.BIGINT;
import static dev.lockstep.conformance.random.ValueType.BOOLEAN;
import static dev.lockstep.conformance.random.ValueType.DATE;
import static dev.lockstep.conformance.random.ValueType.DECIMAL;
import static dev.lockstep.conformance.random.ValueType.DOUBLE;
import static dev.lockstep.conformance.random.ValueType.INTEGER;
import static dev.lockstep.conformance.random.ValueType.INTERVAL;
import static dev.lockstep.conformance.random.ValueType.NUMERIC;
import static dev.lockstep.conformance.random.ValueType.TEXT;
import static dev.lockstep.conformance.random.ValueType.TIMESTAMP;
import static dev.lockstep.conformance.random.ValueType.UUID;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Generates expressions over given columns. None can fail at run time, because SQL leaves open whether a row that a
 * query discards is evaluated.
 */
final class ExpressionGenerator {
    /** A template names each operand by its type in braces; T is the result type and U is any one type. */
    private static final Pattern OPERAND = Pattern.compile("\\{(\\w+)}");

    private static final ImmutableList<String> GENERIC_TEMPLATES = ImmutableList.of(
            "coalesce({T}, {T})",
            "CASE WHEN {BOOLEAN} THEN {T} ELSE {T} END",
            "CASE {U} WHEN {U} THEN {T} END",
            "nullif({T}, {T})",
            "greatest({T}, {T})",
            "least({T}, {T})");

    private static final Map<ValueType, List<String>> TEMPLATES = Map.ofEntries(
            Map.entry(
                    INTEGER,
                    List.of(
                            "{INTEGER} + {INTEGER}",
                            "{INTEGER} - {INTEGER}",
                            "{INTEGER} * {INTEGER} % 7",
                            "{INTEGER} / nullif({INTEGER}, 0)",
                            "abs({INTEGER})",
                            "length({TEXT})",
                            "{BOOLEAN}::integer",
                            "({DATE} - {DATE}) % 5")),
            Map.entry(
                    BIGINT,
                    List.of("{BIGINT} + {INTEGER}", "- {BIGINT}", "{BIGINT} % 3", "{INTEGER}::bigint", "{BIGINT} / 2")),
            Map.entry(
                    NUMERIC,
                    List.of(
                            "{NUMERIC} + {NUMERIC}",
                            "{NUMERIC} * {INTEGER}",
                            "{NUMERIC} * {NUMERIC}",
                            "{NUMERIC} - {BIGINT}",
                            "round({DECIMAL}, 1)",
                            "abs({NUMERIC})",
                            "extract(month FROM {DATE})",
                            "round({NUMERIC} / nullif({INTEGER}, 0), 2)")),
            Map.entry(DECIMAL, List.of("{DECIMAL} + {NUMERIC}", "{DECIMAL} * {INTEGER}", "- {DECIMAL}")),
            Map.entry(
                    DOUBLE,
                    List.of("{DOUBLE} + {DOUBLE}", "{DOUBLE} / 2", "{INTEGER}::double precision", "floor({DOUBLE})")),
            Map.entry(
                    TEXT,
                    List.of(
                            "{TEXT} || {TEXT}",
                            "upper({TEXT})",
                            "substr({TEXT}, 1, 2)",
                            "{INTEGER}::text",
                            "concat({TEXT}, {INTEGER})",
                            "{DATE}::text",
                            "replace({TEXT}, 'a', 'xy')")),
            Map.entry(
                    BOOLEAN,
                    List.of(
                            "{BOOLEAN} AND {BOOLEAN}",
                            "{BOOLEAN} OR {BOOLEAN}",
                            "NOT {BOOLEAN}",
                            "{U} = {U}",
                            "{U} < {U}",
                            "{U} IS NULL",
                            "{U} IS DISTINCT FROM {U}",
                            "{U} IN ({U}, {U})",
                            "{U} NOT BETWEEN {U} AND {U}",
                            "{INTEGER} = {BIGINT}",
                            "{NUMERIC} >= {INTEGER}",
                            "{DECIMAL} = {NUMERIC}",
                            "{TEXT} LIKE 'a%'",
                            "{BOOLEAN} IS NOT TRUE",
                            "({INTEGER}, {U}) <= ({INTEGER}, {U})")),
            Map.entry(DATE, List.of("{DATE} + {INTEGER} % 40", "{TIMESTAMP}::date")),
            Map.entry(
                    TIMESTAMP,
                    List.of("{TIMESTAMP} + {INTERVAL}", "date_trunc('hour', {TIMESTAMP})", "{DATE} - {INTERVAL}")),
            Map.entry(INTERVAL, List.of("{INTERVAL} + {INTERVAL}", "- {INTERVAL}")),
            Map.entry(UUID, List.of("{UUID}::text::uuid")));

    private final Choices choices;
    private final List<Term> columns;
    private final @Nullable QueryGenerator subqueries;

    /** Creates a generator; without {@code subqueries} it generates none. */
    ExpressionGenerator(Choices choices, List<Term> columns, @Nullable QueryGenerator subqueries) {
        this.choices = choices;
        this.columns = columns;
        this.subqueries = subqueries;
    }

    /** Returns the type of some column, so that an expression of that type is rarely constant. */
    ValueType pickType() {
        return columns.isEmpty() ? INTEGER : choices.pickElement(columns).type();
    }

    Term generateTerm(ValueType type) {
        return new Term(generateExpression(type, choices.pickNumber(0, 2)), type);
    }

    String generatePredicate() {
        ValueType type = pickType();
        if (subqueries != null && choices.isChosen(35)) {
            return generateSubqueryPredicate(type)
                    + (choices.isChosen(25) ? choices.pickText(" AND ", " OR ") + generatePredicate() : "");
        } else if (choices.isChosen(40)) {
            return "%s %s %s"
                    .formatted(
                            generateLeaf(type),
                            choices.pickText("=", "=", "<>", "<", ">="),
                            type.generateLiteral(choices));
        }
        return expandTemplate(choices.pickElement(TEMPLATES.get(BOOLEAN)), BOOLEAN, choices.pickNumber(0, 1));
    }

    /** Returns a call of an aggregate whose result has {@code type}; {@code suffix} is an OVER clause or empty. */
    Term generateAggregate(ValueType type, String suffix) {
        String distinct = suffix.isEmpty() && choices.isChosen(15) && type != INTERVAL ? "DISTINCT " : "";
        String ending = (choices.isChosen(15) ? " FILTER (WHERE " + generatePredicate() + ")" : "") + suffix;
        String argument = generateTerm(type).text();
        String extremum = "%s(%s)%s".formatted(choices.pickText("min", "max"), argument, ending);
        String sum = "sum(%s%s)%s".formatted(distinct, argument, ending);
        String count = "count(%s)%s"
                .formatted(
                        choices.isChosen(50)
                                ? "*"
                                : distinct + generateTerm(pickType()).text(),
                        ending);
        String text = switch (type) {
            case INTEGER -> choices.pickText(extremum, "(" + count + ")::integer", "(" + sum + " % 1000)::integer");
            case BIGINT ->
                choices.pickText(
                        extremum,
                        count,
                        count,
                        "sum(%s%s)%s".formatted(distinct, generateTerm(INTEGER).text(), ending));
            case NUMERIC, DECIMAL ->
                choices.pickText(
                        extremum,
                        sum,
                        sum,
                        sum,
                        "round(avg(%s%s)%s, 3)".formatted(distinct, argument, ending),
                        "sum(%s)%s".formatted(generateTerm(BIGINT).text(), ending));
            case DOUBLE, INTERVAL -> choices.pickText(extremum, sum);
            case TEXT ->
                suffix.isEmpty() && choices.isChosen(40)
                        ? "left(string_agg(%s%s, ',' ORDER BY %s%s)%s, 60)"
                                .formatted(distinct, argument, argument, choices.pickText("", " DESC"), ending)
                        : extremum;
            case BOOLEAN -> "%s(%s)%s".formatted(choices.pickText("bool_and", "bool_or"), argument, ending);
            case DATE, TIMESTAMP -> extremum;
            case UUID -> "(min(%s::text)%s)::uuid".formatted(argument, ending);
        };
        return new Term("(" + text + ")", type);
    }

    private String generateExpression(ValueType type, int depth) {
        if (depth == 0) {
            return generateLeaf(type);
        } else if (subqueries != null && choices.isChosen(15)) {
            return "("
                    + (type == BOOLEAN
                            ? generateSubqueryPredicate(pickType())
                            : subqueries.generateScalarSubquery(type, columns))
                    + ")";
        }
        return expandTemplate(
                choices.pickElement(choices.isChosen(30) ? GENERIC_TEMPLATES : TEMPLATES.get(type)), type, depth - 1);
    }

    private String expandTemplate(String template, ValueType resultType, int depth) {
        ValueType anyType = pickType();
        return "("
                + OPERAND.matcher(template)
                        .replaceAll(operand -> Matcher.quoteReplacement(generateExpression(
                                switch (operand.group(1)) {
                                    case "T" -> resultType;
                                    case "U" -> anyType;
                                    default -> ValueType.valueOf(operand.group(1));
                                },
                                depth)))
                + ")";
    }

    private String generateLeaf(ValueType type) {
        List<Term> candidates =
                columns.stream().filter(column -> column.type() == type).toList();
        return candidates.isEmpty() || choices.isChosen(12)
                ? "(" + type.generateNullableLiteral(choices) + ")"
                : choices.pickElement(candidates).text();
    }

    private String generateSubqueryPredicate(ValueType type) {
        String operand = generateExpression(type, choices.isChosen(20) ? 1 : 0);
        return switch (choices.pickNumber(0, 6)) {
            case 0, 1 ->
                "%sEXISTS (%s)"
                        .formatted(choices.pickText("", "NOT "), subqueries.generateSubquery(List.of(type), columns));
            case 2, 3 ->
                "%s %s (%s)"
                        .formatted(
                                operand,
                                choices.pickText("IN", "IN", "NOT IN", "> ANY", "<= ALL", "<> ALL", "= ALL"),
                                subqueries.generateSubquery(List.of(type), columns));
            case 4 ->
                "(%s, %s) %s (%s)"
                        .formatted(
                                operand,
                                generateLeaf(INTEGER),
                                choices.pickText("IN", "NOT IN"),
                                subqueries.generateSubquery(List.of(type, INTEGER), columns));
            default ->
                "%s %s (%s)"
                        .formatted(
                                operand,
                                choices.pickText("=", "<", ">="),
                                subqueries.generateScalarSubquery(type, columns));
        };
    }
}
