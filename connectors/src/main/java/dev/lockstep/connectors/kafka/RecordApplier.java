package dev.lockstep.connectors.kafka;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.connectors.kafka.format.MissingConfirmationException;
import dev.lockstep.connectors.kafka.format.RecordDecoder;
import dev.lockstep.connectors.kafka.format.RecordFormat;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns one record into one transaction: its changes, or its row in {@code lockstep.rejected_records}. */
final class RecordApplier implements RecordHandler {
    /** Adds a record's changes to the open transaction, or throws a LockstepException. */
    private interface ChangeReader {
        void addChanges(PartitionCursor cursor, SourceRecord record) throws IOException;
    }

    private final SourceState state;
    private final ConnectorContext context;
    private final SourceWriter writer;
    private final @Nullable RowRecordReader rowReader;
    private final ChangeReader reader;
    private final ChangeDraft rejectionDraft;
    private final Map<String, TargetTable> tablesByName = new HashMap<>();

    /** By partition, the highest offset that had a rejection before this applier's first one there. */
    private final Map<Integer, Long> lastRejectedOffsets = new HashMap<>();

    RecordApplier(ConnectorContext context, SourceWriter writer, SourceState state, RecordFormat format) {
        this.state = state;
        this.context = context;
        this.writer = writer;
        for (CatalogTable table : context.getRelations(CatalogTable.class)) {
            tablesByName.put(table.name(), new TargetTable(table.definition(), table.defaults()));
        }
        rowReader = context.getOption("format", "lockstep").equals("lockstep")
                ? null
                : new RowRecordReader(context, writer, state, format);
        reader = rowReader == null ? createTransactionReader() : rowReader::addChanges;
        rejectionDraft = context.getCluster().createDraft(ConnectorTable.REJECTED_RECORDS, writer.getBuilder());
    }

    @Override
    public void startReading(
            Collection<PartitionCursor> cursors, Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {
        if (rowReader != null) {
            rowReader.setPartitionCount(cursors.size());
        }
    }

    @Override
    public boolean needsTimeOrder() {
        return rowReader != null && rowReader.needsTimeOrder();
    }

    @Override
    public void addAppliedRecord(PartitionCursor cursor, SourceRecord record) {
        if (rowReader != null) {
            rowReader.addAppliedRecord(cursor, record);
        }
    }

    @Override
    public void addRecord(PartitionCursor cursor, SourceRecord record) {
        try {
            reader.addChanges(cursor, record);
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
    public void endGap(boolean hasLostRecords) {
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
        if (rowReader != null) {
            rowReader.markIncomplete();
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
        return (_, record) -> {
            byte[] value = record.value();
            if (value == null || !transactions.readTransaction(new ByteArrayInputStream(value))) {
                throw RecordDecoder.createError("the record has no value");
            }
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
