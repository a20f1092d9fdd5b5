package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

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

    /** progress changes with each statement, and with the data of a COPY. */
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

    /** Rolls back the connection's transaction, during which PostgreSQL would repeat the same statistics. */
    private List<Session> listWaitingSessions() throws SQLException {
        boolean reportsCopyProgress = connection.getMetaData().getDatabaseMajorVersion() >= 14;
        List<Session> sessions = queryRows(
                connection,
                """
                SELECT pid, concat(state_change, '/', %s) FROM pg_stat_activity a
                WHERE starts_with(application_name, ?) AND usename = current_user AND pid <> pg_backend_pid()
                    AND datname = current_database() AND xact_start IS NOT NULL AND wait_event_type = 'Client'""".formatted(reportsCopyProgress ? COPIED_BYTES : ASSUMED_PROGRESS),
                row -> new Session(row.getInt(1), row.getString(2)),
                instanceName + "_");
        connection.rollback();
        return sessions;
    }
}
