package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The upstream's progress at one moment.
 *
 * @param flushedLsn the end of its durable log
 * @param insertedLsn the end of its log, which also covers the commits made with {@code synchronous_commit = off}
 * @param flushDelayMillis the longest time for which such a commit stays unflushed
 * @param replayLagMillis how far a standby may be behind its primary: the age of its last replayed commit
 * @param replayedCommitMillis the time of that commit by the primary's clock, or 0 if there is none
 * @param fetchNanos when the probe was taken
 * @param snapshot its visible transactions, as {@code xmin:xmax:running,...}
 */
record Probe(
        long flushedLsn,
        long insertedLsn,
        long flushDelayMillis,
        long replayLagMillis,
        long replayedCommitMillis,
        long fetchNanos,
        String snapshot,
        boolean isStandby) {
    private static final Splitter SNAPSHOT_SPLITTER = Splitter.onPattern("[:,]").omitEmptyStrings();

    private static final String QUERY = """
            SELECT CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0',
                CASE WHEN is_standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0',
                ceil(3000 * extract(epoch FROM current_setting('wal_writer_delay')::interval))::bigint,
                CASE WHEN is_standby THEN greatest(0, ceil(1000 * extract(
                    epoch FROM now() - coalesce(pg_last_xact_replay_timestamp(), '1900-01-01'))))::bigint ELSE 0 END,
                txid_current_snapshot(), is_standby,
                coalesce(floor(1000 * extract(epoch FROM pg_last_xact_replay_timestamp())), 0)::bigint
            FROM pg_is_in_recovery() AS is_standby""";

    static Probe fetchProbe(Connection connection) throws SQLException {
        return queryRows(
                        connection,
                        QUERY,
                        row -> new Probe(
                                row.getLong(1),
                                row.getLong(2),
                                row.getLong(3),
                                row.getLong(4),
                                row.getLong(7),
                                System.nanoTime(),
                                row.getString(5),
                                row.getBoolean(6)))
                .getFirst();
    }

    /**
     * Returns an LSN before which the log has every commit that this probe sees. The stream may never reach insertedLsn,
     * because nothing flushes the records of an open transaction, so the flush position of a much later probe also counts.
     */
    long findCoveringLsn(Probe later) {
        return TimeUnit.NANOSECONDS.toMillis(later.fetchNanos - fetchNanos) > flushDelayMillis
                ? Math.min(insertedLsn, later.flushedLsn)
                : insertedLsn;
    }

    /**
     * Returns the timestamp as of which the server has its primary's commits, if timestamp was published before the probe. A standby
     * whose clock is behind understates its lag, so the primary's clock bounds the result too.
     */
    long subtractReplayLag(long timestamp) {
        return isStandby ? Math.max(0, Math.min(timestamp - replayLagMillis, replayedCommitMillis)) : timestamp;
    }

    /**
     * Returns whether the catalog row that catalogXid wrote before this probe may come from transaction xid, one of its
     * subtransactions or a later transaction. The upper bound excludes ids from before a wraparound.
     */
    boolean isWrittenSince(long catalogXid, int xid) {
        return (int) catalogXid - xid >= 0 && (int) catalogXid - parseXids()[1] < 0;
    }

    /** Returns false only if no transaction has ended since earlier. A standby's snapshot omits the running ones. */
    boolean hasCommitsSince(@Nullable Probe earlier) {
        return earlier == null || isStandby || !snapshot.equals(earlier.snapshot);
    }

    static int getOlderXid(int left, int right) {
        return left - right < 0 ? left : right;
    }

    /** Returns the 32-bit id before which all transactions have ended. */
    int getHorizonXid() {
        return parseXids()[0];
    }

    /** Returns whether queries see the committed transactions with these 32-bit ids. */
    boolean areVisible(Set<Integer> xids) {
        int[] bounds = parseXids();
        return xids.stream().allMatch(xid -> xid - bounds[1] < 0)
                && Arrays.stream(bounds).skip(2).noneMatch(xids::contains);
    }

    private int[] parseXids() {
        return SNAPSHOT_SPLITTER
                .splitToStream(snapshot)
                .mapToInt(xid -> (int) Long.parseLong(xid))
                .toArray();
    }
}
