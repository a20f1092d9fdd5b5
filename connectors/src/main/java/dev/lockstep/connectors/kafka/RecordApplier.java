package dev.lockstep.connectors.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import dev.lockstep.connectors.kafka.format.DebeziumWriter;
import dev.lockstep.connectors.kafka.format.MissingConfirmationException;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.kafka.format.RecordFormat;
import dev.lockstep.connectors.kafka.format.RowWriter;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns one record into one transaction: its changes, or its row in {@code lockstep.rejected_records}. */
final class RecordApplier implements RecordHandler {
    /** Adds a record's changes to the open transaction, or throws a LockstepException. */
    private interface ChangeReader {
        void addChanges(PartitionCursor cursor, long recordMillis, byte @Nullable [] key, byte @Nullable [] value)
                throws IOException;
    }

    private final SourceState state;
    private final ConnectorContext context;
    private final SourceWriter writer;
    private final ChangeReader reader;
    private final ChangeDraft rejectionDraft;
    private final Map<String, TargetTable> tablesByName = new HashMap<>();

    /** By partition, the highest offset that had a rejection before this applier's first one there. */
    private final Map<Integer, Long> lastRejectedOffsets = new HashMap<>();

    private @Nullable DebeziumWriter debeziumWriter;

    RecordApplier(ConnectorContext context, SourceWriter writer, SourceState state, RecordFormat format) {
        this.state = state;
        this.context = context;
        this.writer = writer;
        for (CatalogTable table : context.getRelations(CatalogTable.class)) {
            tablesByName.put(table.name(), new TargetTable(table.definition(), table.defaults()));
        }
        reader = context.getOption("format", "lockstep").equals("lockstep")
                ? createTransactionReader()
                : createRowReader(format);
        rejectionDraft = context.getCluster().createDraft(ConnectorTable.REJECTED_RECORDS, writer.getBuilder());
    }

    @Override
    public void addRecord(PartitionCursor cursor, long recordMillis, byte @Nullable [] key, byte @Nullable [] value) {
        try {
            reader.addChanges(cursor, recordMillis, key, value);
        } catch (LockstepException | IOException failure) {
            rejectRecord(cursor, String.valueOf(failure.getMessage()));
        } catch (MissingConfirmationException failure) {
            throw stopAtRecord(cursor, failure.getMessage());
        }
    }

    @Override
    public void commitCurrentAsOf(long timestamp) {
        writer.commitCurrentAsOf(timestamp);
    }

    @Override
    public void endGap() {
        state.revealTables();
        markIncomplete();
    }

    @Override
    public void rejectRecord(PartitionCursor cursor, String error) {
        TopicPartition partition = cursor.getPartition();
        if (context.getOption("on_error").equals("stop")) {
            throw stopAtRecord(cursor, error);
        }
        writer.rollBackTransaction();
        markIncomplete();
        Drafts.insertRow(
                rejectionDraft,
                (long) context.getDefinition().id(),
                (long) partition.partition(),
                cursor.getReadOffset(),
                context.redactSecrets(error) + fetchEarlierErrors(partition.partition(), cursor.getReadOffset()));
    }

    private void markIncomplete() {
        if (debeziumWriter != null) {
            debeziumWriter.markIncomplete();
        }
    }

    private ConnectorException stopAtRecord(PartitionCursor cursor, @Nullable String error) {
        writer.rollBackTransaction();
        cursor.commitMalformedRecord();
        return RecordHandler.createRecordError(cursor.getPartition(), cursor.getReadOffset(), error);
    }

    private ChangeReader createTransactionReader() {
        JsonTransactionReader transactions =
                new JsonTransactionReader(writer.getBuilder(), this::resolveTable, writer::sendIfFull);
        return (_, _, _, value) -> {
            if (value == null || !transactions.readTransaction(new ByteArrayInputStream(value))) {
                throw RecordDecoder.createError("the record has no value");
            }
        };
    }

    private ChangeReader createRowReader(RecordFormat format) {
        RecordDecoder decoder = format.createDecoder();
        CatalogTable table = context.getRelations(CatalogTable.class).getFirst();
        RowWriter rows = format.createRowWriter(table, writer);
        if (context.getOption("envelope").equals("debezium")) {
            return createEventReader(format, table, decoder, rows);
        }
        return (_, _, key, value) -> {
            if (value == null) {
                rows.deleteKey(key);
            } else {
                rows.insertRow(decoder.decodeBytes(value));
            }
        };
    }

    /** A null event is the tombstone that follows a delete. Compaction removes the delete in its favor. */
    private ChangeReader createEventReader(
            RecordFormat format, CatalogTable table, RecordDecoder decoder, RowWriter rows) {
        DebeziumWriter changes = format.createDebeziumWriter(table, context.getOption("topic"), writer);
        debeziumWriter = changes;
        RecordSnapshotCheck snapshotCheck =
                new RecordSnapshotCheck(context.getCluster(), table.definition(), writer, state);
        boolean allowsCompaction = Boolean.parseBoolean(context.getOption("allow_compaction", "false"));
        return (cursor, recordMillis, key, value) -> {
            JsonNode event = value == null ? NullNode.getInstance() : decoder.decodeBytes(value);
            if (event.isNull()) {
                if (allowsCompaction && key != null) {
                    rows.deleteKey(key);
                }
                return;
            }
            DebeziumChange change = DebeziumChange.parseEvent(event, key);
            if (change.operation() == DebeziumChange.Operation.TRUNCATE) {
                throw RecordDecoder.createError(
                        "a truncation needs transaction_topic, which orders it among the records of other partitions");
            }
            snapshotCheck.checkEvent(cursor, event, recordMillis);
            if (cursor.mayFollowCompactedRecord()) {
                changes.discardUnchangedValues(change);
            }
            changes.writeChange(change);
        };
    }

    /** Returns what the row of a reused offset must keep, or an empty string. One applier reads each offset only once. */
    private String fetchEarlierErrors(int partitionIndex, long offset) {
        String rows = "FROM %s WHERE source_id = %d AND partition_index = %d"
                .formatted(
                        ConnectorTable.REJECTED_RECORDS.getTableName(),
                        context.getDefinition().id(),
                        partitionIndex);
        long lastOffset = lastRejectedOffsets.computeIfAbsent(
                partitionIndex, _ -> Long.parseLong(queryText("SELECT coalesce(max(record_offset), -1) " + rows)));
        return offset > lastOffset
                ? ""
                : queryText("SELECT '; an earlier record at this offset: ' || error %s AND record_offset = %d"
                        .formatted(rows, offset));
    }

    private String queryText(String query) {
        StringBuilder text = new StringBuilder();
        context.getCluster().readRows(query, row -> text.append(row[0]));
        return text.toString();
    }

    private TargetTable resolveTable(String name) {
        TargetTable table = tablesByName.getOrDefault(name, tablesByName.get(name.toLowerCase(Locale.ROOT)));
        if (table == null) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "\"%s\" is not a table of the source", name);
        }
        return table;
    }
}
