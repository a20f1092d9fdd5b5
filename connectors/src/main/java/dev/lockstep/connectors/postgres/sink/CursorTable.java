package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.sink.SinkClaim;
import dev.lockstep.connectors.sink.SinkIdentity;
import dev.lockstep.connectors.sink.SinkOwnership;
import dev.lockstep.core.Cursor;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table {@code lockstep_cursors}, with a row for each target table: the sink that owns it, and the cursor of its rows, whose lineage is a part of the owner. */
final class CursorTable {
    private static final String CLAIM_COLUMNS = "table_name, sink_name, instance_id, cursor_timestamp";
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);
    private static final String LOCK_NOT_AVAILABLE = "55P03";

    private final ConnectorContext context;
    private final Connection connection;
    private final String name;
    private final String[] targetNames;
    private final SinkOwnership ownership;
    private SinkIdentity storedOwner;

    CursorTable(PostgresDatabase database, Connection connection, List<String> viewNames) throws SQLException {
        this.context = database.context();
        this.connection = connection;
        this.name = database.qualifyName("lockstep_cursors");
        this.ownership = new SinkOwnership(context, "delete its rows from " + name);
        this.storedOwner = ownership.getIdentity();
        this.targetNames = queryRows(
                        connection, "SELECT DISTINCT unnest(?::text[])::name", row -> row.getString(1), (Object)
                                viewNames.toArray(String[]::new))
                .toArray(String[]::new);
        if (targetNames.length < viewNames.size()) {
            throw ConnectorException.createPermanent(
                    "the views %s would share a table, because PostgreSQL keeps only the first 63 bytes of a name",
                    viewNames);
        }
    }

    /** Commits the sink's claim to its tables, and returns its cursor, or null if they need a snapshot. */
    @Nullable
    Cursor claimTables() throws SQLException {
        List<SinkClaim> claims = lockClaims();
        Cursor cursor = ownership.takeClaims(claims);
        StatementPipeline pipeline = new StatementPipeline(connection);
        saveOwner(ownership.createOwner(cursor, claims.getFirst().owner().contentHash()), pipeline);
        pipeline.executeStatements();
        connection.commit();
        return cursor;
    }

    /** Ends the sessions of this sink and of the owners of claims that lock or create the table. Earlier releases add a suffix to their names. */
    private void endSessions(List<SinkClaim> claims) throws SQLException {
        String[] patterns = Stream.concat(
                        Stream.of(ownership.getIdentity()), claims.stream().map(SinkClaim::owner))
                .map(owner -> PostgresDatabase.formatInstanceName(owner.instanceId()) + "%")
                .toArray(String[]::new);
        queryRows(connection, """
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE application_name LIKE ANY (?) AND usename = current_user AND datname = current_database()
                    AND pid <> pg_backend_pid() AND (pid IN (SELECT pid FROM pg_locks WHERE relation = to_regclass(?))
                        OR to_regclass(?) IS NULL)""", _ -> true, patterns, name, name);
    }

    /** Returns whether the cursor describes the tables with tablesHash. That of an earlier release describes none. */
    boolean describesTables(long tablesHash) {
        return storedOwner.contentHash() == tablesHash;
    }

    /** Saves which tables the cursor describes. The rows must be locked. */
    void saveTables(long tablesHash, StatementPipeline pipeline) throws SQLException {
        saveOwner(storedOwner.withContentAndLineage(tablesHash, storedOwner.lineageId()), pipeline);
    }

    private void saveOwner(SinkIdentity owner, StatementPipeline pipeline) throws SQLException {
        storedOwner = owner;
        pipeline.addStatement(
                "UPDATE %s SET instance_id = ? WHERE table_name = ANY (?)".formatted(name),
                _ -> {},
                storedOwner.formatText(),
                targetNames);
    }

    /** Returns the committed claims, without waiting for their owner. */
    private List<SinkClaim> readClaims() throws SQLException {
        if (queryRows(connection, "SELECT WHERE to_regclass(?) IS NOT NULL", _ -> true, name)
                .isEmpty()) {
            return List.of();
        }
        return queryRows(
                connection,
                "SELECT %s FROM %s WHERE table_name = ANY (?)".formatted(CLAIM_COLUMNS, name),
                CursorTable::readClaim,
                (Object) targetNames);
    }

    private static SinkClaim readClaim(ResultSet row) throws SQLException {
        return new SinkClaim(
                "table \"%s\"".formatted(row.getString(1)),
                row.getString(2),
                SinkIdentity.parseText(row.getString(3)),
                row.getLong(4));
    }

    /** Like {@link #upsertClaims}. After {@link #LOCK_TIMEOUT}, it ends the sessions of an owner that this sink may replace. */
    private List<SinkClaim> lockClaims() throws SQLException {
        try {
            return upsertClaims();
        } catch (SQLException failure) {
            if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
                throw failure;
            }
        }
        connection.rollback();
        List<SinkClaim> claims = readClaims();
        ownership.checkClaims(claims);
        endSessions(claims);
        return upsertClaims();
    }

    /** Locks the sink's rows, and inserts the missing ones. */
    private List<SinkClaim> upsertClaims() throws SQLException {
        executeUpdate(connection, "SET LOCAL lock_timeout = " + LOCK_TIMEOUT.toMillis());
        // Concurrent creations violate a unique index of the catalog, despite IF NOT EXISTS.
        queryRows(
                connection,
                "SELECT pg_advisory_xact_lock(hashtext(?)) WHERE to_regclass(?) IS NULL",
                _ -> true,
                name,
                name);
        executeUpdate(connection, """
                CREATE TABLE IF NOT EXISTS %s (table_name text PRIMARY KEY, sink_name text NOT NULL,
                    instance_id text NOT NULL, cursor_timestamp bigint NOT NULL)""".formatted(name));
        return queryRows(
                connection,
                """
                INSERT INTO %s AS c SELECT unnest(?::text[]), ?, ?, 0 ON CONFLICT (table_name) DO UPDATE
                SET sink_name = c.sink_name RETURNING %s""".formatted(name, CLAIM_COLUMNS),
                CursorTable::readClaim,
                targetNames,
                context.getDefinition().name(),
                ownership.getIdentity().formatText());
    }

    /**
     * Adds a statement that fails unless the tables have expectedCursor. The rows stay locked until the transaction ends. A null cursor
     * stands for a pending snapshot, which only the owner records, since readers still need the old rows' timestamp.
     */
    void compareAndSet(@Nullable Cursor expectedCursor, @Nullable Cursor newCursor, StatementPipeline pipeline)
            throws SQLException {
        long expectedTimestamp = expectedCursor == null ? 0 : expectedCursor.timestamp();
        long newTimestamp = newCursor == null ? 0 : newCursor.timestamp();
        SinkIdentity newOwner = ownership.createOwner(newCursor, storedOwner.contentHash());
        pipeline.addStatement(
                """
                UPDATE %s SET instance_id = ?, cursor_timestamp = coalesce(nullif(?, 0), cursor_timestamp)
                WHERE table_name = ANY (?) AND instance_id = ? AND ? IN (0, cursor_timestamp)""".formatted(name),
                rowCount -> {
                    if (rowCount != targetNames.length) {
                        throw ConnectorException.createTransient(
                                "the cursor is no longer at timestamp=%d: another gateway, or a copy of the cluster, has run the sink",
                                expectedTimestamp);
                    }
                },
                newOwner.formatText(),
                newTimestamp,
                targetNames,
                storedOwner.formatText(),
                expectedTimestamp);
        storedOwner = newOwner;
    }
}
