package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads the position of a standby's primary, without which the lag is unknown: a standby that receives nothing looks like one
 * whose primary is idle. It has its own thread, so that an unreachable primary does not delay the stream.
 */
final class PrimaryMonitor implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The log before lsn has every transaction that was committed when timestamp was published. */
    record Watermark(long lsn, long timestamp) {}

    private final PostgresDatabase database;
    private final long systemIdentifier;
    private final Thread thread;
    private volatile long replayedLsn;
    private volatile @Nullable Watermark watermark;
    private volatile @Nullable String error;

    /** systemIdentifier is the standby's. */
    PrimaryMonitor(PostgresDatabase database, long systemIdentifier) {
        this.database = database;
        this.systemIdentifier = systemIdentifier;
        thread = Thread.ofVirtual().unstarted(this::monitorPrimary);
    }

    /** Notes the standby's position, and returns the primary's last one. The first call starts the thread. */
    @Nullable
    Watermark pollWatermark(Probe standby) {
        replayedLsn = standby.flushedLsn();
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        }
        String lastError = error;
        if (lastError != null) {
            database.context()
                    .reportWarning(
                            "the upstream is a standby with an unknown lag, so reads with max_staleness are refused: "
                                    + lastError);
        }
        return watermark;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void monitorPrimary() {
        if (!database.hasPrimaryHost()) {
            error = "set the option primary_host";
            return;
        }
        try {
            while (true) {
                try (Connection connection = database.connectToPrimary()) {
                    probePrimary(connection);
                } catch (SQLException | RuntimeException failure) {
                    error = "cannot use primary_host: " + failure.getMessage();
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException _) {
            // Only close() interrupts this thread.
        }
    }

    private void probePrimary(Connection connection) throws SQLException, InterruptedException {
        connection.setNetworkTimeout(Runnable::run, (int) ChangeStream.NETWORK_TIMEOUT.toMillis());
        long primaryIdentifier = PostgresDatabase.queryRows(
                        connection, "SELECT system_identifier FROM pg_control_system()", row -> row.getLong(1))
                .getFirst();
        if (primaryIdentifier != systemIdentifier) {
            throw ConnectorException.createPermanent(
                    "it has system_identifier=%d, but the standby has %d", primaryIdentifier, systemIdentifier);
        }
        Probe commitProbe = null;
        while (true) {
            long standbyLsn = replayedLsn;
            long timestamp = database.context().getCluster().gateway().getPublishedTimestamp();
            Probe probe = Probe.fetchProbe(connection);
            if (probe.isStandby() || probe.flushedLsn() < standbyLsn) {
                throw ConnectorException.createPermanent(
                        "it is not the primary: it is in recovery, or its lsn=%s is behind the standby's %s",
                        Positions.formatLsn(probe.flushedLsn()), Positions.formatLsn(standbyLsn));
            }
            commitProbe = probe.selectFirstWithSameCommits(commitProbe);
            watermark = new Watermark(commitProbe.findCoveringLsn(probe), timestamp);
            error = null;
            Thread.sleep(ChangeStream.PROBE_INTERVAL);
        }
    }
}
