package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Cursor;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A workload whose correct states are known. Record n of a partition inserts the entry n, sets the partition's last
 * number to n and adds n to its balance. Aborted Kafka transactions and their markers leave gaps in the offsets.
 */
final class KafkaLedger implements AutoCloseable {
    static final String TOPIC = "ledger";
    static final String TABLES = "entries, heads";
    static final String SCHEMA = """
            CREATE TABLE entries (partition_index int, number bigint);
            CREATE TABLE heads (partition_index int PRIMARY KEY, last_number bigint, balance bigint);
            CREATE MATERIALIZED VIEW summary AS
                SELECT partition_index, last_number, balance, count(number) AS entry_count,
                    coalesce(sum(number), 0) AS entry_sum, coalesce(max(number), 0) AS max_number
                FROM heads LEFT JOIN entries USING (partition_index) GROUP BY 1, 2, 3;
            INSERT INTO heads VALUES (0, 0, 0), (1, 0, 0), (2, 0, 0)""";
    static final int PARTITION_COUNT = 3;
    private static final int BATCH_RECORD_COUNT = 10;

    private final KafkaBroker broker;
    private final Database lockstep;
    private final String startCursor;
    private final AtomicLong committedNumber = new AtomicLong();
    private final CompletableFuture<Void> traffic;
    private volatile boolean isClosed;

    /** Creates the topic and the schema, and starts producing. */
    KafkaLedger(KafkaBroker broker, Database lockstep) throws Exception {
        this.broker = broker;
        this.lockstep = lockstep;
        broker.createTopic(TOPIC, PARTITION_COUNT);
        lockstep.execute(SCHEMA);
        startCursor = lockstep.queryCursor("TABLE summary");
        traffic = CompletableFuture.runAsync(
                this::produceRecords, Thread.ofPlatform().daemon()::start);
    }

    static ProducerRecord<String, String> createRecord(int partition, long number) {
        return new ProducerRecord<>(TOPIC, partition, Long.toString(number), """
                {"changes":[{"op":"insert","table":"entries","row":{"partition_index":%1$d,"number":%2$d}},\
                {"op":"update","table":"heads","key":{"partition_index":%1$d},"set":{"last_number":%2$d},"add":{"balance":%2$d}}]}\
                """.formatted(partition, number));
    }

    /** Waits until records that are produced after this call have been applied. */
    void waitForProgress() throws InterruptedException {
        long number = committedNumber.get() + 2 * BATCH_RECORD_COUNT;
        waitUntil(() -> assertThat(lockstep.queryLong("SELECT min(last_number) FROM heads"))
                .isGreaterThan(number));
    }

    @Override
    public void close() {
        isClosed = true;
        traffic.join();
    }

    /** Checks that at every timestamp each partition shows exactly a growing prefix of its records, and at last all. */
    void verifyHistory() throws Exception {
        lockstep.waitForRows("SELECT DISTINCT last_number FROM heads", List.of(committedNumber.toString()));
        List<long[]> summaries = readInsertedSummaries(Cursor.parseText("cursor", lockstep.queryCursor("TABLE summary"))
                .timestamp());
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            List<long[]> expectedRows = computePrefixSummaries(partition);
            long previousCount = 0;
            for (long[] row : summaries) {
                if (row[0] == partition) {
                    assertThat(row[3]).isBetween(previousCount + 1, (long) expectedRows.size());
                    assertThat(row).containsExactly(expectedRows.get((int) row[3] - 1));
                    previousCount = row[3];
                }
            }
            assertThat(previousCount).isEqualTo(expectedRows.size());
        }
    }

    /**
     * Returns the summary after each committed record. The topic is the reference, not the producer's acknowledgments:
     * a killed broker can omit a transaction's marker, so that it shares the outcome of the next.
     */
    private List<long[]> computePrefixSummaries(int partition) {
        List<long[]> summaries = new ArrayList<>();
        long sum = 0;
        long maxNumber = 0;
        try (Consumer<String, String> consumer = broker.createConsumer()) {
            consumer.assign(List.of(new TopicPartition(TOPIC, partition)));
            Instant deadline = Instant.now().plus(Database.TIMEOUT);
            while (maxNumber < committedNumber.get()) {
                assertThat(Instant.now()).as("reading partition %d", partition).isBefore(deadline);
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
                    long number = Long.parseLong(record.key());
                    sum += number;
                    maxNumber = Math.max(maxNumber, number);
                    summaries.add(new long[] {partition, number, sum, summaries.size() + 1, sum, maxNumber});
                }
            }
        }
        return summaries;
    }

    private List<long[]> readInsertedSummaries(long endTimestamp) throws SQLException {
        List<long[]> summaries = new ArrayList<>();
        try (Connection connection = lockstep.factory().connect()) {
            connection.setAutoCommit(false);
            connection
                    .createStatement()
                    .execute("DECLARE feed CURSOR FOR SUBSCRIBE summary AFTER '" + startCursor + "'");
            while (true) {
                ResultSet rows = connection.createStatement().executeQuery("FETCH 1000 FROM feed");
                while (rows.next()) {
                    if (rows.getLong("timestamp") > endTimestamp) {
                        return summaries;
                    } else if (rows.getLong("weight") > 0) {
                        summaries.add(readSummary(rows));
                    }
                }
            }
        }
    }

    private static long[] readSummary(ResultSet row) throws SQLException {
        int firstColumn = row.findColumn("partition_index");
        long[] values = new long[6];
        for (int index = 0; index < values.length; index++) {
            values[index] = row.getLong(firstColumn + index);
        }
        return values;
    }

    private void produceRecords() {
        try (Producer<String, String> producer =
                broker.createProducer(Map.of("transactional.id", TOPIC, "transaction.timeout.ms", 300_000))) {
            producer.initTransactions();
            for (int batchIndex = 0; !isClosed; batchIndex++) {
                producer.beginTransaction();
                for (int index = 0; index < BATCH_RECORD_COUNT * PARTITION_COUNT; index++) {
                    producer.send(
                            createRecord(index % PARTITION_COUNT, committedNumber.get() + 1 + index / PARTITION_COUNT));
                }
                producer.flush();
                if (batchIndex % 4 == 0) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                    committedNumber.addAndGet(BATCH_RECORD_COUNT);
                }
            }
        }
    }
}
