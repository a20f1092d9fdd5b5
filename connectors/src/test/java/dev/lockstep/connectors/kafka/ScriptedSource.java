package dev.lockstep.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.kafka.DebeziumHistory.KafkaRecord;
import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A Debezium source of the tables of {@link DebeziumHistory}, for which a test decides each fetch and each restart. The gateway's own
 * attempts fail before they connect or write.
 */
final class ScriptedSource implements AutoCloseable {
    static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();

    final List<TopicPartition> partitions = new ArrayList<>(List.of(DebeziumHistory.TRANSACTION_PARTITION));

    private final String name = "scripted_" + UUID.randomUUID().toString().replace("-", "");
    private final ListMultimap<TopicPartition, KafkaRecord> recordsByPartition = ArrayListMultimap.create();
    private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
    private final long maxPartBytes;
    private Map<String, Long> firstOffsets = Map.of();
    private @Nullable SourceWriter writer;
    private @Nullable TransactionAssembler assembler;

    ScriptedSource(long maxPartBytes) {
        this(maxPartBytes, "");
    }

    /** The statements in setup precede CREATE SOURCE. */
    ScriptedSource(long maxPartBytes, String setup) {
        this.maxPartBytes = maxPartBytes;
        for (String table : DebeziumHistory.TABLES) {
            for (int index = 0; index < DebeziumHistory.PARTITION_COUNT; index++) {
                partitions.add(new TopicPartition("p.s." + table, index));
            }
        }
        execute(
                "CREATE TABLE $s_a (id int PRIMARY KEY, amount int); CREATE TABLE $s_b (id int PRIMARY KEY, amount int)");
        execute(setup);
        createSource();
    }

    /** Creates the source on new topics. */
    void createSource() {
        recordsByPartition.clear();
        firstOffsets = Map.of();
        executeCreation();
    }

    /** Drops the source, and creates one on the same topics with its position as start_offsets. */
    void recreateAtPosition() {
        String position = getPosition();
        firstOffsets = requireNonNull(writer).getSavedPositions();
        execute("DROP SOURCE $s");
        executeCreation();
        execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = '%s')".formatted(position));
        startAttempt();
    }

    String getPosition() {
        return KafkaSource.formatPosition(requireNonNull(writer).getSavedPositions());
    }

    private void executeCreation() {
        execute("""
                CREATE SOURCE $s FROM kafka INTO $s_a, $s_b WITH (bootstrap_servers = '127.0.0.1:1', sslrootcert = '/absent.pem', format = json,
                    envelope = debezium, topic = 'p.s.a, p.s.b', transaction_topic = 'p.transaction', nulls_preserved = true, all_changes_delivered = true,
                    replica_identity_confirmed = true)""");
    }

    /** In script, {@code $s} stands for the source's name. */
    void execute(String script) {
        CLUSTER.execute(script.replace("$s", name));
    }

    /** Appends records to their partitions, whose end offsets the source learns with its next fetch. */
    void addRecords(List<KafkaRecord> records) {
        records.forEach(record -> recordsByPartition.put(record.partition(), record));
        cursors.forEach((partition, cursor) -> cursor.recordFetch(0, getEndOffset(partition)));
    }

    /** Restarts the source, as a new partition does. */
    void addPartition() {
        partitions.add(DebeziumHistory.ADDED_PARTITION);
        startAttempt();
    }

    /** Discards all that is not saved, and starts at the saved positions with the current options. */
    void startAttempt() {
        startAttempt(false);
    }

    /** With hasLostRecords, an accepted gap counts as one at which the brokers have lost records. */
    void startAttempt(boolean hasLostRecords) {
        closeWriter();
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                requireNonNull(CLUSTER.getCatalog().findConnector(name)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        writer = SourceWriter.open(context);
        SourceState state = new SourceState(context, writer);
        assembler = new TransactionAssembler(
                context,
                writer,
                state,
                new RecordFormat(context),
                new TransactionAssembler.Limits(Duration.ZERO, maxPartBytes));
        if (state.isGapAccepted()) {
            assembler.endGap(hasLostRecords);
            writer.commitPart();
        }
        @SuppressWarnings("NullAway") // No record is deleted, so the consumer group is never used.
        GroupOffsets groupOffsets = new GroupOffsets(context, null);
        for (TopicPartition partition : partitions) {
            String offsetName = partition.topic() + "/" + partition.partition();
            if (writer.getPosition(offsetName) == null) {
                writer.commitTransaction(offsetName, firstOffsets.getOrDefault(offsetName, 0L));
            }
            PartitionCursor cursor = new PartitionCursor(
                    partition, offsetName, writer, groupOffsets, new CompactionCheck(context, writer, () -> 0L), false);
            cursor.rewindToLastRecord(0);
            cursors.put(partition, cursor);
        }
        assembler.startReading(cursors.values(), () -> Maps.toMap(partitions, this::getEndOffset));
        writer.saveCommitted();
    }

    /** Reads up to maxCount records of partition, and saves what the source then commits. A record has the headers whose names its value contains. */
    void fetchRecords(TopicPartition partition, int maxCount) {
        PartitionCursor cursor = requireNonNull(cursors.get(partition));
        TransactionAssembler handler = requireNonNull(assembler);
        cursor.recordFetch(0, getEndOffset(partition));
        for (int count = 0; count < maxCount && cursor.hasUnreadRecords() && handler.hasCapacity(cursor); count++) {
            KafkaRecord record = recordsByPartition.get(partition).get((int) cursor.getReadOffset());
            cursor.readRecord(
                    cursor.getReadOffset(),
                    record.timeMillis(),
                    () -> handler.addRecord(
                            cursor,
                            new SourceRecord(
                                    record.timeMillis(),
                                    record.key() == null ? null : record.key().getBytes(UTF_8),
                                    record.value().getBytes(UTF_8),
                                    record.value().contains(SourceRecord.OLD_KEY_HEADER),
                                    record.value().contains(SourceRecord.NEW_KEY_HEADER))));
        }
        handler.applyQueuedRecords();
        requireNonNull(writer).saveCommitted();
    }

    void fetchAllRecords() {
        partitions.forEach(partition -> fetchRecords(partition, Integer.MAX_VALUE));
    }

    boolean hasUnreadRecords() {
        return cursors.values().stream().anyMatch(PartitionCursor::hasUnreadRecords);
    }

    /** Returns a number that changes with each commit. */
    long getSequence() {
        return requireNonNull(writer).getSequence();
    }

    /** Returns the sorted rows as {@code table|id|amount}, or null while the tables are unavailable. */
    @Nullable
    List<String> queryRows() {
        try {
            return CLUSTER.queryRows(
                    "SELECT 'a', * FROM %1$s_a UNION ALL SELECT 'b', * FROM %1$s_b ORDER BY 1, 2".formatted(name));
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.UNREPRESENTABLE_SOURCE_VALUE) {
                return DebeziumHistory.UNKNOWN_CONTENTS;
            } else if (failure.getCode() != ErrorCode.SOURCE_UNAVAILABLE) {
                throw failure;
            }
            return null;
        }
    }

    @Override
    public void close() {
        closeWriter();
        execute("DROP SOURCE IF EXISTS $s; DROP TABLE $s_a, $s_b");
    }

    private long getEndOffset(TopicPartition partition) {
        return recordsByPartition.get(partition).size();
    }

    private void closeWriter() {
        if (writer != null) {
            writer.close();
        }
    }
}
