package dev.lockstep.connectors.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.lockstep.connectors.kafka.RowVersions.Version;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.kafka.format.DebeziumWriter;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.kafka.format.RowWriter;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the row or Debezium event of one record to the open transaction, for a source with {@code atomicity = record}. */
final class RowRecordReader {
    /** A change of one row. A null lateWriter stands for one that a later record supersedes entirely. */
    private record RowChange(
            JsonNode row,
            long createdMicros,
            BitSet unchangedColumns,
            Runnable writer,
            @Nullable Consumer<BitSet> lateWriter) {}

    private final RecordDecoder decoder;
    private final RowWriter rows;
    private final @Nullable DebeziumWriter changes;
    private final RecordSnapshotCheck snapshotCheck;
    private final KeyEncodingCheck keyEncodingCheck;
    private final boolean allowsCompaction;
    private final int keyColumnCount;
    private @Nullable RowVersions versions;

    RowRecordReader(ConnectorContext context, SourceWriter writer, SourceState state, RecordFormat format) {
        CatalogTable table = context.getRelations(CatalogTable.class).getFirst();
        decoder = format.createDecoder();
        rows = format.createRowWriter(table, writer);
        changes = context.getOption("envelope").equals("debezium")
                ? format.createDebeziumWriter(table, context.getOption("topic"), writer)
                : null;
        snapshotCheck = new RecordSnapshotCheck(context.getCluster(), table.definition(), writer, state);
        keyEncodingCheck = new KeyEncodingCheck(format.createDecoder(), writer, state);
        allowsCompaction = Boolean.parseBoolean(context.getOption("allow_compaction", "false"));
        keyColumnCount = table.definition().primaryKey().size();
    }

    /** Precedes the first record. */
    void setPartitionCount(int partitionCount) {
        versions = partitionCount > 1 && keyColumnCount > 0 ? new RowVersions() : null;
    }

    boolean needsTimeOrder() {
        return versions != null;
    }

    /** See {@link DebeziumWriter#markIncomplete}. */
    void markIncomplete() {
        if (changes != null) {
            changes.markIncomplete();
        }
    }

    /** Throws a LockstepException if record is malformed. */
    void addChanges(PartitionCursor cursor, SourceRecord record) {
        JsonNode value = decodeValue(record);
        List<RowChange> rowChanges = listRowChanges(cursor, record, value);
        byte[] recordKey = record.key();
        if (changes != null && allowsCompaction && recordKey != null) {
            keyEncodingCheck.checkKey(cursor, recordKey);
        }
        if (changes != null && !value.isNull()) {
            snapshotCheck.checkEvent(cursor, value, record.timeMillis());
        }
        for (RowChange change : rowChanges) {
            List<String> key = findOrderedKey(record, change);
            BitSet openColumns = versions == null || key == null
                    ? null
                    : versions.findOpenColumns(key, createVersion(cursor, record, change));
            if (openColumns == null) {
                change.writer.run();
            } else if (change.lateWriter != null) {
                change.lateWriter.accept(openColumns);
            }
        }
        addVersions(cursor, record, rowChanges);
    }

    /** Notes a record that an earlier attempt has applied or rejected. */
    void addAppliedRecord(PartitionCursor cursor, SourceRecord record) {
        try {
            addVersions(cursor, record, listRowChanges(cursor, record, decodeValue(record)));
        } catch (LockstepException _) {
            // A malformed record has changed no row.
        }
    }

    private JsonNode decodeValue(SourceRecord record) {
        byte[] value = record.value();
        return value == null ? NullNode.getInstance() : decoder.decodeBytes(value);
    }

    /** A null event is the tombstone that follows a delete. Compaction removes the delete in its favor. */
    private List<RowChange> listRowChanges(PartitionCursor cursor, SourceRecord record, JsonNode value) {
        DebeziumWriter target = changes;
        if (target == null && record.value() != null) {
            return List.of(new RowChange(value, 0, new BitSet(), () -> rows.insertRow(value), null));
        } else if (target == null || (value.isNull() && allowsCompaction && record.key() != null)) {
            JsonNode key = rows.decodeKey(record.key());
            return List.of(new RowChange(key, 0, new BitSet(), () -> rows.deleteKey(key), null));
        } else if (value.isNull()) {
            return List.of();
        }
        DebeziumChange event = DebeziumChange.parseEvent(value, record.key(), record.hasOldKey());
        if (event.operation() == DebeziumChange.Operation.TRUNCATE) {
            throw RecordDecoder.createError(
                    "a truncation needs transaction_topic, which orders it among the records of other partitions");
        }
        return target.splitChange(event).stream()
                .map(change -> new RowChange(
                        change.getChangedRow(),
                        change.createdMicros(),
                        target.findUnchangedColumns(change),
                        () -> {
                            if (cursor.mayFollowCompactedRecord()) {
                                target.discardUnchangedValues(change);
                            }
                            target.writeChange(change);
                        },
                        openColumns -> target.writeLateChange(change, openColumns)))
                .toList();
    }

    private void addVersions(PartitionCursor cursor, SourceRecord record, List<RowChange> rowChanges) {
        for (RowChange change : rowChanges) {
            List<String> key = findOrderedKey(record, change);
            if (versions != null && key != null) {
                versions.addVersion(key, createVersion(cursor, record, change));
            }
        }
    }

    /** Returns null if the row's records have no order among partitions. Only Debezium's have one without a record key. */
    private @Nullable List<String> findOrderedKey(SourceRecord record, RowChange change) {
        if (versions == null || (changes == null && record.key() == null)) {
            return null;
        }
        List<String> key = rows.listKeyTexts(change.row);
        return key.size() == keyColumnCount ? key : null;
    }

    private static Version createVersion(PartitionCursor cursor, SourceRecord record, RowChange change) {
        return new Version(
                cursor.getPartition().partition(), record.timeMillis(), change.createdMicros, change.unchangedColumns);
    }
}
