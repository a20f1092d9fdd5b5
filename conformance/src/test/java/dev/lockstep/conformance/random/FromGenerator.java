package dev.lockstep.conformance.random;

import dev.lockstep.sql.decorrelation.Plans;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Generates one FROM clause. */
final class FromGenerator {
    /** The text of FROM items and their qualified columns; {@code key} is the primary key of a single table. */
    record From(String text, List<Term> columns, List<Term> key) {}

    private final Choices choices;
    private final List<Relation> relations;
    private final List<Term> outerColumns;
    private final @Nullable QueryGenerator subqueries;

    FromGenerator(
            Choices choices, List<Relation> relations, List<Term> outerColumns, @Nullable QueryGenerator subqueries) {
        this.choices = choices;
        this.relations = relations;
        this.outerColumns = outerColumns;
        this.subqueries = subqueries;
    }

    From generateFrom() {
        From from = generateItem(outerColumns);
        for (int remaining = choices.pickElement(subqueries == null ? List.of(0, 0, 0, 1, 1) : List.of(0, 0, 1, 1, 2));
                remaining > 0;
                remaining--) {
            from = generateJoin(from);
        }
        return from;
    }

    /** Returns a comparison of a column of each list, or TRUE if they share no type. */
    String generateMatch(List<Term> left, List<Term> right, String operator) {
        List<String> matches = left.stream()
                .flatMap(first -> right.stream()
                        .filter(second -> second.type() == first.type())
                        .map(second -> first.text() + " " + operator + " " + second.text()))
                .toList();
        return matches.isEmpty() ? "true" : choices.pickElement(matches);
    }

    private From generateJoin(From left) {
        String type = choices.pickText("JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
        boolean isLateral =
                subqueries != null && !type.startsWith("RIGHT") && !type.startsWith("FULL") && choices.isChosen(12);
        From right = isLateral
                ? generateDerivedTable("LATERAL ", Plans.concatenate(outerColumns, left.columns()))
                : generateItem(outerColumns);
        List<Term> columns = Plans.concatenate(left.columns(), right.columns());
        // PostgreSQL runs a FULL JOIN only on an equality.
        boolean isFull = type.startsWith("FULL");
        String condition = !right.key().isEmpty() && choices.isChosen(60)
                ? right.key().stream()
                        .map(column -> generateMatch(left.columns(), List.of(column), "="))
                        .collect(Collectors.joining(" AND "))
                : generateMatch(
                        left.columns(),
                        right.columns(),
                        isFull ? "=" : choices.pickText("=", "=", "=", "=", "=", "<", "IS NOT DISTINCT FROM"));
        if (choices.isChosen(25) && condition.contains(" = ")) {
            condition += " AND ("
                    + new ExpressionGenerator(choices, columns, isFull ? null : subqueries).generatePredicate() + ")";
        }
        return new From("%s %s %s ON %s".formatted(left.text(), type, right.text(), condition), columns, List.of());
    }

    private From generateItem(List<Term> visibleColumns) {
        if (subqueries != null && choices.isChosen(25)) {
            return generateDerivedTable("", visibleColumns);
        }
        Relation relation = choices.pickElement(relations);
        String alias = choices.createName("a");
        List<Term> columns = relation.qualifyColumns(alias);
        return new From(relation.name() + " " + alias, columns, columns.subList(0, relation.keyColumnCount()));
    }

    private From generateDerivedTable(String prefix, List<Term> visibleColumns) {
        List<ValueType> types = subqueries.pickTypes();
        String alias = choices.createName("d");
        return new From(
                "%s(%s) %s".formatted(prefix, subqueries.generateSubquery(types, visibleColumns), alias),
                Relation.of(alias, types, 0).qualifyColumns(alias),
                List.of());
    }
}
