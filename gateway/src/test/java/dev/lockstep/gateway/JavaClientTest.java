package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.client.Commit;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.client.Transaction;
import dev.lockstep.core.TableDefinition;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class JavaClientTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String tableName = cluster.createAccounts();
    private final String totalView = tableName + "_total";
    private final TableDefinition table = client.getTable(tableName);

    private List<Object> queryTotal() {
        return client.query("SELECT * FROM " + totalView).getRow(0);
    }

    private CompletableFuture<Commit> insertRows(Producer producer, int firstId, int rowCount, String note) {
        Transaction transaction = producer.beginTransaction();
        for (int id = firstId; id < firstId + rowCount; id++) {
            transaction.insert(table).setUnscaled(0, id).setUnscaled(1, 100).set(2, note == null ? null : note + id);
        }
        return transaction.commit();
    }

    @Test
    void insertsUpdatesAndDeletesAndSurvivesAnInvalidValue() {
        try (Producer producer = client.createProducer(tableName)) {
            insertRows(producer, 1, 2, null);
            assertThatThrownBy(() -> producer.beginTransaction()
                            .delete(table)
                            .set("id", 1)
                            .update(table)
                            .set("id", 1.5))
                    .hasMessageContaining("\"id\"")
                    .hasMessageContaining("1.5");
            assertThatThrownBy(() -> producer.beginTransaction()
                            .update(table)
                            .set("id", 1)
                            .add("balance", new BigDecimal("0.005")))
                    .hasMessageContaining("0.005");
            Commit commit = producer.beginTransaction()
                    .update(table)
                    .set("id", 1)
                    .add("balance", new BigDecimal("2.50"))
                    .set("note", "changed")
                    .delete(table)
                    .set("id", 2)
                    .commit()
                    .join();

            assertThat(commit.sequence()).isEqualTo(2);
            assertThat(client.getHighestTimestamp()).isGreaterThanOrEqualTo(commit.timestamp());
        }
        assertThat(client.query("SELECT * FROM " + tableName).toList())
                .containsExactly(List.of(1L, new BigDecimal("3.50"), "changed"));
        assertThat(client.getLastSequence(tableName)).isEqualTo(2);
    }

    @Test
    void givesOmittedColumnsTheirDefaults() {
        String name = tableName + "_orders";
        client.execute(
                "CREATE TABLE %s (id bigint, status text DEFAULT 'not settled', at timestamptz NOT NULL DEFAULT now())"
                        .formatted(name));
        try (Producer producer = client.createProducer(name)) {
            Commit commit = producer.beginTransaction()
                    .insert(client.getTable(name))
                    .commit()
                    .join();

            assertThat(client.query("SELECT * FROM " + name).getRow(0))
                    .containsExactly(null, "not settled", Instant.ofEpochMilli(commit.timestamp()));
        }
    }

    @Test
    void letsExactlyOneOfConcurrentInsertsCountItsRow() {
        String script =
                "INSERT INTO %s VALUES (1, 0) ON CONFLICT DO NOTHING; UPDATE %1$s SET balance = balance + 1 WHERE balance < 7"
                        .formatted(tableName);
        List<List<Long>> rowCounts = IntStream.range(0, 40)
                .parallel()
                .mapToObj(_ -> client.execute(script).rowCounts())
                .toList();

        assertThat(rowCounts).filteredOn(counts -> counts.getFirst() == 1).containsExactly(List.of(1L, 1L));
        assertThat(rowCounts).filteredOn(counts -> counts.getLast() == 1).hasSize(7);
        assertThat(queryTotal()).containsExactly(1L, new BigDecimal("7.00"));
    }

    @Test
    void returnsItsOwnWriteToConcurrentReadsOfEveryMode() {
        long timestamp;
        try (Producer producer = client.createProducer(tableName)) {
            timestamp = insertRows(producer, 1, 2, null).join().timestamp();
        }
        assertThat(queryTotal()).containsExactly(2L, new BigDecimal("2.00"));
        List<QueryOptions> modes = List.of(
                QueryOptions.STRICT, QueryOptions.asOf(timestamp), QueryOptions.withMaxStaleness(Duration.ofHours(1)));

        IntStream.range(0, 300).parallel().forEach(index -> {
            var result = client.query(List.of("SELECT * FROM " + totalView), modes.get(index % modes.size()));
            assertThat(result.timestamp()).isGreaterThanOrEqualTo(timestamp);
            assertThat(result.results().getFirst().toList()).containsExactly(List.of(2L, new BigDecimal("2.00")));
        });
    }

    @Test
    void rollsBackALargeTransactionWhoseChunksWereSent() {
        try (Producer producer = client.createProducer(tableName)) {
            try (Transaction abandoned = producer.beginTransaction()) {
                IntStream.range(0, 30_000)
                        .forEach(id ->
                                abandoned.insert(table).setUnscaled(0, -id).setUnscaled(1, 1));
            }
            insertRows(producer, 1, 20_000, null);
        }
        assertThat(queryTotal()).containsExactly(20_000L, new BigDecimal("20000.00"));
    }

    @Test
    void endsAProducerThatRepeatsASequenceWithOtherContent() {
        try (Producer original = client.createProducer(tableName)) {
            insertRows(original, 1, 1, null);
        }
        Producer impostor = client.createProducer(tableName, 1);

        assertThatThrownBy(() -> insertRows(impostor, 2, 1, null).join()).hasMessageContaining("different content");
        assertThatThrownBy(impostor::beginTransaction).hasMessageContaining("has ended");
        impostor.abort();
    }

    @Test
    void appliesAndDeliversEverythingExactlyOnceThroughPausedAndDroppedGateways() throws IOException {
        client.execute("INSERT INTO %s VALUES (1, 0)".formatted(tableName));
        Map<List<Object>, Long> contents = new ConcurrentHashMap<>();
        List<Long> timestamps = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Commit>> commits = new ArrayList<>();
        AtomicLong checksum = new AtomicLong();
        try (TcpProxy first = new TcpProxy(cluster.servers.get(0).getClientPort());
                TcpProxy second = new TcpProxy(cluster.servers.get(1).getClientPort());
                LockstepClient remote = TestCluster.connect(
                        Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, first.getPort(), second.getPort());
                Producer producer = remote.createProducer(tableName)) {
            Subscription subscription = remote.subscribe(SubscriptionRequest.of(totalView), event -> {
                event.getChanges(totalView).applyTo(contents);
                checksum.addAndGet(event.getChanges(totalView).getChecksum());
                timestamps.add(event.getTimestamp());
            });
            for (TcpProxy proxy : List.of(first, second, first)) {
                addIncrements(producer, commits);
                proxy.pause();
                addIncrements(producer, commits);
                long timestamp = commits.getLast().join().timestamp();
                TestCluster.waitUntil(() -> TestCluster.getCursorTimestamp(subscription) >= timestamp);
                assertThat(remote.query("SELECT balance FROM " + tableName).getValue(0, 0))
                        .isEqualTo(BigDecimal.valueOf(commits.size(), 2));
                proxy.resume();
                addIncrements(producer, commits);
                (proxy == first ? second : first).dropConnections();
            }
            long timestamp = commits.getLast().join().timestamp();
            TestCluster.waitUntil(() -> TestCluster.getCursorTimestamp(subscription) >= timestamp);
        }
        assertThat(contents).isEqualTo(Map.of(List.of(1L, BigDecimal.valueOf(commits.size(), 2)), 1L));
        assertThat(checksum)
                .hasValue(client.query("SELECT * FROM " + totalView).getChecksum())
                .doesNotHaveValue(0);
        assertThat(timestamps).isSorted().doesNotHaveDuplicates();
        assertThat(commits.stream().map(CompletableFuture::join))
                .isSortedAccordingTo(Comparator.comparingLong(Commit::timestamp).thenComparingInt(Commit::index));
    }

    @Test
    void mergesTheSegmentsThatWaitDuringAStall() throws IOException {
        client.execute("INSERT INTO %s VALUES (1, 0)".formatted(tableName));
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        new ChangeDraft(table, builder)
                .putWord(ChangeDraft.Role.KEY, 0, 1)
                .putWord(ChangeDraft.Role.ADDEND, 1, 1)
                .appendUpdate();
        ChangeSegment segment = builder.buildChunk();
        try (TcpProxy proxy = new TcpProxy(cluster.servers.getFirst().getClientPort());
                LockstepClient remote =
                        TestCluster.connect(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, proxy.getPort());
                Producer producer = remote.createProducer(tableName)) {
            proxy.pause();
            List<CompletableFuture<Commit>> commits = Stream.generate(
                            () -> producer.submitSegment(segment).getFirst())
                    .limit(5000)
                    .toList();
            proxy.resume();

            assertThat(commits.stream().map(commit -> commit.join().sequence()))
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(1, 5000).boxed().toList());
            assertThat(commits.stream().map(commit -> commit.join().timestamp()).distinct())
                    .as("5,000 segments would need 79 windows")
                    .hasSizeLessThan(70);
        }
        assertThat(queryTotal()).containsExactly(1L, new BigDecimal("50.00"));
    }

    private void addIncrements(Producer producer, List<CompletableFuture<Commit>> commits) {
        for (int count = 0; count < 2000; count++) {
            commits.add(producer.beginTransaction()
                    .update(table)
                    .setUnscaled(0, 1)
                    .addUnscaled(1, 1)
                    .commit());
        }
    }

    @Test
    void catchesUpFromHistoryAfterItStopsReading() {
        String view = tableName + "_all";
        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT * FROM %s".formatted(view, tableName));
        AtomicLong rowCount = new AtomicLong();
        Counter blocks = cluster.metrics.getFirst().counter("lockstep.gateway.subscriber.blocks");
        double initialBlockCount = blocks.count();
        try (Subscription slow = client.subscribe(
                        SubscriptionRequest.of(view),
                        event -> rowCount.addAndGet(event.getChanges(view).getRowCount()));
                Subscription prompt = client.subscribe(SubscriptionRequest.of(totalView), _ -> {});
                Producer producer = client.createProducer(tableName)) {
            TestCluster.waitUntil(() -> slow.getCursor() != null && prompt.getCursor() != null);
            slow.pause();
            int insertedCount = 0;
            while (blocks.count() == initialBlockCount) {
                insertRows(producer, insertedCount, 1000, "x".repeat(2000)).join();
                insertedCount += 1000;
            }
            long timestamp = insertRows(producer, insertedCount, 1, null).join().timestamp();
            TestCluster.waitUntil(() -> TestCluster.getCursorTimestamp(prompt) >= timestamp);
            assertThat(TestCluster.getCursorTimestamp(slow)).isLessThan(timestamp);

            slow.resume();

            TestCluster.waitUntil(() -> TestCluster.getCursorTimestamp(slow) >= timestamp);
            assertThat(rowCount).hasValue(insertedCount + 1);
        }
    }

    @Test
    void refusesAShortTextThatEndsInAZeroCharacter() {
        try (Producer producer = client.createProducer(tableName);
                Transaction transaction = producer.beginTransaction()) {
            assertThatThrownBy(() -> transaction.insert(table).set("note", "ann\0"))
                    .hasMessageContaining("\"note\"")
                    .hasMessageContaining("zero");
        }
    }

    @Test
    void acceptsTwoLargeChangesAfterAnUnsentCommit() {
        String name = tableName + "_documents";
        client.execute("CREATE TABLE %s (a text, b text, c text, d text)".formatted(name));
        TableDefinition documents = client.getTable(name);
        String text = "x".repeat(4_000_000);
        try (Producer producer = client.createProducer(name)) {
            for (int id = 1; id <= 100; id++) {
                insertRows(producer, id, 1, null);
            }
            try (Transaction transaction = producer.beginTransaction()) {
                for (int row = 0; row < 2; row++) {
                    transaction.insert(documents);
                    for (int column = 0; column < 4; column++) {
                        transaction.set(column, text + row + column);
                    }
                }
                transaction.commit().join();
            }
        }
        assertThat(client.query("SELECT count(*) FROM " + name).getRow(0)).containsExactly(2L);
        client.execute("DROP TABLE " + name);
    }
}
