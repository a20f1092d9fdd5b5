package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.SqlText;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;

/**
 * A source's slots. Each attempt at the snapshot has a slot of its own, named by the sequence number of the transaction
 * that announced it. A slot that existed before a saved announcement can no longer commit its snapshot, so any attempt, however
 * stale, may drop it. Those are the lower generations, and after a restore of the cluster also higher ones.
 */
record ReplicationSlots(Connection connection, String instanceName) {
    private static final String OBJECT_IN_USE = "55006";
    private static final String UNDEFINED_OBJECT = "42704";
    private static final String CONFIGURATION_LIMIT_EXCEEDED = "53400";
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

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

    /** Returns the confirmed LSN of a logical slot, also of an invalidated one. */
    Optional<Long> findConfirmedLsn(long generation) throws SQLException {
        return queryRows(
                        connection,
                        "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = ? AND confirmed_flush_lsn IS NOT NULL",
                        row -> row.getLong(1),
                        getSlotName(generation))
                .stream()
                .findFirst();
    }

    /** Returns the OID of the database of a logical slot that exists. */
    long fetchDatabaseOid(long generation) throws SQLException {
        return queryRows(
                        connection,
                        "SELECT datoid FROM pg_replication_slots WHERE slot_name = ?",
                        row -> row.getLong(1),
                        getSlotName(generation))
                .getFirst();
    }

    /**
     * Returns the last commit between the slot's confirmed LSN and lsn, and leaves the slot where it is. PostgreSQL resolves
     * publicationName as of each transaction, so the publication may have been renamed or dropped since.
     */
    Optional<PgoutputDecoder.Commit> peekLastCommit(long generation, long lsn, String publicationName)
            throws SQLException {
        try {
            return queryUnusedSlots(
                            """
                SELECT substring(data FROM 2)
                FROM pg_logical_slot_peek_binary_changes(?, ?::pg_lsn, NULL, 'proto_version', '1', 'publication_names', ?)
                WHERE get_byte(data, 0) = ascii('C') ORDER BY lsn DESC LIMIT 1""",
                            row -> PgoutputDecoder.Commit.readFrom(ByteBuffer.wrap(row.getBytes(1))),
                            getSlotName(generation),
                            Positions.formatLsn(lsn),
                            SqlText.quoteIdentifier(publicationName))
                    .stream()
                    .findFirst();
        } catch (SQLException failure) {
            if (!UNDEFINED_OBJECT.equals(failure.getSQLState())) {
                throw failure;
            }
            throw DivergenceException.createGap(
                    "the upstream was restored or has failed over: it cannot repeat what was applied through lsn=%s: %s",
                    Positions.formatLsn(lsn), failure.getMessage());
        }
    }

    List<Long> listGenerations() throws SQLException {
        return queryRows(connection, """
                SELECT generation::bigint FROM pg_replication_slots, substring(slot_name FROM ?) AS generation
                WHERE generation IS NOT NULL""", row -> row.getLong(1), "^" + instanceName + "_(\\d+)$");
    }

    /** Returns the slots of other incarnations that retain WAL, and that no session uses. */
    List<String> listIdleForeignSlots(String instancePrefix) throws SQLException {
        return queryRows(connection, """
                SELECT slot_name FROM pg_replication_slots
                WHERE starts_with(slot_name, ?) AND NOT starts_with(slot_name, ?) AND NOT active AND restart_lsn IS NOT NULL
                ORDER BY 1""", row -> row.getString(1), instancePrefix, instanceName + "_");
    }

    /** Creates a snapshot's slot. It first drops those of expendableGenerations only if the server has no free slot. */
    ReplicationSlotInfo createLogicalSlot(Connection replication, long generation, List<Long> expendableGenerations)
            throws SQLException {
        try {
            return replication
                    .unwrap(PGConnection.class)
                    .getReplicationAPI()
                    .createReplicationSlot()
                    .logical()
                    .withSlotName(getSlotName(generation))
                    .withOutputPlugin("pgoutput")
                    .make();
        } catch (SQLException failure) {
            if (!CONFIGURATION_LIMIT_EXCEEDED.equals(failure.getSQLState()) || expendableGenerations.isEmpty()) {
                throw failure;
            }
            dropSlots(expendableGenerations);
            return createLogicalSlot(replication, generation, List.of());
        }
    }

    /** Creates a slot that retains no WAL. It survives a restart of the server, but no earlier backup has it. */
    void createMarkerSlot(long generation) throws SQLException {
        queryRows(connection, "SELECT pg_create_physical_replication_slot(?)", _ -> true, getSlotName(generation));
    }

    /** Returns false if the server refuses the slot, as when it has no free one. Throws if the connection is lost. */
    boolean tryCreateMarkerSlot(long generation) throws SQLException {
        try {
            createMarkerSlot(generation);
            return true;
        } catch (SQLException failure) {
            if (!connection.isValid(0)) {
                throw failure;
            }
            return false;
        }
    }

    void dropSlotsBelow(long generation) throws SQLException {
        dropSlots(listGenerations().stream().filter(other -> other < generation).toList());
    }

    void dropSlots(List<Long> generations) throws SQLException {
        queryUnusedSlots(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name::text = ANY (?)",
                _ -> true,
                (Object) generations.stream().map(this::getSlotName).toArray(String[]::new));
    }

    /** Retries while an ended session has not released its slot yet. */
    private <T> List<T> queryUnusedSlots(String query, PostgresDatabase.RowReader<T> reader, Object... parameters)
            throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try {
                return queryRows(connection, query, reader, parameters);
            } catch (SQLException failure) {
                if (!OBJECT_IN_USE.equals(failure.getSQLState()) || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}
