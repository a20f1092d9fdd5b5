package dev.lockstep.connectors.kafka;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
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
final class RecordApplier {
    private final ConnectorContext context;
    private final SourceWriter writer;
    private final JsonTransactionReader reader;
    private final ChangeDraft rejectionDraft;
    private final Map<String, TargetTable> tablesByName = new HashMap<>();

    /** By partition, the highest offset that had a rejection before this applier's first one there. */
    private final Map<Integer, Long> lastRejectedOffsets = new HashMap<>();

    RecordApplier(ConnectorContext context, SourceWriter writer) {
        this.context = context;
        this.writer = writer;
        for (CatalogTable table : context.getRelations(CatalogTable.class)) {
            tablesByName.put(table.name(), new TargetTable(table.definition(), table.defaults()));
        }
        reader = new JsonTransactionReader(writer.getBuilder(), this::resolveTable, writer::sendIfFull);
        rejectionDraft = context.getCluster().createDraft(ConnectorTable.REJECTED_RECORDS, writer.getBuilder());
    }

    /** Adds the record that cursor is reading to the open transaction, which the caller commits. */
    void addRecord(PartitionCursor cursor, byte @Nullable [] value) {
        String error = "the record has no value";
        try {
            if (value != null && reader.readTransaction(new ByteArrayInputStream(value))) {
                return;
            }
        } catch (LockstepException | IOException failure) {
            error = String.valueOf(failure.getMessage());
        }
        rejectRecord(cursor, error);
    }

    void rejectRecord(PartitionCursor cursor, String error) {
        TopicPartition partition = cursor.getPartition();
        writer.rollBackTransaction();
        if (context.getOption("on_error").equals("stop")) {
            cursor.commitMalformedRecord();
            throw ConnectorException.createPermanent(
                    "malformed record at topic=%s partition=%d offset=%d: %s",
                    partition.topic(), partition.partition(), cursor.getReadOffset(), error);
        }
        Drafts.insertRow(
                rejectionDraft,
                (long) context.getDefinition().id(),
                (long) partition.partition(),
                cursor.getReadOffset(),
                context.redactSecrets(error) + fetchEarlierErrors(partition.partition(), cursor.getReadOffset()));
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
