package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The upstream's progress at one moment.
 *
 * @param flushedLsn the end of its durable log
 * @param snapshot its visible transactions, as {@code xmin:xmax:running,...}
 */
record Probe(long flushedLsn, String snapshot, boolean isStandby) {
    private static final Splitter SNAPSHOT_SPLITTER = Splitter.onPattern("[:,]").omitEmptyStrings();

    static Probe fetchProbe(Connection connection) throws SQLException {
        return queryRows(connection, """
                SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0',
                    txid_current_snapshot(), pg_is_in_recovery()""", row -> new Probe(row.getLong(1), row.getString(2), row.getBoolean(3)))
                .getFirst();
    }

    /** Returns false only if no transaction has ended since earlier. A standby's snapshot omits the running ones. */
    boolean hasCommitsSince(@Nullable Probe earlier) {
        return earlier == null || isStandby || !snapshot.equals(earlier.snapshot);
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
