package dev.lockstep.conformance.random;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A forest whose nodes change their parents, and a small graph with cycles, self-loops, parallel edges and NULL ends. */
final class RecursiveWorkload implements Workload {
    static final int VERTEX_COUNT = 12;

    private final Choices choices;
    private final List<String> viewNames = new ArrayList<>();

    RecursiveWorkload(Choices choices) {
        this.choices = choices;
    }

    @Override
    public String formatSchema() {
        return """
                CREATE TABLE nodes (id integer PRIMARY KEY, parent_id integer, kind integer NOT NULL, amount numeric(8,2) NOT NULL);
                CREATE TABLE edges (source integer, target integer, cost integer NOT NULL, expiry timestamptz NOT NULL);
                """;
    }

    @Override
    public String generateTransaction(boolean isLoad, Instant time) {
        return Stream.generate(() -> generateChange(isLoad ? choices.pickNumber(0, 1) : choices.pickNumber(0, 6), time))
                .limit(isLoad ? 2 * VERTEX_COUNT : choices.pickNumber(1, 6))
                .collect(Collectors.joining(";\n", "", ";\n"));
    }

    @Override
    public Function<Choices, Query> createQueryGenerator() {
        List<String> readableViews = List.copyOf(viewNames);
        return queryChoices ->
                new Query(new RecursiveViewGenerator(queryChoices, readableViews).generateQuery(), List.of());
    }

    @Override
    public void addView(String name, Query query) {
        viewNames.add(name);
    }

    private String generateChange(int kind, Instant time) {
        int id = choices.pickNumber(1, VERTEX_COUNT);
        return switch (kind) {
            case 0 ->
                "DELETE FROM nodes WHERE id = %d; INSERT INTO nodes VALUES (%d, %s, %d, %d.5)"
                        .formatted(id, id, pickParent(id), choices.pickNumber(1, 3), choices.pickNumber(0, 9));
            case 1, 2 ->
                "INSERT INTO edges VALUES (%s, %s, %d, '%s')"
                        .formatted(
                                pickEnd(),
                                pickEnd(),
                                choices.pickNumber(1, 3),
                                time.plusSeconds(choices.pickNumber(-20, 300)));
            case 3 -> "UPDATE nodes SET parent_id = %s WHERE id = %d".formatted(pickParent(id), id);
            case 4 -> "DELETE FROM edges WHERE %s = %d".formatted(choices.pickText("source", "target"), id);
            case 5 -> "UPDATE edges SET target = %s WHERE source = %d AND cost < 3".formatted(pickEnd(), id);
            default -> "DELETE FROM nodes WHERE id = %d".formatted(id);
        };
    }

    /** A parent has a lower id, so that the forest has no cycle. */
    private String pickParent(int id) {
        return id == 1 || choices.isChosen(15)
                ? "NULL"
                : String.valueOf(choices.pickNumber(Math.max(1, id - 4), id - 1));
    }

    private String pickEnd() {
        return choices.isChosen(4) ? "NULL" : String.valueOf(choices.pickNumber(1, VERTEX_COUNT));
    }
}
