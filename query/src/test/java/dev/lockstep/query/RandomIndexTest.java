package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares reads and writes of an indexed table and its views with those of a copy that has no indexes, and that a union hides from reductions
 * and join keys. Meanwhile indexes and columns change, and the engine takes checkpoints and is rescaled.
 */
final class RandomIndexTest {
    private static final int ROUND_COUNT = 24;
    private static final List<String> COLUMNS = List.of("id", "account", "amount", "reference", "rate", "ratio");
    private static final String VIEWS = """
            CREATE MATERIALIZED VIEW %1$s_rows AS SELECT * FROM %1$s WHERE id %% 5 > 0;
            CREATE MATERIALIZED VIEW %1$s_sums AS
            SELECT sum(id)::bigint AS id, account, sum(amount) AS amount, reference, rate, ratio FROM %1$s GROUP BY account, reference, rate, ratio HAVING sum(id) %% 7 > 0""";

    @AutoClose
    private final OffloadingEngine engine = new OffloadingEngine();

    private final SqlSession session = engine.backend.openSession();
    private final Random random = new Random();
    private final Deque<Long> readableTimestamps = new ArrayDeque<>();
    private final List<String> tableColumns = new ArrayList<>(COLUMNS);
    private int nextId;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("lockstep.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithAnUnindexedCopy(long seed) {
        runRounds(seed);
    }

    /** The even seeds have no primary key. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithoutStoredSegments(long seed) {
        engine.disableOffloading();
        runRounds(2 * seed);
    }

    private void runRounds(long seed) {
        random.setSeed(seed);
        writeBothTables(
                "CREATE TABLE @ (id bigint %s, account integer, amount numeric(24,2), reference varchar(20), rate float8, ratio numeric)"
                        .formatted(seed % 2 == 0 ? "" : "PRIMARY KEY"));
        insertRows(3000);
        runScript(session, VIEWS.formatted("indexed") + ";" + VIEWS.formatted("plain"));
        COLUMNS.forEach(column ->
                runScript(session, "CREATE INDEX i%d ON indexed (%s)".formatted(COLUMNS.indexOf(column), column)));
        for (int round = 0; round < ROUND_COUNT; round++) {
            if (round == ROUND_COUNT / 2) {
                writeBothTables("ALTER TABLE @ ADD book text DEFAULT 'the banking book', ALTER id SET DEFAULT 0");
                runScript(session, "CREATE INDEX ON indexed (book, account)");
                tableColumns.add("book");
                readableTimestamps.clear();
            }
            runScript(
                    session,
                    "DROP INDEX IF EXISTS i%1$d; CREATE INDEX i%1$d ON indexed%2$s (%3$s, %4$s)"
                            .formatted(random.nextInt(30), pickSuffix(), pickElement(COLUMNS), pickElement(COLUMNS)));
            writeRows();
            switch (random.nextInt(12)) {
                case 0 -> {
                    engine.restoreShards(1 + random.nextInt(3));
                    readableTimestamps.clear();
                }
                case 1, 2, 3, 4, 5 -> {
                    engine.writeCheckpoint(() -> insertRows(100));
                    engine.backend.advanceTime(70_000);
                    engine.backend.advanceTime(70_000);
                    readableTimestamps.clear();
                }
                case 6, 7, 8 -> engine.writeCheckpoint(this::writeRows);
                default -> {}
            }
            readableTimestamps.add(engine.backend.getTimestamp());
            for (int index = 0; index < 12; index++) {
                compareQuery();
            }
        }
    }

    private void compareQuery() {
        String suffix = pickSuffix();
        List<String> columns = suffix.isEmpty() ? tableColumns : COLUMNS;
        String query = pickText(
                                "SELECT * FROM @ t WHERE %1$s",
                                "SELECT * FROM @ t WHERE %1$s",
                                "SELECT * FROM @ t ORDER BY %2$s %3$s, 1, 2, 3, 4, 5, 6 LIMIT %4$d",
                                "SELECT * FROM @ t WHERE %1$s ORDER BY %2$s %3$s, 1, 2, 3, 4, 5, 6 LIMIT %4$d OFFSET 2",
                                "SELECT max(%5$s) FROM @ t WHERE %1$s",
                                "SELECT id %% 3, count(*), sum(account), min(account), max(reference), count(rate), avg(amount) FROM @ t WHERE %1$s GROUP BY 1",
                                "SELECT sum(id), max(id), avg(account) FILTER (WHERE %1$s), min(amount), count(DISTINCT account %% 3) FROM @ t",
                                "SELECT x.id, y.id FROM (SELECT * FROM @ s WHERE %1$s AND id %% 50 = 0) x %6$s JOIN (SELECT * FROM @ s WHERE id > 0) y USING (%5$s)",
                                "SELECT id FROM @ x WHERE %1$s AND %7$s EXISTS (SELECT FROM @ y WHERE y.%5$s = x.%5$s AND y.id < %4$d)")
                        .formatted(
                                generatePredicate(columns),
                                pickElement(columns),
                                pickText("", "DESC", "NULLS FIRST", "DESC NULLS LAST"),
                                1 + random.nextInt(20),
                                pickElement(COLUMNS.subList(0, 4)),
                                pickText("", "LEFT", "RIGHT", "FULL"),
                                pickText("", "NOT"))
                + " AS OF "
                + (random.nextBoolean() ? readableTimestamps.getLast() : pickElement(List.copyOf(readableTimestamps)));
        String hidden =
                "(SELECT * FROM plain%1$s WHERE id %% 2 = 0 UNION ALL SELECT * FROM plain%1$s WHERE id %% 2 <> 0)"
                        .formatted(suffix);

        assertThat(readSortedRows(query.replace("@", "indexed" + suffix)))
                .as("%s", query)
                .isEqualTo(readSortedRows(query.replace("@", hidden)));
    }

    private List<String> readSortedRows(String query) {
        return runScript(session, query).stream().sorted().toList();
    }

    private void writeRows() {
        insertRows(random.nextInt(400));
        String column = pickElement(tableColumns.subList(1, tableColumns.size()));
        String condition = "%s AND id %% 9 = %d".formatted(generatePredicate(tableColumns), random.nextInt(9));
        writeBothTables(
                pickText("UPDATE @ SET %s = %s WHERE ".formatted(column, generateValue(column)), "DELETE FROM @ WHERE ")
                        + condition
                        + "; UPDATE @ SET account = account + 1 WHERE account = %1$d; DELETE FROM @ WHERE account = %1$d + 1 AND amount < 0"
                                .formatted(random.nextInt(500)));
    }

    private void insertRows(int count) {
        writeBothTables("""
                INSERT INTO @ (id, account, amount, reference, rate, ratio)
                SELECT n, nullif(n * 7919 %% 500, 3), CASE n %% 1500 WHEN 0 THEN 1e20 WHEN 700 THEN -1e20 ELSE n * 613 %% 3001 - 1500 END,
                    'REF00' || nullif(n * 31 %% 900, 5), n * 17 %% 600 / 4.0 - 50, n %% 700
                FROM generate_series(%d, %d) n""".formatted(nextId, nextId + count));
        nextId += count + 1;
    }

    private void writeBothTables(String script) {
        assertThat(session.executeScript(script.replace("@", "indexed"), _ -> {}))
                .as("%s", script)
                .isEqualTo(session.executeScript(script.replace("@", "plain"), _ -> {}));
    }

    private String generatePredicate(List<String> columns) {
        return pickText("%s", "%s", "(%s AND %s)", "(%s OR %s)")
                .formatted(generateCondition(pickElement(columns)), generateCondition(pickElement(columns)));
    }

    private String generateCondition(String column) {
        return pickText(
                        "%s = %s",
                        "%s = %s",
                        "%s IN (%s, %s)",
                        "%s BETWEEN %s AND %s",
                        "%s < %s",
                        "%2$s <= %1$s",
                        "%s > %s",
                        "%s IS NULL",
                        "%s IS NOT NULL")
                .formatted(column, generateValue(column), generateValue(column));
    }

    private String generateValue(String column) {
        return random.nextInt(30) == 0
                ? "NULL"
                : switch (column) {
                    case "id" -> Integer.toString(random.nextInt(nextId));
                    case "account" -> random.nextInt(500) + pickText("", "::bigint");
                    case "amount" ->
                        random.nextInt(8) == 0
                                ? pickText("1e20", "-1e20")
                                : Integer.toString(random.nextInt(-1500, 1500));
                    case "reference" -> "'REF00%d'".formatted(random.nextInt(900));
                    case "rate" ->
                        random.nextInt(8) == 0
                                ? pickText("'-0'", "'NaN'")
                                : Double.toString(random.nextInt(600) / 4.0 - 50);
                    case "ratio" -> random.nextInt(700) + pickText("", ".00");
                    default -> pickText("'the banking book'", "'the trading book'");
                };
    }

    private String pickSuffix() {
        return pickText("", "", "", "_rows", "_sums");
    }

    private String pickText(String... texts) {
        return pickElement(List.of(texts));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
