package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.collect.Comparators;
import dev.lockstep.core.Column;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Interleaves the statements of two sessions that write, copy, and reuse the names of tables and columns. The result must be that of a serial order of
 * the transactions that have committed. The full run is {@code -Dlockstep.seedCount=100000}.
 */
final class RandomInterleavingTest {
    private static final int SEED_COUNT = Integer.getInteger("lockstep.seedCount", 500);

    private static final String SCHEMA = """
            CREATE TABLE t (id int PRIMARY KEY, amount int, is_open boolean NOT NULL DEFAULT true);
            CREATE TABLE u (id int PRIMARY KEY, amount int, is_open boolean NOT NULL DEFAULT true);
            CREATE TABLE archive (id int, amount int);
            INSERT INTO t VALUES (1, 10, true), (2, 20, false);
            INSERT INTO u VALUES (1, 11, false), (3, 33, true)""";

    /** {@code #} stands for a number that is unique to the transaction. */
    private static final List<String> WRITES = List.of(
            "INSERT INTO t (id, amount) VALUES (#, #)",
            "INSERT INTO t (id, amount) VALUES (#, NULL)",
            "INSERT INTO t (id, amount) VALUES (#, #); INSERT INTO t (id, amount) VALUES (-#, #)",
            "UPDATE t SET amount = amount + # WHERE id = 1",
            "UPDATE t SET amount = # WHERE id = 2",
            "DELETE FROM t WHERE NOT is_open",
            "INSERT INTO t (id, amount) VALUES (1, #) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount");

    private static final List<String> MIGRATIONS = List.of(
            "ALTER TABLE t RENAME TO old#; CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t SELECT id, amount FROM old#",
            "ALTER TABLE t RENAME TO old#; CREATE TABLE t (id int PRIMARY KEY, amount int, is_open boolean DEFAULT true)",
            "ALTER TABLE t RENAME TO old#; ALTER TABLE u RENAME TO t; ALTER TABLE old# RENAME TO u",
            "CREATE TABLE new# AS TABLE t; DROP TABLE t; ALTER TABLE new# RENAME TO t",
            "ALTER TABLE t ADD new# bigint; UPDATE t SET new# = amount; ALTER TABLE t DROP amount; ALTER TABLE t RENAME new# TO amount",
            "ALTER TABLE t ADD new# bigint; UPDATE t SET new# = amount; ALTER TABLE t RENAME amount TO old#; ALTER TABLE t RENAME new# TO amount",
            "CREATE TABLE new# AS SELECT id, amount FROM t; ALTER TABLE t DROP amount",
            "ALTER TABLE t DROP is_open",
            "ALTER TABLE t ALTER amount TYPE numeric(10,2)",
            "ALTER TABLE t ALTER amount SET NOT NULL",
            "ALTER TABLE t ADD new# int NOT NULL DEFAULT 5; ALTER TABLE t ALTER new# DROP DEFAULT",
            "ALTER TABLE t ADD new# int DEFAULT 5; ALTER TABLE t ALTER new# SET DEFAULT 6",
            "INSERT INTO archive SELECT id, amount FROM t; DELETE FROM t",
            "INSERT INTO archive SELECT id, amount FROM t; TRUNCATE t",
            "INSERT INTO archive SELECT id, amount FROM t; DROP TABLE t",
            "INSERT INTO t (id, amount) SELECT id, 2 * amount FROM t WHERE id = 1 ON CONFLICT (id) DO UPDATE SET amount = excluded.amount");

    private final AtomicInteger concurrentCommitCount = new AtomicInteger();

    /** @param index the transaction's position among those of its session */
    private record Transaction(int sessionIndex, int index, String script) {}

    private record Step(Transaction transaction, String statement) {}

    @Test
    void equalsASerialOrderOfTheCommittedTransactions() {
        assertThat(LongStream.range(0, SEED_COUNT)
                        .parallel()
                        .mapToObj(this::runSeed)
                        .flatMap(Optional::stream)
                        .toList())
                .isEmpty();
        assertThat(concurrentCommitCount).hasValueGreaterThan(SEED_COUNT / 5);
    }

    private Optional<String> runSeed(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Deque<Step>> queues = List.of(createSteps(0, random), createSteps(1, random));
        List<Transaction> committed = new ArrayList<>();
        StringBuilder transcript = new StringBuilder();
        Map<String, List<String>> actual;
        try (EmbeddedBackend backend = createBackend()) {
            List<SqlSession> sessions = List.of(backend.openSession(), backend.openSession());
            for (int index = 0; !queues.stream().allMatch(Deque::isEmpty); ) {
                index = queues.get(index).isEmpty() || random.nextInt(3) == 0 ? 1 - index : index;
                Step step = queues.get(index).poll();
                if (step != null) {
                    SqlSession session = sessions.get(index);
                    boolean isCommit = step.statement().equals("COMMIT")
                            && session.getTransactionStatus() == TransactionStatus.IN_BLOCK;
                    String outcome = findOutcome(session, step.statement());
                    transcript.append("\n%d: %s -> %s".formatted(index, step.statement(), outcome));
                    if (isCommit && outcome.equals("ok")) {
                        committed.add(step.transaction());
                    }
                }
            }
            actual = dumpTables(backend);
        }
        if (committed.stream().map(Transaction::sessionIndex).distinct().count() == 2) {
            concurrentCommitCount.incrementAndGet();
        }
        boolean isSerial = hasResult(committed, actual)
                || Collections2.permutations(committed).stream()
                        .anyMatch(order -> keepsSessionOrders(order) && hasResult(order, actual));
        return isSerial ? Optional.empty() : Optional.of("seed=%d%s\n%s\n".formatted(seed, transcript, actual));
    }

    /** The first session has one transaction, during which the second may commit two. */
    private static Deque<Step> createSteps(int sessionIndex, Random random) {
        Deque<Step> steps = new ArrayDeque<>();
        for (int index = 0; index <= sessionIndex; index++) {
            List<String> templates = random.nextInt(3) <= index ? WRITES : MIGRATIONS;
            String script = ((random.nextInt(4) == 0 ? "SELECT count(*) FROM archive; " : "")
                            + templates.get(random.nextInt(templates.size()))
                            + (random.nextInt(4) == 0 ? "; CREATE INDEX index# ON archive (id)" : ""))
                    .replace("#", Integer.toString(100 * (sessionIndex + index + 1)));
            Transaction transaction = new Transaction(sessionIndex, index, script);
            Splitter.on("; ")
                    .split("BEGIN; %s; COMMIT".formatted(script))
                    .forEach(statement -> steps.add(new Step(transaction, statement)));
        }
        return steps;
    }

    private static boolean keepsSessionOrders(List<Transaction> order) {
        return Comparators.isInOrder(
                order.stream().filter(other -> other.sessionIndex() == 1).toList(),
                Comparator.comparingInt(Transaction::index));
    }

    private static boolean hasResult(List<Transaction> order, Map<String, List<String>> expected) {
        try (EmbeddedBackend backend = createBackend()) {
            SqlSession session = backend.openSession();
            return order.stream()
                            .allMatch(transaction ->
                                    findOutcome(session, transaction.script()).equals("ok"))
                    && dumpTables(backend).equals(expected);
        }
    }

    private static EmbeddedBackend createBackend() {
        EmbeddedBackend backend = new EmbeddedBackend(1);
        runScript(backend.openSession(), SCHEMA);
        return backend;
    }

    /** Returns the rows of each table, by its name and its visible columns. */
    private static Map<String, List<String>> dumpTables(EmbeddedBackend backend) {
        Map<String, List<String>> rowsByTable = new TreeMap<>();
        for (CatalogTable table : backend.getCachedCatalog().getTables()) {
            List<String> names = table.columns().stream()
                    .filter(column -> !column.isDropped())
                    .map(Column::name)
                    .toList();
            rowsByTable.put(
                    table.name() + names,
                    runScript(backend.openSession(), "TABLE " + table.name()).stream()
                            .sorted()
                            .toList());
        }
        return rowsByTable;
    }
}
