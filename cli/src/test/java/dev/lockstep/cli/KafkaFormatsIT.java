package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.testing.DelayingProxy;
import dev.lockstep.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KafkaFormatsIT extends KafkaFixture {
    private static final String TYPED_COLUMNS = """
            id int PRIMARY KEY, amount numeric(20, 2), rate numeric, ratio double precision, day date, booked timestamp, sent timestamptz,
            reference uuid, is_final boolean, period interval, note text""";

    @Test
    void appliesWholeTransactionsOfDebeziumUnderFaultsAtADistance(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        List<String> formats = List.of("json", "avro");
        try (ApicurioRegistry registry = new ApicurioRegistry(directory);
                PostgresServer postgres = PostgresServer.start("wal_level = logical");
                DelayingProxy proxy = broker.startProxy(Duration.ofMillis(150))) {
            Database upstream = new Database(() -> postgres.connect("postgres"));
            createUpstreamTables(upstream);
            createLedger("json", "bootstrap_servers = '127.0.0.1:%d'".formatted(proxy.getPort()));
            createLedger(
                    "avro",
                    "%s, %s, schema_registry_url = '%s'"
                            .formatted(
                                    broker.getTlsOptions(),
                                    broker.getClientCertificateOptions(),
                                    registry.getConfluentUrl()));
            registry.waitForStart();
            try (JavaServer debezium = DebeziumWorker.startWorker(
                            directory, broker, postgres, Map.of("json", "", "avro", registry.getConverterSettings()));
                    ScheduledExecutorService writer = Executors.newScheduledThreadPool(3)) {
                for (String format : formats) {
                    waitForConfirmationRequest(format);
                    lockstep.execute("ALTER SOURCE %s SET (snapshot_delivered = true)".formatted(format));
                }
                waitForEqualTables(upstream, formats);
                // A kill before Debezium has saved its first offset would cause another snapshot.
                String snapshotLsn =
                        upstream.queryRows("SELECT pg_current_wal_lsn()").getFirst();
                for (int index = 0; index < 3; index++) {
                    Random random = new Random(index);
                    writer.scheduleWithFixedDelay(
                            () -> upstream.tryExecute(
                                    """
                            UPDATE debits SET amount = amount + %1$d WHERE id %% 100 = %2$d;
                            UPDATE credits SET amount = amount - %1$d WHERE id %% 100 = %3$d""".formatted(random.nextInt(1000), random.nextInt(100), random.nextInt(100))),
                            0,
                            50,
                            TimeUnit.MILLISECONDS);
                }
                upstream.waitForRows(
                        "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn > '%s'"
                                .formatted(snapshotLsn),
                        List.of("2"));
                debezium.killProcess();
                debezium.startProcess();
                cluster.sendSignal("KILL", cluster.getConnectorStatus("json", "gateway"));
                upstream.execute(
                        "UPDATE typed SET amount = amount + 1; DELETE FROM typed WHERE id = 3; UPDATE typed SET id = 9 WHERE id = 2");
                upstream.execute(
                        "BEGIN; LOCK TABLE debits; CREATE TEMP TABLE old AS TABLE debits; TRUNCATE debits; INSERT INTO debits TABLE old; COMMIT");
                upstream.execute(
                        "INSERT INTO debits SELECT -100 * id - 1, 1 FROM generate_series(1, 10000) AS id; INSERT INTO credits VALUES (-1, -10000)");
                cluster.startNodes();
                lockstep.waitForRows("SELECT amount FROM avro_credits WHERE id = -1", List.of("-10000"));
                broker.killProcess();
                debezium.killProcess();
                broker.startProcess();
                debezium.startProcess();
                writer.shutdown();
                assertThat(writer.awaitTermination(90, TimeUnit.SECONDS)).isTrue();
                assertThat(upstream.queryLong(
                                "SELECT sum(amount) FROM (TABLE debits UNION ALL TABLE credits) AS ledger"))
                        .isZero();
                upstream.execute("INSERT INTO debits VALUES (0, 123456789)");

                waitForEqualTables(upstream, formats);
            }
            for (String format : formats) {
                assertFirstImbalance(format, 123456789);
                lockstep.execute("DROP SOURCE " + format);
            }
        }
    }

    /** Each crash loses the newest records of each partition, and the replay starts before all of them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void appliesEachTransactionOnceDespiteReplays(int seed) throws Exception {
        String name = "replayed" + seed;
        DebeziumLog log = createSource(name);
        watchBalance(name, name + "_a", name + "_b");
        Random random = new Random(seed);
        for (int amount = 1; amount <= 400; amount++) {
            for (int pairCount = random.nextInt(5); pairCount > 0; pairCount--) {
                int id = random.nextInt(12);
                log.addChange("a", id, 0).addChange("b", id + 1, -amount).addChange("a", id, amount);
            }
            log.addCommit();
            if (amount == 1) {
                log.sendRecords(broker);
                waitForState(name + "_imbalance", "running");
            }
        }
        var all = List.copyOf(log.addChange("a", 99, 7777).addCommit().records);
        log.records.clear();
        for (int startIndex = 0; startIndex < all.size(); startIndex += 100) {
            Map<String, Integer> endIndexes = new HashMap<>();
            for (int index = Math.max(0, startIndex - random.nextInt(60)); index < all.size(); index++) {
                var record = all.get(index);
                if (index - startIndex
                        < endIndexes.computeIfAbsent(
                                record.topic() + record.partition(), _ -> 100 + random.nextInt(60))) {
                    log.records.add(record);
                }
            }
            log.sendRecords(broker);
            if (random.nextInt(6) == 0) {
                lockstep.execute("ALTER SOURCE %s RETRY".formatted(name));
            }
        }

        assertFirstImbalance(name, 7777);
        waitUntil(
                () -> lockstep.execute("SET min_timestamp = 0; SET max_staleness = '30s'; TABLE %s_a".formatted(name)));
    }

    @Test
    void findsALostChangeInTheReplayBehindLaterOnes() throws Exception {
        DebeziumLog log = createSource("hole");
        log.addChange("a", 0, 1).addCommit().addChange("a", 3, 2).addCommit();
        log.records.addAll(0, List.copyOf(log.records.subList(1, 4)));

        log.sendRecords(broker);

        lockstep.waitForRows("TABLE hole_a", List.of("0|1", "3|2"));
    }

    /** The second transaction has begun before the first, so its LSNs are lower. The last change arrives after the commit. */
    @Test
    void appliesAWholeTransactionThatDebeziumHasRenumbered() throws Exception {
        DebeziumLog log = createSource("resumed");
        watchBalance("resumed", "resumed_a", "resumed_b");
        log.setLsn(2000).addChange("a", 0, 0).addChange("b", 0, 0).addCommit().sendRecords(broker);
        lockstep.waitForRows("TABLE resumed_a", List.of("0|0"));
        waitForState("resumed_imbalance", "running");
        log.setLsn(1000).addChange("b", 1, -7).addChange("a", 1, 1).addChange("a", 2, 2);
        log.addRestart().setLsn(1002).addChange("a", 2, 2).addChange("a", 3, 4);
        var delayedRecord = log.records.removeLast();
        log.setLsn(3000).addCommit().sendRecords(broker);
        waitForError("resumed", "transaction 2 is incomplete");

        lockstep.execute("ALTER SOURCE resumed RETRY");
        log.records.add(delayedRecord);
        log.addChange("a", 4, 7777).addCommit().sendRecords(broker);

        lockstep.waitForRows("TABLE resumed_a", List.of("0|0", "1|1", "2|2", "3|4", "4|7777"));
        assertFirstImbalance("resumed", 7777);
    }

    /** A second restart repeats the transaction's first change while it waits for another partition. */
    @Test
    void endsARenumberedTransactionOnlyAfterItsRepetition() throws Exception {
        DebeziumLog log = createSource("repeated");
        log.addChange("a", 0, 0).addCommit().addRestart().addChange("b", 1, 5);
        var delayedRecord = log.records.removeLast();
        var firstChange = log.addChange("a", 1, 1).records.getLast();
        var secondChange = log.addChange("a", 1, 2).records.getLast();
        log.addCommit().sendRecords(broker);
        waitForError("repeated", "transaction 2 is incomplete");

        for (var record : List.of(firstChange, delayedRecord, secondChange)) {
            log.records.add(record);
            log.sendRecords(broker);
        }
        log.addChange("a", 2, 3).addCommit().sendRecords(broker);

        lockstep.waitForRows("TABLE repeated_a", List.of("0|0", "1|2", "2|3"));
    }

    /** The second transaction has the lowest LSNs, and its change arrives after one of the third in another partition. */
    @Test
    void reportsALongTransactionWithoutACommit() throws Exception {
        DebeziumLog log = createSource("overlapped");
        log.setLsn(2000).addChange("a", 0, 1).addCommit();
        var lateChange = log.setLsn(1000).addChange("a", 3, 2).records.removeLast();
        log.setLsn(3000).addCommit().records.removeLast();
        log.addChange("a", 1, 3).addCommit().sendRecords(broker);
        lockstep.waitForRows("TABLE overlapped_a", List.of("0|1", "1|3"));

        log.records.add(lateChange);
        log.sendRecords(broker);

        acceptGap("overlapped", "is a change of transaction 2 that no record");
        lockstep.waitForRows("TABLE overlapped_a", List.of("0|1", "1|3"));
    }

    @Test
    void refusesValuesThatTheConverterMayHaveChanged() throws Exception {
        createRowSource("defaulted", "unknown_fields = ignore");
        String template = """
                {"schema":{"type":"struct","fields":[{"field":"note",%s},{"field":"channel","type":"string","optional":true,"default":"web"}]},\
                "payload":{"id":%d,"note":%s,"channel":"web"}}""";
        String noteSchema = "\"type\":\"string\",\"optional\":true,\"default\":\"new\"";
        sendRecord("defaulted", null, template.formatted(noteSchema, 1, "\"old\""));
        sendRecord("defaulted", null, template.formatted(noteSchema, 2, "\"new\""));
        waitForError("defaulted", "replace.null.with.default=false");
        lockstep.waitForRows("SELECT note FROM defaulted", List.of("old"));

        lockstep.execute("ALTER SOURCE defaulted SET (nulls_preserved = true)");
        lockstep.waitForRows("SELECT note FROM defaulted", List.of("new", "old"));

        sendRecord(
                "defaulted",
                null,
                template.formatted(
                        "\"type\":\"int64\",\"name\":\"io.debezium.time.MicroDuration\"", 3, 2_802_600_000_000L));
        waitForError("defaulted", "interval.handling.mode=string");
    }

    @Test
    void keepsQueuedCommitsThatDebeziumRepeatsWithoutChanges() throws Exception {
        DebeziumLog log = createSource("emptied");
        var emptyCommit = log.setLsn(2000)
                .addChange("a", 0, 1)
                .addCommit()
                .addRestart()
                .records
                .removeLast();
        log.setLsn(1000).addChange("a", 1, 2).setLsn(3000).addCommit().records.add(emptyCommit);

        log.addRestart().addChange("a", 2, 3).addCommit().sendRecords(broker);

        lockstep.waitForRows("TABLE emptied_a", List.of("0|1", "1|2", "2|3"));
    }

    @Test
    void hidesAnIncompleteSnapshotAndReportsASecondOne() throws Exception {
        DebeziumLog log = createSource("copied");
        log.addSnapshotRow("a", 1, "first").addSnapshotRow("a", 2, "true").sendRecords(broker);
        waitUntil(() ->
                assertThat(cluster.getConnectorStatus("copied", "position")).contains("copied.public.a/2:1"));
        assertThatThrownBy(() -> lockstep.queryRows("TABLE copied_a")).hasMessageContaining("is unavailable");

        log.setLsn(2000)
                .addSnapshotRow("a", 2, "first")
                .addSnapshotRow("a", 3, "last")
                .addChange("a", 3, 5)
                .addCommit()
                .sendRecords(broker);
        lockstep.waitForRows("TABLE copied_a", List.of("2|0", "3|5"));

        log.addSnapshotRow("a", 4, "last").sendRecords(broker);
        acceptGap("copied", "is of a new snapshot");
        lockstep.waitForRows("TABLE copied_a", List.of("2|0", "3|5", "4|0"));
    }

    @Test
    void hidesASnapshotWhoseLastRowOvertakesAnotherPartition() throws Exception {
        DebeziumLog log = createSource("overtaken");
        lockstep.execute("ALTER SOURCE overtaken SET (snapshot_delivered = false)");
        log.addSnapshotRow("a", 2, "last").sendRecords(broker);

        waitForConfirmationRequest("overtaken");
        assertThatThrownBy(() -> lockstep.queryRows("TABLE overtaken_a")).hasMessageContaining("is unavailable");

        log.addSnapshotRow("a", 1, "first").sendRecords(broker);
        lockstep.execute("ALTER SOURCE overtaken SET (snapshot_delivered = true)");
        waitUntil(() -> lockstep.queryRows("TABLE overtaken_a"));
        assertThat(lockstep.queryRows("TABLE overtaken_a")).containsExactlyInAnyOrder("1|0", "2|0");
    }

    @Test
    void reportsRecordsThatWereDeletedBeforeTheFirstStart() throws Exception {
        DebeziumLog log = new DebeziumLog("trimmed");
        log.createTopics(broker);
        log.addSnapshotRow("a", 0, "first").addSnapshotRow("a", 3, "last").sendRecords(broker);
        try (Admin admin = broker.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition("trimmed.public.a", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }

        log.createSource(broker, lockstep);

        acceptGap("trimmed", "has lost the unread offsets 0 to 0");
        lockstep.waitForRows("TABLE trimmed_a", List.of("3|0"));
    }

    @Test
    void endsASnapshotWhoseLastRowWasDeleted() throws Exception {
        DebeziumLog log = new DebeziumLog("unmarked");
        log.createTopics(broker);
        log.addSnapshotRow("a", 2, "true")
                .addSnapshotRow("a", 0, "last")
                .advanceTime()
                .addChange("a", 3, 5)
                .addCommit()
                .sendRecords(broker);
        try (Admin admin = broker.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition("unmarked.public.a", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }

        log.createSource(broker, lockstep);

        acceptGap("unmarked", "has lost the unread offsets 0 to 0");
        lockstep.waitForRows("TABLE unmarked_a", List.of("2|0", "3|5"));
    }

    @Test
    void hidesAnInterruptedSnapshotAfterAGapWithoutLostRecords() throws Exception {
        DebeziumLog log = createSource("interrupted");
        log.addSnapshotRow("a", 1, "last")
                .advanceTime()
                .addChange("a", 1, 5)
                .addCommit()
                .sendRecords(broker);
        lockstep.waitForRows("TABLE interrupted_a", List.of("1|5"));

        log.advanceTime()
                .addSnapshotRow("a", 2, "true")
                .advanceTime()
                .addChange("a", 3, 6)
                .addCommit()
                .sendRecords(broker);
        acceptGap("interrupted", "is of a new snapshot");
        waitUntil(() -> assertThat(cluster.getConnectorStatus("interrupted", "position"))
                .contains("interrupted.public.a/0:1"));
        // A snapshot that counts as ended becomes available after the source's quiet interval.
        Thread.sleep(4000);

        assertThatThrownBy(() -> lockstep.queryRows("TABLE interrupted_a")).hasMessageContaining("is unavailable");
    }

    @Test
    void reportsAChangeWithoutACommitAndARestoredUpstream() throws Exception {
        DebeziumLog log = createSource("lossy");
        log.addChange("a", 0, 1).addCommit().records.removeLast();
        log.addChange("a", 3, 2).addCommit().sendRecords(broker);
        acceptGap("lossy", "is a change of transaction 1 that no record");
        lockstep.waitForRows("TABLE lossy_a", List.of("3|2"));

        log.setLsn(500).addCommit().addChange("a", 3, 4).addCommit().sendRecords(broker);
        waitForError("lossy", "the upstream database was restored");
    }

    @Test
    void appliesNoPartOfATransactionWithAMalformedRecord() throws Exception {
        DebeziumLog log = createSource("widened");
        log.addChange("a", 1, 1)
                .addCommit()
                .addChange("a", 1, 2)
                .addChange("b", 1, "-2,'channel':'web'")
                .addCommit()
                .sendRecords(broker);

        waitForError("widened", "topic=widened.public.b partition=1 offset=0: field \"channel\" is not a column");
        assertThat(lockstep.queryRows("TABLE widened_a")).containsExactly("1|1");

        lockstep.execute("ALTER SOURCE widened SET (unknown_fields = ignore)");
        lockstep.waitForRows("TABLE widened_a UNION ALL TABLE widened_b", List.of("1|-2", "1|2"));
        log.addChange("a", 1, 3).addChange("b", 1, "{").addCommit().sendRecords(broker);
        waitForError("widened", "offset=1: invalid JSON");
        assertThat(lockstep.queryRows("TABLE widened_a")).containsExactly("1|2");
    }

    @Test
    void appliesPlainJsonRowsAndTombstones() throws Exception {
        createRowSource("plain", "on_error = reject");
        sendRecord("plain", null, "\uFEFF{\"ID\":1,\"amount\":\"5.00\",\"note\":{\"tags\":[1.10,null]}}\r\n");
        sendRecord("plain", "2", "{\"id\":2,\"amount\":1}");
        sendRecord("plain", "2", null);
        sendRecord("plain", null, "{\"id\":3,\"amount\":\"x\"}");
        sendRecord("plain", null, "[]");
        sendRecord("plain", "x", null);
        sendRecord("plain", null, "{\"id\":4,\"amount\":12345678901234567.89}");

        lockstep.waitForRows("TABLE plain", List.of("1|5.00|{\"tags\":[1.10,null]}", "4|12345678901234567.89|none"));
        assertThat(lockstep.queryRows("SELECT record_offset FROM lockstep.rejected_records"))
                .containsExactlyInAnyOrder("3", "4", "5");
    }

    @Test
    void appliesDebeziumEventsWithoutTransactions() throws Exception {
        createRowSource("single", "envelope = debezium, unknown_fields = ignore, all_changes_delivered = true");
        for (String event : List.of(
                "{'op':'c','before':null,'after':{'id':1,'amount':'5.00','note':'long','channel':'web'}}",
                "{'op':'c','after':{'id':2,'amount':'7.00'}}",
                "{'op':'d','before':{'id':2},'after':null}",
                "null",
                "{'op':'u','after':{'id':1,'note':'__debezium_unavailable_value'}}",
                "{'op':'u','after':{'id':1,'amount':'6.00','note':'__debezium_unavailable_value'}}")) {
            sendRecord("single", null, event.replace('\'', '"'));
        }
        waitForError("single", "replace.null.with.default=false");
        lockstep.execute("ALTER SOURCE single SET (nulls_preserved = true)");
        lockstep.waitForRows("TABLE single", List.of("1|6.00|long"));

        sendRecord("single", "{\"amount\":1}", "{\"op\":\"d\",\"before\":{\"id\":1,\"amount\":1}}");
        waitForError("single", "which are not the primary key");
    }

    @AfterEach
    void dropSources() throws SQLException {
        for (String name :
                lockstep.queryRows("SELECT name FROM lockstep.connectors WHERE name NOT LIKE '%imbalance'")) {
            lockstep.execute("DROP SOURCE IF EXISTS " + name);
        }
    }

    private static void createRowSource(String name, String options) throws Exception {
        broker.createTopic(name, 1);
        lockstep.execute("CREATE TABLE %s (id int PRIMARY KEY, amount numeric(20, 2), note text DEFAULT 'none')"
                .formatted(name));
        lockstep.execute(
                "CREATE SOURCE %1$s FROM kafka INTO %1$s WITH (%2$s, topic = %1$s, format = json, atomicity = record, %3$s)"
                        .formatted(name, getServerOption(), options));
    }

    private static DebeziumLog createSource(String name) throws Exception {
        DebeziumLog log = new DebeziumLog(name);
        log.createTopics(broker);
        log.createSource(broker, lockstep);
        return log;
    }

    private static void acceptGap(String name, String expectedError) throws Exception {
        waitForError(name, expectedError);
        assertThatThrownBy(() -> lockstep.queryRows("TABLE %s_a".formatted(name)))
                .hasMessageContaining("is unavailable");
        lockstep.execute("ALTER SOURCE %s ACCEPT GAP".formatted(name));
    }

    /** The first row's note is so long that an update of another column does not include it. */
    private static void createUpstreamTables(Database upstream) throws SQLException {
        upstream.execute("""
                CREATE PUBLICATION dbz_publication FOR ALL TABLES;
                CREATE TABLE debits (id int PRIMARY KEY, amount int);
                CREATE TABLE credits (id int PRIMARY KEY, amount int);
                INSERT INTO debits SELECT generate_series(1, 300), 5;
                INSERT INTO credits SELECT generate_series(1, 300), -5;
                CREATE TABLE typed (%s, cutoff time, digest bytea, created timestamp(3));
                INSERT INTO typed VALUES
                    (1, -123456789012345678.90, 0.0000001234, 0.1, '2024-02-29', '2024-02-29 23:59:59.123456', '2024-06-01 12:00+02',
                        gen_random_uuid(), true, '1 month -2 days 03:04:05.5', (SELECT string_agg(md5(id::text), 'é') FROM generate_series(1, 500) AS id),
                        '17:30:00.25', '\\x00ff', '1969-12-31 23:59:59.999'),
                    (2, 0, 1e30, 'NaN', '1500-01-01', '1900-01-01', '1960-01-01 00:00:00.5Z', NULL, false, '-1 second', '', '00:00', '', NULL);
                INSERT INTO typed (id, ratio) VALUES (3, NULL), (4, '-0')""".formatted(TYPED_COLUMNS));
    }

    private static void waitForConfirmationRequest(String sourceName) throws InterruptedException {
        waitUntil(() ->
                assertThat(cluster.getConnectorStatus(sourceName, "last_error")).contains("snapshot_delivered = true"));
    }

    private static void createLedger(String format, String options) throws Exception {
        broker.createTopic(format + ".transaction", 1);
        for (String table : List.of("debits", "credits", "typed")) {
            broker.createTopic(format + ".public." + table, 3);
            lockstep.execute("CREATE TABLE %s_%s (%s)"
                    .formatted(
                            format,
                            table,
                            table.equals("typed")
                                    ? TYPED_COLUMNS + ", cutoff text, digest text, created timestamp"
                                    : "id int PRIMARY KEY, amount int"));
        }
        lockstep.execute("""
                CREATE SOURCE %1$s FROM kafka INTO %1$s_debits, %1$s_credits, %1$s_typed WITH (%2$s, format = %1$s, envelope = debezium,
                    topic = '%1$s.public.debits,%1$s.public.credits,%1$s.public.typed', transaction_topic = '%1$s.transaction',
                    all_changes_delivered = true)""".formatted(format, options));
        watchBalance(format, format + "_debits", format + "_credits");
    }

    /** Records each timestamp at which the amounts of two tables do not cancel. */
    private static void watchBalance(String name, String firstTable, String secondTable) throws Exception {
        broker.createTopic(name + "_imbalance", 1);
        lockstep.execute(
                "CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(amount) FROM (TABLE %s UNION ALL TABLE %s) AS both_tables HAVING sum(amount) <> 0"
                        .formatted(name, firstTable, secondTable));
        lockstep.execute("CREATE SINK %1$s_imbalance FROM %1$s_sum INTO kafka WITH (%2$s, topic = %1$s_imbalance)"
                .formatted(name, getServerOption()));
    }

    private static void assertFirstImbalance(String name, long expectedSum) throws Exception {
        try (SinkConsumer consumer = new SinkConsumer(broker, name + "_imbalance", 1, _ -> {})) {
            consumer.applyUntil(() -> !consumer.changes.isEmpty());
            assertThat(consumer.changes).containsExactly("null 1 {\"sum\":%d}".formatted(expectedSum));
        }
        lockstep.execute("DROP SINK %s_imbalance".formatted(name));
    }

    private static void waitForEqualTables(Database upstream, List<String> formats) throws InterruptedException {
        for (String format : formats) {
            for (String table : List.of("debits", "credits", "typed")) {
                waitUntil(() -> assertThatCode(() -> assertThat(
                                        Set.copyOf(lockstep.queryRows("TABLE %s_%s".formatted(format, table))))
                                .isEqualTo(Set.copyOf(upstream.queryRows("TABLE " + table))))
                        .as("%s with last_error=%s", format, cluster.getConnectorStatus(format, "last_error"))
                        .doesNotThrowAnyException());
            }
        }
    }
}
