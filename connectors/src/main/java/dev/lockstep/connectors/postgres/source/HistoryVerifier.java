package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Detects an upstream that was restored to an earlier state and has since written another log, on any timeline.
 *
 * <p>The stream starts at the slot's confirmed LSN, which a restore takes back to before the fork, and so repeats the
 * transactions up to the saved position. The histories agree on the published tables if and only if the last repeated
 * transaction is the last applied one.
 */
final class HistoryVerifier {
    private final SourceWriter writer;
    private final long confirmedLsn;
    private final long savedLsn;
    private long repeatedEndLsn;
    private long repeatedCommitTime;
    private boolean isVerified;

    HistoryVerifier(SourceWriter writer, long confirmedLsn, Probe probe) {
        this.writer = writer;
        this.confirmedLsn = confirmedLsn;
        savedLsn = Positions.getValue(writer, Positions.LSN);
        checkLogEnd(savedLsn, probe);
    }

    /** Throws if the upstream's log ends before savedLsn. */
    static void checkLogEnd(long savedLsn, Probe probe) {
        if (probe.flushedLsn() < savedLsn) {
            // A standby accepts connections before it has replayed as far as before its crash.
            if (probe.isStandby()) {
                throw ConnectorException.createTransient(
                        "the standby has replayed its log through lsn=%s, but the source has applied it through lsn=%s",
                        Positions.formatLsn(probe.flushedLsn()), Positions.formatLsn(savedLsn));
            }
            throw createFailure(savedLsn);
        }
    }

    /** Throws if the upstream is another server than that of the snapshot. */
    static void checkIdentity(SourceWriter writer, long systemIdentifier) {
        Long savedIdentifier = writer.getPosition(Positions.SYSTEM_IDENTIFIER);
        if (savedIdentifier == null) {
            writer.commitTransaction(Positions.SYSTEM_IDENTIFIER, systemIdentifier);
        } else if (savedIdentifier != systemIdentifier) {
            throw DivergenceException.createGap(
                    "the upstream has system_identifier=%d, but the snapshot came from %d",
                    systemIdentifier, savedIdentifier);
        }
    }

    /**
     * Throws if the database may be another than that of the snapshot. A copy from a template has the same OIDs of tables, and can be
     * given the same databaseOid, but not the same databaseXid.
     */
    static void checkDatabase(SourceWriter writer, long databaseOid, long databaseXid) {
        Long savedOid = writer.getPosition(Positions.DATABASE_OID);
        if (savedOid != null && savedOid != databaseOid) {
            throw DivergenceException.createGap(
                    "the upstream's database was replaced: it has oid=%d, but the snapshot came from %d",
                    databaseOid, savedOid);
        }
        Long verifiedXid = writer.getPosition(Positions.VERIFIED_DATABASE_XID);
        if (verifiedXid != null && verifiedXid != databaseXid) {
            throw DivergenceException.createGap(
                    "the upstream's database was replaced or altered while the source awaited a snapshot:"
                            + " its pg_database row has xmin=%d instead of %d",
                    databaseXid, verifiedXid);
        }
    }

    static long fetchDatabaseOid(Connection connection) throws SQLException {
        return fetchDatabaseValue(connection, "oid");
    }

    /** Returns the xmin of the database's pg_database row, which VACUUM and freezing do not change. */
    static long fetchDatabaseXid(Connection connection) throws SQLException {
        return fetchDatabaseValue(connection, "xmin::text::bigint");
    }

    private static long fetchDatabaseValue(Connection connection, String expression) throws SQLException {
        return PostgresDatabase.queryRows(
                        connection,
                        "SELECT %s FROM pg_database WHERE datname = current_database()".formatted(expression),
                        row -> row.getLong(1))
                .getFirst();
    }

    /** Returns the server's start time in microseconds since the epoch. */
    static long fetchStartTime(Connection connection) throws SQLException {
        return PostgresDatabase.queryRows(
                        connection,
                        "SELECT (1000000 * extract(epoch FROM pg_postmaster_start_time()))::bigint",
                        row -> row.getLong(1))
                .getFirst();
    }

    /**
     * Throws if the upstream may have been restored while the tables awaited a snapshot: it has restarted, and lacks the slots that
     * were created after the last verification. Earlier releases saved no start time and created no marker slot.
     */
    static void checkNotRestored(SourceWriter writer, List<ReplicationSlots> slotSets, long startTime)
            throws SQLException {
        Long verifiedStartTime = writer.getPosition(Positions.VERIFIED_START_TIME);
        if (verifiedStartTime == null) {
            throw DivergenceException.createGap(
                    "the upstream may have been restored: the source has awaited a snapshot since an earlier release, which saved no %s",
                    Positions.VERIFIED_START_TIME);
        }
        long generation = Positions.getValue(writer, Positions.SLOT_GENERATION);
        List<Long> generations = new ArrayList<>();
        for (ReplicationSlots slots : slotSets) {
            generations.addAll(slots.listGenerations());
        }
        if (verifiedStartTime != startTime
                && Collections.disjoint(
                        generations, List.of(generation, Positions.getValue(writer, Positions.MARKER_GENERATION)))) {
            throw DivergenceException.createGap(
                    "the upstream was restored or has failed over: it has restarted without replication slot \"%s\"",
                    slotSets.getFirst().getSlotName(generation));
        }
    }

    /**
     * Throws unless the slot through which another incarnation has applied the transactions shows that the upstream still has the last
     * one. A restore removes that slot, or takes it back to before the fork. The slot stays where it is. That incarnation creates a later
     * slot, which no earlier backup has, only after a verification of its own or an operator's RESNAPSHOT.
     */
    static void checkForeignSlot(SourceWriter writer, ReplicationSlots slots, String publicationName)
            throws SQLException {
        long generation = Positions.getValue(writer, Positions.SLOT_GENERATION);
        if (slots.listGenerations().stream().anyMatch(other -> other > generation)) {
            return;
        }
        long confirmedLsn = slots.findConfirmedLsn(generation)
                .orElseThrow(() -> DivergenceException.createGap(
                        "the upstream may have been restored or have failed over: it lacks the earlier replication slot \"%s\"",
                        slots.getSlotName(generation)));
        if (confirmedLsn < Positions.getValue(writer, Positions.LAST_COMMIT_LSN)) {
            long savedLsn = Positions.getValue(writer, Positions.LSN);
            new HistoryVerifier(
                            writer, slots.fetchConfirmedLsn(generation, savedLsn), Probe.fetchProbe(slots.connection()))
                    .verifyFromSlot(slots, generation, publicationName);
        }
    }

    /** Returns whether the upstream's table is the one of the snapshot. After a restore from a dump, it is not. */
    static boolean isSameTable(SourceWriter writer, TableMapping mapping) {
        return Long.valueOf(mapping.source().oid())
                .equals(writer.getPosition(Positions.TableValue.OID.getPositionName(mapping)));
    }

    static DivergenceException createReplacementFailure(TableMapping mapping) {
        return DivergenceException.createGap(
                "incompatible schema: source table \"%s\" was replaced since the snapshot",
                mapping.table().name());
    }

    boolean isVerified() {
        return isVerified;
    }

    void addRepeatedTransaction(PgoutputDecoder.Commit commit) {
        repeatedEndLsn = commit.endLsn();
        repeatedCommitTime = commit.commitTime();
    }

    /** Completes the verification without the stream. Throws if the histories differ. */
    void verifyFromSlot(ReplicationSlots slots, long generation, String publicationName) throws SQLException {
        slots.peekLastCommit(generation, savedLsn, publicationName).ifPresent(this::addRepeatedTransaction);
        advanceTo(savedLsn);
    }

    /** Notes that every transaction whose commit record starts before lsn has arrived. Throws if the histories differ. */
    void advanceTo(long lsn) {
        if (isVerified || lsn < savedLsn) {
            return;
        }
        // Release 0.1.0 did not save the last transaction.
        Long appliedEndLsn = writer.getPosition(Positions.LAST_COMMIT_LSN);
        boolean isSameHistory = appliedEndLsn == null
                || (appliedEndLsn <= confirmedLsn
                        ? repeatedEndLsn == 0
                        : repeatedEndLsn == appliedEndLsn
                                && repeatedCommitTime == Positions.getValue(writer, Positions.LAST_COMMIT_TIME));
        if (!isSameHistory) {
            throw createFailure(savedLsn);
        }
        isVerified = true;
    }

    private static DivergenceException createFailure(long savedLsn) {
        return DivergenceException.createGap(
                "the upstream was restored or has failed over: its log lacks or differs from what was applied through lsn=%s",
                Positions.formatLsn(savedLsn));
    }
}
