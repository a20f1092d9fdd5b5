package dev.lockstep.conformance.random;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates a view over {@link StarWorkload}'s schema, in the shapes that the optimizer rewrites: aggregates over joins
 * on primary keys, constants in predicates, time windows, top-k, and views on views. Aggregate arguments and outputs may
 * divide by zero or overflow; SQL evaluates them on exactly the rows that pass, so the errors must agree too.
 */
final class StarViewGenerator {
    private final Choices choices;
    private final List<String> keys = new ArrayList<>();
    private final List<String> amounts = new ArrayList<>();
    private final List<String> conditions = new ArrayList<>();
    private final StringBuilder from = new StringBuilder();

    /** Starts a query; {@code views} have an integer {@code c0} and a numeric {@code c1}. */
    StarViewGenerator(Choices choices, List<String> views) {
        this.choices = choices;
        if (!views.isEmpty() && choices.isChosen(15)) {
            from.append(choices.pickElement(views)).append(" v");
            keys.addAll(List.of("v.c0", "v.c0 % 2"));
            amounts.add("v.c1");
            conditions.add("v.c1 > " + pickConstant("0", "50", "-20"));
            joinGroups("v.c0");
        } else if (choices.isChosen(55)) {
            addFacts();
        } else {
            from.append("items i");
            addItems();
        }
    }

    Workload.Query generateQuery() {
        String source = " FROM " + from
                + choices.generateList(0, 3, () -> choices.pickElement(conditions)).stream()
                        .map(condition -> " AND " + condition)
                        .collect(Collectors.joining("", " WHERE true", ""));
        if (choices.isChosen(20)) {
            return limitRows(
                    "SELECT %s AS c0, %s AS c1%s".formatted(choices.pickElement(keys), generateAmount(false), source));
        }
        List<String> groupKeys = choices.generateList(0, 3, () -> choices.pickElement(keys)).stream()
                .distinct()
                .toList();
        List<String> items =
                new ArrayList<>(List.of(groupKeys.isEmpty() ? "0" : groupKeys.getFirst(), generateAggregate(false)));
        items.addAll(
                groupKeys.stream().skip(1).filter(_ -> choices.isChosen(80)).toList());
        boolean isFinal = choices.isChosen(60);
        items.addAll(choices.generateList(0, 2, () -> generateAggregate(isFinal)));
        String query = IntStream.range(0, items.size())
                        .mapToObj(index -> items.get(index) + " AS c" + index)
                        .collect(Collectors.joining(", ", "SELECT ", source))
                + (groupKeys.isEmpty() ? "" : " GROUP BY " + String.join(", ", groupKeys));
        if (isFinal) {
            return new Workload.Query(query, List.of());
        }
        query += choices.isChosen(30)
                ? " HAVING %s > %s".formatted(generateAggregate(false), pickConstant("0", "2", "30"))
                : "";
        return limitRows("SELECT c0, c1 FROM (" + query + ") s");
    }

    private Workload.Query limitRows(String query) {
        String text = switch (choices.pickNumber(0, 5)) {
            case 0 -> "%s ORDER BY c1 DESC, c0 LIMIT %s".formatted(query, pickConstant("1", "3", "10"));
            case 1 ->
                "SELECT c0, c1 FROM (SELECT *, %s() OVER (PARTITION BY c0 ORDER BY c1) AS n FROM (%s) q) r WHERE n <= %s"
                        .formatted(choices.pickText("row_number", "rank", "dense_rank"), query, pickConstant("1", "2"));
            default -> query;
        };
        boolean hasIntegerKey = !text.matches(".*(kind|code|zone|date_trunc|[<>] 0\\)).* AS c0.*");
        return new Workload.Query(text, hasIntegerKey ? List.of(ValueType.INTEGER, ValueType.NUMERIC) : List.of());
    }

    private void addFacts() {
        from.append("facts f");
        keys.addAll(List.of("f.kind", "f.item_id", "f.quantity", "date_trunc('minute', f.at)", "(f.amount > 0)"));
        amounts.addAll(List.of("f.amount", "f.amount", "abs(f.amount)", "f.quantity"));
        conditions.addAll(List.of(
                "f.kind = " + pickKind(),
                "f.kind = " + pickKind(),
                "f.amount < " + pickConstant("0", "10"),
                "f.amount >= (SELECT avg(balance) FROM items)",
                "f.kind IN (" + pickKind() + ", 'c')",
                "f.at + interval " + pickConstant("'30 seconds'", "'2 minutes'") + " > now()"));
        if (choices.isChosen(80)) {
            from.append(pickJoin()).append("items i ON i.id = f.item_id");
            addItems();
        }
    }

    private void addItems() {
        keys.addAll(List.of("i.kind", "i.group_id", "i.code", "i.level / 2", "i.id"));
        amounts.addAll(List.of("i.balance", "i.balance", "i.level"));
        conditions.addAll(List.of(
                "i.kind = " + pickKind(),
                "i.kind = " + pickKind(),
                "i.level >= " + pickConstant("1", "3"),
                "i.balance < " + pickConstant("0", "50"),
                "i.code IS NOT NULL",
                "i.balance < ALL (SELECT rate FROM rates WHERE rate > 0)",
                choices.pickText("", "NOT ") + "EXISTS (SELECT 1 FROM flags x WHERE x.id = i.group_id)"));
        joinGroups("i.group_id");
        if (choices.isChosen(35)) {
            from.append(pickJoin()).append("rates r ON r.code = i.code");
            amounts.addAll(amounts.stream().map(amount -> amount + " * r.rate").toList());
            keys.add("r.code");
        }
    }

    private void joinGroups(String foreignKey) {
        if (choices.isChosen(55)) {
            from.append(pickJoin()).append("groups g ON g.id = ").append(foreignKey);
            keys.addAll(List.of("g.zone", "g.id", "g.weight"));
            conditions.addAll(List.of(
                    "g.zone = " + pickKind(), "g.zone = " + pickKind(), "g.weight <> " + choices.pickElement(amounts)));
            amounts.add(choices.pickElement(amounts) + " * g.weight");
        }
    }

    private String generateAggregate(boolean mayFail) {
        String filter = choices.isChosen(15)
                ? " FILTER (WHERE "
                        + choices.pickElement(conditions.stream()
                                .filter(condition -> !condition.contains("now()"))
                                .toList())
                        + ")"
                : "";
        return choices.pickText(
                        "sum(%1$s)%2$s",
                        "sum(%1$s)%2$s",
                        "sum(%1$s)%2$s",
                        "count(*)%2$s",
                        "count(%1$s)%2$s",
                        "round(avg(%1$s)%2$s, 2)",
                        "min(%1$s)%2$s",
                        "max(%1$s)%2$s",
                        "count(DISTINCT %3$s)%2$s")
                .formatted(generateAmount(mayFail), filter, choices.pickElement(keys));
    }

    private String generateAmount(boolean mayFail) {
        String template = mayFail && choices.isChosen(50)
                ? choices.pickText("round(%1$s / (%2$s - 77), 2)", "(%1$s * 100)::numeric(7,0)")
                : choices.pickText(
                        "%1$s",
                        "%1$s",
                        "%1$s",
                        "-%1$s",
                        "%1$s - %2$s",
                        "CASE WHEN %2$s > 0 THEN %1$s ELSE 0 END",
                        "coalesce(%1$s, 1)");
        return template.formatted(choices.pickElement(amounts), choices.pickElement(amounts));
    }

    private String pickJoin() {
        return choices.isChosen(80) ? " JOIN " : " LEFT JOIN ";
    }

    private String pickKind() {
        return choices.pickConstant(StarWorkload.KINDS);
    }

    private String pickConstant(String... values) {
        return choices.pickConstant(List.of(values));
    }
}
