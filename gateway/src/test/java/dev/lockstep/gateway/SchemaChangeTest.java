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
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StagingTable;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** ALTER TABLE, view replacement and snapshots into tables, as running producers, sessions and subscribers see them. */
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
                .hasMessageContaining("was altered");
    }

    @Test
    void recognizesAnHttpRetryAfterTheTableWasAltered() {
        String path = "/v1/transactions?producer=" + name + "&sequence=";
        String line =
                "{'changes':[{'op':'insert','table':'@','row':{'id':3,'balance':30,'note':'x'}}]}".replace("@", name);
        TestHttpClient http = cluster.createHttpClient(1);
        String reply = http.post(path + 1, line).body();
        assertThat(reply).contains("timestamp");
        execute("ALTER TABLE @ ADD seen timestamptz DEFAULT now(), ADD tier int DEFAULT 1");
        assertThat(http.post(path + 1, line).body()).isEqualTo(reply);
        assertThat(http.post(path + 1, line.replace("'id'", "'tier':2,'id'")).body())
                .contains("sequence_conflict");
        execute("ALTER TABLE @ DROP note; ALTER TABLE @ RENAME balance TO amount");
        assertThat(http.post(path + 2, line).body()).contains("undefined_column");
        execute("ALTER TABLE @ RENAME TO @_renamed");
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
    void readsAddedColumnsInThePast() {
        long before = client.getHighestTimestamp();
        execute(
                "ALTER TABLE @ ADD tier text DEFAULT 'the default tier'; UPDATE @ SET tier = 'the second tier' WHERE id = 2");
        Instant time = Instant.ofEpochMilli(client.getHighestTimestamp());
        execute("UPDATE @ SET tier = 'later' WHERE id = 1; DELETE FROM @ WHERE id = 2");
        execute("CREATE TABLE @_copy AS SELECT id, tier FROM @ AS OF '" + time + "'");
        assertThat(query("SELECT * FROM @_copy ORDER BY id"))
                .containsExactly(List.of(1L, "the default tier"), List.of(2L, "the second tier"));
        assertThat(query("SELECT tier FROM @ WHERE id = 2 AS OF timestamptz '" + time + "'"))
                .containsExactly(List.of("the second tier"));
        assertThat(query("SELECT id FROM @ AS OF " + before)).hasSize(2);
        assertThatThrownBy(() -> query("SELECT * FROM @ AS OF " + before)).hasMessageContaining("was added");
    }

    @Test
    void sendsSubscribersTheNetChangeOfAReplacedView() throws IOException {
        execute(
                "CREATE TABLE @_hidden (id bigint); INSERT INTO @_hidden VALUES (2); CREATE MATERIALIZED VIEW @_sum AS SELECT sum(balance) FROM @_rows");
        execute("CREATE MATERIALIZED VIEW @_newer AS SELECT * FROM @ WHERE id NOT IN (TABLE @_hidden)");
        long cursor = client.query(List.of("SELECT * FROM " + name), QueryOptions.STRICT)
                .timestamp();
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
                .hasMessageContaining("must have the columns [id bigint, balance bigint]");
        assertThatThrownBy(
                        () -> execute("CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, balance FROM @, @_sum"))
                .hasMessageContaining("must not read it");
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
                        .get("/v1/subscribe?views=%s_rows&after=%d"
                                .formatted(name, events.getLast().getTimestamp()))
                        .body())
                .contains("cursor_expired");
    }

    @Test
    void stopsALongQueryOfADroppedTable() {
        execute("INSERT INTO @ SELECT n FROM generate_series(3, 20000) n");
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        assertThatThrownBy(() -> session.executeScript("SELECT md5(repeat(id::text, 2000000)) FROM " + name, rows -> {
                    execute("DROP TABLE @ CASCADE");
                    while (rows.cursor().fetchBatch() != null) {
                        session.getWaiter().checkCanceled();
                    }
                }))
                .hasMessageContaining("was dropped while the query");
    }

    @Test
    void showsACopiedTableOnlyWholeAndLeavesNothingAfterARollback() {
        Gateway gateway = cluster.gateways.getLast();
        SqlSession session = new SqlSession(gateway, Gateway.SUPERUSER_NAME);
        String copy =
                "BEGIN; CREATE TABLE @_copy (@) AS SELECT n FROM @, generate_series(1, 50000) n".replace("@", name);
        Predicate<CatalogTable> isCopy =
                table -> table.columns().getFirst().name().equals(name);
        session.executeScript(copy, _ -> {});
        Catalog staged = gateway.fetchCatalog().join();
        assertThat(StagingTable.dropAbandonedTables(staged, gateway.getKnownTimestamp())
                        .getTables())
                .anyMatch(isCopy);
        assertThat(StagingTable.dropAbandonedTables(staged, Long.MAX_VALUE).getTables())
                .noneMatch(isCopy);
        session.executeScript("ROLLBACK", _ -> {});
        assertThat(gateway.fetchCatalog().join().getTables()).noneMatch(isCopy);

        session.executeScript(copy, _ -> {});
        long timestamp = gateway.getKnownTimestamp();
        assertThatThrownBy(() -> query("TABLE @_copy")).hasMessageContaining("does not exist");
        session.executeScript("DELETE FROM @_copy WHERE @ = 1; COMMIT".replace("@", name), _ -> {});
        assertThat(query("SELECT count(*) FROM @_copy")).containsExactly(List.of(99_998L));
        assertThatThrownBy(() -> query("TABLE @_copy AS OF " + timestamp)).hasMessageContaining("was created after");
    }

    @Test
    void restoresTheQueryOfAViewWhoseReplacementFails() {
        execute("INSERT INTO @ SELECT n FROM generate_series(3, 2000) n");
        assertThatThrownBy(
                        () -> execute(
                                "CREATE OR REPLACE MATERIALIZED VIEW @_rows (id, balance) AS SELECT 1::bigint, 1::bigint FROM @ a, @ b, @ c, @ d, @ e, @ f, @ g"))
                .hasMessageContaining("max_multiplicity");
        assertThat(query("SELECT count(*) FROM @_rows")).containsExactly(List.of(2000L));
    }

    @Test
    void refusesWhatWouldExposeAnUnfinishedChange() {
        String replace = "CREATE OR REPLACE MATERIALIZED VIEW @_rows AS SELECT id, id AS balance FROM @;";
        for (String script : List.of(
                replace + "TABLE @_rows",
                replace + "ALTER TABLE @ DROP balance",
                "ALTER TABLE @ ADD tier int; TABLE @")) {
            assertThatThrownBy(() -> execute(script)).hasMessageContaining("commit first");
        }
    }

    private void execute(String script) {
        client.execute(script.replace("@", name));
    }

    private List<List<Object>> query(String query) {
        return client.query(query.replace("@", name)).toList();
    }
}
