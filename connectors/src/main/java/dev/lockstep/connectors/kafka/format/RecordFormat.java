package dev.lockstep.connectors.kafka.format;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogTable;
import org.jspecify.annotations.Nullable;

/** Creates the decoders and row writers that a source's options describe. */
public final class RecordFormat implements AutoCloseable {
    private final ConnectorContext context;
    private final @Nullable SchemaRegistry registry;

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

    public DebeziumWriter createDebeziumWriter(CatalogTable table, String topic, SourceWriter writer) {
        return new DebeziumWriter(
                table,
                topic,
                createRowWriter(table, writer),
                createDecoder(),
                writer,
                context.getDefinition().getListOption("local_columns"),
                Boolean.parseBoolean(context.getOption("replica_identity_confirmed", "false")));
    }

    @Override
    public void close() {
        if (registry != null) {
            registry.close();
        }
    }
}
