package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.Lists;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A sink's sessions, of any epoch, whose client sends nothing in an open transaction. A running sink begins one only once it has all
 * its changes, so their machine is gone, and they would keep their locks until TCP keepalive ends them.
 */
record StalledSessions(Connection connection, String instanceName) {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final String COPIED_BYTES =
            "(SELECT bytes_processed FROM pg_stat_progress_copy c WHERE c.pid = a.pid)";

    /** Before PostgreSQL 14 a COPY reports no progress, so it always counts as progressing. */
    private static final String ASSUMED_PROGRESS = "CASE state WHEN 'active' THEN clock_timestamp() END";

    private static final String OTHER_OWNER_CONDITION = """
            application_name <> current_setting('application_name') AND pid IN (
                SELECT pid FROM pg_locks
                WHERE locktype = 'advisory' AND classid = hashtext(?)::oid AND objid = hashtext(?)::oid AND objsubid = 2)""";

    /** progress changes with each statement, with the data of a COPY, and whenever the server is not waiting for the client. */
    private record Session(int pid, String progress) {}

    /** Ends the sessions that make no progress for {@link #STALL_TIMEOUT}. Returns as soon as all have made some. */
    void endSessions() throws SQLException, InterruptedException {
        IntervalTimer timer = new IntervalTimer(STALL_TIMEOUT);
        Set<Session> sessions = new HashSet<>(listWaitingSessions());
        while (!sessions.isEmpty() && !timer.restartIfElapsed()) {
            Thread.sleep(POLL_INTERVAL);
            sessions.retainAll(listWaitingSessions());
        }
        for (Session session : sessions) {
            queryRows(connection, "SELECT pg_terminate_backend(?)", _ -> true, session.pid);
        }
    }

    /**
     * Returns whether a session of another epoch has claimed the sink's rows, and is running a statement or shows progress within
     * timeout. A paused or isolated gateway of this cluster shows none, and the running original of a copy sends heartbeats.
     */
    boolean hasRunningOwner(String cursorTableName, String sinkName, Duration timeout)
            throws SQLException, InterruptedException {
        IntervalTimer timer = new IntervalTimer(timeout);
        List<Session> owners = listSessions(OTHER_OWNER_CONDITION, cursorTableName, sinkName);
        while (!owners.isEmpty() && !timer.restartIfElapsed()) {
            Thread.sleep(POLL_INTERVAL);
            List<Session> current = listSessions(OTHER_OWNER_CONDITION, cursorTableName, sinkName);
            if (!owners.containsAll(current)) {
                return true;
            }
            owners = current;
        }
        return false;
    }

    private List<Session> listWaitingSessions() throws SQLException {
        return listSessions("xact_start IS NOT NULL AND wait_event_type = 'Client'");
    }

    /** Rolls back the connection's transaction, during which PostgreSQL would repeat the same statistics. */
    private List<Session> listSessions(String condition, Object... parameters) throws SQLException {
        boolean reportsCopyProgress = connection.getMetaData().getDatabaseMajorVersion() >= 14;
        List<Session> sessions = queryRows(
                connection,
                """
                SELECT pid, concat(state_change, '/', %s, CASE WHEN wait_event_type IS DISTINCT FROM 'Client' THEN now() END)
                FROM pg_stat_activity a
                WHERE starts_with(application_name, ?) AND usename = current_user AND pid <> pg_backend_pid()
                    AND datname = current_database() AND %s""".formatted(reportsCopyProgress ? COPIED_BYTES : ASSUMED_PROGRESS, condition),
                row -> new Session(row.getInt(1), row.getString(2)),
                Lists.asList(instanceName + "_", parameters).toArray());
        connection.rollback();
        return sessions;
    }
}
