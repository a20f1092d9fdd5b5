package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The upstream's progress at one moment.
 *
 * @param flushedLsn the end of its durable log, or on a standby of its replayed log
 * @param insertedLsn the end of its log, which also covers the commits made with {@code synchronous_commit = off}
 * @param flushDelayMillis the longest time for which such a commit stays unflushed
 * @param requestNanos when the probe was requested
 * @param replyNanos when it arrived
 * @param snapshot its visible transactions; it was taken before the LSNs were read
 */
record Probe(
        long flushedLsn,
        long insertedLsn,
        long flushDelayMillis,
        long requestNanos,
        long replyNanos,
        Snapshot snapshot,
        boolean isStandby) {
    /** Its columns are those that {@link #readFrom} reads. */
    static final String QUERY = """
            SELECT (CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::bigint,
                (CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0')::bigint,
                ceil(3000 * extract(epoch FROM current_setting('wal_writer_delay')::interval))::bigint,
                txid_current_snapshot()::text AS snapshot, is_standby
            FROM pg_is_in_recovery() AS is_standby""";

    /** A parsed {@code xmin:xmax:running,...}, with 32-bit ids. A standby's snapshot omits the running transactions. */
    record Snapshot(String text, int xmax, Set<Integer> runningXids) {
        private static final Splitter SPLITTER = Splitter.onPattern("[:,]").omitEmptyStrings();

        static Snapshot parseText(String text) {
            List<Integer> xids = SPLITTER.splitToStream(text)
                    .map(xid -> (int) Long.parseLong(xid))
                    .toList();
            return new Snapshot(text, xids.get(1), Set.copyOf(xids.subList(2, xids.size())));
        }
    }

    static Probe fetchProbe(Connection connection) throws SQLException {
        long requestNanos = System.nanoTime();
        return queryRows(connection, QUERY, row -> readFrom(row, requestNanos)).getFirst();
    }

    static Probe readFrom(ResultSet row, long requestNanos) throws SQLException {
        return new Probe(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                requestNanos,
                System.nanoTime(),
                Snapshot.parseText(row.getString(4)),
                row.getBoolean(5));
    }

    /**
     * Returns an LSN before which the log has every commit that this probe sees. The stream may never reach insertedLsn,
     * because nothing flushes the records of an open transaction, so the flush position of a much later probe also counts.
     */
    long findCoveringLsn(Probe later) {
        return TimeUnit.NANOSECONDS.toMillis(later.requestNanos - replyNanos) > flushDelayMillis
                ? Math.min(insertedLsn, later.flushedLsn)
                : insertedLsn;
    }

    /**
     * Returns whether the catalog row that catalogXid wrote before this probe may come from transaction xid, one of its
     * subtransactions or a later transaction. The upper bound excludes ids from before a wraparound.
     */
    boolean isWrittenSince(long catalogXid, int xid) {
        return (int) catalogXid - xid >= 0 && (int) catalogXid - snapshot.xmax < 0;
    }

    /** Returns earlier if no transaction has ended since it, and otherwise this probe. */
    Probe selectFirstWithSameCommits(@Nullable Probe earlier) {
        return earlier != null && !isStandby && snapshot.equals(earlier.snapshot) ? earlier : this;
    }

    static int getOlderXid(int left, int right) {
        return left - right < 0 ? left : right;
    }

    /** Returns whether queries see a committed transaction. On a standby, its commit must have been replayed before the probe. */
    boolean isVisible(int xid) {
        return xid - snapshot.xmax < 0 && !snapshot.runningXids.contains(xid);
    }
}
