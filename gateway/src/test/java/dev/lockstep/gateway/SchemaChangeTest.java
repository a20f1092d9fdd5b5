package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Pools;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.SqlSession;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** ALTER TABLE and view replacement, as running producers, sessions and subscribers see them. */
@Timeout(120)
class SchemaChangeTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("schema");

    @BeforeEach
    void createTable() {
        execute("""
   CREATE TABLE @ (id bigint PRIMARY KEY, balance bigint, note text);
   CREATE MATERIALIZED VIEW @_rows AS SELECT id, balance FROM @;
   INSERT INTO @ VALUES (1, 10), (2, 20)""");
    }

    @Test
    void keepsAProducersDefinitionValidUntilANameIsReused() {
        TableDefinition old = client.getTable(name);
        try (Producer producer = client.createProducer(name)) {
            producer.beginTransaction().delete(old).set("id", 2).commit().join();
            execute(
                    "ALTER TABLE @ ADD seen timestamptz NOT NULL DEFAULT now(), DROP note; ALTER TABLE @ RENAME balance TO amount");
            Commit commit = producer.beginTransaction()
                    .insert(old)
                    .set("id", 3)
                    .set("balance", 30)
                    .set("note", "discarded")
                    .update(client.getTable(name))
                    .set("id", 1)
                    .set("seen", Instant.EPOCH)
                    .commit()
                    .join();
            assertThat(query("SELECT * FROM @ ORDER BY id"))
                    .containsExactly(
                            List.of(1L, 10L, Instant.EPOCH),
                            List.of(3L, 30L, Instant.ofEpochMilli(commit.timestamp())));
        }
        execute("ALTER TABLE @ ADD note text");
        Producer stale = client.createProducer(name);
        assertThatThrownBy(() -> stale.beginTransaction()
                        .update(old)
                        .set("id", 1)
                        .set("note", "lost")
                        .commit()
                        .join())
                .hasMessageContaining("now denotes another table or column");
    }

    @Test
    void recognizesAJavaReplayAfterColumnsWereAdded() {
        Commit original = replayInsert(1, 3);
        execute("ALTER TABLE @ ADD tier int NOT NULL DEFAULT 1, ADD seen timestamptz DEFAULT now()");
        assertThat(replayInsert(1, 3)).isEqualTo(original);
        Commit second = replayInsert(2, 4);
        execute("ALTER TABLE @ ADD region text, ALTER tier SET DEFAULT 2");
        assertThat(replayInsert(2, 4)).isEqualTo(second);
        replayInsert(3, 5);

        assertThat(query("SELECT id, tier::bigint FROM @ WHERE id > 2 AND seen IS NOT NULL ORDER BY id"))
                .containsExactly(List.of(3L, 1L), List.of(4L, 1L), List.of(5L, 2L));
        assertThatThrownBy(() -> replayInsert(3, 6)).hasMessageContaining("different content");
    }

    @Test
    void storesAnAddedColumnAfterAnInsertThatOmitsIt() {
        execute("ALTER TABLE @ ADD fee bigint");
        TableDefinition table = client.getTable(name);
        try (Producer producer = client.createProducer(name, 1)) {
            Transaction transaction = producer.beginTransaction();
            transaction.insert(table).set("id", 3L).set("balance", 0);
            transaction.insert(table).set("id", 4L).set("balance", 0).set("fee", 25L);
            transaction.insert(table).set("id", 5L).set("balance", 0);
            transaction.commit().join();
        }
        assertThat(query("SELECT id, fee FROM @ WHERE fee IS NOT NULL")).containsExactly(List.of(4L, 25L));
    }

    @Test
    void refusesOnlyTheLineThatOmitsAnAddedRequiredColumn() {
        String line = "{'changes':[{'op':'insert','table':'" + name + "','row':{'id':%d,'balance':0%s}}]}\n";
        TestHttpClient http = cluster.createHttpClient(1);
        String path = http.openEpoch(name, 1);
        String firstReply = http.post(path + 1, line.formatted(3, "")).body();
        addRequiredColumn();

        String lines = line.formatted(3, "") + line.formatted(4, ",'fee':5") + line.formatted(5, "");
        assertThat(http.post(path + 1, lines).body()).startsWith(firstReply).contains("line 3");
        assertThat(http.post("/v1/transactions", line.formatted(6, ",'fee':5") + line.formatted(7, ""))
                        .body())
                .contains("line 2");
        assertThat(query("SELECT id FROM @ WHERE id > 2 ORDER BY id"))
                .containsExactly(List.of(3L), List.of(4L), List.of(6L));
    }

    @Test
    @KnownBug(id = "R832", failure = "cannot be null|not-null|NULL")
    void keepsAJavaProducerAfterAnInsertThatOmitsAnAddedRequiredColumn() {
        addRequiredColumn();
        TableDefinition table = client.getTable(name);
        Producer producer = client.createProducer(name, 1);
        try {
            assertThatThrownBy(() -> producer.beginTransaction()
                            .insert(table)
                            .set("id", 3L)
                            .set("balance", 0)
                            .commit()
                            .join())
                    .hasMessageContaining("fee");
            producer.beginTransaction()
                    .insert(table)
                    .set("id", 4L)
                    .set("balance", 0)
                    .set("fee", 5L)
                    .commit()
                    .join();
        } finally {
            producer.abort();
        }
    }

    private void addRequiredColumn() {
        execute("ALTER TABLE @ ADD fee bigint NOT NULL DEFAULT 0; ALTER TABLE @ ALTER fee DROP DEFAULT");
    }

    /** Writes as a restarted process would, with the table's current definition. */
    private Commit replayInsert(long sequence, long id) {
        Producer producer = client.createProducer(name, sequence);
        try {
            return producer.beginTransaction()
                    .insert(client.getTable(name))
                    .set("id", id)
                    .set("balance", 30)
                    .commit()
                    .join();
        } finally {
            producer.abort();
        }
    }

    @Test
    void recognizesAnHttpRetryAfterTheTableWasAltered() {

        String line =
                "{'changes':[{'op':'insert','table':'@','row':{'id':3,'balance':30,'note':'x'}}]}".replace("@", name);
        TestHttpClient http = cluster.createHttpClient(1);
        String path = http.openEpoch(name, 1);
        String reply = http.post(path + 1, line).body();
        assertThat(reply).contains("timestamp");
        execute("ALTER TABLE @ ADD seen timestamptz DEFAULT now(), ADD tier int DEFAULT 1");
        assertThat(http.post(path + 1, line).body()).isEqualTo(reply);
        assertThat(http.post(path + 1, line.replace("'id'", "'tier':2,'id'")).body())
                .contains("sequence_conflict");
        path = http.openEpoch(name, 2);
        execute("ALTER TABLE @ DROP note; ALTER TABLE @ RENAME balance TO amount");
        assertThat(http.post(path + 2, line).body()).contains("undefined_column");
        execute("ALTER TABLE @ RENAME TO @_renamed");
        path = http.openEpoch(name, 1);
        assertThat(http.post(path + 1, line).body()).isEqualTo(reply);
        assertThat(http.post(path + 2, line).body()).contains("undefined_table");
    }

    @Test
    void commitsABlockThatWasOpenWhileAColumnWasAdded() {
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        session.executeScript(
                "BEGIN; INSERT INTO @ VALUES (1, 5), (3, 30) ON CONFLICT (id) DO UPDATE SET balance = @.balance + excluded.balance"
                        .replace("@", name),
                _ -> {});
        execute("ALTER TABLE @ ADD tier int DEFAULT 1");
        assertThat(session.executeScript(
                        "UPDATE @ SET tier = tier + 1 WHERE tier = 1 AND id <> 2".replace("@", name), _ -> {}))
                .containsExactly(2L);
        session.executeScript("COMMIT", _ -> {});
        assertThat(query("SELECT balance, tier FROM @ ORDER BY id"))
                .containsExactly(List.of(15L, 2L), List.of(20L, 1L), List.of(30L, 2L));
    }

    @Test
    void readsThePastWithItsOwnNamesAndDefinitions() {
        execute("CREATE VIEW @_plain AS SELECT sum(id) FROM @");
        long before =
                client.query(List.of("TABLE " + name), QueryOptions.STRICT).timestamp();
        execute("DELETE FROM @ WHERE id = 2");
        execute("ALTER TABLE @ ADD tier text DEFAULT 'the default tier', DROP note; ALTER TABLE @ RENAME TO @_renamed");
        execute("CREATE OR REPLACE VIEW @_plain AS SELECT sum(-id) FROM @_renamed; CREATE TABLE @ (other int)");
        execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, -balance AS balance FROM @_renamed");
        long replaced =
                client.query(List.of("TABLE " + name), QueryOptions.STRICT).timestamp();
        assertThat(query("SELECT * FROM @_rows ORDER BY id AS OF " + before))
                .containsExactly(List.of(1L, 10L), List.of(2L, 20L));
        execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS TABLE @_renamed");
        assertThat(query("SELECT * FROM @ WHERE id = 2 AS OF " + before)).containsExactly(Arrays.asList(2L, 20L, null));
        assertThat(query("SELECT * FROM @_plain AS OF " + before)).containsExactly(List.of(BigDecimal.valueOf(3)));
        assertThat(query("SELECT * FROM @_rows ORDER BY id AS OF " + before))
                .containsExactly(List.of(1L, 10L), List.of(2L, 20L));
        assertThat(query("SELECT * FROM @_rows AS OF " + replaced)).containsExactly(List.of(1L, -10L));
        assertThat(query("TABLE @_rows")).containsExactly(List.of(1L, 10L, "the default tier"));
    }

    @Test
    void refusesANullThatWasWrittenBeforeItsColumnBecameNotNull() {
        SqlSession withNull = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        SqlSession withoutNull = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        withNull.executeScript("BEGIN; INSERT INTO %s VALUES (3, NULL)".formatted(name), _ -> {});
        withoutNull.executeScript("BEGIN; INSERT INTO %s VALUES (4, 40)".formatted(name), _ -> {});
        execute("ALTER TABLE @ ALTER balance SET NOT NULL");
        assertThatThrownBy(() -> withNull.executeScript("COMMIT", _ -> {})).hasMessageContaining("violates not-null");
        withoutNull.executeScript("COMMIT", _ -> {});
        assertThat(query("SELECT count(*), count(balance) FROM @")).containsExactly(List.of(3L, 3L));
    }

    @Test
    void refusesNotNullIfANullCommitsAfterTheScan() {
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        session.executeScript("BEGIN; ALTER TABLE %s ALTER balance SET NOT NULL".formatted(name), _ -> {});
        execute("UPDATE @ SET balance = NULL WHERE id = 1");
        assertThatThrownBy(() -> session.executeScript("COMMIT", _ -> {})).hasMessageContaining("contains null values");
    }

    @Test
    void givesAnOverflowedCellItsSumOnceTheColumnIsWideEnough() {
        execute("ALTER TABLE @ ADD visits smallint DEFAULT 30000");
        cluster.createHttpClient(0)
                .post(
                        "/v1/transactions",
                        "{'changes':[{'op':'update','table':'@','key':{'id':1},'add':{'visits':30000}}]}"
                                .replace("@", name));
        assertThatThrownBy(() -> query("SELECT visits FROM @")).hasMessageContaining("out of range");
        execute("ALTER TABLE @ ALTER visits TYPE integer");
        assertThat(query("SELECT visits FROM @ ORDER BY id")).containsExactly(List.of(60_000L), List.of(30_000L));
    }

    @Test
    void expiresEarlierRowsByTheInitialValueOfAnAddedColumn() {
        execute("CREATE TABLE @_log (id bigint); INSERT INTO @_log VALUES (1)");
        execute(
                "ALTER TABLE @_log ADD logged_at timestamptz DEFAULT '2020-01-01'; INSERT INTO @_log VALUES (2, now())");
        execute("ALTER TABLE @_log SET (retention = '1 day', retention_column = logged_at)");
        assertThat(query("SELECT id FROM @_log")).containsExactly(List.of(2L));
    }

    @Test
    void sendsSubscribersTheNetChangeOfAReplacedView() throws IOException {
        execute(
                "CREATE TABLE @_hidden (id bigint); INSERT INTO @_hidden VALUES (2); CREATE MATERIALIZED VIEW @_sum AS SELECT sum(balance) FROM @_rows");
        execute("CREATE MATERIALIZED VIEW @_newer AS SELECT * FROM @ WHERE id NOT IN (TABLE @_hidden)");
        String cursor = client.query(List.of("SELECT * FROM " + name), QueryOptions.STRICT)
                .cursor();
        execute(
                "CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT max(id) AS id, balance FROM @_newer GROUP BY balance");
        try (TestHttpClient.EventStream feed =
                cluster.createHttpClient(1).subscribe("views=@_rows,@_sum&after=".replace("@", name) + cursor)) {
            JsonNode changes;
            do {
                changes = feed.readEvent().data().get("changes");
            } while (changes.isEmpty());
            assertThat(changes.get(name + "_rows"))
                    .isEqualTo(TestHttpClient.parseQuoted("[{'weight':-1,'row':[2,20]}]"));
            assertThat(changes.get(name + "_sum"))
                    .containsExactlyInAnyOrderElementsOf(
                            TestHttpClient.parseQuoted("[{'weight':-1,'row':['30']},{'weight':1,'row':['10']}]"));
        }
        assertThatThrownBy(() -> execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id FROM @"))
                .hasMessageContaining("cannot drop columns");
        assertThatThrownBy(
                        () -> execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, balance FROM @, @_sum"))
                .hasMessageContaining("would read itself");
        execute("DROP TABLE @_hidden CASCADE");
        assertThatThrownBy(() -> query("TABLE @_sum")).hasMessageContaining("does not exist");
    }

    @Test
    void neverResumesACursorOnAnotherViewThatHasTakenTheName() {
        execute("CREATE MATERIALIZED VIEW @_other AS SELECT id, -balance AS balance FROM @");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (var feed = client.subscribe(SubscriptionRequest.of(name + "_rows"), events::add)) {
            TestCluster.waitUntil(() -> !events.isEmpty());
            execute("ALTER TABLE @_rows RENAME TO @_old; ALTER MATERIALIZED VIEW @_other RENAME TO @_rows");
            assertThatThrownBy(() -> feed.getCompletion().join()).hasMessageContaining("was renamed");
        }
        assertThat(cluster.createHttpClient(1)
                        .get("/v1/subscribe?views=%s_rows&after=%s"
                                .formatted(name, events.getLast().getCursor()))
                        .body())
                .contains("cursor_expired");
    }

    @Test
    void keepsTheQueryAndTheCursorsOfAViewWhoseReplacementFails() throws IOException {
        String cursor =
                client.query(List.of("TABLE " + name), QueryOptions.STRICT).cursor();
        execute("INSERT INTO @ SELECT n FROM generate_series(3, 2000) n");
        assertThatThrownBy(
                        () -> execute(
                                "CREATE OR REPLACE MATERIALIZED VIEW @_rows (id, balance) AS SELECT 1::bigint, 1::bigint FROM @ a, @ b, @ c, @ d, @ e, @ f, @ g"))
                .hasMessageContaining("max_multiplicity");
        assertThat(query("SELECT count(*) FROM @_rows")).containsExactly(List.of(2000L));
        execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, balance FROM @ WHERE id = 1");
        try (TestHttpClient.EventStream feed =
                cluster.createHttpClient(1).subscribe("views=%s_rows&after=%s".formatted(name, cursor))) {
            List<Integer> changeCounts = new ArrayList<>();
            while (changeCounts.size() < 2) {
                JsonNode event = feed.readEvent().data();
                assertThat(event.has("errors")).isFalse();
                event.get("changes").forEach(changes -> changeCounts.add(changes.size()));
            }
            assertThat(changeCounts).containsExactly(1998, 1999);
        }
    }

    @Test
    void replacesAViewAndItsTableInOneTransaction() {
        String replace =
                "CREATE TABLE @_next (id bigint PRIMARY KEY); INSERT INTO @_next VALUES (7); CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, id AS balance FROM @_next;";
        assertThatThrownBy(() -> execute(replace + "TABLE @_rows")).hasMessageContaining("commit first");
        execute("CREATE TABLE @_versions (id bigint PRIMARY KEY)");
        execute(replace + "DROP TABLE @; INSERT INTO @_versions VALUES (1)");
        assertThat(query("TABLE @_rows")).containsExactly(List.of(7L, 7L));
    }

    @Test
    void keepsAPastReadOfAViewThatGetsOtherColumnsMeanwhile() {
        long before =
                client.query(List.of("TABLE " + name), QueryOptions.STRICT).timestamp();
        String read = "SELECT * FROM %s_rows AS OF %d".formatted(name, before);
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        session.executeScript("BEGIN;" + read, _ -> {});
        execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS TABLE @");
        execute("UPDATE @ SET balance = 0");
        cluster.gateways.getLast().fetchCatalog().join();
        List<List<Long>> blockRows = new ArrayList<>();
        session.executeScript(read, rows -> {
            for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
                for (int row = 0; row < batch.getRowCount(); row++) {
                    blockRows.add(List.of(batch.getWord(0, row), batch.getWord(1, row)));
                }
            }
        });
        assertThat(blockRows).containsExactlyInAnyOrder(List.of(1L, 10L), List.of(2L, 20L));
        assertThat(query(read)).containsExactlyInAnyOrder(List.of(1L, 10L), List.of(2L, 20L));
    }

    @Test
    void discardsThePreparedPlanOfALostSession() {
        Gateway gateway = cluster.gateways.getLast();
        TestCluster.waitUntil(() -> {
            Catalog next = gateway.fetchCatalog().join().buildNextVersion().build();
            PreparedPlan abandoned = new PreparedPlan(
                    next.getVersion(), Map.of(Pools.DEFAULT, PhysicalPlan.EMPTY), List.of(), List.of(), 0);
            return gateway.changeCatalog(next.withPreparedPlan(abandoned))
                    .handle((_, failure) -> failure == null)
                    .join();
        });
        execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, balance FROM @ WHERE id = 1");
        assertThat(query("TABLE @_rows")).containsExactly(List.of(1L, 10L));
    }

    @Test
    void refusesAWideningThatConcurrentDdlTurnsIntoARewrite() {
        execute("ALTER TABLE @ ADD code varchar(10)");
        SqlSession session = beginBlock("ALTER TABLE @ ALTER code TYPE varchar(20)");
        execute("ALTER TABLE @ ALTER code TYPE varchar(30)");
        assertCommitConflicts(session);
        assertThat(query("TABLE @")).hasSize(2);
    }

    @Test
    void refusesARewriteIfAnotherTableHasTakenTheName() {
        execute("CREATE TABLE @_a AS SELECT 1 AS id; CREATE TABLE @_b AS SELECT 2 AS id");
        SqlSession session = beginBlock("ALTER TABLE @_a ADD PRIMARY KEY (id)");
        execute("ALTER TABLE @_a RENAME TO @_old; ALTER TABLE @_b RENAME TO @_a");
        assertCommitConflicts(session);
        assertThat(query("TABLE @_a")).containsExactly(List.of(2L));
    }

    @Test
    void refusesToFillATableThatAConcurrentTransactionHasCreated() {
        String create = "CREATE TABLE IF NOT EXISTS @_copy AS TABLE @";
        SqlSession session = beginBlock(create);
        execute(create);
        assertCommitConflicts(session);
        assertThat(query("TABLE @_copy")).hasSize(2);
    }

    @Test
    void refusesToCreateASkippedCopyWithoutItsRows() {
        execute("CREATE TABLE @_copy AS TABLE @");
        SqlSession session = beginBlock("ALTER TABLE @ ADD tier int; CREATE TABLE IF NOT EXISTS @_copy AS TABLE @");
        execute("DROP TABLE @_copy");
        assertCommitConflicts(session);
    }

    @Test
    void refusesAPrimaryKeyAfterAnUpdateOfTheNewTable() {
        assertThatThrownBy(
                        () -> execute(
                                "CREATE TABLE @_copy AS TABLE @; UPDATE @_copy SET id = id + 10; ALTER TABLE @_copy ADD PRIMARY KEY (id)"))
                .hasMessageContaining("that this transaction has written");
    }

    @Test
    void refusesToReplaceATableThatWasWrittenAfterItsCopy() {
        execute("CREATE TABLE @_log AS SELECT 1 AS id");
        String swap =
                "ALTER TABLE @_log RENAME TO @_old; CREATE TABLE @_log (id bigint); INSERT INTO @_log TABLE @_old";
        for (String script :
                List.of(swap + "; DROP TABLE @_old", swap, "CREATE TABLE @_new AS TABLE @_log; DROP TABLE @_log")) {
            SqlSession session = beginBlock(script);
            execute("INSERT INTO @_log VALUES (2)");
            assertCommitConflicts(session);
        }
        execute(swap + "; DROP TABLE @_old");
        assertThat(query("TABLE @_log")).hasSize(4);
    }

    @Test
    void rewritesATableToWhichTheTransactionHasAddedAColumn() {
        execute(
                "ALTER TABLE @ ADD tier int DEFAULT 3; ALTER TABLE @ ALTER tier SET DEFAULT 4; ALTER TABLE @ ALTER note TYPE text USING id + tier");
        assertThat(query("SELECT note, tier FROM @ ORDER BY id")).containsExactly(List.of("4", 3L), List.of("5", 3L));
    }

    @Test
    void convertsAColumnWithoutADefaultToATypeThatNeedsAnExplicitCast() {
        execute("UPDATE @ SET note = '7'");
        execute("ALTER TABLE @ ALTER note TYPE int USING note::int; INSERT INTO @ VALUES (3, 30)");
        assertThat(query("SELECT sum(note), count(note) FROM @")).containsExactly(List.of(14L, 2L));
    }

    private SqlSession beginBlock(String script) {
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        session.executeScript("BEGIN;" + script.replace("@", name), _ -> {});
        return session;
    }

    private static void assertCommitConflicts(SqlSession session) {
        assertThatThrownBy(() -> session.executeScript("COMMIT", _ -> {})).hasMessageContaining("could not serialize");
    }

    private void execute(String script) {
        client.execute(script.replace("@", name));
    }

    private List<List<Object>> query(String query) {
        return client.query(query.replace("@", name)).toList();
    }
}
