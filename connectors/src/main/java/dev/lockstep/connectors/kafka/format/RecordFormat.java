package dev.lockstep.connectors.kafka.format;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the decoders and row writers that a source's options describe. */
public final class RecordFormat implements AutoCloseable {
    private final ConnectorContext context;
    private final @Nullable SchemaRegistry registry;
    private final Map<String, ExistingKeyCheck> keyChecksByTopic = new HashMap<>();

    public RecordFormat(ConnectorContext context) {
        this.context = context;
        registry = context.getOption("format", "").equals("avro")
                ? new SchemaRegistry(
                        context.getOption("schema_registry_url"),
                        context.getOption("schema_registry_user"),
                        context.readOptionFile("schema_registry_password_file"),
                        context.readOptionFile("schema_registry_sslrootcert"))
                : null;
    }

    public RecordDecoder createDecoder() {
        boolean areNullsPreserved = Boolean.parseBoolean(context.getOption("nulls_preserved", "false"));
        return registry == null
                ? new JsonDecoder(areNullsPreserved)
                : new AvroDecoder(registry::fetchSchema, areNullsPreserved);
    }

    public RowWriter createRowWriter(CatalogTable table, SourceWriter writer) {
        return new RowWriter(
                table,
                writer,
                createDecoder(),
                context.getOption("unknown_fields").equals("ignore"));
    }

    /** It replaces any earlier writer of topic, and sets the send check of writer. */
    public DebeziumWriter createDebeziumWriter(CatalogTable table, String topic, SourceWriter writer) {
        RowWriter rows = createRowWriter(table, writer);
        boolean isIdentityConfirmed = Boolean.parseBoolean(context.getOption("replica_identity_confirmed", "false"));
        boolean mayLackRows = table.retention() != null
                || !context.getOption("start_offsets").isEmpty()
                || Boolean.parseBoolean(context.getOption("allow_compaction", "false"));
        ExistingKeyCheck keyCheck = new ExistingKeyCheck(
                context.getCluster(), table.definition(), topic, rows, writer, mayLackRows || isIdentityConfirmed);
        keyChecksByTopic.put(topic, keyCheck);
        writer.setSendCheck(() -> keyChecksByTopic.values().forEach(ExistingKeyCheck::checkBeforeSend));
        return new DebeziumWriter(
                table,
                topic,
                rows,
                createDecoder(),
                writer,
                context.getDefinition().getListOption("local_columns"),
                isIdentityConfirmed,
                keyCheck);
    }

    @Override
    public void close() {
        if (registry != null) {
            registry.close();
        }
    }
}
