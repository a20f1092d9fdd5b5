package dev.lockstep.benchmarks.isolation;

import java.time.Duration;

/** Generates expensive recursions, replacements, indexes, copies, snapshots and savepoints from the parts of {@link ExpensiveSql}. */
public final class ExtendedSql {
    private static final int SESSION_COUNT = 4;

    private final ExpensiveSql parts;

    private ExtendedSql(long seed, int number) {
        parts = new ExpensiveSql(seed, number);
    }

    public static Scenario createScenario(long seed) {
        return Scenario.of(
                        "extended_" + seed,
                        SESSION_COUNT,
                        number -> new ExtendedSql(seed, number).generateStatement(),
                        Scenarios.SMALL,
                        Scenarios.NOTES,
                        ExpensiveSql.SCRATCH)
                .withTiming(Duration.ofSeconds(1), 1)
                .withSetup(
                        "CREATE TABLE iso_copy (id bigint, note text)",
                        "CREATE MATERIALIZED VIEW iso_replaced AS SELECT id, note FROM iso_small",
                        "CREATE MATERIALIZED VIEW iso_dependent AS SELECT note, count(*) FROM iso_replaced GROUP BY note")
                .withCleanup(
                        "DROP MATERIALIZED VIEW IF EXISTS iso_recursion, iso_dependent, iso_replaced",
                        "DROP INDEX IF EXISTS iso_index",
                        "DROP TABLE IF EXISTS iso_copy, iso_created",
                        "DROP SNAPSHOT IF EXISTS iso_snapshot",
                        "UPDATE iso_scratch SET note = id::text");
    }

    private String generateStatement() {
        return parts.chooseOne(
                generateRecursion(),
                parts.chooseOne(
                        "CREATE MATERIALIZED VIEW IF NOT EXISTS iso_recursion AS " + generateRecursion(),
                        "DROP MATERIALIZED VIEW IF EXISTS iso_recursion"),
                "CREATE OR REPLACE MATERIALIZED VIEW iso_replaced AS " + generateRows(),
                generateIndexStatement(),
                generateCopy(),
                parts.chooseOne("CREATE SNAPSHOT IF NOT EXISTS iso_snapshot", "DROP SNAPSHOT IF EXISTS iso_snapshot"),
                generateSavepoints(),
                parts.generateWrite());
    }

    /** The recursions are deep, wide, cyclic, or have values that grow with each iteration. */
    private String generateRecursion() {
        String term = parts.chooseOne(
                "SELECT id + 1, note FROM r WHERE id < " + parts.chooseSize(1_000_000),
                "SELECT id + 1, %s FROM r WHERE id < %d"
                        .formatted(
                                parts.chooseOne("note || note", "note || id", parts.generateText("note", 1)),
                                parts.chooseSize(10_000)),
                "SELECT t.id, %s FROM r JOIN iso_scratch t ON %s"
                        .formatted(
                                parts.chooseOne("t.note", "r.note || t.note"),
                                parts.chooseOne(
                                        "t.id = r.id + 1",
                                        "t.category = r.id",
                                        "t.id / 2 = r.id",
                                        "t.id % 7 = r.id % 7")));
        return "WITH RECURSIVE r (id, note) AS (SELECT id, note FROM iso_small WHERE id < %d %s %s) SELECT %s FROM r"
                .formatted(
                        parts.chooseSize(1_000),
                        parts.chooseOne("UNION", "UNION ALL"),
                        term,
                        parts.chooseOne("count(*)", "max(note)", "id, note"));
    }

    private String generateIndexStatement() {
        String relation = parts.chooseOne("iso_notes", "iso_scratch", "iso_copy", "iso_replaced");
        return parts.chooseOne(
                "CREATE INDEX IF NOT EXISTS iso_index ON %s (%s)"
                        .formatted(relation, parts.chooseOne("note", "note DESC, id", "id, note")),
                "DROP INDEX IF EXISTS iso_index",
                "SELECT id, note FROM %s WHERE note > 'n%d' ORDER BY note LIMIT %d"
                        .formatted(relation, parts.chooseSize(30_000), parts.chooseSize(4_096)),
                "SELECT count(*) FROM %s WHERE note IN (%s)"
                        .formatted(relation, Scenarios.joinTerms(parts.chooseSize(100_000), ",", "'n%d'")));
    }

    private String generateCopy() {
        return parts.chooseOne(
                "INSERT INTO iso_copy " + generateRows(),
                "INSERT INTO iso_copy SELECT * FROM iso_copy",
                "CREATE TABLE IF NOT EXISTS iso_created AS " + parts.generateQuery(),
                "DROP TABLE IF EXISTS iso_created",
                "TRUNCATE iso_copy");
    }

    private String generateSavepoints() {
        String write = parts.chooseOne(
                "UPDATE iso_scratch SET flag = flag + 1 WHERE id = 1",
                "INSERT INTO iso_copy VALUES (1, repeat('a', %d))".formatted(parts.chooseSize(4_000_000)),
                "INSERT INTO iso_copy SELECT id, note FROM iso_notes");
        String subtransaction =
                "SAVEPOINT s; %s; %s".formatted(write, parts.chooseOne("", "RELEASE s; ", "ROLLBACK TO s; "));
        return subtransaction.repeat(parts.chooseSize(500)) + parts.chooseOne("COMMIT", "ROLLBACK");
    }

    /** Returns a query with the columns of {@code iso_copy}. */
    private String generateRows() {
        return "SELECT a.id::bigint AS id, %s AS note FROM %s a%s%s"
                .formatted(
                        parts.generateText("a.note", 2),
                        parts.generateSource(),
                        parts.chooseOne("", "", " JOIN iso_small b ON a.id % 100 = b.id % 100"),
                        parts.chooseOne("", " WHERE " + parts.generatePredicate("a.note")));
    }
}
