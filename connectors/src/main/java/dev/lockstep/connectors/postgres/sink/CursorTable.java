package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.hash.Hashing;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.sequencer.ClusterHistory;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The table {@code lockstep_cursors}, with a row for each target table: the sink that owns it, and the timestamp of its rows. */
final class CursorTable {
    /** The cursor of tables that await a snapshot. Only their owner says so, since readers still need the old rows' timestamp. */
    static final long NO_CURSOR = 0;

    /** A running sink advances its cursor several times in this interval. */
    static final Duration OWNER_TIMEOUT = PostgresSink.IDLE_COMMIT_INTERVAL.multipliedBy(4);

    /** Exceeds the time in which another gateway takes over a sink, during which its cursor is still and its owner disconnected. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(12);

    /**
     * Finds a session that has claimed the rows. One that has been idle for longer may belong to a machine that is gone. A connection
     * pooler passes a session on to other clients while its owner is still running, so the session's name proves nothing.
     */
    private static final String OWNER_SESSIONS_QUERY = """
            SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid)
            WHERE locktype = 'advisory' AND classid = hashtext(?)::oid AND objid = hashtext(?)::oid AND objsubid = 2
                AND datname = current_database() AND pid <> pg_backend_pid()
                AND (state = 'active' OR state_change > now() - interval '5 minutes') IS NOT FALSE""";

    private static final String CLAIM_COLUMNS = "table_name, sink_name, instance_id, cursor_timestamp";
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);
    private static final String LOCK_NOT_AVAILABLE = "55P03";

    private final PostgresDatabase database;
    private final ConnectorContext context;
    private final Connection connection;
    private final String name;
    private final String[] targetNames;
    private final SinkIdentity identity;
    private SinkIdentity storedOwner;

    private record Claim(String tableName, String sinkName, SinkIdentity owner, long cursor) {}

    CursorTable(PostgresDatabase database, Connection connection, List<String> viewNames) throws SQLException {
        this.database = database;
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
     * Locks the sink's rows and returns its cursor. It takes over the rows of an earlier sink of the same cluster and name,
     * without their cursor. It takes those of a discarded history or a copy of the cluster only if they have not changed for
     * {@link #TAKEOVER_TIMEOUT}, and their owner is not connected: a large change keeps a cursor still for longer.
     */
    long claimTables() throws SQLException, InterruptedException {
        String sinkName = context.getDefinition().name();
        StalledSessions sessions = new StalledSessions(connection, database.getInstanceName());
        // A foreign claim may be that of the running original of this copy, whose session has an epoch of this history.
        if (readClaims().stream().noneMatch(this::isForeign)) {
            if (sessions.hasRunningOwner(name, sinkName, TAKEOVER_TIMEOUT)) {
                throw ConnectorException.createTransient(
                        "a copy of the cluster is running the sink: the owner of its rows in %s is active in another epoch",
                        name);
            }
            database.endSessionsOfHistory(connection);
        }
        sessions.endSessions();
        List<Claim> claims = lockClaims();
        if (claims.stream().anyMatch(this::isForeign)) {
            connection.rollback();
            Thread.sleep(TAKEOVER_TIMEOUT);
            if (!Set.copyOf(lockClaims()).equals(Set.copyOf(claims))) {
                throw ConnectorException.createTransient(
                        "a copy of the cluster is running the sink: its rows in %s have changed within %d s",
                        name, TAKEOVER_TIMEOUT.toSeconds());
            }
            if (!queryRows(connection, OWNER_SESSIONS_QUERY, _ -> true, name, sinkName)
                    .isEmpty()) {
                throw ConnectorException.createTransient(
                        "a copy of the cluster is running the sink: the owner of its rows in %s is connected", name);
            }
        }
        queryRows(connection, "SELECT pg_advisory_lock_shared(hashtext(?), hashtext(?))", _ -> true, name, sinkName);
        Set<Long> cursors = new HashSet<>();
        for (Claim claim : claims) {
            cursors.add(identity.continues(claim.owner) && !isForeign(claim) ? claim.cursor : NO_CURSOR);
        }
        // Checked under the locks, so that a dropped sink cannot take the rows back from its successor.
        context.checkActive(context.getCluster().fetchCatalog());
        long cursor = cursors.size() == 1 ? cursors.iterator().next() : NO_CURSOR;
        SinkIdentity owner = claims.getFirst().owner;
        saveOwner(
                cursor == NO_CURSOR
                        ? identity.withPendingSnapshot(getHistory().getEpochId())
                        : identity.withTablesAndEpoch(owner.tablesHash(), owner.epochId()));
        return cursor;
    }

    /** Returns whether the cursor describes the tables with tableOids. That of an earlier release has no hash, and describes none. */
    boolean describesTables(List<Long> tableOids) {
        return storedOwner.tablesHash() == hashTables(tableOids);
    }

    /** Saves which tables the cursor describes. The rows must be locked. */
    void saveTables(List<Long> tableOids) throws SQLException {
        saveOwner(storedOwner.withTablesAndEpoch(hashTables(tableOids), storedOwner.epochId()));
    }

    private static long hashTables(List<Long> tableOids) {
        return Hashing.sha256().hashUnencodedChars(tableOids.toString()).asLong();
    }

    private void saveOwner(SinkIdentity owner) throws SQLException {
        storedOwner = owner;
        executeUpdate(
                connection,
                "UPDATE %s SET instance_id = ? WHERE table_name = ANY (?)".formatted(name),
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

    /** Like {@link #upsertClaims}, but fails after {@link #LOCK_TIMEOUT}, so that the next attempt examines the other sessions. */
    private List<Claim> lockClaims() throws SQLException {
        try {
            executeUpdate(connection, "SET LOCAL lock_timeout = " + LOCK_TIMEOUT.toMillis());
            List<Claim> claims = upsertClaims();
            executeUpdate(connection, "SET LOCAL lock_timeout TO DEFAULT");
            return claims;
        } catch (SQLException failure) {
            if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
                throw failure;
            }
            throw ConnectorException.createTransient(
                    "a copy of the cluster is running the sink, or another session has locked its rows in %s for %d s",
                    name, LOCK_TIMEOUT.toSeconds());
        }
    }

    /** Locks the sink's rows, and inserts the missing ones. Throws if one belongs to a sink that this one does not succeed. */
    private List<Claim> upsertClaims() throws SQLException {
        executeUpdate(connection, """
                CREATE TABLE IF NOT EXISTS %s (table_name text PRIMARY KEY, sink_name text NOT NULL,
                    instance_id text NOT NULL, cursor_timestamp bigint NOT NULL)""".formatted(name));
        String sinkName = context.getDefinition().name();
        List<Claim> claims = queryRows(
                connection,
                """
                INSERT INTO %s AS c SELECT unnest(?::text[]), ?, ?, 0 ON CONFLICT (table_name) DO UPDATE
                SET sink_name = c.sink_name RETURNING %s""".formatted(name, CLAIM_COLUMNS),
                CursorTable::readClaim,
                targetNames,
                sinkName,
                identity.formatText());
        for (Claim claim : claims) {
            if (!claim.sinkName.equals(sinkName)
                    || !identity.succeeds(claim.owner, getHistory().isForeign(claim.cursor))) {
                throw ConnectorException.createPermanent(
                        "table \"%s\" belongs to another sink: \"%s\" with instance_id=%s;"
                                + " if that no longer exists, delete its rows from %s",
                        claim.tableName, claim.sinkName, claim.owner.formatText(), name);
            }
        }
        return claims;
    }

    /** Returns whether the claim was written in a history that this cluster does not have. */
    private boolean isForeign(Claim claim) {
        long epochId = claim.owner.epochId();
        return epochId != 0
                && (claim.owner.hasPendingSnapshot()
                        ? getHistory().epochs().stream().noneMatch(epoch -> epoch.id() == epochId)
                        : epochId != findEpochId(claim.cursor));
    }

    /** Throws unless the cursor is expectedTimestamp. The rows stay locked until the transaction ends. */
    void compareAndSet(long expectedTimestamp, long newTimestamp) throws SQLException {
        SinkIdentity newOwner = newTimestamp == NO_CURSOR
                ? identity.withPendingSnapshot(getHistory().getEpochId())
                : identity.withTablesAndEpoch(storedOwner.tablesHash(), findEpochId(newTimestamp));
        long rowCount = executeUpdate(
                connection,
                """
                UPDATE %s SET instance_id = ?, cursor_timestamp = coalesce(nullif(?, 0), cursor_timestamp)
                WHERE table_name = ANY (?) AND instance_id = ? AND ? IN (0, cursor_timestamp)""".formatted(name),
                newOwner.formatText(),
                newTimestamp,
                targetNames,
                storedOwner.formatText(),
                expectedTimestamp);
        if (rowCount != targetNames.length) {
            throw ConnectorException.createTransient(
                    "the cursor is no longer at timestamp=%d: another gateway, or a copy of the cluster, has run the sink",
                    expectedTimestamp);
        }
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
