package dev.lockstep.conformance.random;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Facts that refer to items, which refer to small dimensions. A load has more rows than one batch of the engine. */
final class StarWorkload implements Workload {
    static final ImmutableList<String> KINDS = ImmutableList.of("'a'", "'b'", "'c'", "'a kind beyond seven bytes'");
    private static final int GROUP_COUNT = 8;

    private final Choices choices;
    private final int itemCount;
    private final List<String> views = new ArrayList<>();

    StarWorkload(Choices choices) {
        this.choices = choices;
        this.itemCount = choices.pickElement(List.of(6, 40, 40, 700));
    }

    @Override
    public String formatSchema() {
        return """
                CREATE TABLE rates (code text PRIMARY KEY, rate numeric(8,3));
                CREATE TABLE groups (id integer PRIMARY KEY, zone text, weight integer);
                CREATE TABLE flags (id integer PRIMARY KEY);
                CREATE TABLE items (id bigint PRIMARY KEY, group_id integer, code text, kind text, level integer, balance numeric(18,2));
                CREATE TABLE facts (item_id bigint, kind text, quantity integer, amount numeric(18,2), at timestamp);
                """;
    }

    @Override
    public String generateTransaction(boolean isLoad, Instant time) {
        int statementCount = isLoad ? 20 + 3 * itemCount : choices.pickNumber(1, 30);
        return Stream.generate(() -> (isLoad || choices.isChosen(35) ? generateInsert(time) : generateChange()) + ";\n")
                .limit(statementCount)
                .collect(Collectors.joining());
    }

    @Override
    public Function<Choices, Query> createQueryGenerator() {
        List<String> visibleViews = List.copyOf(views);
        return queryChoices -> new StarViewGenerator(queryChoices, visibleViews).generateQuery();
    }

    @Override
    public void addView(String name, Query query) {
        if (!query.types().isEmpty()) {
            views.add(name);
        }
    }

    private String generateInsert(Instant time) {
        String insert = switch (choices.pickNumber(0, 15)) {
            case 0 -> "rates VALUES (%s, %s)".formatted(choices.pickElement(KINDS), pickAmount());
            case 1, 2 -> "groups VALUES (%d, %s, %s)".formatted(pickGroupId(), pickKind(), pickSmallNumber());
            case 3 -> "flags VALUES (%d)".formatted(2 * pickGroupId());
            case 4, 5, 6, 7, 8 ->
                "items VALUES (%d, %s, %s, %s, %s, %s)"
                        .formatted(
                                pickItemId(),
                                orNull(pickGroupId()),
                                pickKind(),
                                pickKind(),
                                pickSmallNumber(),
                                pickAmount());
            default ->
                "facts VALUES (%s, %s, %s, %s, '%s')"
                        .formatted(
                                orNull(pickItemId()),
                                pickKind(),
                                pickSmallNumber(),
                                pickAmount(),
                                time.plusSeconds(choices.pickNumber(-100, 20)));
        };
        return "INSERT INTO " + insert + " ON CONFLICT DO NOTHING";
    }

    private String generateChange() {
        return switch (choices.pickNumber(0, 15)) {
            case 0 -> "UPDATE rates SET rate = %s WHERE code = %s".formatted(pickAmount(), pickKind());
            case 1 ->
                "UPDATE groups SET %s WHERE id = %d"
                        .formatted(
                                choices.pickText("zone = " + pickKind(), "weight = " + pickSmallNumber()),
                                pickGroupId());
            case 2 ->
                choices.pickText(
                        "DELETE FROM groups WHERE id = " + pickGroupId(),
                        "DELETE FROM flags WHERE id = " + pickGroupId(),
                        "DELETE FROM rates WHERE code = " + pickKind());
            case 3 -> "DELETE FROM items WHERE id = " + pickItemId();
            case 4 ->
                "DELETE FROM facts WHERE "
                        + choices.pickText("item_id = " + pickItemId(), "amount = 77", "abs(amount) > 1000");
            case 5 -> "UPDATE facts SET amount = %s WHERE item_id = %d".formatted(pickAmount(), pickItemId());
            case 6 ->
                "UPDATE items SET balance = 1 WHERE "
                        + choices.pickText("balance = 77", "abs(balance) > 1000", "level = 2");
            case 7, 8, 9 ->
                "UPDATE items SET %s WHERE id = %d"
                        .formatted(
                                choices.pickText(
                                        "group_id = " + orNull(pickGroupId()),
                                        "kind = " + pickKind(),
                                        "code = " + pickKind(),
                                        "level = " + pickSmallNumber(),
                                        "balance = " + pickAmount()),
                                pickItemId());
            default ->
                "UPDATE items SET balance = balance + %d.25 WHERE id = %d"
                        .formatted(choices.pickNumber(-60, 60), pickItemId());
        };
    }

    /** Rarely returns a value on which a view's division or cast fails. */
    private String pickAmount() {
        return choices.pickNumber(0, 2 * itemCount + 20) == 0
                ? choices.pickText("77", "99999")
                : orNull(BigDecimal.valueOf(choices.pickNumber(-300, 300) * 25L, 2));
    }

    private int pickItemId() {
        return choices.pickNumber(0, choices.isChosen(20) ? 2 : itemCount);
    }

    private int pickGroupId() {
        return choices.pickNumber(0, GROUP_COUNT);
    }

    private String pickKind() {
        return orNull(choices.pickElement(KINDS));
    }

    private String pickSmallNumber() {
        return orNull(choices.pickNumber(0, 4));
    }

    private String orNull(Object value) {
        return choices.isChosen(7) ? "NULL" : value.toString();
    }
}
