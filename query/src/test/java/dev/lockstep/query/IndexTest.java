package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.state.chunk.StoredIndexes;
import dev.lockstep.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes, reductions and join keys keep the work of a query small. {@link RandomIndexTest} compares the results. */
final class IndexTest {
    private static final int SHARD_COUNT = 2;

    @AutoClose
    private final OffloadingEngine engine = new OffloadingEngine();

    private final List<ReadPage> pages = new ArrayList<>();
    private final SqlSession session = new SqlSession(createRecorder(), EmbeddedBackend.USER_NAME);

    @Test
    void readsOnePageOfEachShard() {
        createPostings("PRIMARY KEY", 60_000);
        runScript(session, """
                CREATE MATERIALIZED VIEW totals AS SELECT reference, sum(id) AS total FROM postings GROUP BY reference;
                CREATE INDEX ON totals (total);
                CREATE INDEX ON postings (account, id DESC);
                CREATE INDEX ON postings (reference)""");

        for (String query : List.of(
                "SELECT * FROM postings WHERE account = 7::bigint",
                "SELECT * FROM postings WHERE account IN (7, 8) AND id > 100",
                "SELECT * FROM postings WHERE account = 7 OR reference = 'REFERENCE8'",
                "SELECT * FROM postings WHERE reference BETWEEN 'REFERENCE71' AND 'REFERENCE72'",
                "SELECT * FROM postings WHERE id % 2 = 0 ORDER BY reference DESC LIMIT 3",
                "SELECT * FROM postings ORDER BY id DESC LIMIT 3",
                "SELECT min(reference) FROM postings",
                "SELECT * FROM totals WHERE total < 5",
                "SELECT * FROM totals ORDER BY total DESC LIMIT 3")) {
            assertThat(readPages(query)).as(query).hasSize(SHARD_COUNT);
        }
        runScript(session, "DROP INDEX totals_total_idx");
        assertThat(readPages("SELECT * FROM totals WHERE total < 5")).hasSizeGreaterThan(2 * SHARD_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void receivesFewRowsForAggregatesLimitsAndJoins(String key) {
        createPostings(key, 60_000);
        runScript(
                session,
                "CREATE TABLE disputes (id integer PRIMARY KEY); INSERT INTO disputes VALUES (1), (2), (3), (4)");

        for (String query : List.of(
                "SELECT count(*) FROM postings",
                "SELECT account % 2, sum(id), avg(id), min(id), max(reference) FROM postings WHERE id > 5 GROUP BY 1",
                "SELECT sum(id) FILTER (WHERE account < 9) FROM postings",
                "SELECT * FROM postings ORDER BY account + 1, id LIMIT 5",
                "SELECT * FROM postings ORDER BY id, reference || ' ' || reference LIMIT 5",
                "SELECT * FROM postings JOIN disputes USING (id)",
                "SELECT * FROM disputes LEFT JOIN postings USING (id)",
                "SELECT * FROM postings WHERE account IN (SELECT account FROM postings JOIN disputes USING (id))")) {
            // A join fetches two pages to learn that a relation is large.
            assertThat(readPages(query).stream().mapToInt(ReadPage::rowCount).sum())
                    .as(query)
                    .isLessThan(query.contains("JOIN") ? 20_000 : 200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void reportsTheErrorOfARowBeyondTheLimitWithAndWithoutAnIndex(String key) {
        createPostings(key, 60_000);
        for (String statement : List.of("SELECT 1", "CREATE INDEX ON postings (id)")) {
            runScript(session, statement);
            for (String query : List.of(
                    "SELECT id FROM postings WHERE 1000000 / (id - 5) > 0 ORDER BY id DESC LIMIT 3",
                    "SELECT id FROM postings ORDER BY id DESC, 10 / (id - 5) LIMIT 3",
                    "SELECT id FROM postings ORDER BY id DESC, 10 / ((id - 5)::text || '0')::integer LIMIT 3",
                    "SELECT max(id) FROM postings WHERE 1000000 / (id - 5) > 0")) {
                assertThatThrownBy(() -> runScript(session, query), "%s; %s", statement, query)
                        .hasMessageContaining("division by zero");
            }
        }
    }

    @Test
    void readsFewBlocksOfRunsAfterMergesAndRescalings() {
        createPostings("", 0);
        runScript(session, "CREATE INDEX ON postings (reference); CREATE INDEX ON postings (id)");
        boolean hasMerged = false;
        for (int round = 0; round < 20; round++) {
            insertPostings(round * 25_000, 25_000);
            engine.writeCheckpoint(() -> {});
            hasMerged |= engine.listStoredIndexes().stream()
                    .anyMatch(indexes -> !indexes.merges().isEmpty());
        }
        assertThat(hasMerged).isTrue();

        for (int shardCount : List.of(2, 3, 1)) {
            engine.restoreShards(shardCount);
            assertThat(runScript(session, "EXPLAIN SELECT * FROM postings WHERE reference = 'x'")
                            .getLast())
                    .matches("Ad hoc: Read postings filtered by index postings_reference_idx \\[state [\\d.]+ MiB]");
            for (int id = shardCount; id < 500_000; id += 19_997) {
                String query = "SELECT id FROM postings WHERE reference = 'REFERENCE%d'".formatted(id);
                String expectedRow = Integer.toString(id);
                assertThat(engine.measureReadBytes(
                                () -> assertThat(runScript(session, query)).containsExactly(expectedRow)))
                        .isBetween(1L, 500_000L);
            }
            assertThat(engine.measureReadBytes(() -> assertThat(runScript(
                                    session, "SELECT id FROM postings WHERE id < 300000 ORDER BY id DESC LIMIT 2"))
                            .containsExactly("299999", "299998")))
                    .isBetween(1L, 250_000L * shardCount);
        }
        assertThat(engine.measureReadBytes(() -> assertThat(
                                session.executeScript("DELETE FROM postings WHERE reference = 'REFERENCE77'", _ -> {}))
                        .containsExactly(1L)))
                .isBetween(1L, 500_000L);

        runScript(session, "DROP INDEX postings_reference_idx, postings_id_idx");
        engine.writeCheckpoint(() -> {});
        assertThat(engine.listStoredIndexes()).containsOnly(StoredIndexes.EMPTY);
    }

    @Test
    void followsItsTableThroughSchemaChanges() {
        createPostings("", 10);
        runScript(
                session,
                "CREATE INDEX ON postings (account DESC, id NULLS FIRST); CREATE INDEX by_reference ON postings (reference)");
        runScript(
                session,
                "ALTER TABLE postings ADD PRIMARY KEY (id), DROP reference; ALTER TABLE postings RENAME account TO \"Account\"");

        assertThat(runScript(session, "SELECT indexdef FROM pg_indexes ORDER BY 1"))
                .containsExactly(
                        "CREATE INDEX postings_account_id_idx ON public.postings USING btree (\"Account\" DESC, id NULLS FIRST)",
                        "CREATE UNIQUE INDEX postings_pkey ON public.postings USING hash (id)");
        assertThat(CatalogCodec.decode(CatalogCodec.encode(engine.backend.getCachedCatalog()))
                        .getIndexes())
                .isEqualTo(engine.backend.getCachedCatalog().getIndexes());
        assertThat(findOutcome(session, "DROP INDEX by_reference")).isEqualTo("42704");
        assertThat(findOutcome(session, "DROP INDEX postings")).isEqualTo("42809");
        assertThat(findOutcome(session, "CREATE INDEX postings ON postings (id)"))
                .isEqualTo("42P07");
        assertThat(findOutcome(session, "CREATE TABLE postings_account_id_idx (id integer)"))
                .isEqualTo("42P07");
        runScript(session, "CREATE USER writer; GRANT ALL ON postings TO writer");
        SqlSession writer = new SqlSession(engine.backend, "writer");
        assertThat(findOutcome(writer, "CREATE INDEX ON postings (id)")).isEqualTo("42501");
        assertThat(findOutcome(writer, "DROP INDEX postings_account_id_idx")).isEqualTo("42501");
        runScript(session, "DROP TABLE postings");
        assertThat(runScript(session, "SELECT * FROM pg_index")).isEmpty();
    }

    private List<ReadPage> readPages(String query) {
        pages.clear();
        assertThat(runScript(session, query)).isNotEmpty();
        return pages;
    }

    private void createPostings(String key, int rowCount) {
        runScript(
                session,
                "CREATE TABLE postings (id bigint %s, account integer, reference varchar(20), padding text)"
                        .formatted(key));
        insertPostings(0, rowCount);
    }

    private void insertPostings(int firstId, int rowCount) {
        runScript(
                session,
                "INSERT INTO postings SELECT n, n * 79 %% 10007, 'REFERENCE' || n, md5(n::text) || md5((-n)::text) FROM generate_series(%d, %d) n"
                        .formatted(firstId, firstId + rowCount - 1));
    }

    private Backend createRecorder() {
        return Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(engine.backend, arguments);
            return result instanceof RowScan scan ? recordPages(scan) : result;
        });
    }

    /** Returns the pages one at a time, so that only those count which the query fetches. */
    private RowScan recordPages(RowScan scan) {
        Deque<ReadPage> remaining = new ArrayDeque<>(scan.fetchPages().join().pages());
        return () -> {
            pages.add(remaining.element());
            return CompletableFuture.completedFuture(
                    new RowScan.Result(List.of(remaining.remove()), remaining.isEmpty()));
        };
    }

    @Test
    void givesEachPrimaryKeyAUniqueNameOfAtMost63Bytes() {
        String prefix = "t".repeat(58);
        for (String name : List.of(prefix + "1", prefix + "2", "\u00e4".repeat(31), "rates")) {
            runScript(session, "CREATE TABLE %s (id integer PRIMARY KEY)".formatted(name));
        }
        runScript(session, "CREATE TABLE rates_pkey (id integer)");

        for (String query : List.of(
                "SELECT conname FROM pg_constraint WHERE contype = 'p'",
                "SELECT constraint_name FROM information_schema.table_constraints")) {
            assertThat(runScript(session, query))
                    .containsExactlyInAnyOrder(
                            prefix + "_pkey", "t".repeat(57) + "_pkey1", "\u00e4".repeat(29) + "_pkey", "rates_pkey1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void reportsTheErrorOfAnAlternativeWhoseIndexedColumnIsNull(String key) {
        runScript(session, "CREATE TABLE orders (id integer %s, rank integer, quantity integer)".formatted(key));
        runScript(session, "INSERT INTO orders SELECT id, id, 1 FROM generate_series(1, 100) id");
        runScript(session, "INSERT INTO orders VALUES (0, NULL, 0)");
        runScript(session, "CREATE INDEX ON orders (rank)");

        assertThatThrownBy(() ->
                        runScript(session, "SELECT id FROM orders WHERE (10 / quantity > 1 AND rank = 3) OR rank = 4"))
                .hasMessageContaining("division by zero");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void reportsTheErrorOfACostlyLaterSortKey(String key) {
        createPostings(key, 20_000);
        runScript(session, "CREATE MATERIALIZED VIEW copies AS TABLE postings");
        String query = "SELECT id FROM %s ORDER BY id DESC, %s 10 / ((id - 5)::text || '0')::integer LIMIT 3";

        for (String statement : List.of("SELECT 1", "CREATE INDEX ON postings (id); CREATE INDEX ON copies (id)")) {
            runScript(session, statement);
            for (String relation : List.of("postings", "copies")) {
                for (String middleKey : List.of("", "lower(reference),")) {
                    assertThatThrownBy(() -> runScript(session, query.formatted(relation, middleKey)))
                            .hasMessageContaining("division by zero");
                }
                assertThat(runScript(session, query.formatted(relation + " WHERE nullif(id, 5) < 9", "")))
                        .containsExactly("8", "7", "6");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE INDEX ON accounts (id); CREATE INDEX ON accounts (rank)"})
    void reportsAnOverflowedCellBeyondTheLimit(String statement) {
        runScript(session, "CREATE TABLE accounts (id integer PRIMARY KEY, rank integer, balance integer)");
        runScript(session, "INSERT INTO accounts SELECT id, nullif(id, 5), 1 FROM generate_series(1, 30000) id");
        runScript(session, statement);
        addToBalance(5, Integer.MAX_VALUE);
        long overflowTimestamp = engine.backend.getTimestamp();
        List<String> queries = List.of(
                "SELECT id FROM accounts WHERE balance > 0 ORDER BY id DESC LIMIT 1",
                "SELECT max(id) FROM accounts WHERE balance > 0",
                "SELECT id FROM accounts ORDER BY id DESC, balance LIMIT 1",
                "SELECT id FROM accounts ORDER BY id DESC, balance::text LIMIT 1",
                "SELECT id FROM accounts WHERE (balance > 0 AND rank = 30000) OR rank = 0");

        for (String query : queries) {
            assertThatThrownBy(() -> runScript(session, query), query).hasMessageContaining("out of range");
        }
        assertThat(runScript(session, "SELECT id, balance FROM accounts ORDER BY id DESC LIMIT 1"))
                .hasSize(1);
        addToBalance(5, -1);
        for (String query : queries) {
            assertThat(runScript(session, query)).as(query).containsExactly("30000");
            assertThatThrownBy(() -> runScript(session, query + " AS OF " + overflowTimestamp), query)
                    .hasMessageContaining("out of range");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE INDEX ON accounts (rank)"})
    void letsANullConjunctHideAnOverflowedCell(String statement) {
        runScript(session, "CREATE TABLE accounts (id integer PRIMARY KEY, rank integer, balance integer)");
        runScript(session, "INSERT INTO accounts SELECT id, nullif(id, 5), 1 FROM generate_series(1, 100) id");
        runScript(session, statement);
        addToBalance(5, Integer.MAX_VALUE);

        for (String clause : List.of("", "ORDER BY id DESC LIMIT 1")) {
            assertThat(runScript(session, "SELECT id FROM accounts WHERE rank = 11 AND balance > 0 " + clause))
                    .containsExactly("11");
        }
    }

    @Test
    @KnownBug(id = "W1503", failure = "Expecting code to raise a throwable")
    void reportsAStoredErrorBeyondTheLimit() {
        runScript(session, "CREATE TABLE accounts (id integer PRIMARY KEY, balance integer)");
        runScript(session, "INSERT INTO accounts SELECT id, 1 FROM generate_series(1, 100) id");
        runScript(session, "CREATE INDEX ON accounts (id)");
        TableDefinition table =
                engine.backend.getCachedCatalog().getTable("accounts").definition();
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(table, () -> TargetTable.of(table), builder)
                .putValue(ChangeDraft.Role.VALUE, 0, 0L)
                .appendInsertIfAbsent(BitSet.valueOf(new long[] {0b10}), ErrorCode.DIVISION_BY_ZERO, 0);
        builder.commitTransaction();
        engine.backend.runStep(1, List.of(builder.buildSegment()), null);
        assertThat(findOutcome(engine.backend.openSession(), "SELECT count(*) FROM accounts WHERE balance > 0"))
                .isEqualTo("22012");

        assertThatThrownBy(() -> runScript(session, "SELECT max(id) FROM accounts WHERE balance > 0"))
                .hasMessageContaining("division by zero");
    }

    /** The shards leave these keys to the gateway, and all rows together exceed the user's memory. */
    @Test
    void reducesTheRowsWhoseSortKeyIsTooCostlyForAShard() {
        runScript(session, "CREATE TABLE documents (id integer PRIMARY KEY, body text)");
        runScript(
                session,
                "INSERT INTO documents SELECT id, repeat(md5(id::text) || ' ', 60) FROM generate_series(1, 12000) id");
        SqlSession limited = new SqlSession(
                createRecorder(), EmbeddedBackend.USER_NAME, QueryResources.create(32 << 20, 64 << 20, 4));

        assertThat(runScript(
                        limited,
                        "SELECT id FROM documents ORDER BY id DESC, regexp_replace(body, '[0-9]+', '', 'g') LIMIT 2"))
                .containsExactly("12000", "11999");
    }

    private void addToBalance(long id, long amount) {
        TableDefinition table =
                engine.backend.getCachedCatalog().getTable("accounts").definition();
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(table, () -> TargetTable.of(table), builder)
                .putValue(ChangeDraft.Role.KEY, 0, id)
                .putValue(ChangeDraft.Role.ADDEND, 2, amount)
                .appendUpdate();
        builder.commitTransaction();
        engine.backend.runStep(1, List.of(builder.buildSegment()), null);
    }

    @Test
    void looksUpNoNullsForAnAlternativeWithAnExpressionOfNow() {
        runScript(session, "CREATE TABLE orders (id integer PRIMARY KEY, coupon integer, created timestamptz)");
        runScript(
                session,
                "INSERT INTO orders SELECT id, CASE WHEN id < 3 THEN id END, now() FROM generate_series(1, 100000) id");
        runScript(session, "CREATE INDEX ON orders (coupon)");

        assertThat(
                        readPages(
                                "SELECT id FROM orders WHERE (coupon = 1 AND created > now() - interval '1 day') OR coupon = 2"))
                .hasSize(SHARD_COUNT);
    }
}
