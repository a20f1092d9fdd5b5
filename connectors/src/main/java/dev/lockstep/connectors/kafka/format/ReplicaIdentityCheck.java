package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.kafka.format.DebeziumChange.Operation;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses the changes of one table that would be applied wrongly if the upstream table had a replica identity index, a deferrable primary
 * key, or lacked a {@code REPLICA IDENTITY FULL} that it needs. No record names those properties, and other tables have such changes too.
 */
final class ReplicaIdentityCheck {
    /** Beyond this count, any key may have been inserted. */
    private static final int MAX_KEY_COUNT = 1 << 16;

    /** What Debezium writes for a NOT NULL column that the old row lacks. */
    private static final Pattern FALLBACK_VALUE = Pattern.compile("|false|[0.-]+|\\\\x|1970-01-01.*");

    private final CatalogTable table;
    private final RowWriter rows;
    private final Set<Long> insertedKeyHashes = new HashSet<>();
    private long transactionId;

    ReplicaIdentityCheck(CatalogTable table, RowWriter rows) {
        this.table = table;
        this.rows = rows;
    }

    void checkChange(DebeziumChange change) {
        if (change.operation() == Operation.DELETE && mayLackKey(change.oldRow())) {
            throw createError(
                    "the deleted row has a zero or empty key and other values, as with REPLICA IDENTITY USING INDEX");
        } else if (change.operation() == Operation.UPDATE && !change.oldRow().isObject()) {
            change.newRow().properties().forEach(field -> checkUpdatedValue(field.getKey(), field.getValue()));
        } else if (change.transactionId() != 0
                && (change.operation() == Operation.INSERT || change.operation() == Operation.DELETE)) {
            checkDuplicateKey(change);
        }
    }

    private void checkUpdatedValue(String fieldName, JsonNode value) {
        if (rows.findColumnIndex(fieldName) == null) {
            return;
        }
        if (value instanceof NullArrayNode) {
            throw createError("the array \"%s\" is NULL, which Debezium also writes for an unchanged large one"
                    .formatted(fieldName));
        }
        if (table.retention() != null && DebeziumChange.isPlaceholder(value)) {
            throw createError("the update lacks the unchanged value of \"%s\", and its row may have expired"
                    .formatted(fieldName));
        }
    }

    /** Two rows can share a deferrable key within a transaction, which must then delete one. */
    private void checkDuplicateKey(DebeziumChange change) {
        if (change.transactionId() != transactionId) {
            transactionId = change.transactionId();
            insertedKeyHashes.clear();
        }
        boolean isFull = insertedKeyHashes.size() >= MAX_KEY_COUNT;
        if (change.operation() == Operation.INSERT && !isFull) {
            insertedKeyHashes.add(hashKey(change.newRow()));
        } else if (change.operation() == Operation.DELETE
                && (isFull || insertedKeyHashes.contains(hashKey(change.oldRow())))) {
            throw createError(
                    "the transaction deletes a key that it may have inserted, so a deferrable primary key may have had two rows");
        }
    }

    private long hashKey(JsonNode row) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(rows.getKey(row).toString())
                .asLong();
    }

    private boolean mayLackKey(JsonNode oldRow) {
        boolean hasFallbackKey = false;
        boolean hasOtherValue = false;
        for (Map.Entry<String, JsonNode> field : oldRow.properties()) {
            JsonNode value = field.getValue();
            Integer column = rows.findColumnIndex(field.getKey());
            boolean isFallback = FALLBACK_VALUE.matcher(value.asText()).matches();
            if (column != null && table.definition().primaryKey().contains(column)) {
                hasFallbackKey |= isFallback;
            } else {
                hasOtherValue |= !isFallback && !value.isNull() && !value.isPojo();
            }
        }
        return hasFallbackKey && hasOtherValue;
    }

    private static LockstepException createError(String problem) {
        return RecordDecoder.createError(
                "%s. No upstream table may have a replica identity index or a deferrable primary key, and one needs REPLICA IDENTITY FULL"
                        + " if it has large arrays, or if updates bring rows back into a retention. If that held for all records, run ALTER SOURCE ... SET (replica_identity_confirmed = true)",
                problem);
    }
}
