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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private final PositionStore positions;
    private final String keyedPositionName;
    /** The {@link DebeziumChange#streamPosition} from which the upstream table is known to have a primary key. */
    private long firstKeyedPosition;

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
        this.positions = positions;
        keyedPositionName = "first keyed position in " + topic;
        firstKeyedPosition = requireNonNullElse(positions.getPosition(keyedPositionName), Long.MAX_VALUE);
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

    /** Returns the changes of single rows. Debezium turns the update of a key into a delete and an insert only if the upstream table has that key. */
    public List<DebeziumChange> splitChange(DebeziumChange change) {
        if (change.operation() != Operation.UPDATE
                || change.recordKey() != null
                || !change.oldRow().isObject()
                || rows.getKey(change.oldRow()).equals(rows.getKey(change.newRow()))) {
            return List.of(change);
        }
        return Stream.of(Operation.DELETE, Operation.INSERT)
                .map(operation -> new DebeziumChange(
                        operation,
                        change.oldRow(),
                        change.newRow(),
                        null,
                        change.transactionId(),
                        change.createdMicros(),
                        change.streamPosition(),
                        change.timeMillis(),
                        false))
                .toList();
    }

    /** Returns the columns whose values an update takes from the existing row. */
    public BitSet findUnchangedColumns(DebeziumChange change) {
        return change.operation() == Operation.UPDATE
                ? findColumns(change, DebeziumChange::isPlaceholder)
                : new BitSet();
    }

    public void writeChange(DebeziumChange change) {
        checkRecordKey(change.recordKey());
        checkDroppedKey(change);
        splitChange(change).forEach(this::writeRowChange);
    }

    /** Writes a change that precedes applied updates of its row. It sets only openColumns, which those have left unchanged. */
    public void writeLateChange(DebeziumChange change, BitSet openColumns) {
        keyCheck.addLateChange(change);
        BitSet keptColumns = findColumns(change, DebeziumChange::isPlaceholder);
        table.listVisibleColumns().stream()
                .filter(column ->
                        !openColumns.get(column) && !table.primaryKey().contains(column))
                .forEach(keptColumns::set);
        if (change.operation() != Operation.DELETE && !openColumns.isEmpty()) {
            rows.updateRow(change.newRow(), keptColumns);
        }
    }

    private void writeRowChange(DebeziumChange change) {
        if (identityCheck != null) {
            identityCheck.checkChange(change);
        }
        switch (change.operation()) {
            case TRUNCATE -> rows.deleteAllRows();
            case DELETE -> rows.deleteRow(change.oldRow());
            case READ, INSERT, UPDATE, KEY_UPDATE -> writeNewRow(change);
        }
        if (!keyCheck.hasEnded()) {
            keyCheck.addChange(change, identityCheck != null && identityCheck.mayLackOldKey(change));
        }
    }

    private void writeNewRow(DebeziumChange change) {
        BitSet columns = findColumns(change, _ -> true);
        BitSet unchangedColumns = findColumns(change, DebeziumChange::isPlaceholder);
        snapshotColumns.checkFirstRow(columns);
        if (change.operation() != Operation.READ && change.newRow().isObject()) {
            snapshotColumns.checkColumns(columns, change.streamPosition());
        }
        if (unchangedColumns.isEmpty()) {
            rows.insertRow(change.newRow());
        } else if (change.operation() != Operation.READ
                && table.primaryKey().stream().noneMatch(unchangedColumns::get)) {
            // After an update of the key, the unchanged values are not those of a row with the new one.
            if (change.operation() != Operation.UPDATE) {
                rows.deleteRow(change.newRow());
            }
            rows.updateRow(change.newRow(), unchangedColumns);
        } else {
            throw RecordDecoder.createError(
                    "a new row has %s instead of a value; the upstream table needs REPLICA IDENTITY FULL",
                    DebeziumChange.PLACEHOLDER);
        }
        // A transaction can add a column between its changes.
        snapshotColumns.addColumns(columns, change.streamPosition() + (change.operation() == Operation.READ ? 0 : 1));
    }

    private BitSet findColumns(DebeziumChange change, Predicate<JsonNode> valueFilter) {
        BitSet columns = new BitSet();
        for (Map.Entry<String, JsonNode> field : change.newRow().properties()) {
            Integer column = rows.findColumnIndex(field.getKey());
            if (column != null && valueFilter.test(field.getValue())) {
                columns.set(column);
            }
        }
        return columns;
    }

    /** Throws if change has no record key, although an earlier one had. Another partition's change can be later. */
    private void checkDroppedKey(DebeziumChange change) {
        if (change.recordKey() != null) {
            // A transaction can add the key between its changes.
            long position = change.streamPosition() + (change.operation() == Operation.READ ? 0 : 1);
            if (position < firstKeyedPosition) {
                firstKeyedPosition = position;
                positions.putPosition(keyedPositionName, position);
            }
        } else if (change.operation() != Operation.TRUNCATE && change.streamPosition() >= firstKeyedPosition) {
            throw RecordDecoder.createError(
                    "the record has no key, unlike earlier ones, so the upstream has dropped its primary key. If that of table \"%s\" is"
                            + " still unique there, drop the source, and create it with its position as start_offsets",
                    table.name());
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
