package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** The table {@code lockstep_cursors}, with a row for each target table: the sink that owns it, and its timestamp. */
final class CursorTable {
    static final long NO_CURSOR = 0;

    private final ConnectorContext context;
    private final Connection connection;
    private final String name;
    private final String[] targetNames;

    CursorTable(PostgresDatabase database, Connection connection, List<String> targetNames) {
        this.context = database.context();
        this.connection = connection;
        this.name = database.qualifyName("lockstep_cursors");
        this.targetNames = targetNames.toArray(String[]::new);
    }

    /** Locks the sink's rows and returns its cursor. It takes over the rows of a dropped sink of the same name. */
    long claimTables() throws SQLException {
        executeUpdate(connection, """
                CREATE TABLE IF NOT EXISTS %s (table_name text PRIMARY KEY, sink_name text NOT NULL,
                    instance_id text NOT NULL, cursor_timestamp bigint NOT NULL)""".formatted(name));
        String sinkName = context.getDefinition().name();
        List<Long> cursors = queryRows(
                connection,
                """
                INSERT INTO %s AS c SELECT unnest(?::text[]), ?, ?, 0 ON CONFLICT (table_name) DO UPDATE
                SET instance_id = excluded.instance_id,
                    cursor_timestamp = CASE c.instance_id WHEN excluded.instance_id THEN c.cursor_timestamp ELSE 0 END
                WHERE c.sink_name = excluded.sink_name RETURNING cursor_timestamp""".formatted(name),
                row -> row.getLong(1),
                targetNames,
                sinkName,
                context.getOption("instance_id"));
        if (cursors.size() < targetNames.length) {
            throw ConnectorException.createPermanent(
                    "one of the tables %s belongs to another sink, according to %s", List.of(targetNames), name);
        }
        // Checked under the locks, so that a dropped sink cannot take the rows back from its successor.
        context.checkActive(context.getCluster().fetchCatalog());
        if (Set.copyOf(cursors).size() == 1) {
            return cursors.getFirst();
        }
        executeUpdate(
                connection, "UPDATE %s SET cursor_timestamp = 0 WHERE table_name = ANY (?)".formatted(name), (Object)
                        targetNames);
        return NO_CURSOR;
    }

    /** Throws unless the cursor is expectedTimestamp. The rows stay locked until the transaction ends. */
    void compareAndSet(long expectedTimestamp, long newTimestamp) throws SQLException {
        long rowCount = executeUpdate(
                connection,
                "UPDATE %s SET cursor_timestamp = ? WHERE table_name = ANY (?) AND instance_id = ? AND cursor_timestamp = ?"
                        .formatted(name),
                newTimestamp,
                targetNames,
                context.getOption("instance_id"),
                expectedTimestamp);
        if (rowCount != targetNames.length) {
            throw ConnectorException.createTransient(
                    "the cursor is no longer at timestamp=%d: another gateway has run the sink", expectedTimestamp);
        }
    }
}
