package dev.lockstep.query;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates overlapping views of one snowflake schema, and changes to its tables. */
final class SnowflakeWorkload {
    static final String SCHEMA = """
            CREATE TABLE regions (region_id integer PRIMARY KEY, zone text NOT NULL, rate numeric(6,2));
            CREATE TABLE owners (owner_id bigint PRIMARY KEY, tier text NOT NULL, score integer, sponsor_id bigint);
            CREATE TABLE alerts (owner_id bigint PRIMARY KEY, reason text);
            CREATE TABLE cards (card_id bigint PRIMARY KEY, owner_id bigint, region_id integer, kind text, credit numeric(6,2));
            CREATE TABLE charges (card_id bigint, amount numeric(6,2), channel text NOT NULL);
            """;
    private static final String OWNERS = " JOIN owners o ON o.owner_id = c.owner_id";
    private static final String ALERTS = " JOIN alerts a ON a.owner_id = c.owner_id";

    /** A part of a FROM clause, with the group keys, summands and predicates that it makes available. */
    private record Source(String text, List<String> keys, List<String> summands, List<String> predicates) {}

    private static final Source CARDS = new Source(
            "cards c",
            List.of("c.kind", "c.region_id", "c.owner_id", "c.card_id"),
            List.of("c.credit", "abs(c.credit)"),
            List.of(
                    "c.kind = '?'",
                    "c.credit > 0",
                    "c.owner_id IS NULL",
                    "c.region_id = #",
                    "NOT EXISTS (SELECT 1 FROM alerts x WHERE x.owner_id = c.owner_id)",
                    "c.owner_id IN (SELECT owner_id FROM alerts)"));
    private static final Source CHARGES = new Source(
            "charges p JOIN ",
            List.of("p.channel", "p.amount > 0"),
            List.of(
                    "p.amount",
                    "-p.amount",
                    "CASE WHEN p.amount > 0 THEN p.amount ELSE 0 END",
                    "CASE WHEN p.amount < 0 THEN -p.amount END"),
            List.of("p.channel = '?'", "p.amount < 0", "p.amount < c.credit"));
    private static final List<Source> DIMENSIONS = List.of(
            new Source(
                    OWNERS,
                    List.of("o.tier", "o.score / 2"),
                    List.of("o.score", "o.score * c.credit"),
                    List.of("o.tier = '?'", "o.score > 1", "o.tier <> c.kind")),
            new Source(
                    ALERTS,
                    List.of("a.reason", "a.owner_id"),
                    List.of(),
                    List.of("a.reason = '?'", "a.reason IS NULL")),
            new Source(
                    " JOIN regions r ON r.region_id = c.region_id",
                    List.of("r.zone"),
                    List.of("c.credit * r.rate", "r.rate * c.credit * c.region_id"),
                    List.of("r.zone = '?'", "r.rate > 0")));
    private static final Source SPONSORS = new Source(
            " JOIN owners s ON s.owner_id = o.sponsor_id", List.of("s.tier"), List.of(), List.of("s.score > o.score"));

    private SnowflakeWorkload() {}

    /** Returns one query with up to six choices of its constants. */
    static List<String> generateFamily(RandomGenerator random) {
        String template = generateQuery(random);
        return IntStream.range(0, random.nextInt(1, 7))
                .mapToObj(member -> template.replace('?', (char) ('a' + member)).replace("#", String.valueOf(member)))
                .distinct()
                .toList();
    }

    private static String generateQuery(RandomGenerator random) {
        List<Source> sources = new ArrayList<>(random.nextBoolean() ? List.of(CHARGES, CARDS) : List.of(CARDS));
        StringBuilder from = new StringBuilder(
                sources.size() == 1 ? CARDS.text() : CHARGES.text() + CARDS.text() + " ON c.card_id = p.card_id");
        for (Source dimension : Iterables.concat(DIMENSIONS, List.of(SPONSORS))) {
            if (random.nextInt(5) < 2 && (!dimension.equals(SPONSORS) || sources.contains(DIMENSIONS.getFirst()))) {
                sources.add(dimension);
                from.append(random.nextInt(4) == 0 ? " LEFT" : "").append(dimension.text());
            }
        }
        from.append(" WHERE true");
        choose(random, sources, Source::predicates, random.nextInt(3))
                .forEach(predicate -> from.append(" AND ").append(predicate));
        List<String> keys = choose(random, sources, Source::keys, random.nextInt(1, 3));
        String summand = choose(random, sources, Source::summands, 1).getFirst();
        String keyList = String.join(", ", keys);
        String columns = IntStream.range(0, keys.size())
                .mapToObj(index -> keys.get(index) + " AS k" + index)
                .collect(Collectors.joining(", "));
        return switch (random.nextInt(9)) {
            case 0 -> "SELECT %s, %s AS x FROM %s".formatted(columns, summand, from);
            case 1 -> "SELECT %s, %s AS x FROM %s ORDER BY x, %s LIMIT 3".formatted(columns, summand, from, keyList);
            case 2 -> "SELECT count(*), sum(%s) FROM %s".formatted(summand, from);
            case 3 -> "SELECT %s, count(DISTINCT %s) FROM %s GROUP BY %s".formatted(columns, summand, from, keyList);
            case 4 ->
                "SELECT %s, sum(%s) AS x FROM %s GROUP BY %s HAVING count(*) > 1 ORDER BY x, %s LIMIT 2"
                        .formatted(columns, summand, from, keyList, keyList);
            case 5 ->
                "SELECT g.*, t.tier FROM (SELECT c.owner_id, c.kind, sum(%s) FROM %s GROUP BY 1, 2) g LEFT JOIN owners t USING (owner_id)"
                        .formatted(summand, from);
            default ->
                "SELECT %s, sum(%s), count(%s) FROM %s GROUP BY %s"
                        .formatted(columns, summand, random.nextBoolean() ? "*" : summand, from, keyList);
        };
    }

    private static List<String> choose(
            RandomGenerator random, List<Source> sources, Function<Source, List<String>> part, int count) {
        List<String> candidates = sources.stream()
                .flatMap(source -> part.apply(source).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates, random);
        return candidates.subList(0, count);
    }

    static String generateChange(RandomGenerator random) {
        Supplier<String> id = () -> String.valueOf(random.nextInt(6));
        Supplier<String> text = () -> "'" + (char) ('a' + random.nextInt(3)) + "'";
        Supplier<String> amount = () -> String.valueOf(random.nextInt(-300, 500) / 100.0);
        UnaryOperator<String> orNull = value -> random.nextInt(6) == 0 ? "NULL" : value;
        return switch (random.nextInt(12)) {
            case 0 ->
                "INSERT INTO regions VALUES (%s, %s, %s)".formatted(id.get(), text.get(), orNull.apply(amount.get()));
            case 1, 2 ->
                "INSERT INTO owners VALUES (%s, %s, %s, %s)"
                        .formatted(id.get(), text.get(), orNull.apply(id.get()), orNull.apply(id.get()));
            case 3 -> "INSERT INTO alerts VALUES (%s, %s)".formatted(id.get(), orNull.apply(text.get()));
            case 4, 5 ->
                "INSERT INTO cards VALUES (%s, %s, %s, %s, %s)"
                        .formatted(
                                id.get(),
                                orNull.apply(id.get()),
                                orNull.apply(id.get()),
                                orNull.apply(text.get()),
                                orNull.apply(amount.get()));
            case 6 -> "UPDATE cards SET credit = credit + %s WHERE card_id = %s".formatted(amount.get(), id.get());
            case 7 ->
                "DELETE FROM "
                        + List.of(
                                        "regions WHERE region_id",
                                        "owners WHERE owner_id",
                                        "alerts WHERE owner_id",
                                        "cards WHERE card_id",
                                        "charges WHERE card_id")
                                .get(random.nextInt(5))
                        + " = " + id.get();
            default ->
                "INSERT INTO charges VALUES (%s, %s, %s)"
                        .formatted(orNull.apply(id.get()), orNull.apply(amount.get()), text.get());
        };
    }
}
