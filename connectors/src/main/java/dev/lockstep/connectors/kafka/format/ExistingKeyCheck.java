package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.lockstep.connectors.kafka.format.DebeziumChange.Operation;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a source before it saves a change that a replica identity index has deprived of its old key. Such a change names a key that the
 * table lacks, which no other change does while the table has all upstream rows. So keys are looked up from the first row of an initial
 * snapshot until rows may be missing. The first delete ends the check too, since its existing key shows that the identity has the key.
 */
final class ExistingKeyCheck {
    /** The value of the position once the check has ended. */
    private static final long ENDED = -1;

    private static final int MAX_LOOKUP_COUNT = 1024;
    private static final int MAX_INSERTED_COUNT = 1 << 16;

    private final GatewayAccess cluster;
    private final TableDefinition table;
    private final RowWriter rows;
    private final SourceWriter writer;
    private final boolean isDisabled;
    /** Names the position that is the time of the snapshot's last row. The snapshot may already reflect an earlier change. */
    private final String positionName;
    /** The keys that must exist once the sent transactions are saved. */
    private final Set<List<String>> requiredKeys = new LinkedHashSet<>();
    /** By the hash of its key, the sequence number of an insert that is not sent yet. */
    private final Map<Long, Long> insertSequences = new HashMap<>();

    private @Nullable Long snapshotMillis;
    /** The sequence number of the last unsent insert that {@link #insertSequences} had no room for, or 0. */
    private long overflowSequence;

    ExistingKeyCheck(
            GatewayAccess cluster,
            TableDefinition table,
            String topic,
            RowWriter rows,
            SourceWriter writer,
            boolean isDisabled) {
        this.cluster = cluster;
        this.table = table;
        this.rows = rows;
        this.writer = writer;
        this.isDisabled = isDisabled;
        positionName = "complete table time in " + topic;
        snapshotMillis = writer.getPosition(positionName);
    }

    boolean hasEnded() {
        return snapshotMillis != null && snapshotMillis == ENDED;
    }

    /** Ends the check from the open transaction on. */
    void endCheck() {
        if (!Long.valueOf(ENDED).equals(writer.getPosition(positionName))) {
            putSnapshotMillis(ENDED);
        }
    }

    /** Notes a change of the open transaction. mayLackKey says whether its key may be another than that of the old upstream row. */
    void addChange(DebeziumChange change, boolean mayLackKey) {
        if (change.isInitialRow() && (snapshotMillis == null || change.timeMillis() > snapshotMillis)) {
            putSnapshotMillis(change.timeMillis());
        }
        boolean isDelete = change.operation() == Operation.DELETE;
        if (snapshotMillis != null && !isDisabled && change.operation() != Operation.TRUNCATE) {
            List<String> key = rows.listKeyTexts(change.getChangedRow());
            long hash = Hashing.murmur3_128()
                    .hashString(String.join("\0", key), UTF_8)
                    .asLong();
            if (!mayLackKey || change.timeMillis() < snapshotMillis) {
                addInsertedKey(hash);
            } else if (overflowSequence == 0
                    && !insertSequences.containsKey(hash)
                    && key.size() == table.primaryKey().size()) {
                requiredKeys.add(key);
            }
        }
        if (isDelete || isDisabled) {
            endCheck();
        }
        if (requiredKeys.size() >= MAX_LOOKUP_COUNT) {
            lookUpKeys();
        }
    }

    /** Notes a change that arrives after a later one of its row, which may thus have been absent. */
    void addLateChange(DebeziumChange change) {
        requiredKeys.remove(rows.listKeyTexts(change.getChangedRow()));
    }

    /** Precedes each sending of the committed transactions. */
    void checkBeforeSend() {
        lookUpKeys();
        insertSequences.values().removeIf(sequence -> sequence < writer.getSequence());
        if (overflowSequence < writer.getSequence()) {
            overflowSequence = 0;
        }
    }

    private void putSnapshotMillis(long millis) {
        snapshotMillis = millis;
        writer.putPosition(positionName, millis);
    }

    private void addInsertedKey(long hash) {
        if (insertSequences.size() < MAX_INSERTED_COUNT) {
            insertSequences.put(hash, writer.getSequence());
        } else {
            overflowSequence = writer.getSequence();
        }
    }

    private void lookUpKeys() {
        if (requiredKeys.isEmpty()) {
            return;
        }
        writer.awaitSent();
        ValuePool pool = new ValuePool();
        Batch keys = new Batch(table.primaryKey().size());
        for (List<String> key : requiredKeys) {
            keys.appendRow(
                    IntStream.range(0, key.size())
                            .mapToLong(index -> TextInput.parse(key.get(index), getKeyType(index), pool))
                            .toArray(),
                    1);
        }
        Set<List<String>> foundKeys = new HashSet<>();
        TableScan scan = new TableScan(cluster, table, keys, pool);
        for (Batch found = scan.fetchBatch(); found != null; found = scan.fetchBatch()) {
            for (int row = 0; row < found.getRowCount(); row++) {
                foundKeys.add(formatKey(found, row, scan.getPool()));
            }
        }
        int row = 0;
        for (List<String> key : requiredKeys) {
            if (!foundKeys.contains(formatKey(keys, row++, pool))) {
                writer.discardUnsent();
                throw createError(key);
            }
        }
        requiredKeys.clear();
    }

    private ConnectorException createError(List<String> key) {
        return ConnectorException.createPermanent(
                "a change names the row %.200s, which table \"%s\" lacks. If the upstream table has REPLICA IDENTITY USING INDEX,"
                        + " Debezium has omitted the old key, so use the default identity, and take a new snapshot into new topics."
                        + " Otherwise run ALTER SOURCE ... SET (replica_identity_confirmed = true)",
                rows.formatKeyPredicate(key), table.name());
    }

    private List<String> formatKey(Batch keys, int row, ValuePool pool) {
        return IntStream.range(0, keys.getColumnCount())
                .mapToObj(index -> TextOutput.format(keys.getWord(index, row), getKeyType(index), pool))
                .toList();
    }

    private DataType getKeyType(int index) {
        return table.columns().get(table.primaryKey().get(index)).type();
    }
}
