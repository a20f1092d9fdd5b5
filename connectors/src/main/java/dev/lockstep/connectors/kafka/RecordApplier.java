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
        try {
            if (value == null || !reader.readTransaction(new ByteArrayInputStream(value))) {
                rejectRecord(cursor, "the record has no value");
            }
        } catch (LockstepException | IOException failure) {
            rejectRecord(cursor, String.valueOf(failure.getMessage()));
        }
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
                context.redactSecrets(error));
    }

    private TargetTable resolveTable(String name) {
        TargetTable table = tablesByName.getOrDefault(name, tablesByName.get(name.toLowerCase(Locale.ROOT)));
        if (table == null) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "\"%s\" is not a table of the source", name);
        }
        return table;
    }
}
