package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.postgres.source.PrimaryMonitor.Watermark;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replication slot, sends the verified transactions, and measures how far they are behind the upstream. Each read of the
 * catalog is also a probe, and stops the stream for a round trip, so the delay until the next one counts from its end.
 */
final class ChangeStream {
    /** How long a server may be silent before the attempt ends. */
    static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(20);

    static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration IDLE_POSITION_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_PROBE_COUNT = 10_000;

    /** Bounds the share of time in which the upstream runs the catalog query, unless segments fill up. */
    private static final int IDLE_TO_VERIFICATION_RATIO = 3;

    /** Bounds the share of time in which a backlog waits for probes, up to the interval after it. */
    private static final int BACKLOG_TO_PROBE_RATIO = 15;

    private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(3);

    private final ConnectorContext context;
    private final Connection connection;
    private final SourceWriter writer;
    private final CatalogVerifier catalog;
    private final HistoryVerifier history;
    private final PrimaryMonitor primary;
    private final PgoutputDecoder decoder;
    private final TransactionMerger merger;
    private final IntervalTimer idlePositionTimer = new IntervalTimer(IDLE_POSITION_INTERVAL);

    /** The source is current as of a timestamp once the stream has reached the LSN. */
    private final NavigableMap<Long, Long> timestampsByLsn = new TreeMap<>();

    /** The first probe that has seen the upstream's latest commit. */
    private @Nullable Probe commitProbe;

    /** The stream is behind the last probe until it has reached this LSN. */
    private long targetLsn;

    private long receivedLsn;

    ChangeStream(
            ConnectorContext context,
            Connection connection,
            SourceWriter writer,
            CatalogVerifier catalog,
            HistoryVerifier history,
            PrimaryMonitor primary) {
        this.context = context;
        this.connection = connection;
        this.writer = writer;
        this.catalog = catalog;
        this.history = history;
        this.primary = primary;
        decoder = new PgoutputDecoder(context.getCluster(), writer, new SourceState(context, writer), catalog, history);
        merger = decoder.getMerger();
    }

    /** Returns only if the thread is interrupted, or if the stream is behind and delivers nothing for stallTimeout. */
    void copyChanges(Connection replication, String slotName, Duration stallTimeout) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, (int) NETWORK_TIMEOUT.toMillis());
        writer.setSendCheck(this::checkSend);
        ReplicationStream stream =
                new ReplicationStream(replication, slotName, context.getOption("publication"), decoder::isCopied);
        IntervalTimer statusTimer = new IntervalTimer(PROBE_INTERVAL);
        long stalledIntervalCount = 0;
        probeUpstream();
        while (!Thread.currentThread().isInterrupted()
                && stalledIntervalCount * PROBE_INTERVAL.toMillis() < stallTimeout.toMillis()) {
            long previousLsn = receivedLsn;
            ByteBuffer message = stream.readMessage();
            if (message != null) {
                applyMessage(message);
            }
            if (!decoder.isInTransaction()) {
                commitProgress(stream.getReceivedLsn());
            }
            if (message == null || !decoder.isInTransaction()) {
                if (System.nanoTime() - catalog.getProbe().replyNanos() >= computeProbeDelayNanos()) {
                    probeUpstream();
                }
                sendIfCovered();
            }
            if (message != null || receivedLsn > previousLsn || receivedLsn >= targetLsn) {
                stalledIntervalCount = 0;
            }
            if (statusTimer.restartIfElapsed()) {
                stalledIntervalCount++;
                confirmPosition(stream);
            }
        }
    }

    private void applyMessage(ByteBuffer message) throws SQLException {
        PgoutputDecoder.Begin begin = merger.hasBoundary() ? PgoutputDecoder.Begin.peekMessage(message) : null;
        if (begin != null) {
            merger.commitBefore(begin);
            commitProgress(receivedLsn);
        }
        decoder.applyMessage(message);
    }

    private void commitProgress(long lsn) {
        receivedLsn = Math.max(receivedLsn, lsn);
        history.advanceTo(receivedLsn);
        merger.commitAt(receivedLsn);
        if (!history.isVerified() || merger.isMerging()) {
            return;
        }
        catalog.commitTableValues();
        // A standby's catalog must have been verified after it has replayed the primary's LSN.
        long verifiedLsn =
                catalog.getProbe().isStandby() ? Math.min(receivedLsn, catalog.getReplayedLsn()) : receivedLsn;
        while (!timestampsByLsn.isEmpty() && timestampsByLsn.firstKey() <= verifiedLsn) {
            writer.commitCurrentAsOf(
                    requireNonNull(timestampsByLsn.pollFirstEntry()).getValue());
        }
        // Keepalives pass the log of other tables, which the slot would otherwise retain.
        if (receivedLsn > Positions.getValue(writer, Positions.LSN) && idlePositionTimer.restartIfElapsed()) {
            writer.commitTransaction(Positions.LSN, receivedLsn);
        }
    }

    private long computeProbeDelayNanos() {
        long probeNanos = catalog.getProbe().replyNanos() - catalog.getProbe().requestNanos();
        if (receivedLsn < targetLsn) {
            return Math.clamp(
                    BACKLOG_TO_PROBE_RATIO * probeNanos, PROBE_INTERVAL.toNanos(), MAX_PROBE_INTERVAL.toNanos());
        }
        return catalog.hasUncoveredTransactions() && (needsBoundary() || canSend())
                ? Math.min(IDLE_TO_VERIFICATION_RATIO * probeNanos, PROBE_INTERVAL.toNanos())
                : PROBE_INTERVAL.toNanos();
    }

    private boolean needsBoundary() {
        return merger.needsBoundary() && history.isVerified() && !decoder.isInTransaction();
    }

    private boolean canSend() {
        return writer.getBuilder().getTransactionCount() > 0 && !merger.mustWithholdCommits() && writer.isIdle();
    }

    private void sendIfCovered() {
        if (catalog.hasUncoveredTransactions()) {
            return;
        }
        if (needsBoundary()) {
            merger.setBoundary(catalog.getProbe());
        }
        if (canSend()) {
            writer.sendIfIdle();
        }
    }

    private void checkSend() {
        try {
            if (catalog.hasUncoveredTransactions()) {
                probeUpstream();
            }
            catalog.verifyTransactions();
            merger.checkSend();
        } catch (SQLException failure) {
            throw ConnectorException.createTransient("cannot read the upstream's catalog: %s", failure.getMessage());
        }
    }

    private void probeUpstream() throws SQLException {
        long timestamp = context.getCluster().gateway().getPublishedTimestamp();
        catalog.verifyCatalog();
        Probe probe = catalog.getProbe();
        merger.addProbe(probe);
        commitProbe = probe.selectFirstWithSameCommits(commitProbe);
        long coveringLsn = commitProbe.findCoveringLsn(probe);
        targetLsn = Math.min(coveringLsn, probe.flushedLsn());
        Watermark watermark = probe.isStandby() ? primary.pollWatermark(probe) : new Watermark(coveringLsn, timestamp);
        if (watermark != null && timestampsByLsn.size() < MAX_PROBE_COUNT) {
            timestampsByLsn.put(watermark.lsn(), watermark.timestamp());
        }
    }

    private void confirmPosition(ReplicationStream stream) throws SQLException {
        long savedLsn = requireNonNull(writer.getSavedPositions().get(Positions.LSN));
        if (history.isVerified()) {
            context.reportPosition(Positions.formatLsn(savedLsn));
        }
        stream.sendStatus(history.isVerified() ? savedLsn : 0);
    }
}
