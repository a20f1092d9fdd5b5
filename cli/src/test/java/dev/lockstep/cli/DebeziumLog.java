package dev.lockstep.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Builds the records of Debezium for the tables {@code a} and {@code b}, so that a test can lose, repeat and delay them. */
final class DebeziumLog {
    static final int PARTITION_COUNT = 3;

    final List<ProducerRecord<String, String>> records = new ArrayList<>();
    private final String prefix;
    private final Map<String, Integer> countsByTable = new HashMap<>();
    private long transactionId = 1;
    private long recordMillis = System.currentTimeMillis();
    private long commitLsn;
    private long lsn = 1000;

    DebeziumLog(String prefix) {
        this.prefix = prefix;
    }

    void createTopics(KafkaBroker broker) throws Exception {
        broker.createTopic(prefix + ".transaction", 1);
        for (String table : List.of("a", "b")) {
            broker.createTopic(prefix + ".public." + table, PARTITION_COUNT);
        }
    }

    /** Creates the tables {@code PREFIX_a} and {@code PREFIX_b}, and the source {@code PREFIX}. */
    void createSource(KafkaBroker broker, Database lockstep) throws Exception {
        for (String table : List.of("a", "b")) {
            lockstep.execute("CREATE TABLE %s_%s (id int PRIMARY KEY, amount int)".formatted(prefix, table));
        }
        lockstep.execute("""
                CREATE SOURCE %1$s FROM kafka INTO %1$s_a, %1$s_b WITH (bootstrap_servers = '%2$s', format = json, envelope = debezium,
                    topic = '%1$s.public.a, %1$s.public.b', transaction_topic = '%1$s.transaction', snapshot_delivered = true, nulls_preserved = true,
                    all_changes_delivered = true)""".formatted(prefix, broker.getAddress()));
    }

    DebeziumLog setLsn(long newLsn) {
        lsn = newLsn;
        return this;
    }

    /** Gives the following records a later timestamp. */
    DebeziumLog advanceTime() {
        recordMillis++;
        return this;
    }

    DebeziumLog addSnapshotRow(String table, int id, String marker) {
        return addEvent(table, id, 0, "'op':'r'", "'snapshot':'%s'".formatted(marker));
    }

    DebeziumLog addChange(String table, int id, Object amount) {
        lsn++;
        return addEvent(
                table,
                id,
                amount,
                "'op':'u','transaction':{'id':'%d:%d','data_collection_order':%d}"
                        .formatted(transactionId, lsn, countsByTable.merge(table, 1, Integer::sum)),
                "'sequence':'[\\'%d\\',\\'%d\\']'".formatted(commitLsn, lsn));
    }

    DebeziumLog addCommit() {
        commitLsn = ++lsn;
        String collections = countsByTable.entrySet().stream()
                .map(count ->
                        "{'data_collection':'public.%s','event_count':%d}".formatted(count.getKey(), count.getValue()))
                .collect(Collectors.joining(","));
        int eventCount =
                countsByTable.values().stream().mapToInt(count -> count).sum();
        countsByTable.clear();
        return addRecord(
                "transaction",
                0,
                null,
                "{'status':'END','id':'%1$d:%2$d','ts_ms':%1$d,'event_count':%3$d,'data_collections':[%4$s]}"
                        .formatted(transactionId++, lsn, eventCount, collections));
    }

    /** Restarts Debezium with a slot that precedes the last commit, which it repeats without changes. That resets its counters. */
    DebeziumLog addRestart() {
        recordMillis++;
        countsByTable.clear();
        return addRecord(
                "transaction",
                0,
                null,
                "{'status':'END','id':'%1$d:%2$d','ts_ms':%1$d,'event_count':0}"
                        .formatted(transactionId - 1, commitLsn));
    }

    /** Sends and removes the records. */
    void sendRecords(KafkaBroker broker) {
        try (Producer<String, String> producer = broker.createProducer(Map.of())) {
            records.forEach(producer::send);
        }
        records.clear();
    }

    private DebeziumLog addEvent(String table, int id, Object amount, String fields, String sourceFields) {
        return addRecord(
                "public." + table,
                id % PARTITION_COUNT,
                "{\"id\":%d}".formatted(id),
                "{%s,'after':{'id':%d,'amount':%s},'source':{'connector':'postgresql','schema':'public','table':'%s','lsn':%d,%s}}"
                        .formatted(fields, id, amount, table, lsn, sourceFields));
    }

    private DebeziumLog addRecord(String topicSuffix, int partition, @Nullable String key, String value) {
        records.add(new ProducerRecord<>(
                prefix + "." + topicSuffix, partition, recordMillis, key, value.replace('\'', '"')));
        return this;
    }
}
