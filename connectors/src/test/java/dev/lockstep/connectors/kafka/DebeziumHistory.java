package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Generates the records that Debezium writes for random transactions on the tables {@code a} and {@code b}, and the rows that a source may show. */
final class DebeziumHistory {
    static final List<String> TABLES = List.of("a", "b");
    static final int PARTITION_COUNT = 2;
    static final TopicPartition TRANSACTION_PARTITION = new TopicPartition("p.transaction", 0);

    static final TopicPartition ADDED_PARTITION = new TopicPartition("p.s.a", PARTITION_COUNT);
    /** Stands for the contents of tables in which an amount is an error. */
    static final List<String> UNKNOWN_CONTENTS = List.of("unknown");

    private static final int KEY_COUNT = 6;

    /** What follows the first snapshot and its transactions. */
    enum LaterSnapshot {
        NONE,
        /** A blocking snapshot of table b. */
        BLOCKING,
        /** Kafka Connect has lost its offsets and the last records of a transaction, and has missed another transaction. */
        RESTART,
        /** The upstream is restored to the LSN of the first snapshot. */
        RESTORE
    }

    /** What else happens after the first snapshot. */
    enum Variant {
        NONE,
        /** Updates have a placeholder, also of rows that no record has brought. */
        UNCHANGED_VALUES,
        /** Topic a gets another partition, so keys move. */
        ADDED_PARTITION,
        /** Kafka Connect loses its offsets, and takes no snapshot. */
        LOST_POSITION,
        /** The rows that a transaction has truncated follow it, as the chunk of an incremental snapshot. */
        TRUNCATED_CHUNK
    }

    record KafkaRecord(
            TopicPartition partition,
            long timeMillis,
            @Nullable String key,
            String value) {}

    /** In the order in which Debezium sends them. */
    final List<KafkaRecord> records = new ArrayList<>();
    /** The contents that the tables may have while they are available. */
    final Set<List<String>> consistentContents = new HashSet<>();
    /** For each snapshot that ends, the record count from which the operator may confirm it. */
    final List<Integer> deliveredCounts = new ArrayList<>();

    /** The number of records before topic a has got {@link #ADDED_PARTITION}. */
    int addedPartitionIndex = Integer.MAX_VALUE;

    /** The number of records before the repeated batch that follows the addition. */
    int repetitionIndex = Integer.MAX_VALUE;

    private final Random random;
    private final Variant variant;
    private final boolean hasSignals;
    /** The keys of the rows whose amount no record has brought. */
    private final Set<String> unknownKeys = new HashSet<>();
    /** By {@code table|id}. */
    private final Map<String, Integer> upstreamRows = new TreeMap<>();
    /** The rows whose deletion no record reports. */
    private final Map<String, Integer> staleRows = new TreeMap<>();

    private long lsn = 1000;
    private boolean isWindowOpen;
    private long commitLsn;
    private long transactionId = 1;
    private long timeMillis = 1000;

    DebeziumHistory(Random random, LaterSnapshot laterSnapshot) {
        this(random, laterSnapshot, Variant.NONE, true);
    }

    /** Without hasSignals, the incremental snapshots are read-only ones. */
    DebeziumHistory(Random random, LaterSnapshot laterSnapshot, Variant variant, boolean hasSignals) {
        this.hasSignals = hasSignals;
        this.random = random;
        this.variant = variant;
        TABLES.forEach(table -> random.ints(4, 0, KEY_COUNT).forEach(id -> upstreamRows.put(table + "|" + id, 0)));
        if (random.nextBoolean()) {
            upstreamRows.put("a|" + KEY_COUNT, 0);
            addSnapshot(upstreamRows);
            records.removeIf(record -> record.value.contains("\"last\"") || random.nextInt(4) == 0);
            upstreamRows.remove("a|" + KEY_COUNT);
            lsn++;
        }
        long firstLsn = lsn;
        Map<String, Integer> firstRows = Map.copyOf(upstreamRows);
        addOverlappedSnapshot();
        addTransactions(4);
        if (variant == Variant.LOST_POSITION) {
            commitLsn = 0;
            addTransactions(2);
        }
        if (laterSnapshot == LaterSnapshot.BLOCKING) {
            upstreamRows.put("b|" + KEY_COUNT, 0);
            addSnapshot(selectTable(upstreamRows, "b"));
        } else if (laterSnapshot != LaterSnapshot.NONE) {
            staleRows.putAll(upstreamRows);
            int recordCount = records.size();
            addTransaction(false);
            // Either the commit or the last change is lost.
            records.remove(records.size() - 1 - random.nextInt(2));
            records.remove(recordCount);
            commitLsn = 0;
            lsn++;
            if (laterSnapshot == LaterSnapshot.RESTORE) {
                lsn = firstLsn;
                upstreamRows.clear();
                upstreamRows.putAll(firstRows);
            }
            List.of("a|0", "a|1", "b|0", "b|1").forEach(key -> upstreamRows.put(key, 0));
            addSnapshot(upstreamRows);
            staleRows.keySet().removeAll(upstreamRows.keySet());
        }
        if (laterSnapshot != LaterSnapshot.NONE) {
            deliveredCounts.add(records.size());
            addTransactions(3);
        }
        if (!hasSignals) {
            // The last rows await a commit.
            addCommit(++timeMillis, Map.of());
        }
    }

    /** Returns the rows that the tables must have after the last record, as {@code table|id|amount}. */
    List<String> listExpectedRows() {
        return unknownKeys.isEmpty() ? listUpstreamRows() : UNKNOWN_CONTENTS;
    }

    private List<String> listUpstreamRows() {
        Map<String, Integer> rows = new TreeMap<>(staleRows);
        rows.putAll(upstreamRows);
        return rows.entrySet().stream()
                .map(row -> row.getKey() + "|" + row.getValue())
                .toList();
    }

    /** Debezium reads table b after further transactions, and then streams those. */
    private void addOverlappedSnapshot() {
        Map<String, Integer> snapshotRows = selectTable(upstreamRows, "a");
        long startLsn = lsn;
        int recordCount = records.size();
        for (int count = random.nextInt(3); count > 0; count--) {
            addTransaction(true);
        }
        List<KafkaRecord> overlap = List.copyOf(records.subList(recordCount, records.size()));
        records.subList(recordCount, records.size()).clear();
        snapshotRows.putAll(selectTable(upstreamRows, "b"));
        addRows(snapshotRows, 0, startLsn, false);
        overlap.forEach(
                record -> records.add(new KafkaRecord(record.partition, ++timeMillis, record.key, record.value)));
        deliveredCounts.add(records.size());
    }

    private void addTransactions(int count) {
        int firstIndex = records.size();
        consistentContents.add(listExpectedRows());
        for (int index = 0; index < count; index++) {
            if (variant == Variant.ADDED_PARTITION && index == count - 1) {
                addChunk(upstreamRows);
                addedPartitionIndex = Math.min(addedPartitionIndex, records.size());
            }
            // The first transaction after a lost position must show that loss.
            if (commitLsn != 0 && (variant == Variant.TRUNCATED_CHUNK || index % 2 == 1)) {
                openWindow();
            }
            Map<String, Integer> chunk = new TreeMap<>(upstreamRows);
            Set<String> truncatedTables = addTransaction(true);
            if (variant == Variant.TRUNCATED_CHUNK) {
                chunk.keySet()
                        .removeIf(
                                key -> upstreamRows.containsKey(key) || !truncatedTables.contains(key.substring(0, 1)));
                addChunk(chunk);
            }
            // A snapshot's rows can bring the unknown amounts before or after the following transactions.
            consistentContents.addAll(List.of(listExpectedRows(), listUpstreamRows()));
            // Rows after the last transaction would repair what these variants can damage.
            boolean isRepairOmitted =
                    index == count - 1 && (variant == Variant.UNCHANGED_VALUES || variant == Variant.ADDED_PARTITION);
            if (!isRepairOmitted && random.nextBoolean()) {
                addChunk(upstreamRows);
            }
        }
        if (variant == Variant.ADDED_PARTITION) {
            repetitionIndex = Math.min(repetitionIndex, records.size());
        }
        // The producer repeats one partition's batch, whose acknowledgment was lost.
        TopicPartition partition = new TopicPartition("p.s.a", random.nextInt(PARTITION_COUNT));
        records.addAll(records.stream()
                .skip(firstIndex)
                .filter(record -> record.partition.equals(partition)
                        || (variant == Variant.ADDED_PARTITION
                                && record.partition.topic().equals(partition.topic())))
                .toList());
    }

    private void addSnapshot(Map<String, Integer> rows) {
        addRows(rows, commitLsn, lsn, false);
    }

    /** Debezium sends the chunk of an incremental snapshot within the transaction of its second signal. */
    private void addChunk(Map<String, Integer> rows) {
        openWindow();
        addRows(rows, commitLsn, lsn, true);
        addSignal();
        isWindowOpen = false;
    }

    private void openWindow() {
        if (!isWindowOpen) {
            addSignal();
            isWindowOpen = true;
        }
    }

    private void addSignal() {
        if (hasSignals) {
            addCommit(++timeMillis, Map.of("signals", 1));
        }
    }

    private void addRows(Map<String, Integer> rows, long previousCommitLsn, long snapshotLsn, boolean isIncremental) {
        List<String> keys = List.copyOf(rows.keySet());
        for (int index = 0; index < keys.size(); index++) {
            String key = keys.get(index);
            unknownKeys.remove(key);
            String marker = "true";
            if (isIncremental) {
                marker = "incremental";
            } else if (index == keys.size() - 1) {
                marker = "last";
            } else if (key.charAt(0) != keys.get(index + 1).charAt(0)) {
                marker = "last_in_data_collection";
            }
            addEvent(
                    key,
                    rows.getOrDefault(key, 0).toString(),
                    "'op':'r'",
                    "'snapshot':'%s','lsn':%s,%s"
                            .formatted(
                                    marker,
                                    isIncremental ? null : snapshotLsn,
                                    formatSequence(previousCommitLsn, snapshotLsn)));
        }
    }

    /** Returns the tables that the transaction truncates. */
    private Set<String> addTransaction(boolean isDelivered) {
        Set<String> truncatedTables = new HashSet<>();
        long commitMillis = ++timeMillis;
        addRecord(TRANSACTION_PARTITION, null, "{'status':'BEGIN'}");
        Map<String, Integer> countsByTable = new HashMap<>();
        for (int count = 2 + random.nextInt(3); count > 0; count--) {
            boolean isMoved = isDelivered && records.size() >= addedPartitionIndex;
            String table = isMoved ? "a" : TABLES.get(random.nextInt(TABLES.size()));
            String key = table + "|" + random.nextInt(isDelivered ? KEY_COUNT : 2);
            if (isMoved) {
                key = findMovedKey().orElse(key);
            }
            String operation = upstreamRows.containsKey(key) && random.nextBoolean() ? "d" : "u";
            int amount = 1 + random.nextInt(1000);
            if (isDelivered && random.nextInt(8) == 0) {
                operation = "t";
                truncatedTables.add(table);
            }
            // Before the first snapshot is delivered, it has every row.
            boolean isUnchanged = variant == Variant.UNCHANGED_VALUES
                    && isDelivered
                    && operation.equals("u")
                    && (upstreamRows.containsKey(key) || (!deliveredCounts.isEmpty() && !staleRows.containsKey(key)))
                    && random.nextBoolean();
            if (isUnchanged && !upstreamRows.containsKey(key)) {
                unknownKeys.add(key);
            } else if (isUnchanged) {
                amount = upstreamRows.getOrDefault(key, 0);
            } else {
                unknownKeys.removeAll(operation.equals("t") ? selectKeys(unknownKeys, table) : Set.of(key));
            }
            for (Map<String, Integer> rows : List.of(upstreamRows, staleRows)) {
                rows.keySet()
                        .removeAll(
                                operation.equals("t") ? selectTable(rows, table).keySet() : Set.of(key));
            }
            if (operation.equals("u")) {
                upstreamRows.put(key, amount);
            }
            addEvent(
                    key,
                    isUnchanged ? "'__debezium_unavailable_value'" : Integer.toString(amount),
                    "'op':'%s','transaction':{'id':'%d:%d','data_collection_order':%d}"
                            .formatted(operation, transactionId, ++lsn, countsByTable.merge(table, 1, Integer::sum)),
                    "'ts_ms':%d,'lsn':%d,%s".formatted(commitMillis, lsn, formatSequence(commitLsn, lsn)));
        }
        addCommit(commitMillis, countsByTable);
        return truncatedTables;
    }

    private void addCommit(long commitMillis, Map<String, Integer> countsByTable) {
        commitLsn = ++lsn;
        addRecord(
                TRANSACTION_PARTITION,
                null,
                "{'status':'END','id':'%d:%d','ts_ms':%d,'event_count':%d,'data_collections':[%s]}"
                        .formatted(
                                transactionId++,
                                lsn,
                                commitMillis,
                                countsByTable.values().stream()
                                        .mapToInt(count -> count)
                                        .sum(),
                                countsByTable.entrySet().stream()
                                        .map(count -> "{'data_collection':'s.%s','event_count':%d}"
                                                .formatted(count.getKey(), count.getValue()))
                                        .collect(Collectors.joining(","))));
    }

    /** Returns the key of a row of table a that the added partition has moved. */
    private Optional<String> findMovedKey() {
        return IntStream.range(0, KEY_COUNT)
                .filter(id -> computePartition(id, PARTITION_COUNT + 1) != computePartition(id, PARTITION_COUNT))
                .mapToObj(id -> "a|" + id)
                .filter(upstreamRows::containsKey)
                .findFirst();
    }

    private static int computePartition(int id, int partitionCount) {
        return Utils.toPositive(Utils.murmur2(formatRecordKey(id).getBytes(UTF_8))) % partitionCount;
    }

    private static String formatRecordKey(int id) {
        return "{\"id\":%d}".formatted(id);
    }

    /** A truncation has no record key, and key only chooses its partition. */
    private void addEvent(String key, String amount, String fields, String sourceFields) {
        String table = key.substring(0, 1);
        int id = Integer.parseInt(key.substring(2));
        int partitionIndex = variant == Variant.ADDED_PARTITION && table.equals("a")
                ? computePartition(id, PARTITION_COUNT + (records.size() >= addedPartitionIndex ? 1 : 0))
                : id % PARTITION_COUNT;
        addRecord(
                new TopicPartition("p.s." + table, partitionIndex),
                fields.contains("'op':'t'") ? null : formatRecordKey(id),
                "{%s,'%s':{'id':%d,'amount':%s},'source':{'connector':'postgresql','schema':'s','table':'%s',%s}}"
                        .formatted(
                                fields,
                                fields.contains("'op':'d'") ? "before" : "after",
                                id,
                                amount,
                                table,
                                sourceFields));
    }

    private void addRecord(TopicPartition partition, @Nullable String key, String value) {
        records.add(new KafkaRecord(partition, ++timeMillis, key, value.replace('\'', '"')));
    }

    private static String formatSequence(long previousCommitLsn, long lsn) {
        return "'sequence':'[%s,\\'%d\\']'"
                .formatted(previousCommitLsn == 0 ? null : "\\'" + previousCommitLsn + "\\'", lsn);
    }

    private static Set<String> selectKeys(Set<String> keys, String table) {
        return keys.stream().filter(key -> key.startsWith(table)).collect(Collectors.toSet());
    }

    private static Map<String, Integer> selectTable(Map<String, Integer> rows, String table) {
        Map<String, Integer> selected = new TreeMap<>(rows);
        selected.keySet().removeIf(key -> !key.startsWith(table));
        return selected;
    }
}
