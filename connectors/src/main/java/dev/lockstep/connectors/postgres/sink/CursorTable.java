package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.ConnectorPausedException;
import dev.lockstep.sequencer.ClusterHistory;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The table {@code lockstep_cursors}, with a row for each target table: the sink that owns it, and the timestamp of its rows. */
final class CursorTable {
    /** The cursor of tables that await a snapshot. Only their owner says so, since readers still need the old rows' timestamp. */
    static final long NO_CURSOR = 0;

    private static final String CLAIM_COLUMNS = "table_name, sink_name, instance_id, cursor_timestamp";
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);
    private static final String LOCK_NOT_AVAILABLE = "55P03";

    private final ConnectorContext context;
    private final Connection connection;
    private final String name;
    private final String[] targetNames;
    private SinkIdentity identity;
    private SinkIdentity storedOwner;

    private record Claim(String tableName, String sinkName, SinkIdentity owner, long cursor) {}

    CursorTable(PostgresDatabase database, Connection connection, List<String> viewNames) throws SQLException {
        this.context = database.context();
        this.connection = connection;
        this.name = database.qualifyName("lockstep_cursors");
        this.identity = SinkIdentity.fetchIdentity(context);
        this.storedOwner = identity;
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

    /**
     * Commits the sink's claim to its tables, and returns its cursor. It takes over the rows of an earlier sink of the same cluster
     * and name, without their cursor. It takes those of a discarded history or a copy of the cluster only after a RESUME that is
     * later than their owner's, so each RESUME moves them at most once.
     */
    long claimTables() throws SQLException {
        List<Claim> claims = lockClaims();
        // Checked under the locks, so that a dropped sink cannot take the rows back from its successor.
        checkClaims(claims);
        Set<Long> cursors = new HashSet<>();
        for (Claim claim : claims) {
            cursors.add(identity.continues(claim.owner) && isInHistory(claim) ? claim.cursor : NO_CURSOR);
            identity = identity.withPredecessor(claim.owner);
        }
        long cursor = cursors.size() == 1 ? cursors.iterator().next() : NO_CURSOR;
        SinkIdentity owner = claims.getFirst().owner;
        StatementPipeline pipeline = new StatementPipeline(connection);
        saveOwner(
                cursor == NO_CURSOR
                        ? identity.withPendingSnapshot(getHistory().getEpochId())
                        : identity.withTablesAndEpoch(owner.tablesHash(), owner.epochId()),
                pipeline);
        pipeline.executeStatements();
        connection.commit();
        return cursor;
    }

    /** Throws unless the sink still exists and may replace the owners of claims. */
    private void checkClaims(List<Claim> claims) {
        // The strict read also makes the history as new as the claims.
        context.checkActive(context.getCluster().fetchCatalog());
        for (Claim claim : claims) {
            boolean isForeign = claim.owner.incarnationId() != identity.incarnationId() || !isInHistory(claim);
            if (!claim.sinkName.equals(context.getDefinition().name()) || !identity.succeeds(claim.owner, isForeign)) {
                throw ConnectorException.createPermanent(
                        "table \"%s\" belongs to another sink: \"%s\" with instance_id=%s;"
                                + " if that no longer exists, delete its rows from %s",
                        claim.tableName, claim.sinkName, claim.owner.formatText(), name);
            }
            if (isForeign && context.getDefinition().getResumeMillis() <= claim.owner.resumeMillis()) {
                throw new ConnectorPausedException(
                        context.getDefinition(),
                        "table \"%s\" was last written by a copy of the cluster, or by a history that a restore has discarded"
                                .formatted(claim.tableName));
            }
        }
    }

    /** Ends the sessions of this sink and of the owners of claims that lock or create the table. Earlier releases add a suffix to their names. */
    private void endSessions(List<Claim> claims) throws SQLException {
        String[] patterns = Stream.concat(Stream.of(identity), claims.stream().map(Claim::owner))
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
        return storedOwner.tablesHash() == tablesHash;
    }

    /** Saves which tables the cursor describes. The rows must be locked. */
    void saveTables(long tablesHash, StatementPipeline pipeline) throws SQLException {
        saveOwner(storedOwner.withTablesAndEpoch(tablesHash, storedOwner.epochId()), pipeline);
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
    private List<Claim> readClaims() throws SQLException {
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

    private static Claim readClaim(ResultSet row) throws SQLException {
        return new Claim(row.getString(1), row.getString(2), SinkIdentity.parseText(row.getString(3)), row.getLong(4));
    }

    /** Like {@link #upsertClaims}. After {@link #LOCK_TIMEOUT}, it ends the sessions of an owner that this sink may replace. */
    private List<Claim> lockClaims() throws SQLException {
        try {
            return upsertClaims();
        } catch (SQLException failure) {
            if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
                throw failure;
            }
        }
        connection.rollback();
        List<Claim> claims = readClaims();
        checkClaims(claims);
        endSessions(claims);
        return upsertClaims();
    }

    /** Locks the sink's rows, and inserts the missing ones. */
    private List<Claim> upsertClaims() throws SQLException {
        executeUpdate(connection, """
                SET LOCAL lock_timeout = %d;
                CREATE TABLE IF NOT EXISTS %s (table_name text PRIMARY KEY, sink_name text NOT NULL,
                    instance_id text NOT NULL, cursor_timestamp bigint NOT NULL)""".formatted(LOCK_TIMEOUT.toMillis(), name));
        return queryRows(
                connection,
                """
                INSERT INTO %s AS c SELECT unnest(?::text[]), ?, ?, 0 ON CONFLICT (table_name) DO UPDATE
                SET sink_name = c.sink_name RETURNING %s""".formatted(name, CLAIM_COLUMNS),
                CursorTable::readClaim,
                targetNames,
                context.getDefinition().name(),
                identity.formatText());
    }

    /** Returns whether the claim's cursor or pending snapshot is of this cluster's history. */
    private boolean isInHistory(Claim claim) {
        long epochId = claim.owner.epochId();
        if (epochId == 0) {
            return claim.cursor == NO_CURSOR || !getHistory().isForeign(claim.cursor);
        }
        return (claim.owner.hasPendingSnapshot() || claim.cursor == NO_CURSOR)
                ? getHistory().epochs().stream().anyMatch(epoch -> epoch.id() == epochId)
                : epochId == findEpochId(claim.cursor);
    }

    /** Adds a statement that fails unless the cursor is expectedTimestamp. The rows stay locked until the transaction ends. */
    void compareAndSet(long expectedTimestamp, long newTimestamp, StatementPipeline pipeline) throws SQLException {
        SinkIdentity newOwner = newTimestamp == NO_CURSOR
                ? identity.withPendingSnapshot(getHistory().getEpochId())
                : identity.withTablesAndEpoch(storedOwner.tablesHash(), findEpochId(newTimestamp));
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

    /** Returns the epoch in which timestamp lies, or 0 if it precedes the listed ones. */
    private long findEpochId(long timestamp) {
        return getHistory().epochs().reversed().stream()
                .filter(epoch -> epoch.previousTimestamp() < timestamp)
                .mapToLong(ClusterHistory.Epoch::id)
                .findFirst()
                .orElse(0);
    }

    private ClusterHistory getHistory() {
        return context.getCluster().gateway().getHistory();
    }
}
