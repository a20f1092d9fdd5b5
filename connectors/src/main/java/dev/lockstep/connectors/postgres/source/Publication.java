package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.CatalogTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** Reads the source's tables from PostgreSQL's catalog, and checks that the publication can deliver all their changes. */
final class Publication {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String TABLES_QUERY = loadQuery("source-tables.sql");

    /** One statement has one snapshot, and takes one round trip. */
    private static final String STATE_QUERY =
            "SELECT probe.*, CASE WHEN is_standby OR snapshot <> ? THEN ARRAY(%s) END AS descriptions FROM (%s) AS probe"
                    .formatted(TABLES_QUERY, Probe.QUERY);

    /** Row filters and column lists are read through JSON, because the view lacks them before PostgreSQL 15. */
    private static final String WITHHELD_COLUMNS_QUERY = """
            SELECT coalesce((
                SELECT min(name) FROM unnest(?::text[]) AS name WHERE NOT to_jsonb(t) -> 'attnames' @> to_jsonb(name)), '')
            FROM pg_publication JOIN pg_publication_tables t USING (pubname)
            WHERE pubname = ? AND schemaname = ? AND tablename = ?
                AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND to_jsonb(t) ->> 'rowfilter' IS NULL""";

    /** A partition's own replica identity decides whether a change of the key is logged, and its own index whether keys can repeat within a transaction. */
    private static final String INCOMPLETE_PARTITIONS_QUERY = """
            SELECT relname FROM pg_class c
            WHERE oid = ANY (?::bigint[]::oid[]) AND relkind <> 'p' AND (relkind <> 'r' OR relpersistence <> 'p' OR EXISTS (
                SELECT FROM pg_index
                WHERE indrelid = c.oid AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
                    AND NOT ?::name[] <@ ARRAY(
                        SELECT attname FROM pg_attribute
                        WHERE attrelid = c.oid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1])))
                OR (? AND NOT EXISTS (
                    SELECT FROM pg_index
                    WHERE indrelid = c.oid AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
                        AND (indkey::int2[])[:indnkeyatts - 1] <@ ARRAY(
                            SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY (?::name[])))))""";

    /** The JSON of each source table that exists, and a probe that sees exactly the transactions which it reflects. */
    record CatalogState(Probe probe, List<String> descriptions) {}

    private final Connection connection;
    private final String name;
    private final String schema;
    private final List<CatalogTable> tables;
    private final String columnsJson;

    Publication(ConnectorContext context, Connection connection) throws SQLException {
        this.connection = connection;
        name = context.getOption("publication");
        schema = context.getOption("schema");
        tables = context.getRelations(CatalogTable.class);
        columnsJson = JSON.valueToTree(getTables().stream()
                        .collect(Collectors.toMap(TableDefinition::name, TableMapping::listCopiedNames)))
                .toString();
        // A snapshot may take hours. The query of the tables runs for each batch, so it is planned once, with indexes.
        queryRows(connection, """
                SELECT set_config(name, value, false) FROM pg_settings JOIN (VALUES
                    ('statement_timeout', '0'), ('transaction_timeout', '0'), ('idle_in_transaction_session_timeout', '0'),
                    ('idle_session_timeout', '0'), ('plan_cache_mode', 'force_generic_plan'), ('jit', 'off'),
                    ('enable_hashjoin', 'off'), ('enable_mergejoin', 'off')) AS settings(name, value) USING (name)""", _ -> true);
    }

    String getName() {
        return name;
    }

    List<TableDefinition> getTables() {
        return Lists.transform(tables, CatalogTable::definition);
    }

    /** Reads the catalog, unless no transaction has ended since previous. */
    CatalogState fetchState(@Nullable CatalogState previous) throws SQLException {
        String knownSnapshot = previous == null ? "" : previous.probe.snapshot().text();
        try (PreparedStatement statement =
                PostgresDatabase.prepareStatement(connection, STATE_QUERY, knownSnapshot, columnsJson, schema, name)) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(1);
            long requestNanos = System.nanoTime();
            return PostgresDatabase.readRows(statement, row -> {
                        Array descriptions = row.getArray("descriptions");
                        return new CatalogState(
                                Probe.readFrom(row, requestNanos),
                                descriptions == null
                                        ? requireNonNull(previous).descriptions
                                        : List.of((String[]) descriptions.getArray()));
                    })
                    .getFirst();
        }
    }

    List<TableMapping> fetchMappings() throws SQLException {
        return mapTables(fetchState(null).descriptions);
    }

    /**
     * Returns the mapping of each table.
     *
     * @throws DivergenceException if a table's columns or key do not match, or the publication omits some of its changes
     */
    List<TableMapping> mapTables(List<String> descriptions) throws SQLException {
        Map<String, SourceTable> sources =
                Maps.uniqueIndex(Lists.transform(descriptions, Publication::parseTable), SourceTable::name);
        List<TableMapping> mappings = new ArrayList<>();
        for (CatalogTable catalogTable : tables) {
            TableDefinition table = catalogTable.definition();
            SourceTable source = sources.get(table.name());
            if (source != null) {
                checkSupported(source);
            }
            List<String> withheld = queryRows(
                    connection,
                    WITHHELD_COLUMNS_QUERY,
                    row -> row.getString(1),
                    TableMapping.listCopiedNames(table).toArray(String[]::new),
                    name,
                    schema,
                    table.name());
            if (source == null || !source.isLogged() || withheld.isEmpty()) {
                throw DivergenceException.createUnreported(
                        table.name(),
                        "is not published: publication \"%s\" must exist and publish every insert, update, delete and truncate of \"%s\".\"%s\""
                                .formatted(name, schema, table.name()));
            }
            mappings.add(new TableMapping(table, catalogTable.defaults(), source));
            if (!withheld.getFirst().isEmpty()) {
                throw DivergenceException.createUnreported(
                        table.name(),
                        "has column \"%s\", which publication \"%s\" withholds".formatted(withheld.getFirst(), name));
            }
            checkDescendants(table, source);
        }
        return mappings;
    }

    /** Refuses the tables whose rows can change without a trace in the catalog rows that {@link SourceTable} describes. */
    private static void checkSupported(SourceTable source) {
        if (source.isPartition()) {
            throw DivergenceException.createUnreported(
                    source.name(),
                    "is a partition, which a source cannot mirror; detach it, or create the source again for its root table, with a publication that has publish_via_partition_root");
        }
        if (!source.objectNameColumns().isEmpty()) {
            throw DivergenceException.createUnreported(
                    source.name(),
                    "has column %s, whose text changes when another object is renamed; give it the type text or oid in the upstream, or create the table and the source again without it"
                            .formatted(source.objectNameColumns().getFirst()));
        }
    }

    private void checkDescendants(TableDefinition table, SourceTable source) throws SQLException {
        if (source.hasChildren()) {
            throw DivergenceException.createUnreported(
                    table.name(),
                    "has INHERITS children, whose keys and TRUNCATEs are separate; mirror each child as its own table");
        }
        if (source.partitions().isEmpty()) {
            return;
        }
        List<String> names = queryRows(
                connection,
                INCOMPLETE_PARTITIONS_QUERY,
                row -> row.getString(1),
                source.partitions().stream()
                        .mapToLong(SourceTable.Partition::oid)
                        .toArray(),
                TableMapping.listKeyNames(table).toArray(String[]::new),
                table.hasPrimaryKey(),
                TableMapping.listKeyNames(table).toArray(String[]::new));
        if (!names.isEmpty()) {
            throw DivergenceException.createUnreported(
                    table.name(),
                    "has partition \"%s\", which is unlogged or foreign, whose key is deferrable, or whose replica identity lacks a column of the key %s"
                            .formatted(names.getFirst(), TableMapping.listKeyNames(table)));
        }
    }

    private static SourceTable parseTable(String description) {
        try {
            return JSON.readValue(description, SourceTable.class);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String loadQuery(String fileName) {
        try {
            return Resources.toString(Resources.getResource(Publication.class, fileName), UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
