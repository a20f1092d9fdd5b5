package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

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

/** Reads a replication slot, sends the verified transactions, and measures how far they are behind the upstream. */
final class ChangeStream {
    /** How long a server may be silent before the attempt ends. */
    static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration IDLE_POSITION_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_PROBE_COUNT = 10_000;

    /** Bounds the share of time in which the upstream runs the catalog query, unless segments fill up. */
    private static final int IDLE_TO_VERIFICATION_RATIO = 3;

    private final ConnectorContext context;
    private final Connection connection;
    private final SourceWriter writer;
    private final CatalogVerifier catalog;
    private final HistoryVerifier history;
    private final PgoutputDecoder decoder;
    private final TransactionMerger merger;
    private final IntervalTimer idlePositionTimer = new IntervalTimer(IDLE_POSITION_INTERVAL);

    /** The source is current as of a timestamp once the stream has reached the LSN. */
    private final NavigableMap<Long, Long> timestampsByLsn = new TreeMap<>();

    /** The first probe that has seen the upstream's latest commit. */
    private @Nullable Probe commitProbe;

    private long flushedLsn;
    private long receivedLsn;
    private long nextSendNanos = System.nanoTime();

    ChangeStream(
            ConnectorContext context,
            Connection connection,
            SourceWriter writer,
            CatalogVerifier catalog,
            HistoryVerifier history) {
        this.context = context;
        this.connection = connection;
        this.writer = writer;
        this.catalog = catalog;
        this.history = history;
        decoder = new PgoutputDecoder(context.getCluster(), writer, new SourceState(context, writer), catalog, history);
        merger = decoder.getMerger();
    }

    /** Returns only if the thread is interrupted, or if the stream is behind and delivers nothing for stallTimeout. */
    void copyChanges(Connection replication, String slotName, Duration stallTimeout) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, (int) NETWORK_TIMEOUT.toMillis());
        writer.setSendCheck(this::verifyCatalog);
        ReplicationStream stream =
                new ReplicationStream(replication, slotName, context.getOption("publication"), decoder::isCopied);
        IntervalTimer probeTimer = new IntervalTimer(PROBE_INTERVAL);
        long stalledProbeCount = 0;
        while (!Thread.currentThread().isInterrupted()
                && stalledProbeCount * PROBE_INTERVAL.toMillis() < stallTimeout.toMillis()) {
            long previousLsn = receivedLsn;
            ByteBuffer message = stream.readMessage();
            if (message != null) {
                applyMessage(message);
            }
            if (!decoder.isInTransaction()) {
                commitProgress(stream.getReceivedLsn());
            }
            if (message == null || !decoder.isInTransaction()) {
                sendIfDue();
            }
            if (message != null
                    || receivedLsn > previousLsn
                    || receivedLsn >= flushedLsn
                    || timestampsByLsn.isEmpty()) {
                stalledProbeCount = 0;
            }
            if (probeTimer.restartIfElapsed()) {
                stalledProbeCount++;
                probeUpstream();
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
        catalog.setReceivedLsn(receivedLsn);
        history.advanceTo(receivedLsn);
        merger.commitAt(receivedLsn);
        if (!history.isVerified() || merger.isMerging() || catalog.hasUnverifiedRewrites()) {
            return;
        }
        catalog.commitTableValues();
        while (!timestampsByLsn.isEmpty() && timestampsByLsn.firstKey() <= receivedLsn) {
            writer.commitCurrentAsOf(
                    requireNonNull(timestampsByLsn.pollFirstEntry()).getValue());
        }
        // Keepalives pass the log of other tables, which the slot would otherwise retain.
        if (receivedLsn > Positions.getValue(writer, Positions.LSN) && idlePositionTimer.restartIfElapsed()) {
            writer.commitTransaction(Positions.LSN, receivedLsn);
        }
    }

    private void sendIfDue() throws SQLException {
        long startNanos = System.nanoTime();
        boolean needsBoundary = merger.needsBoundary() && history.isVerified() && !decoder.isInTransaction();
        if ((needsBoundary || (writer.isIdle() && writer.getBuilder().getTransactionCount() > 0))
                && startNanos - nextSendNanos >= 0) {
            boolean isVerified = needsBoundary ? verifyBoundary() : catalog.verifyCatalog(true);
            long endNanos = System.nanoTime();
            nextSendNanos =
                    endNanos + Math.min(IDLE_TO_VERIFICATION_RATIO * (endNanos - startNanos), PROBE_INTERVAL.toNanos());
            if (isVerified && !merger.mustWithholdCommits() && !catalog.hasUnverifiedRewrites()) {
                writer.sendIfIdle();
            }
        }
    }

    private boolean verifyBoundary() throws SQLException {
        Probe boundary = catalog.verifyCatalogAtSnapshot();
        if (boundary != null) {
            merger.setBoundary(boundary);
        }
        return boundary != null;
    }

    private void verifyCatalog() {
        try {
            catalog.verifyCatalog(false);
            merger.checkSend();
        } catch (SQLException failure) {
            throw ConnectorException.createTransient("cannot read the upstream's catalog: %s", failure.getMessage());
        }
    }

    private void probeUpstream() throws SQLException {
        long timestamp = context.getCluster().gateway().getPublishedTimestamp();
        Probe probe = Probe.fetchProbe(connection);
        flushedLsn = probe.flushedLsn();
        merger.addProbe(probe);
        if (commitProbe == null || probe.hasCommitsSince(commitProbe)) {
            commitProbe = probe;
        }
        if (timestampsByLsn.size() < MAX_PROBE_COUNT) {
            timestampsByLsn.put(commitProbe.findCoveringLsn(probe), probe.subtractReplayLag(timestamp));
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
