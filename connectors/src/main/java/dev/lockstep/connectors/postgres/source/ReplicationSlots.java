package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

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

    static long fetchSystemIdentifier(Connection replication) throws SQLException {
        return queryRows(replication, "IDENTIFY_SYSTEM", row -> Long.parseUnsignedLong(row.getString(1)))
                .getFirst();
    }

    /** Returns the slot's confirmed LSN. Throws unless it has every transaction after lsn; PostgreSQL would start later. */
    long fetchConfirmedLsn(long generation, long lsn) throws SQLException {
        String name = getSlotName(generation);
        List<Long> confirmedLsns = queryRows(connection, """
                SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots s
                WHERE slot_name = ? AND wal_status IS DISTINCT FROM 'lost' AND restart_lsn IS NOT NULL
                    AND to_jsonb(s) ->> 'invalidation_reason' IS NULL""", row -> row.getLong(1), name);
        if (confirmedLsns.isEmpty() || confirmedLsns.getFirst() > lsn) {
            throw DivergenceException.createGap(
                    "replication slot \"%s\" was dropped, invalidated or advanced past lsn=%s",
                    name, Positions.formatLsn(lsn));
        }
        return confirmedLsns.getFirst();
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
