package dev.lockstep.conformance.random;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Four tables with the same columns, whose keys have enough rows for joins to sort them and for windows to slide. */
final class RangeWorkload implements Workload {
    private static final ImmutableList<String> COLUMNS =
            ImmutableList.of("k", "n", "amount", "ratio", "day", "at", "label");

    private final Choices choices;
    private final int rowCount;

    RangeWorkload(Choices choices) {
        this.choices = choices;
        this.rowCount = choices.pickElement(List.of(10, 70, 150));
    }

    @Override
    public String formatSchema() {
        return Stream.of("trades", "quotes", "limits", "clock")
                .map(name ->
                        "CREATE TABLE %s (id integer %s, k integer, n integer, amount numeric(12,2), ratio float8, day date, at timestamptz, label text);\n"
                                .formatted(name, name.equals("quotes") ? "" : "PRIMARY KEY"))
                .collect(Collectors.joining());
    }

    @Override
    public String generateTransaction(boolean isLoad, Instant time) {
        return Stream.generate(() -> generateStatement(isLoad) + ";\n")
                .limit(isLoad ? 2L * rowCount : choices.pickNumber(1, 25))
                .collect(Collectors.joining());
    }

    @Override
    public Function<Choices, Query> createQueryGenerator() {
        return queryChoices -> new Query(new RangeViewGenerator(queryChoices).generateQuery(), List.of());
    }

    @Override
    public void addView(String name, Query query) {}

    private String generateStatement(boolean isLoad) {
        String table = choices.pickText("trades", "trades", "quotes", "quotes", "limits", "clock");
        int id = choices.pickNumber(
                0,
                switch (table) {
                    case "clock" -> choices.isChosen(2) ? 1 : 0;
                    case "limits" -> 2;
                    default -> rowCount;
                });
        if (isLoad || choices.isChosen(25)) {
            return "INSERT INTO %s VALUES (%d, %s) ON CONFLICT DO NOTHING"
                    .formatted(
                            table, id, COLUMNS.stream().map(this::generateValue).collect(Collectors.joining(", ")));
        }
        String column = choices.pickElement(COLUMNS);
        String condition = "id BETWEEN %d AND %d".formatted(id, id + choices.pickElement(List.of(0, 0, 0, 9)));
        return choices.isChosen(15)
                ? "DELETE FROM %s WHERE %s".formatted(table, condition)
                : "UPDATE %s SET %s = %s WHERE %s".formatted(table, column, generateValue(column), condition);
    }

    private String generateValue(String column) {
        int number = choices.pickNumber(-20, 60);
        return choices.isChosen(5)
                ? "NULL"
                : switch (column) {
                    case "k" -> String.valueOf(number & 1);
                    case "n" -> String.valueOf(number);
                    case "amount", "ratio" ->
                        BigDecimal.valueOf(number * 75L, 2).toPlainString();
                    case "day" -> "'%s'".formatted(LocalDate.ofEpochDay(number));
                    case "at" -> "'%s'".formatted(Instant.EPOCH.plus(Duration.ofHours(number * 18L)));
                    default -> "'%s%d'".formatted(choices.pickText("a", "a label beyond seven bytes "), number);
                };
    }
}
