package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.runtime.ConnectorException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A source's slots. Each attempt at the snapshot has a slot of its own, named by the sequence number of the transaction
 * that announced it. Once a generation is announced, no lower one can commit its snapshot, so dropping lower
 * generations is safe for any attempt, however stale.
 */
record ReplicationSlots(Connection connection, String instanceName) {
    private static final String OBJECT_IN_USE = "55006";
    private static final int MAX_DROP_ATTEMPT_COUNT = 100;
    private static final Duration DROP_RETRY_DELAY = Duration.ofMillis(50);

    String getSlotName(long generation) {
        return instanceName + "_" + generation;
    }

    /** Throws unless the slot still has every transaction after lsn; PostgreSQL would silently start later. */
    void checkSlot(long generation, long lsn) throws SQLException {
        String name = getSlotName(generation);
        List<LogSequenceNumber> confirmed = queryRows(
                connection,
                "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = ?",
                row -> LogSequenceNumber.valueOf(row.getString(1)),
                name);
        if (confirmed.isEmpty() || confirmed.getFirst().asLong() > lsn) {
            throw ConnectorException.createPermanent(
                    "replication slot \"%s\" was dropped or advanced past lsn=%s; create the source again",
                    name, LogSequenceNumber.valueOf(lsn).asString());
        }
    }

    /** Retries while a terminated session has not released its slot yet. */
    void dropSlotsBelow(long generation) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                queryRows(connection, """
                        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
                        WHERE substring(slot_name from ?)::bigint < ?""", _ -> true, "^" + instanceName + "_(\\d+)$", generation);
                return;
            } catch (SQLException failure) {
                if (!OBJECT_IN_USE.equals(failure.getSQLState()) || attempt == MAX_DROP_ATTEMPT_COUNT) {
                    throw failure;
                }
                LockSupport.parkNanos(DROP_RETRY_DELAY.toNanos());
            }
        }
    }
}
