package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that sharing never changes a result. Many overlapping views of one snowflake schema are maintained together and
 * compared with their queries, which are planned alone and evaluated from scratch.
 */
final class SharedPlanTest {
    private static final String SCHEMA = """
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
                    List.of("o.score"),
                    List.of("o.tier = '?'", "o.score > 1", "o.tier <> c.kind")),
            new Source(
                    ALERTS,
                    List.of("a.reason", "a.owner_id"),
                    List.of(),
                    List.of("a.reason = '?'", "a.reason IS NULL")),
            new Source(
                    " JOIN regions r ON r.region_id = c.region_id",
                    List.of("r.zone"),
                    List.of("c.credit * r.rate"),
                    List.of("r.zone = '?'", "r.rate > 0")));
    private static final Source SPONSORS = new Source(
            " JOIN owners s ON s.owner_id = o.sponsor_id", List.of("s.tier"), List.of(), List.of("s.score > o.score"));

    private final EmbeddedBackend backend =
            new EmbeddedBackend(new LocalEngine(ShardConfiguration.of(0, 3).withBackfillRowsPerStep(2), false), 1);
    private final SqlSession session = backend.openSession();
    private final List<String> queries = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lockstep.sharedPlanSeeds", 8));
    }

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sharedViewsEqualTheirQueries(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        run(SCHEMA);
        for (int round = 0; round < 6; round++) {
            if (round % 3 == 0) {
                createViews(IntStream.range(0, 8)
                        .mapToObj(_ -> generateFamily(random))
                        .flatMap(List::stream)
                        .toList());
            }
            for (int commit = 0; commit < 3; commit++) {
                run(IntStream.range(0, 20).mapToObj(_ -> generateChange(random)).collect(Collectors.joining(";")));
            }
            for (int index = 0; index < queries.size(); index++) {
                assertThat(run("SELECT * FROM v" + index))
                        .as("seed=%d round=%d: %s", seed, round, queries.get(index))
                        .containsExactlyInAnyOrderElementsOf(run(queries.get(index)));
            }
        }
    }

    @Test
    void joinsAnotherViewsGroupsOnlyForSums() {
        run(SCHEMA + "CREATE TABLE fees (region_id integer NOT NULL, amount integer NOT NULL);");
        String from = " FROM fees JOIN regions USING (region_id) GROUP BY zone";
        run(
                "INSERT INTO regions VALUES (1, 'a', 0), (2, 'a', 0); INSERT INTO fees VALUES (1, 5), (1, 5), (1, 7), (2, 1)");
        createViews(List.of("SELECT region_id, sum(amount) FROM fees GROUP BY 1"));
        for (String aggregate : List.of("sum(amount)", "sum(region_id)", "count(*)")) {
            createViews(List.of("SELECT zone, " + aggregate + from));
            String viewName = "v" + (queries.size() - 1);
            run("UPDATE regions SET zone = zone || 'x' WHERE region_id = 1; INSERT INTO fees VALUES (1, 2)");

            assertThat(run("SELECT * FROM " + viewName))
                    .as(aggregate)
                    .containsExactlyInAnyOrderElementsOf(run(queries.getLast()));
            run("DROP MATERIALIZED VIEW " + viewName);
        }
    }

    @Test
    void confinesAnErrorToTheFamilyMemberThatDependsOnIt() {
        run(SCHEMA);
        List<String> templates = List.of(
                "SELECT card_id FROM cards WHERE kind = '?' AND credit > 0",
                "SELECT region_id, sum(credit) FROM cards WHERE kind = '?' GROUP BY 1",
                "SELECT region_id, count(*) FROM cards WHERE kind = '?' AND credit > 0 GROUP BY 1",
                "SELECT card_id FROM cards WHERE kind = '?' ORDER BY credit LIMIT 1",
                "SELECT tier, count(*) FROM cards c" + OWNERS + " WHERE tier = '?' AND credit > 0 GROUP BY 1");
        createViews(templates.stream()
                .flatMap(template -> Stream.of(template.replace('?', 'a'), template.replace('?', 'b')))
                .toList());
        run("INSERT INTO owners VALUES (1, 'a', 0, 0), (2, 'b', 0, 0)");
        run("INSERT INTO cards VALUES (1, 1, 1, 'a', 9999), (2, 2, 1, 'b', 5), (3, 1, 1, 'a', 1)");

        run("UPDATE cards SET credit = credit + 1 WHERE card_id = 1");
        for (int index = 0; index < queries.size(); index += 2) {
            String failingRead = "SELECT * FROM v" + index;
            assertThatThrownBy(() -> run(failingRead))
                    .as(queries.get(index))
                    .isInstanceOfSatisfying(
                            LockstepException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NUMERIC_OUT_OF_RANGE));
            assertThat(run("SELECT * FROM v" + (index + 1)))
                    .as(queries.get(index + 1))
                    .hasSize(1);
        }

        run("DELETE FROM cards WHERE card_id = 1");
        IntStream.range(0, queries.size())
                .forEach(index -> assertThat(run("SELECT * FROM v" + index)).hasSize(1));
    }

    private void createViews(List<String> newQueries) {
        StringBuilder script = new StringBuilder();
        for (String query : newQueries) {
            script.append("CREATE MATERIALIZED VIEW v%d AS %s;".formatted(queries.size(), query));
            queries.add(query);
        }
        run(script.toString());
    }

    /** Returns one query with up to six choices of its constants. */
    private static List<String> generateFamily(RandomGenerator random) {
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

    private static String generateChange(RandomGenerator random) {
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

    private List<String> run(String script) {
        return Scripts.runScript(session, script);
    }
}
