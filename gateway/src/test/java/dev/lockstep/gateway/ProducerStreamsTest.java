package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.TestHttpClient.Reply;
import dev.lockstep.gateway.ingest.ProducerIds;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer's transactions apply as a prefix, and each reply says whether its transaction applied. */
@Timeout(120)
class ProducerStreamsTest {
    private static final String DROP = "DROP TABLE %1$s";
    private static final String REVOKE = "REVOKE ALL ON %1$s FROM %1$s";
    private static final String RECREATE = DROP + "; CREATE TABLE %1$s (note text); GRANT ALL ON %1$s TO %1$s";
    private static final String REDEFINE = DROP + "; CREATE TABLE %1$s (id int); GRANT ALL ON %1$s TO %1$s";

    /** Long enough for a segment to hold its bytes as they are. */
    private static final String LONG_NOTE = "transfer";

    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient administrator = cluster.administrator;

    /** The name of the user, the producer and the first table. */
    private final String name = TestCluster.createName("stream");

    private TableDefinition table;
    private TableDefinition otherTable;
    private TcpProxy proxy;
    private LockstepClient client;

    @BeforeEach
    void createTablesAndUser() throws IOException {
        administrator.execute("""
                CREATE TABLE %1$s (note text); CREATE TABLE %1$s_other (note text); CREATE USER %1$s PASSWORD 'secret';
                GRANT ALL ON %1$s, %1$s_other TO %1$s""".formatted(name));
        table = administrator.getTable(name);
        otherTable = administrator.getTable(name + "_other");
        proxy = new TcpProxy(cluster.servers.getLast().getClientPort());
        client = TestCluster.connect(name, "secret", proxy.getPort());
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
        proxy.close();
    }

    private static CompletableFuture<Commit> insertNote(Producer producer, TableDefinition target, String note) {
        return producer.beginTransaction().insert(target).set(0, note).commit();
    }

    private static String getOutcome(CompletableFuture<?> future) {
        return future.handle((_, failure) -> failure == null
                        ? "ok"
                        : LockstepException.from(failure).getCode().getWireName())
                .join();
    }

    private List<Object> readNotes(TableDefinition source) {
        return administrator.query("SELECT left(note, 8) FROM %s ORDER BY 1".formatted(source.name())).toList().stream()
                .map(List::getFirst)
                .toList();
    }

    private void waitUntilApplied(long sequence) {
        Gateway gateway = cluster.gateways.getFirst();
        String producerId = ProducerIds.qualify(gateway.getCachedCatalog().findUser(name), name);
        TestCluster.waitUntil(
                () -> gateway.getIngest().getLastSequence(producerId).join() == sequence);
    }

    private LockstepClient connectDirectly() {
        return TestCluster.connect(name, "secret", cluster.servers.getFirst().getClientPort());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesNoTransactionWithoutItsPredecessor(boolean isReplaying) {
        // The segments are too large to be merged, and reach the sequencers together.
        String padding = "x".repeat(60_000);
        try (LockstepClient competitor = connectDirectly()) {
            for (int round = 0; round < 5; round++) {
                String id = name + round;
                Producer old = isReplaying ? client.createProducer(id, 1) : client.createProducer(id);
                insertNote(old, otherTable, "old-1").join();
                try (Producer successor = competitor.createProducer(id)) {
                    insertNote(successor, otherTable, "new-1");
                }
                proxy.pause();
                List<CompletableFuture<Commit>> commits = Stream.of("old-2", "old-3")
                        .map(note -> {
                            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
                            new ChangeDraft(table, builder)
                                    .putValue(ChangeDraft.Role.VALUE, 0, note + padding)
                                    .appendInsert();
                            return builder.buildChunk();
                        })
                        .map(segment -> old.submitSegment(segment).getFirst())
                        .toList();
                proxy.resume();

                assertThat(commits).map(ProducerStreamsTest::getOutcome).containsOnly("producer_fenced");
            }
        }
        assertThat(readNotes(table)).isEmpty();
    }

    @Test
    void doesNotAcknowledgeACompetitorsEqualTransactionAsItsOwn() {
        Producer loser = client.createProducer(name);
        try (Producer winner = client.createProducer(name)) {
            insertNote(winner, table, "fee");
        }

        assertThat(getOutcome(insertNote(loser, table, "fee"))).isEqualTo("producer_fenced");
        assertThat(readNotes(table)).containsExactly("fee");
    }

    @ParameterizedTest
    @CsvSource({"false, producer_fenced", "true, outcome_unknown"})
    void doesNotAcknowledgeAnEqualTransactionOfAnEarlierCompetitor(boolean isResent, String expectedOutcome)
            throws IOException {
        Producer superseded = client.createProducer(name);
        insertNote(superseded, otherTable, "first").join();
        try (LockstepClient competitor = connectDirectly()) {
            for (int count = 0; count < 2; count++) {
                try (Producer successor = competitor.createProducer(name)) {
                    insertNote(successor, table, LONG_NOTE);
                }
            }
        }

        assertThat(getOutcome(insertNoteAfterLoss(superseded, isResent))).isEqualTo(expectedOutcome);
        assertThat(readNotes(table)).containsExactly(LONG_NOTE, LONG_NOTE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsARefusalAfterAFailoverAsFinal(boolean hasState) throws IOException {
        Producer producer = client.createProducer(name);
        if (hasState) {
            insertNote(producer, otherTable, "first").join();
        }
        administrator.execute(REVOKE.formatted(name));

        assertThat(getOutcome(insertNoteAfterLoss(producer, true))).isEqualTo("permission_denied");
    }

    /** Commits a note, whose first copy never arrives if isLost. */
    private CompletableFuture<Commit> insertNoteAfterLoss(Producer producer, boolean isLost) throws IOException {
        if (!isLost) {
            return insertNote(producer, table, LONG_NOTE);
        }
        CompletableFuture<Void> loss = proxy.discardRequestsFrom(LONG_NOTE);
        CompletableFuture<Commit> commit = insertNote(producer, table, LONG_NOTE);
        loss.join();
        proxy.dropConnections();
        return commit;
    }

    @Test
    void givesARecreatedUserItsOwnProducers() {

        TestHttpClient http = cluster.createHttpClient(0).withUser(name, "secret");
        TestHttpClient superuser = cluster.createHttpClient(0);
        http.post(http.openEpoch("batch-1", 1) + 1, createLine(table, "fee", 1));
        administrator.execute(
                "DROP USER %1$s; CREATE USER %1$s PASSWORD 'secret'; GRANT ALL ON %1$s TO %1$s".formatted(name));

        assertThat(http.get("/v1/producers").getJson().get("count").asInt()).isZero();
        assertThat(http.post(http.openEpoch("batch-1", 1) + 1, createLine(table, "fee", 1))
                        .status())
                .isEqualTo(200);
        assertThat(readNotes(table)).containsExactly("fee", "fee");

        administrator.execute("DROP USER " + name);
        assertThat(superuser
                        .get("/v1/producers?user=" + name)
                        .getJson()
                        .get("count")
                        .asInt())
                .isEqualTo(2);
        superuser.post("/v1/retired-producers?prefix=batch-&user=" + name);
        assertThat(superuser
                        .get("/v1/producers?user=" + name)
                        .getJson()
                        .get("count")
                        .asInt())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({DROP + ", ok", REVOKE + ", ok", RECREATE + ", ok", "DROP USER %1$s, outcome_unknown"})
    void reportsAppliedTransactionsWhoseAcknowledgmentsWereLost(String statements, String expectedOutcome)
            throws IOException {
        Producer producer = client.createProducer(name);
        insertNote(producer, otherTable, "first").join();
        proxy.discardReplies();
        List<CompletableFuture<Commit>> commits =
                List.of(insertNote(producer, table, "second"), insertNote(producer, otherTable, "third"));
        waitUntilApplied(3);

        administrator.execute(statements.formatted(name));
        proxy.restoreReplies();

        assertThat(commits).map(ProducerStreamsTest::getOutcome).containsOnly(expectedOutcome);
        assertThat(readNotes(otherTable)).containsExactly("first", "third");
    }

    @ParameterizedTest
    @ValueSource(strings = {DROP, REVOKE, RECREATE})
    void acknowledgesTheReplayOfARestartedProducer(String statements) {
        List<Commit> originals;
        try (Producer producer = client.createProducer(name, 1)) {
            originals = List.of(
                    insertNote(producer, table, "first").join(),
                    insertNote(producer, otherTable, "second").join());
        }
        administrator.execute(statements.formatted(name));
        TableDefinition current = statements.equals(RECREATE) ? client.getTable(name) : table;

        try (Producer replay = client.createProducer(name, 1)) {
            assertThat(List.of(insertNote(replay, current, "first"), insertNote(replay, otherTable, "second")))
                    .map(CompletableFuture::join)
                    .isEqualTo(originals);
            insertNote(replay, otherTable, "third");
        }
        assertThat(getOutcome(insertNote(client.createProducer(name, 1), current, "changed")))
                .isEqualTo("sequence_conflict");
        assertThat(readNotes(otherTable)).containsExactly("second", "third");
    }

    @ParameterizedTest
    @CsvSource({
        DROP + ", 400 undefined_table",
        REVOKE + ", 403 permission_denied",
        RECREATE + ", 200",
        REDEFINE + ", 400 undefined_column"
    })
    void answersAnHttpRetryWithTheOriginalReply(String statements, String expectedNewOutcome) {
        String path = cluster.createHttpClient(0).withUser(name, "secret").openEpoch("a", 1);
        String small = createLine(table, "first", 1);
        String chunked = createLine(table, "large", 10_000);
        String other = createLine(otherTable, "second", 1);
        Reply original = cluster.createHttpClient(0).withUser(name, "secret").post(path + 1, small, chunked, other);
        administrator.execute(statements.formatted(name));
        TestHttpClient http = cluster.createHttpClient(1).withUser(name, "secret");

        Reply retry = http.post(path + 1, small, chunked, other, createLine(otherTable, "third", 1));

        assertThat(retry.body()).startsWith(original.body());
        assertThat(retry.getLines()).hasSize(4).allMatch(line -> line.has("timestamp"));
        assertThat(readNotes(otherTable)).containsExactly("second", "third");
        assertThat(http.post(path + 1, createLine(table, "changed", 1)).getError())
                .isEqualTo("409 sequence_conflict");
        assertThat(http.post(http.openEpoch("a", 5) + 1, "{'changes':7}").getError())
                .isEqualTo("409 sequence_conflict");
        assertThat(http.post(http.openEpoch("a", 5) + 5, small).getError().strip())
                .isEqualTo(expectedNewOutcome);
    }

    private static String createLine(TableDefinition target, String note, int rowCount) {
        String change = "{'op':'insert','table':'%s','row':{'note':'%s'}}".formatted(target.name(), note);
        return "{'changes':[%s]}".formatted(String.join(",", Collections.nCopies(rowCount, change)));
    }

    @ParameterizedTest
    @CsvSource({DROP + ", undefined_table", REVOKE + ", permission_denied"})
    void reportsTheRefusalOfATransactionThatWasNotApplied(String statements, String expectedOutcome) {
        Producer producer = client.createProducer(name);
        administrator.execute(statements.formatted(name));
        cluster.gateways.get(1).fetchCatalog().join();
        proxy.pause();
        List<CompletableFuture<Commit>> commits =
                List.of(insertNote(producer, table, "first"), insertNote(producer, otherTable, "second"));
        proxy.resume();

        assertThat(commits).map(ProducerStreamsTest::getOutcome).containsOnly(expectedOutcome);
        assertThat(client.getLastSequence(name)).isZero();
    }

    @Test
    void completesEveryFutureWhenItIsClosedDuringAnOutage() throws IOException {
        Producer producer = client.createProducer(name);
        Producer timedOut = client.createProducer(name + "_timed");
        insertNote(producer, table, "saved").join();
        proxy.close();
        Subscription subscription = client.subscribe(SubscriptionRequest.of("any_view"), _ -> {});
        CompletableFuture<?> query = client.queryAsync(List.of("SELECT 1"), QueryOptions.STRICT);
        CompletableFuture<Commit> expired = insertNote(timedOut, table, "expired");
        assertThatThrownBy(() -> timedOut.close(Duration.ofMillis(50))).hasMessageContaining("closed");
        assertThat(getOutcome(expired)).isEqualTo("outcome_unknown");
        CompletableFuture<Commit> unsent = insertNote(producer, table, "unsent");
        Transaction open = producer.beginTransaction().insert(table).set(0, "open");

        client.close();

        assertThat(List.of(unsent, open.commit(), query, subscription.getCompletion()))
                .allMatch(CompletableFuture::isDone)
                .map(ProducerStreamsTest::getOutcome)
                .containsExactly("outcome_unknown", "outcome_unknown", "unavailable", "ok");
        producer.abort();
        subscription.close();
        assertThatThrownBy(() -> client.query("SELECT 1")).hasMessageContaining("the client is closed");
    }

    @Test
    void refusesATableDefinitionWhoseIdMeansAnotherTable() {
        TableDefinition foreign = new TableDefinition(table.id(), "credits", table.columns(), List.of());

        assertThat(getOutcome(insertNote(client.createProducer(name), foreign, "credit")))
                .isEqualTo("history_mismatch");
        try (Producer producer = client.createProducer(name)) {
            insertNote(producer, table, "debit");
            assertThatThrownBy(() -> insertNote(producer, foreign, "credit")).hasMessageContaining("another cluster");
        }
        assertThat(readNotes(table)).containsExactly("debit");
    }

    @Test
    void neverAppliesATransactionOfARetiredProducerAgain() {
        TestHttpClient http = cluster.createHttpClient(0).withUser(name, "secret");
        String path = http.openEpoch("batch-1", 1) + 1;
        http.post(path, createLine(table, "batch-1", 1));
        for (String id : List.of("batch-2", "live")) {
            http.post(http.openEpoch(id, 1) + 1, createLine(table, id, 1));
        }
        assertThat(http.post("/v1/retired-producers?prefix=a&user=lockstep").getError())
                .isEqualTo("403 permission_denied");
        assertThat(http.post("/v1/retired-producers").getError()).isEqualTo("400 invalid_parameter_value");

        assertThat(cluster.createHttpClient(1)
                        .post("/v1/retired-producers?prefix=batch-&user=" + name)
                        .status())
                .isEqualTo(200);

        assertThat(http.get("/v1/producers").getJson())
                .isEqualTo(TestHttpClient.parseQuoted("{'count':1,'last_sequences':{'live':1}}"));
        assertThat(http.post(path, createLine(table, "batch-1", 1)).getError()).isEqualTo("409 producer_retired");
        assertThat(http.requestEpoch("batch-3", 1).getError()).isEqualTo("409 producer_retired");
        assertThatThrownBy(() -> client.createProducer("batch-2")).hasMessageContaining("retired");
        assertThat(readNotes(table)).containsExactly("batch-1", "batch-2", "live");
    }
}
