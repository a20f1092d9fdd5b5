package dev.lockstep.conformance.random;

import com.google.common.collect.ImmutableList;
import dev.lockstep.sql.decorrelation.Plans;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A few small tables with random columns, and queries that use every construct. */
final class GeneralWorkload implements Workload {
    private static final ImmutableList<ValueType> KEY_TYPES =
            ImmutableList.of(ValueType.INTEGER, ValueType.INTEGER, ValueType.BIGINT, ValueType.TEXT);

    private final Choices choices;
    private final List<Relation> tables;
    private final List<Relation> views = new ArrayList<>();

    GeneralWorkload(Choices choices) {
        this.choices = choices;
        this.tables = choices.generateList(3, 4, this::generateTable);
    }

    @Override
    public Function<Choices, Query> createQueryGenerator() {
        List<Relation> relations = Plans.concatenate(tables, views);
        return queryChoices -> {
            QueryGenerator generator =
                    new QueryGenerator(queryChoices, relations, queryChoices.pickElement(List.of(0, 0, 1, 1, 1, 2)));
            List<ValueType> types = generator.pickTypes();
            return new Query(generator.generateSubquery(types, List.of()), types);
        };
    }

    /** Only small queries become inputs, because PostgreSQL expands a view at each use. */
    @Override
    public void addView(String name, Query query) {
        if (query.text().lastIndexOf("SELECT") == 0 && choices.isChosen(15)) {
            views.add(Relation.of(name, query.types(), 0));
        }
    }

    private Relation generateTable() {
        List<ValueType> types = new ArrayList<>(choices.generateList(0, 2, () -> choices.pickElement(KEY_TYPES)));
        int keyColumnCount = types.size();
        types.addAll(List.of(ValueType.INTEGER, ValueType.NUMERIC));
        types.addAll(choices.generateList(1, 4, () -> choices.pickElement(ValueType.WEIGHTED)));
        return Relation.of(choices.createName("t"), types, keyColumnCount);
    }

    @Override
    public String formatSchema() {
        StringBuilder script = new StringBuilder();
        for (Relation table : tables) {
            String columns = table.columns().stream()
                    .map(column -> column.text() + " " + column.type().getSqlName())
                    .collect(Collectors.joining(", "));
            String key = table.keyColumnCount() == 0 ? "" : ", PRIMARY KEY (" + Term.joinTexts(getKey(table)) + ")";
            script.append("CREATE TABLE %s (%s%s);\n".formatted(table.name(), columns, key));
        }
        return script.toString();
    }

    @Override
    public String generateTransaction(boolean isLoad, Instant time) {
        int statementCount = isLoad ? 15 : choices.pickNumber(1, 10);
        int insertPercent = isLoad ? 95 : 40;
        return Stream.generate(() -> generateStatement(choices.pickElement(tables), insertPercent) + ";\n")
                .limit(statementCount)
                .collect(Collectors.joining());
    }

    private String generateStatement(Relation table, int insertPercent) {
        if (choices.isChosen(insertPercent)) {
            return generateInsert(table);
        }
        String condition = table.keyColumnCount() > 0 && choices.isChosen(60)
                ? getKey(table).stream().map(this::generateEquality).collect(Collectors.joining(" AND "))
                : generateEquality(choices.pickElement(table.columns()));
        return choices.isChosen(60)
                ? "UPDATE %s SET %s WHERE %s".formatted(table.name(), generateAssignment(table), condition)
                : "DELETE FROM %s WHERE %s".formatted(table.name(), choices.isChosen(4) ? "true" : condition);
    }

    private String generateInsert(Relation table) {
        String values = table.columns().stream()
                .map(column -> getKey(table).contains(column)
                        ? column.type().generateLiteral(choices)
                        : column.type().generateNullableLiteral(choices))
                .collect(Collectors.joining(", ", "(", ")"));
        String insert = "INSERT INTO %s VALUES %s".formatted(table.name(), values);
        if (table.keyColumnCount() == 0) {
            return choices.isChosen(15) ? insert + ", " + values : insert;
        }
        String replacement = getValueColumns(table).stream()
                .map(column -> column.text() + " = excluded." + column.text())
                .collect(Collectors.joining(", "));
        return "%s ON CONFLICT (%s) DO %s"
                .formatted(
                        insert,
                        Term.joinTexts(getKey(table)),
                        choices.pickText(
                                "NOTHING", "UPDATE SET " + replacement, "UPDATE SET " + generateAssignment(table)));
    }

    private String generateAssignment(Relation table) {
        Term column = choices.pickElement(getValueColumns(table));
        boolean isIncrement =
                Set.of(ValueType.INTEGER, ValueType.NUMERIC).contains(column.type()) && choices.isChosen(50);
        return column.text() + " = "
                + (isIncrement
                        ? "%s.%s + %s"
                                .formatted(
                                        table.name(),
                                        column.text(),
                                        column.type().generateLiteral(choices))
                        : column.type().generateNullableLiteral(choices));
    }

    private String generateEquality(Term column) {
        return column.text() + " = " + column.type().generateLiteral(choices);
    }

    private static List<Term> getKey(Relation table) {
        return table.columns().subList(0, table.keyColumnCount());
    }

    private static List<Term> getValueColumns(Relation table) {
        return table.columns().subList(table.keyColumnCount(), table.columns().size());
    }
}
