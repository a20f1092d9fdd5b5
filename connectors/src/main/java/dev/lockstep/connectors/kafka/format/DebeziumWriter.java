package dev.lockstep.connectors.kafka.format;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.connectors.kafka.format.DebeziumChange.Operation;
import dev.lockstep.connectors.source.PositionStore;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds Debezium's changes of one table to the open transaction. A LockstepException means that a change does not fit the table, and a
 * {@link MissingConfirmationException} that it is ambiguous.
 */
public final class DebeziumWriter {
    private final TableDefinition table;
    private final RowWriter rows;
    private final RecordDecoder keyDecoder;
    private final SnapshotColumns snapshotColumns;
    private final @Nullable ReplicaIdentityCheck identityCheck;
    private final ExistingKeyCheck keyCheck;

    DebeziumWriter(
            CatalogTable table,
            String topic,
            RowWriter rows,
            RecordDecoder keyDecoder,
            PositionStore positions,
            List<String> localColumnNames,
            boolean isIdentityConfirmed,
            ExistingKeyCheck keyCheck) {
        this.keyCheck = keyCheck;
        this.table = table.definition();
        this.rows = rows;
        this.keyDecoder = keyDecoder;
        rows.requireExactValues();
        snapshotColumns = new SnapshotColumns(this.table, topic, positions, localColumnNames);
        identityCheck =
                isIdentityConfirmed ? null : new ReplicaIdentityCheck(table, rows, keyDecoder, topic, positions);
    }

    public TableDefinition getTable() {
        return table;
    }

    /** Returns a SQL predicate that selects the row with the key of change's new row. */
    public String formatKeyPredicate(DebeziumChange change) {
        return rows.formatKeyPredicate(rows.listKeyTexts(change.newRow()));
    }

    /** Notes, in the open transaction, that the table may lack upstream rows from now on. */
    public void markIncomplete() {
        keyCheck.endCheck();
    }

    public void deleteAllRows() {
        rows.deleteAllRows();
    }

    /** Deletes the row from which change would take a value that it omits, so that the value becomes an error instead of a stale one. */
    public void discardUnchangedValues(DebeziumChange change) {
        if (change.operation() == Operation.UPDATE
                && change.newRow().valueStream().anyMatch(DebeziumChange::isPlaceholder)) {
            rows.deleteRow(change.newRow());
        }
    }

    public void writeChange(DebeziumChange change) {
        checkRecordKey(change.recordKey());
        // Debezium turns the update of a key into a delete and an insert only if the upstream table has that key.
        if (change.operation() == Operation.UPDATE
                && change.recordKey() == null
                && change.oldRow().isObject()
                && !rows.getKey(change.oldRow()).equals(rows.getKey(change.newRow()))) {
            for (Operation operation : List.of(Operation.DELETE, Operation.INSERT)) {
                writeChange(new DebeziumChange(
                        operation,
                        change.oldRow(),
                        change.newRow(),
                        null,
                        change.transactionId(),
                        change.createdMicros(),
                        change.streamPosition(),
                        change.timeMillis(),
                        false));
            }
            return;
        }
        if (identityCheck != null) {
            identityCheck.checkChange(change);
        }
        switch (change.operation()) {
            case TRUNCATE -> rows.deleteAllRows();
            case DELETE -> rows.deleteRow(change.oldRow());
            case READ, INSERT, UPDATE -> writeNewRow(change);
        }
        if (!keyCheck.hasEnded()) {
            keyCheck.addChange(change, identityCheck != null && identityCheck.mayLackOldKey(change));
        }
    }

    private void writeNewRow(DebeziumChange change) {
        BitSet columns = new BitSet();
        BitSet unchangedColumns = new BitSet();
        for (Map.Entry<String, JsonNode> field : change.newRow().properties()) {
            Integer column = rows.findColumnIndex(field.getKey());
            if (column != null) {
                columns.set(column);
                unchangedColumns.set(column, DebeziumChange.isPlaceholder(field.getValue()));
            }
        }
        if (change.operation() == Operation.READ) {
            snapshotColumns.addColumns(columns, change.streamPosition());
        } else if (change.newRow().isObject()) {
            snapshotColumns.checkColumns(columns, change.streamPosition());
        }
        if (unchangedColumns.isEmpty()) {
            rows.insertRow(change.newRow());
        } else if (change.operation() == Operation.UPDATE
                && table.primaryKey().stream().noneMatch(unchangedColumns::get)) {
            rows.updateRow(change.newRow(), unchangedColumns);
        } else {
            throw RecordDecoder.createError(
                    "a new row has %s instead of a value; the upstream table needs REPLICA IDENTITY FULL",
                    DebeziumChange.PLACEHOLDER);
        }
    }

    /** Throws if recordKey has other fields than the primary key. A key in another format says nothing. */
    private void checkRecordKey(byte @Nullable [] recordKey) {
        List<String> names;
        try {
            names = recordKey == null
                    ? List.of()
                    : keyDecoder
                            .decodeBytes(recordKey)
                            .propertyStream()
                            .map(Map.Entry::getKey)
                            .toList();
        } catch (LockstepException _) {
            return;
        }
        if (!names.isEmpty()
                && !names.stream()
                        .map(name -> requireNonNullElse(rows.findColumnIndex(name), -1))
                        .collect(Collectors.toSet())
                        .equals(Set.copyOf(table.primaryKey()))) {
            throw RecordDecoder.createError(
                    "the record's key has the fields %s, which are not the primary key of table \"%s\"",
                    names, table.name());
        }
    }
}
