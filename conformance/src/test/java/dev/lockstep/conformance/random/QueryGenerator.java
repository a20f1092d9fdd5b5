package dev.lockstep.conformance.random;

import dev.lockstep.conformance.random.FromGenerator.From;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates queries with given column types and the column names {@code c0, c1, ...}. Every result is determined: where
 * order matters, the ordering is total up to identical rows.
 */
final class QueryGenerator {
    private final Choices choices;
    private final List<Relation> relations;
    /** How many more levels of subqueries may follow. */
    private final int depth;

    QueryGenerator(Choices choices, List<Relation> relations, int depth) {
        this.choices = choices;
        this.relations = relations;
        this.depth = depth;
    }

    List<ValueType> pickTypes() {
        return choices.generateList(
                1,
                4,
                () -> choices.pickElement(choices.pickElement(relations).columns())
                        .type());
    }

    /** Generates a query that may refer to {@code outerColumns}. */
    String generateSubquery(List<ValueType> types, List<Term> outerColumns) {
        int kind = choices.pickNumber(depth == 0 ? 3 : 0, 19);
        if (kind < 2) {
            String operator = choices.pickText(
                    "UNION", "UNION ALL", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL");
            return "(%s) %s (%s)"
                    .formatted(
                            descend().generateSubquery(types, outerColumns),
                            operator,
                            descend().generateSubquery(types, outerColumns));
        } else if (kind == 2) {
            return generateWith(types, outerColumns);
        }
        String select = generateSelect(
                types, outerColumns, kind < 10 ? Shape.GROUPED : kind < 13 ? Shape.WINDOWED : Shape.PLAIN);
        if (choices.isChosen(6)) {
            return "SELECT DISTINCT ON (c0) * FROM (%s) %s ORDER BY %s"
                    .formatted(select, choices.createName("d"), generateOrdering(types));
        }
        return choices.isChosen(12)
                ? "%s ORDER BY %s LIMIT %d OFFSET %d"
                        .formatted(
                                select,
                                generateOrdering(types),
                                choices.pickNumber(1, 4),
                                choices.pickElement(List.of(0, 0, 1, 2)))
                : select;
    }

    /** Generates a query with at most one row. */
    String generateScalarSubquery(ValueType type, List<Term> outerColumns) {
        List<ValueType> types = List.of(type);
        return choices.isChosen(70)
                ? generateSelect(types, outerColumns, Shape.GLOBAL_AGGREGATE)
                : "%s ORDER BY %s LIMIT 1"
                        .formatted(generateSelect(types, outerColumns, Shape.PLAIN), generateOrdering(types));
    }

    private enum Shape {
        PLAIN,
        GROUPED,
        GLOBAL_AGGREGATE,
        WINDOWED
    }

    private QueryGenerator descend() {
        return depth == 0 ? null : new QueryGenerator(choices, relations, depth - 1);
    }

    private String generateWith(List<ValueType> types, List<Term> outerColumns) {
        List<ValueType> tableTypes = pickTypes();
        Relation table = Relation.of(choices.createName("w"), tableTypes, 0);
        QueryGenerator body =
                new QueryGenerator(choices, Plans.concatenate(relations, List.of(table, table, table)), depth - 1);
        return "WITH %s AS (%s) SELECT * FROM (%s) %s"
                .formatted(
                        table.name(),
                        descend().generateSubquery(tableTypes, outerColumns),
                        body.generateSubquery(types, outerColumns),
                        choices.createName("d"));
    }

    private String generateSelect(List<ValueType> types, List<Term> outerColumns, Shape shape) {
        FromGenerator fromGenerator = new FromGenerator(choices, relations, outerColumns, descend());
        From from = fromGenerator.generateFrom();
        List<Term> visibleOuterColumns = outerColumns.isEmpty()
                ? List.of()
                : choices.generateList(0, 2, () -> choices.pickElement(outerColumns));
        ExpressionGenerator expressions =
                new ExpressionGenerator(choices, Plans.concatenate(from.columns(), visibleOuterColumns), descend());
        List<String> conditions =
                new ArrayList<>(choices.generateList(0, 1, () -> "(" + expressions.generatePredicate() + ")"));
        if (!outerColumns.isEmpty() && choices.isChosen(70)) {
            conditions.add(fromGenerator.generateMatch(
                    from.columns(), outerColumns, choices.pickText("=", "=", "=", "<=", "IS NOT DISTINCT FROM")));
        }
        String source =
                " FROM " + from.text() + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
        String prefix = choices.isChosen(10) ? "SELECT DISTINCT " : "SELECT ";
        return prefix
                + switch (shape) {
                    case PLAIN -> formatItems(types, expressions::generateTerm) + source;
                    case WINDOWED ->
                        formatItems(types, new WindowGenerator(choices, from.columns())::generateTerm) + source;
                    case GROUPED, GLOBAL_AGGREGATE ->
                        generateGrouped(types, from.columns(), visibleOuterColumns, source, shape == Shape.GROUPED);
                };
    }

    private String generateGrouped(
            List<ValueType> types, List<Term> columns, List<Term> outerColumns, String source, boolean mayHaveKeys) {
        ExpressionGenerator arguments = new ExpressionGenerator(choices, columns, null);
        List<Term> keys = !mayHaveKeys || choices.isChosen(15)
                ? List.of()
                : choices.generateList(1, 3, () -> generateGroupKey(columns)).stream()
                        .distinct()
                        .toList();
        boolean hasGroupingSets = !keys.isEmpty() && choices.isChosen(15);
        List<Term> results = new ArrayList<>(keys);
        Function<ValueType, Term> itemGenerator = type -> {
            Optional<Term> key =
                    keys.stream().filter(candidate -> candidate.type() == type).findFirst();
            if (key.isPresent() && choices.isChosen(70)) {
                return key.get();
            } else if (hasGroupingSets && type == ValueType.INTEGER && choices.isChosen(50)) {
                return new Term("grouping(" + Term.joinTexts(keys) + ")", type);
            }
            results.add(arguments.generateAggregate(type, ""));
            return choices.isChosen(80)
                    ? results.getLast()
                    : new ExpressionGenerator(choices, Plans.concatenate(results, outerColumns), null)
                            .generateTerm(type);
        };
        String items = formatItems(types, itemGenerator);
        String keyList = Term.joinTexts(keys);
        String grouping = hasGroupingSets
                ? choices.pickText("ROLLUP (%1$s)", "CUBE (%1$s)", "GROUPING SETS ((%1$s), (%2$s), ())")
                        .formatted(keyList, keys.getLast().text())
                : keyList;
        results.add(arguments.generateAggregate(ValueType.BIGINT, ""));
        String having = choices.isChosen(20)
                ? " HAVING " + new ExpressionGenerator(choices, results, null).generatePredicate()
                : "";
        String query = items + source + " GROUP BY " + (keys.isEmpty() ? "()" : grouping) + having;
        // PostgreSQL 15 does not sort on a key that WHERE fixes, although a grouping set makes it NULL. OFFSET 0 hides
        // the key.
        return hasGroupingSets ? "* FROM (SELECT %s OFFSET 0) grouped".formatted(query) : query;
    }

    private Term generateGroupKey(List<Term> columns) {
        Term column = choices.pickElement(columns);
        return column.type() == ValueType.INTEGER && choices.isChosen(25)
                ? new Term("(" + column.text() + " / 2)", column.type())
                : column;
    }

    private static String formatItems(List<ValueType> types, Function<ValueType, Term> generator) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> generator.apply(types.get(index)).text() + " AS c" + index)
                .collect(Collectors.joining(", "));
    }

    private String generateOrdering(List<ValueType> types) {
        return WindowGenerator.generateOrdering(
                choices, Relation.of("", types, 0).columns());
    }
}
