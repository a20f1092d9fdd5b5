package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.query.SqlSession;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes of each interface that were encoded before a schema change, and commit or are repeated after it. */
@Timeout(120)
class ConcurrentSchemaChangeTest {
    private static final String SWAP = "ALTER TABLE @ RENAME TO @_old; CREATE TABLE @ (id bigint, fee int, note text)";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String name = TestCluster.createName("changed");

    @BeforeEach
    void createTables() {
        execute("""
                CREATE TABLE @ (id bigint, fee int DEFAULT 1, note text, booked_at timestamptz NOT NULL DEFAULT now());
                CREATE TABLE @_other (note text)""");
    }

    @ParameterizedTest
    @ValueSource(strings = {SWAP, "ALTER TABLE @ DROP fee, ADD fee int"})
    void refusesAnOpenBlockWhoseNamesDenoteOtherObjects(String migration) {
        SqlSession session = new SqlSession(cluster.gateways.getLast(), Gateway.SUPERUSER_NAME);
        session.executeScript("BEGIN; INSERT INTO %s VALUES (1, 5)".formatted(name), _ -> {});
        execute(migration);

        assertThat(getOutcome(
                        CompletableFuture.runAsync(() -> session.executeScript("COMMIT", _ -> {}), Runnable::run)))
                .isEqualTo("serialization_failure");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SWAP,
                "ALTER TABLE @ DROP fee, ADD fee int",
                "ALTER TABLE @ ALTER fee TYPE text",
                "ALTER TABLE @ ALTER booked_at DROP DEFAULT"
            })
    void refusesAnHttpLineThatIsUnderWayRetryably(String migration) throws IOException {
        String change = "{\"op\":\"insert\",\"table\":\"%s\",\"row\":{\"id\":1,\"fee\":5}}".formatted(name);
        // The line exceeds the buffers of the socket and the gateway, so its start is parsed once it has been sent.
        String start = "{\"changes\":[" + change + ("," + change).repeat(300_000);
        try (HttpSocket socket = new HttpSocket(cluster.createHttpClient(1))) {
            socket.sendHead("/v1/transactions", start.length() + 2, "Connection: close");
            socket.sendText(start);
            execute(migration);
            socket.sendText("]}");

            assertThat(socket.readRemaining()).contains("\"unavailable\"");
        }
    }

    @Test
    void checksTheNamesOfAJavaTransactionsEarlierChunksAtItsCommit() {
        TableDefinition table = client.getTable(name);
        TableDefinition other = client.getTable(name + "_other");
        Producer producer = client.createProducer(name);
        Transaction transaction = producer.beginTransaction().insert(table).set("id", 1);
        for (int index = 0; index < 200; index++) {
            transaction.insert(other).set("note", index + "x".repeat(100_000));
        }
        execute(SWAP);

        assertThat(getOutcome(transaction.commit())).isEqualTo("history_mismatch");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE @ ALTER booked_at DROP DEFAULT                          | history_mismatch
            ALTER TABLE @ ALTER booked_at SET DEFAULT now() + interval '1 day'  | history_mismatch
            ALTER TABLE @ ALTER booked_at SET DEFAULT date_trunc('day', now())  | history_mismatch
            ALTER TABLE @ SET (retention = '1 day', retention_column = booked_at) | ok
            ALTER TABLE @ DROP booked_at                                        | ok
            ALTER TABLE @ ADD tier int; ALTER TABLE @ DROP tier; ALTER TABLE @ ADD tier int         | ok
            ALTER TABLE @ RENAME note TO memo; ALTER TABLE @ DROP memo; ALTER TABLE @ ADD memo text | ok
            ALTER TABLE @ RENAME note TO memo; ALTER TABLE @ DROP memo; ALTER TABLE @ ADD memo text, ADD note text | history_mismatch
            """)
    void endsAProducerOnlyIfItsDefinitionHasLostItsMeaning(String migration, String expectedOutcome) {
        TableDefinition table = client.getTable(name);
        Producer producer = client.createProducer(name);
        producer.beginTransaction().insert(table).set("id", 1).commit().join();
        execute(migration);

        assertThat(getOutcome(
                        producer.beginTransaction().insert(table).set("id", 2).commit()))
                .isEqualTo(expectedOutcome);
        producer.abort();
    }

    @Test
    void givesEachDefinitionTheDefaultsThatItWasFetchedWith() {
        TableDefinition old = client.getTable(name);
        try (Producer producer = client.createProducer(name)) {
            producer.beginTransaction().insert(old).set("id", 1).commit().join();
            execute("ALTER TABLE @ ALTER fee SET DEFAULT 2");
            producer.beginTransaction()
                    .insert(client.getTable(name))
                    .set("id", 2)
                    .insert(old)
                    .set("id", 3)
                    .commit()
                    .join();
        }

        assertThat(client.query("SELECT fee FROM %s ORDER BY id".formatted(name))
                        .toList())
                .containsExactly(List.of(1L), List.of(2L), List.of(1L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE @ ALTER fee SET DEFAULT 2",
                "ALTER TABLE @ ALTER fee SET DEFAULT 2; COMMIT; ALTER TABLE @ ALTER fee TYPE text",
                "ALTER TABLE @ ALTER booked_at SET DEFAULT '2020-01-01'",
                "ALTER TABLE @ DROP fee, DROP booked_at",
                "ALTER TABLE @ ADD PRIMARY KEY (id)",
                "ALTER TABLE @ ADD tier int DEFAULT 3; COMMIT; ALTER TABLE @ ADD PRIMARY KEY (id)"
            })
    void recognizesAReplayThatOmitsTheChangedColumns(String migration) {
        Commit original = replayInsert(insert -> insert).join();
        execute(migration);

        assertThat(replayInsert(insert -> insert).join()).isEqualTo(original);
        assertThat(getOutcome(replayInsert(insert -> insert.set("note", "other"))))
                .isEqualTo("outcome_unknown");
    }

    @Test
    void recognizesAReplayWithoutTheValueOfADroppedColumn() {
        Commit original = replayInsert(insert -> insert.set("fee", 5)).join();
        assertThat(getOutcome(replayInsert(insert -> insert))).isEqualTo("sequence_conflict");
        execute("ALTER TABLE @ DROP fee");

        assertThat(replayInsert(insert -> insert).join()).isEqualTo(original);
    }

    @Test
    void acknowledgesNoReplayThatSetsTheNewDefaultInsteadOfTheOldOne() {
        replayInsert(insert -> insert.set("fee", 1)).join();
        execute("ALTER TABLE @ ALTER fee SET DEFAULT 2");

        assertThat(getOutcome(replayInsert(insert -> insert.set("fee", 2)))).isEqualTo("outcome_unknown");
        assertThat(getOutcome(replayInsert(insert -> insert.set("fee", 1)))).isEqualTo("ok");
    }

    @Test
    void refusesNoReplayOfAProducerThatHasOutlivedADefault() {
        assertThat(replayInsertsOfAnEarlierDefault()).isIn("ok", "outcome_unknown");
    }

    @Test
    @KnownBug(id = "R887", failure = "(?s)the outcome of the replay.*outcome_unknown")
    void acknowledgesAReplayThatGivesAChangedColumnInSomeInserts() {
        assertThat(replayInsertsOfAnEarlierDefault())
                .as("the outcome of the replay")
                .isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD PRIMARY KEY (id)", "ALTER note TYPE text USING note || ''"})
    void refusesNoReplayThatOmitsAnAddedColumnOfARewrittenTable(String rewrite) {
        execute("ALTER TABLE @ ALTER id SET NOT NULL, ADD tier int");
        UnaryOperator<Transaction> changes =
                insert -> insert.insert(client.getTable(name)).set("id", 2).set("tier", 5);
        replayInsert(changes).join();
        execute("ALTER TABLE @ " + rewrite);

        assertThat(getOutcome(replayInsert(changes))).isIn("ok", "outcome_unknown");
    }

    private String replayInsertsOfAnEarlierDefault() {
        TableDefinition old = client.getTable(name);
        execute("ALTER TABLE @ ALTER fee SET DEFAULT 2");
        try (Producer producer = client.createProducer(name)) {
            producer.beginTransaction()
                    .insert(old)
                    .set("id", 1)
                    .insert(old)
                    .set("fee", 5)
                    .commit()
                    .join();
        }

        return getOutcome(
                replayInsert(insert -> insert.insert(client.getTable(name)).set("fee", 5)));
    }

    @Test
    void checksTheDeferredDefaultOfEachInsertOfASegment() {
        TableDefinition old = client.getTable(name);
        execute("ALTER TABLE @ ALTER booked_at SET DEFAULT date_trunc('day', now())");
        Transaction transaction = client.createProducer(name).beginTransaction();

        assertThat(getOutcome(transaction
                        .insert(client.getTable(name))
                        .set("id", 1)
                        .insert(old)
                        .set("id", 2)
                        .commit()))
                .isEqualTo("history_mismatch");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int           | numeric(10,2)
            numeric(10,2) | numeric(30,12)
            numeric(10,2) | bigint
            """)
    void recognizesAReplayOfANumberWhoseColumnHasAnotherScale(String oldType, String newType) {
        String conversion = "ALTER TABLE @ ALTER id TYPE %1$s, ALTER fee TYPE %1$s";
        execute(conversion.formatted(oldType) + ", ADD PRIMARY KEY (id)");
        UnaryOperator<Transaction> changes = insert ->
                insert.set("fee", 50).update(client.getTable(name)).set("id", 1).add("fee", 7);
        Commit original = replayInsert(changes).join();
        execute(conversion.formatted(newType));

        assertThat(replayInsert(changes).join()).isEqualTo(original);
        assertThat(getOutcome(replayInsert(insert -> insert.set("fee", 5)
                        .update(client.getTable(name))
                        .set("id", 1)
                        .add("fee", 7))))
                .isEqualTo("outcome_unknown");
    }

    @Test
    void storesNoNullForAnAddedNotNullColumnThatAnInsertLacks() {
        TableDefinition old = client.getTable(name);
        execute("""
                ALTER TABLE @ ADD tier int NOT NULL DEFAULT 1;
                ALTER TABLE @ ALTER tier SET DEFAULT CASE WHEN now() < '2000-01-01' THEN 1 END""");

        Producer producer = client.createProducer(name);
        String outcome =
                getOutcome(producer.beginTransaction().insert(old).set("id", 1).commit());
        producer.abort();

        assertThat(outcome).isEqualTo(ErrorCode.NOT_NULL_VIOLATION.getWireName());
        assertThat(client.query("SELECT tier FROM " + name).toList()).isEmpty();
    }

    @Test
    void refusesNoReplayOfAConvertedValue() {
        replayInsert(insert -> insert.set("fee", 5)).join();
        execute("ALTER TABLE @ ALTER fee TYPE text");

        assertThat(getOutcome(replayInsert(insert -> insert.set("fee", "5")))).isEqualTo("outcome_unknown");
    }

    /** Writes as a restarted process would, with the table's current definition. */
    private CompletableFuture<Commit> replayInsert(UnaryOperator<Transaction> values) {
        Producer producer = client.createProducer(name, 1);
        return values.apply(producer.beginTransaction()
                        .insert(client.getTable(name))
                        .set("id", 1))
                .commit()
                .whenComplete((_, _) -> producer.abort());
    }

    private static String getOutcome(CompletableFuture<?> future) {
        return future.handle((_, failure) -> failure == null
                        ? "ok"
                        : LockstepException.from(failure).getCode().getWireName())
                .join();
    }

    private void execute(String script) {
        client.execute(script.replace("@", name));
    }
}
