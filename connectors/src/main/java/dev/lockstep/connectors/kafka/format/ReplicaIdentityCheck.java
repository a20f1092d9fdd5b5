package dev.lockstep.connectors.kafka.format;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.kafka.format.DebeziumChange.Operation;
import dev.lockstep.connectors.source.PositionStore;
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

    /** Includes the fallbacks of all types, and some values that are none. */
    private static final Pattern POSSIBLE_FALLBACK_VALUE =
            Pattern.compile("false|[\\p{Punct}0 ]*+Z?|\\\\x0*+|(1970-01-01|1969-12-31).*|P[0A-Z.]*0S");

    private final CatalogTable table;
    private final RecordDecoder keyDecoder;
    private final RowWriter rows;
    private final Set<Long> insertedKeyHashes = new HashSet<>();
    private final PositionStore positions;
    private final String positionName;
    /** The last transaction of which an earlier attempt has saved inserts, whose keys are unknown. */
    private final long interruptedTransactionId;

    private long transactionId;

    ReplicaIdentityCheck(
            CatalogTable table, RowWriter rows, RecordDecoder keyDecoder, String topic, PositionStore positions) {
        this.keyDecoder = keyDecoder;
        this.positions = positions;
        positionName = "inserting transaction in " + topic;
        interruptedTransactionId = requireNonNullElse(positions.getPosition(positionName), 0L);
        this.table = table;
        this.rows = rows;
    }

    void checkChange(DebeziumChange change) {
        // A delete with a new row is half of the update of a table without a key, whose old row is whole.
        if (change.operation() == Operation.DELETE
                && !change.newRow().isObject()
                && hasOtherValues(change.oldRow())
                && mayLackKey(change)) {
            throw createError(
                    "the deleted row has values besides its key, which may be a default, as with REPLICA IDENTITY USING INDEX");
        }
        if (change.operation() == Operation.KEY_UPDATE
                || (change.operation() == Operation.UPDATE && !change.oldRow().isObject())) {
            change.newRow().properties().forEach(field -> checkUpdatedValue(field.getKey(), field.getValue()));
        }
        if (change.transactionId() != 0 && (isInsert(change) || change.operation() == Operation.DELETE)) {
            checkDuplicateKey(change);
        }
    }

    private static boolean isInsert(DebeziumChange change) {
        return change.operation() == Operation.INSERT || change.operation() == Operation.KEY_UPDATE;
    }

    /** Returns whether the upstream row may have had another key than the one that change names. */
    boolean mayLackOldKey(DebeziumChange change) {
        return change.operation() == Operation.UPDATE
                ? !change.oldRow().isObject()
                : change.operation() == Operation.DELETE && !change.newRow().isObject() && mayLackKey(change);
    }

    private void checkUpdatedValue(String fieldName, JsonNode value) {
        if (rows.findColumnIndex(fieldName) == null) {
            return;
        }
        if (value instanceof NullArrayNode) {
            throw createError(
                    "field \"%s\" is NULL, which Debezium also writes for an unchanged large one".formatted(fieldName));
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
        boolean isFull = insertedKeyHashes.size() >= MAX_KEY_COUNT || transactionId == interruptedTransactionId;
        if (isInsert(change) && !isFull) {
            if (insertedKeyHashes.isEmpty()) {
                positions.putPosition(positionName, transactionId);
            }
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

    /** For a key column that the old row lacks, Debezium writes the default in the schema of the record's key, or else a fallback. */
    private boolean mayLackKey(DebeziumChange change) {
        byte[] recordKey = change.recordKey();
        boolean hasFallback = change.oldRow()
                .propertyStream()
                .filter(field -> isKeyField(field.getKey()))
                .map(Map.Entry::getValue)
                .anyMatch(value -> value.isPojo()
                        || POSSIBLE_FALLBACK_VALUE.matcher(value.asText()).matches());
        try {
            return hasFallback || recordKey == null || keyDecoder.mayHaveDefault(recordKey);
        } catch (LockstepException _) {
            // The key has another format.
            return true;
        }
    }

    private boolean isKeyField(String fieldName) {
        Integer column = rows.findColumnIndex(fieldName);
        return column != null && table.definition().primaryKey().contains(column);
    }

    private boolean hasOtherValues(JsonNode oldRow) {
        return oldRow.propertyStream().anyMatch(field -> {
            JsonNode value = field.getValue();
            return !isKeyField(field.getKey())
                    && !value.isNull()
                    && !value.isPojo()
                    && !FALLBACK_VALUE.matcher(value.asText()).matches();
        });
    }

    private static MissingConfirmationException createError(String problem) {
        return new MissingConfirmationException(
                "%s. No upstream table may have a replica identity index or a deferrable primary key, and one needs REPLICA IDENTITY FULL"
                        + " if it has large arrays, bit strings or geometries, or if updates bring rows back into a retention. If that held for all records, run ALTER SOURCE ... SET (replica_identity_confirmed = true)",
                problem);
    }
}
