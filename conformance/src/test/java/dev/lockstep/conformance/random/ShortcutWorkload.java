package dev.lockstep.conformance.random;

import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One narrow table with few distinct values, many ties, times around the ends of months, and now and then a row on which views fail. */
final class ShortcutWorkload implements Workload {
    private static final int ROW_COUNT = 30;

    private final Choices choices;
    private final Function<Choices, String> queryGenerator;

    ShortcutWorkload(Choices choices, Function<Choices, String> queryGenerator) {
        this.queryGenerator = queryGenerator;
        this.choices = choices;
    }

    @Override
    public String formatSchema() {
        return """
                CREATE TABLE t (id integer PRIMARY KEY, a integer NOT NULL, b bigint NOT NULL, c integer NOT NULL,
                    divisor integer NOT NULL, amount integer NOT NULL, at timestamp NOT NULL);
                """;
    }

    @Override
    public boolean choosesAmongEqualNumerics() {
        return false;
    }

    @Override
    public String generateTransaction(boolean isLoad, Instant time) {
        String correction = choices.isChosen(60) ? "UPDATE t SET divisor = 1 WHERE divisor = 0;\n" : "";
        return Stream.generate(() -> generateChange(isLoad))
                .limit(isLoad ? ROW_COUNT : choices.pickNumber(1, 6))
                .collect(Collectors.joining("", correction, ""));
    }

    @Override
    public Function<Choices, Query> createQueryGenerator() {
        return queryChoices -> new Query(queryGenerator.apply(queryChoices), List.of());
    }

    @Override
    public void addView(String name, Query query) {}

    private String generateChange(boolean isLoad) {
        int id = choices.pickNumber(1, ROW_COUNT);
        String delete = "DELETE FROM t WHERE id = %d;\n".formatted(id);
        if (!isLoad && choices.isChosen(20)) {
            return delete;
        }
        LocalDateTime at =
                LocalDateTime.of(2026, choices.pickNumber(1, 3), 27, 0, 0).plusHours(5L * choices.pickNumber(0, 24));
        return delete
                + "INSERT INTO t VALUES (%d, %d, %d, %d, %d, %d, '%s');\n"
                        .formatted(
                                id,
                                choices.pickNumber(1, 3),
                                choices.pickNumber(1, 3),
                                choices.pickNumber(1, 3),
                                !isLoad && choices.isChosen(15) ? 0 : choices.pickNumber(1, 3),
                                choices.pickNumber(1, 1000),
                                at);
    }
}
