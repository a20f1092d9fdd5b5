package dev.lockstep.benchmarks.isolation;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The fixed scenarios of the isolation benchmark. */
public final class Scenarios {
    static final TestTable SMALL = new TestTable("iso_small", 1_000, 0);
    static final TestTable NOTES = new TestTable("iso_notes", 30_000, 24);
    private static final TestTable DOCUMENTS = new TestTable("iso_documents", 100_000, 0);
    private static final TestTable WIDE = new TestTable("iso_wide", 150, 1 << 20);
    private static final TestTable LARGE = new TestTable("iso_large", 2_000_000, 0);
    private static final TestTable FACTS = new TestTable("iso_facts", 10_000_000, 0);
    private static final TestTable HUGE = new TestTable("iso_huge", 40_000_000, 0);
    private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW IF NOT EXISTS iso_view AS ";
    private static final String DROP_VIEW = "DROP MATERIALIZED VIEW IF EXISTS iso_view";
    private static final String READ_VIEW = "SELECT 1 FROM iso_view LIMIT 1";
    private static final String LIKE_JOIN =
            "SELECT count(*) FROM generate_series(1, 8000) a, generate_series(1, 8000) b WHERE a::text LIKE '%' || b::text || '%'";

    private Scenarios() {}

    public static List<Scenario> listScenarios() {
        return Stream.of(
                        listQueryScenarios(),
                        listFeedScenarios(),
                        listViewScenarios(),
                        listWriteScenarios(),
                        listSchemaScenarios())
                .flatMap(List::stream)
                .toList();
    }

    private static List<Scenario> listQueryScenarios() {
        return List.of(
                Scenario.of("idle", 0, ""),
                Scenario.of(
                        "scan_filter", 4, "SELECT count(*) FROM iso_notes WHERE repeat(note, 100000) = note", NOTES),
                Scenario.of(
                        "many_scans", 200, "SELECT count(*) FROM iso_notes WHERE md5(repeat(note, 100)) = note", NOTES),
                Scenario.of("wide_result", 4, "SELECT repeat(note, 100000) FROM iso_notes", NOTES),
                Scenario.of(
                        "window_text",
                        4,
                        "SELECT string_agg(x::text, ',') OVER (ORDER BY x) FROM generate_series(1, 100000) x"),
                Scenario.of("like_join", 4, LIKE_JOIN).withTiming(Duration.ofSeconds(1), 1),
                Scenario.of("many_like_joins", 200, LIKE_JOIN).withTiming(Duration.ofSeconds(1), 1),
                Scenario.of("one_slow_call", 4, "SELECT repeat('a', 4000000) LIKE '%' || repeat('a', 2000000) || 'b'")
                        .withTiming(Duration.ofSeconds(1), 1),
                Scenario.of("constant_folding", 4, "SELECT " + joinTerms(1500, ", ", "repeat('x', 16000000 - %d)")),
                Scenario.of("long_statement", 4, _ -> "SELECT 1 WHERE 0 IN (" + "1,".repeat(8_000_000) + "2)"),
                Scenario.of(
                        "many_series",
                        4,
                        "SELECT count(*) FROM ("
                                + joinTerms(1500, " UNION ALL ", "SELECT * FROM generate_series(%d, 99999)") + ") s"),
                Scenario.of(
                        "open_cursors",
                        16,
                        "DECLARE c%d CURSOR WITH HOLD FOR SELECT * FROM iso_notes ORDER BY note"::formatted,
                        NOTES),
                Scenario.of("wide_rows", 16, "SELECT max(length(note)) FROM iso_wide", WIDE),
                Scenario.of("large_sort", 16, "SELECT * FROM iso_large ORDER BY note", LARGE));
    }

    private static List<Scenario> listFeedScenarios() {
        return List.of(
                Scenario.of(
                        "slow_filter",
                        8,
                        "SUBSCRIBE iso_balances WITH (filter.iso_balances = 'md5(repeat(balance::text, 1000000 + %d)) > ''f''')"
                                ::formatted),
                Scenario.of(
                                "stalled_snapshots",
                                16,
                                "DECLARE c%1$d CURSOR WITH HOLD FOR SUBSCRIBE iso_view WITH (filter.iso_view = 'id > -%1$d')"
                                        ::formatted,
                                NOTES)
                        .withSetup(CREATE_VIEW + "SELECT id, repeat(note, 20) AS note FROM iso_notes")
                        .withTiming(Duration.ZERO, 2)
                        .withCleanup(DROP_VIEW),
                Scenario.of(
                        "many_filters",
                        1000,
                        "SUBSCRIBE iso_balances WITH (filter.iso_balances = 'balance * balance > %d000000')"
                                ::formatted));
    }

    private static List<Scenario> listViewScenarios() {
        return List.of(
                createViewScenario(
                        "like_join_view",
                        "SELECT count(*) FROM iso_large a JOIN iso_small b ON a.note LIKE b.note || '%' WHERE a.id < 1000000"),
                createViewScenario(
                        "string_agg_view",
                        "SELECT length(string_agg(note, ',' ORDER BY id)) FROM iso_large WHERE id < 1000000"),
                createViewScenario("rank_view", "SELECT id, rank() OVER (ORDER BY note) FROM iso_large"),
                createViewScenario("wide_view", "SELECT id, repeat(note, 100000) FROM iso_large"),
                Scenario.of(
                                "large_definitions",
                                1,
                                "CREATE VIEW iso_d%1$d AS SELECT repeat('%1$d', 3000000) FROM iso_notes"::formatted,
                                NOTES)
                        .withTiming(Duration.ZERO, 4),
                Scenario.of(
                                "many_views",
                                1,
                                "CREATE MATERIALIZED VIEW iso_v%1$d AS SELECT count(*) FROM iso_small WHERE id > %1$d"
                                        ::formatted,
                                SMALL)
                        .withTiming(Duration.ZERO, 15),
                Scenario.of(
                                "create_and_drop",
                                1,
                                number -> number % 2 == 0 ? CREATE_VIEW + "SELECT count(*) FROM iso_small" : DROP_VIEW,
                                SMALL)
                        .withTiming(Duration.ZERO, 3)
                        .withCleanup(DROP_VIEW));
    }

    private static List<Scenario> listWriteScenarios() {
        return List.of(
                Scenario.of(
                                "large_fan_out",
                                1,
                                number -> number == 0 ? "UPDATE iso_small SET category = -1 WHERE id = 0" : READ_VIEW,
                                SMALL,
                                FACTS)
                        .withSetup(CREATE_VIEW
                                + "SELECT f.id, d.category FROM iso_facts f JOIN iso_small d ON f.flag = d.id")
                        .withCleanup(DROP_VIEW),
                Scenario.of(
                                "rank_update",
                                1,
                                number -> number == 0 ? "UPDATE iso_large SET note = '' WHERE id = 999999" : READ_VIEW,
                                LARGE)
                        .withSetup(CREATE_VIEW + "SELECT id, rank() OVER (ORDER BY note) FROM iso_large")
                        .withCleanup(DROP_VIEW),
                Scenario.of("growing_update", 1, "UPDATE iso_documents SET note = repeat(id::text, 20000)", DOCUMENTS),
                Scenario.of(
                                "like_update",
                                1,
                                number ->
                                        "UPDATE iso_large SET flag = 0 WHERE note || repeat('a', %d) LIKE '%%a_a_a_a_a_b%%'"
                                                .formatted(10 << number % 4),
                                LARGE)
                        .withTiming(Duration.ZERO, 4),
                Scenario.of(
                                "quadratic_views",
                                1,
                                number -> number == 0 ? "UPDATE iso_documents SET flag = 1" : "SELECT 1",
                                DOCUMENTS)
                        .withSetup(
                                joinTerms(
                                        7,
                                        ";",
                                        "CREATE MATERIALIZED VIEW iso_q%1$d AS SELECT count(*) FROM iso_documents a JOIN iso_documents b ON a.id * b.id = %1$d + a.category WHERE a.flag = 1 AND b.flag = 1"))
                        .withCleanup(joinTerms(7, ";", "DROP MATERIALIZED VIEW iso_q%d")));
    }

    private static List<Scenario> listSchemaScenarios() {
        String replaceView = "CREATE OR REPLACE MATERIALIZED VIEW iso_view AS ";
        return List.of(
                Scenario.of(
                        "alter_table",
                        1,
                        number -> List.of(
                                        "ALTER TABLE iso_huge ADD extra bigint NOT NULL DEFAULT 1",
                                        "ALTER TABLE iso_huge RENAME extra TO other",
                                        "ALTER TABLE iso_huge DROP other")
                                .get(number % 3),
                        HUGE),
                Scenario.of(
                                "replace_aggregate",
                                1,
                                (replaceView + "SELECT category, sum(id + %d) FROM iso_huge GROUP BY category")
                                        ::formatted,
                                HUGE)
                        .withTiming(Duration.ZERO, 6)
                        .withCleanup(DROP_VIEW),
                Scenario.of(
                                "create_table_as",
                                1,
                                number -> number == 0
                                        ? "CREATE TABLE iso_copy AS SELECT id, category, note FROM iso_huge"
                                        : "SELECT 1 FROM iso_copy LIMIT 1",
                                HUGE)
                        .withTiming(Duration.ZERO, 12)
                        .withCleanup("DROP TABLE IF EXISTS iso_copy"),
                Scenario.of(
                                "replace_large_view",
                                1,
                                (replaceView + "SELECT id, category, note FROM iso_large WHERE category <> %d")
                                        ::formatted,
                                LARGE)
                        .withTiming(Duration.ZERO, 2)
                        .withCleanup(DROP_VIEW));
    }

    private static Scenario createViewScenario(String name, String query) {
        return Scenario.of(name, 1, number -> number == 0 ? CREATE_VIEW + query : READ_VIEW, LARGE, SMALL)
                .withCleanup(DROP_VIEW);
    }

    /** Joins {@code count} copies of {@code format}, each with its index. */
    static String joinTerms(int count, String separator, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }
}
