package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.SetMultimap;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Checks in PostgreSQL's catalog that the publication delivers every change of the source's tables. */
record Publication(ConnectorContext context, Connection connection) {
    /** Row filters and column lists are read through JSON, because the view lacks them before PostgreSQL 15. */
    private static final String TABLE_QUERY = """
            SELECT c.oid, c.relkind = 'p'
            FROM pg_publication p JOIN pg_publication_tables t USING (pubname)
                JOIN pg_namespace n ON n.nspname = t.schemaname
                JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
            WHERE pubname = ? AND t.schemaname = ? AND t.tablename = ?
                AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND to_jsonb(t) ->> 'rowfilter' IS NULL""";

    private static final String COLUMN_QUERY = """
            SELECT attname, atttypid, atttypmod, EXISTS (
                SELECT FROM pg_index i JOIN pg_class c ON c.oid = i.indrelid
                WHERE i.indrelid = attrelid AND indimmediate AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1])
                    AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END)
            FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''""";

    record PublishedTable(long oid, boolean isPartitioned) {}

    List<TableDefinition> getTables() {
        return context.getRelations(CatalogTable.class).stream()
                .map(CatalogTable::definition)
                .toList();
    }

    PublishedTable findTable(TableDefinition table) throws SQLException {
        String name = context.getOption("publication");
        String schema = context.getOption("schema");
        List<PublishedTable> tables = queryRows(
                connection,
                TABLE_QUERY,
                row -> new PublishedTable(row.getLong(1), row.getBoolean(2)),
                name,
                schema,
                table.name());
        if (tables.isEmpty()) {
            throw ConnectorException.createPermanent(
                    "publication \"%s\" must exist and publish every insert, update, delete and truncate of \"%s\".\"%s\"",
                    name, schema, table.name());
        }
        return tables.getFirst();
    }

    TableMapping mapColumns(TableDefinition table, long oid) throws SQLException {
        List<SourceColumn> columns = queryRows(
                connection,
                COLUMN_QUERY,
                row -> new SourceColumn(row.getString(1), (int) row.getLong(2), row.getInt(3), row.getBoolean(4)),
                oid);
        return new TableMapping(table, columns, true);
    }

    TableVersion fetchVersion(TableDefinition table, long oid) throws SQLException {
        return TableVersion.fetchVersion(connection, context.getOption("publication"), table, oid);
    }

    /**
     * Detects the changes that the stream does not announce. An incompatible schema stops the source; rows that may
     * have changed unreported start a new snapshot.
     *
     * @param streamedPartitions by table name, the partitions whose changes have arrived, which may be detached again
     */
    void checkUnchanged(Positions positions, SetMultimap<String, Long> streamedPartitions) throws SQLException {
        for (TableDefinition table : getTables()) {
            PublishedTable source = findTable(table);
            long oid = source.oid();
            if (oid != positions.getOid(table.name())) {
                throw TableMapping.createSchemaError(table, "was replaced after the snapshot");
            }
            mapColumns(table, oid).checkFingerprint(table, positions);
            TableVersion version = fetchVersion(table, oid);
            boolean hasDetachedPartition = source.isPartitioned()
                    && !Set.copyOf(version.partitionOids()).containsAll(streamedPartitions.get(table.name()));
            if (hasDetachedPartition || !positions.advanceVersion(table.name(), version)) {
                positions.requireSnapshot();
                throw ConnectorException.createTransient(
                        "source table \"%s\" has changed outside of logical replication; taking a new snapshot",
                        table.name());
            }
        }
    }
}
