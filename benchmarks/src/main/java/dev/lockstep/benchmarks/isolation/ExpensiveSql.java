package dev.lockstep.benchmarks.isolation;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates queries, writes, views and feed filters that take much time or memory. A seed and a number decide each. */
public final class ExpensiveSql {
    static final TestTable SCRATCH = new TestTable("iso_scratch", 5_000, 8);
    private static final int SESSION_COUNT = 4;
    private static final int VIEW_COUNT = 3;

    private final SplittableRandom random;

    ExpensiveSql(long seed, int number) {
        random = new SplittableRandom(seed * 1_000_003 + number);
    }

    /** Returns a scenario of random statements, which write and create views unless {@code isReadOnly}. */
    public static Scenario createScenario(long seed, boolean isReadOnly) {
        return Scenario.of(
                        "seed_" + seed,
                        SESSION_COUNT,
                        number -> new ExpensiveSql(seed, number).generateStatement(isReadOnly),
                        Scenarios.SMALL,
                        Scenarios.NOTES,
                        SCRATCH)
                .withTiming(Duration.ofSeconds(1), 1)
                .withCleanup(
                        "DROP MATERIALIZED VIEW IF EXISTS " + Scenarios.joinTerms(VIEW_COUNT, ", ", "iso_random%d"),
                        "UPDATE iso_scratch SET note = id::text");
    }

    private String generateStatement(boolean isReadOnly) {
        String viewName = "iso_random" + random.nextInt(VIEW_COUNT);
        return switch (random.nextInt(isReadOnly ? 9 : 14)) {
            case 0 ->
                "SUBSCRIBE iso_balances WITH (filter.iso_balances = '%s', min_interval_ms = %d)"
                        .formatted(
                                generatePredicate("balance::text").replace("'", "''"),
                                random.nextInt(2) * chooseSize(60_000));
            case 1 -> "DECLARE c%d CURSOR WITH HOLD FOR %s".formatted(random.nextInt(1 << 30), generateQuery());
            case 2 -> random.nextInt(4) == 0 ? "CLOSE ALL" : generateLongStatement();
            case 9, 10 -> "CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS %s".formatted(viewName, generateQuery());
            case 11, 12 -> "DROP MATERIALIZED VIEW IF EXISTS " + viewName;
            case 13 -> generateWrite();
            default -> generateQuery();
        };
    }

    String generateWrite() {
        return chooseOne(
                "UPDATE iso_scratch SET note = %s WHERE id < %d".formatted(generateText("note", 2), chooseSize(5_000)),
                "UPDATE iso_scratch SET flag = flag + 1 WHERE " + generatePredicate("note"),
                "DELETE FROM iso_scratch WHERE id > 4990 AND " + generatePredicate("note"),
                "INSERT INTO iso_scratch VALUES %s ON CONFLICT (id) DO UPDATE SET note = excluded.note"
                        .formatted(Scenarios.joinTerms(
                                chooseSize(2_000),
                                ", ",
                                "(%1$d, 0, 0, repeat('%1$d', " + chooseSize(1_000_000) + "))")));
    }

    private String generateLongStatement() {
        return switch (random.nextInt(6)) {
            case 0 ->
                "SELECT count(*) FROM iso_notes WHERE category + 1 IN (%s)"
                        .formatted(Scenarios.joinTerms(chooseSize(300_000), ",", "%d"));
            case 1 ->
                "SELECT count(*) FROM iso_notes WHERE "
                        + Scenarios.joinTerms(chooseSize(30_000), " OR ", "note LIKE '%%x%d'");
            case 2 ->
                "SELECT %s FROM %s a"
                        .formatted(
                                Scenarios.joinTerms(
                                        chooseSize(1_500), ", ", "repeat(note || '%d', " + chooseSize(100_000) + ")"),
                                generateSource());
            case 3 -> "SELECT count(*) FROM " + Scenarios.joinTerms(chooseSize(300), ", ", "iso_small t%d");
            case 4 ->
                Scenarios.joinTerms(
                        chooseSize(1_500),
                        chooseOne(" UNION ", " UNION ALL "),
                        "SELECT id + %d FROM " + generateSource() + " a");
            default -> {
                int depth = chooseSize(60);
                yield IntStream.rangeClosed(1, depth)
                        .mapToObj(level -> chooseOne(
                                        ", t%1$d AS (SELECT x || x AS x FROM t%2$d)",
                                        ", t%1$d AS (SELECT x FROM t%2$d UNION ALL SELECT x FROM t%2$d)")
                                .formatted(level, level - 1))
                        .collect(Collectors.joining(
                                "", "WITH t0 AS (SELECT note AS x FROM iso_small)", " SELECT max(x) FROM t" + depth));
            }
        };
    }

    String generateQuery() {
        String text = generateText("a.note", 2);
        String from = random.nextInt(3) > 0
                ? generateSource() + " a"
                : "%s a %s JOIN %s b ON %s"
                        .formatted(
                                generateSource(),
                                chooseOne("INNER", "LEFT"),
                                generateSource(),
                                chooseOne(
                                        "true",
                                        "a.id % 3 = b.id % 3",
                                        "a.id < b.id",
                                        "a.note LIKE '%' || b.note || '%'",
                                        generatePredicate("(a.note || b.note)")));
        from += random.nextInt(3) > 0 ? "" : " WHERE " + generatePredicate("a.note");
        String frame = chooseOne(
                "",
                "ORDER BY a.id",
                "ORDER BY a.id ROWS BETWEEN %d PRECEDING AND %d FOLLOWING"
                        .formatted(chooseSize(50_000), chooseSize(50_000)));
        return chooseOne(
                "SELECT count(*) AS x FROM " + from,
                "SELECT a.id, %s AS x FROM %s".formatted(text, from),
                "SELECT DISTINCT %s AS x FROM %s".formatted(text, from),
                "SELECT %s AS x FROM %s ORDER BY 1 LIMIT %d".formatted(text, from, chooseSize(10_000_000)),
                "SELECT %s AS x, count(*) FROM %s GROUP BY 1".formatted(text, from),
                "SELECT string_agg(%s, ',' ORDER BY a.id) AS x FROM %s".formatted(text, from),
                "SELECT count(DISTINCT %s) AS x FROM %s GROUP BY CUBE (a.id, a.note, a.id / 2, a.id / 3)"
                        .formatted(text, from),
                "SELECT %s OVER (%s) AS x FROM %s"
                        .formatted(
                                chooseOne("string_agg(%s, ',')", "max(%s)", "sum(length(%s)::float8)", "lag(%s)")
                                        .formatted(text),
                                frame,
                                from),
                "SELECT (SELECT max(c.note) FROM iso_notes c WHERE c.note < %s) AS x FROM %s".formatted(text, from));
    }

    String generateSource() {
        return chooseOne(
                "iso_small",
                "iso_notes",
                "iso_scratch",
                "(SELECT x AS id, x::text AS note FROM generate_series(1, %d) x)".formatted(chooseSize(100_000)));
    }

    String generatePredicate(String column) {
        String text = generateText(column, 2);
        return chooseOne(
                text + " = " + column,
                text + " > " + generateText(column, 1),
                "%s %s '%%' || repeat('%s', %d) || 'b'"
                        .formatted(text, chooseOne("LIKE", "ILIKE"), chooseOne("a", "_", "%a"), chooseSize(100_000)),
                "%s %s repeat('%s', %d)"
                        .formatted(
                                text,
                                chooseOne("~", "~*"),
                                chooseOne("(a|aa)*", "[À-ỹ]?", ".{0,200}", "(.*)"),
                                chooseSize(2_000)),
                "strpos(%s, %s || 'b') > 0".formatted(text, generateText(column, 1)));
    }

    String generateText(String column, int depth) {
        if (depth == 0) {
            return random.nextInt(5) == 0 ? "'a'::text" : column;
        }
        String text = generateText(column, depth - 1);
        int size = chooseSize(4_000_000);
        return chooseOne(
                text,
                "repeat(%s, %d)".formatted(text, size),
                "repeat(%s, %d)".formatted(text, chooseSize(10_000)),
                "lpad(%s, %d, 'a')".formatted(text, size),
                "%s(%s)".formatted(chooseOne("md5", "upper", "reverse", "initcap"), text),
                "replace(%s, 'a', repeat('a', %d))".formatted(text, size),
                "translate(%s, repeat('é', %d), 'e')".formatted(text, size),
                "btrim(%s, repeat('b', %d) || 'a')".formatted(text, size),
                "regexp_replace(%s, '%s', '\\&\\&', 'g')".formatted(text, chooseOne(".", "a.*b|a")),
                "(lpad(length(%s)::text, %d, '7')::numeric %s)::text"
                        .formatted(text, chooseSize(130_000), chooseOne("* 3", "/ 7", "% 1000003", "^ 2")));
    }

    /** Returns a size from 1 to {@code maxSize}, in which each order of magnitude occurs, and the larger ones more often. */
    int chooseSize(int maxSize) {
        return (int) Math.pow(maxSize, Math.sqrt(random.nextDouble()));
    }

    String chooseOne(String... alternatives) {
        return alternatives[random.nextInt(alternatives.length)];
    }
}
