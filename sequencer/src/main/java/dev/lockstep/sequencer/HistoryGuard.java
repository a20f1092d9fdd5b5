package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.leader.Leadership;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.LeaderProbe;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.LogSummary;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sequencer from mixing its log with state of another history, as after a restore of only some disks.
 *
 * <p>Every node reports its state while it looks for the leader. A member that is elected without having heard from a
 * leader since a majority last started collects these reports, halts if one is newer than its log, and otherwise begins an
 * epoch. After that, it serves a node only if that node's state is part of its history.
 *
 * <p>It appends no entry before the check, because an entry of a new term would make an old log outrank a newer one.
 */
final class HistoryGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryGuard.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** The running workers report within this time after a member's start. */
    private static final long REPORT_MILLIS = SequencerProtocol.LEASE_RENEWAL_INTERVAL.toMillis() + 100;

    /** After this time, a write quorum of log nodes suffices, even if it may lack the newest blob. */
    private static final long LOG_NODE_TIMEOUT_MILLIS = 5_000;

    private static final int MAX_VERIFIED_NODE_COUNT = 16_384;

    /** Legal transitions are in declaration order, from COLLECTING to OPEN, and from both others to COLLECTING. */
    private enum State {
        COLLECTING,
        COMMITTING,
        OPEN
    }

    /** Reports that were newer than the log while this member was elected in {@code term}. */
    private record Suspicion(int term, NodeReports reports) {}

    private final Environment environment;
    private final SequencerState log;
    private final SequencerClient client;
    private final Runnable pollListener;
    private final SequencedSet<Address> verifiedNodes = new LinkedHashSet<>();
    private final CompletableFuture<Boolean> firstOpening = new CompletableFuture<>();
    private DirectoryOrigin initialOrigin = DirectoryOrigin.UNKNOWN;
    private State state = State.COLLECTING;
    private NodeReports reports = new NodeReports();
    private @Nullable Suspicion suspicion;
    private Cancellable timer;
    private long startMillis;
    private long discardAfterTimestamp;
    private long verifiedEpochId;
    private @Nullable Standby initialStandby;

    /** The closed version of the history after which this member has begun an epoch. */
    private long reopenedVersion = -1;

    private boolean hasLoggedWait;

    /** Runs pollListener whenever {@link #tryOpen} may succeed. */
    HistoryGuard(Environment environment, SequencerState log, SequencerClient client, Runnable pollListener) {
        this.environment = environment;
        this.log = log;
        this.client = client;
        this.pollListener = pollListener;
        this.startMillis = environment.getClock().getMonotonicMillis();
        this.timer = environment.getScheduler().scheduleRepeating(POLL_INTERVAL, pollListener);
    }

    void setDiscardAfterTimestamp(long timestamp) {
        discardAfterTimestamp = timestamp;
    }

    void setInitialStandby(@Nullable Standby standby) {
        initialStandby = standby;
    }

    CompletableFuture<?> setDirectoryOrigin(DirectoryOrigin origin) {
        initialOrigin = origin;
        return firstOpening;
    }

    DirectoryOrigin getDirectoryOrigin() {
        return firstOpening.isDone() ? DirectoryOrigin.ORIGINAL : initialOrigin;
    }

    void recordProbe(Address node, LeaderProbe probe) {
        if (state == State.COLLECTING) {
            reports.addProbe(node, probe);
        }
    }

    void recordTimestamp(Address node, long seenTimestamp) {
        if (state == State.COLLECTING) {
            reports.addTimestamp(node, seenTimestamp);
        }
    }

    /** Returns whether this member may lead without a check. */
    boolean isOpen(RaftReplica replica) {
        long closedVersion = replica.getClosedVersion();
        return state == State.OPEN
                && (closedVersion == reopenedVersion
                        || closedVersion
                                < Math.max(
                                        log.getHistory().version(),
                                        client.getHistory().version()));
    }

    /** Returns whether this member leads and may serve. If it is elected and may not, it takes the next step of the check. */
    boolean tryOpen(RaftReplica replica) {
        if (state == State.COLLECTING && client.getHistory().version() > replica.getClosedVersion()) {
            // Another leader, which has passed this check, has answered this process.
            transitionToOpen();
        }
        if (replica.getElectedTerm() == 0) {
            return false;
        }
        if (state == State.OPEN && !isOpen(replica)) {
            transitionToCollecting();
        }
        if (!replica.hasBegunTerm()) {
            checkStoredLog(replica);
        } else if (state == State.COLLECTING && replica.getLeaderTerm() != 0 && hasEnoughReports(log.getLogSummary())) {
            beginEpoch(replica);
        }
        if (verifiedEpochId != log.getHistory().getEpochId()) {
            verifiedEpochId = log.getHistory().getEpochId();
            verifiedNodes.clear();
        }
        return state == State.OPEN && replica.getLeaderTerm() != 0;
    }

    boolean isVerified(Address node) {
        return verifiedNodes.contains(node);
    }

    /** Admits a node's requests, or fails with HISTORY_MISMATCH if it has state that the leader's history lacks. */
    CompletableFuture<Void> verifyNode(Leadership leader, Address node, LeaderProbe probe) {
        if (probe.blobUptimeMillis() != null && log.getLogSummary().isOtherCluster(probe.firstTimestamp())) {
            verifiedNodes.remove(node);
            return failedFuture(createClusterMismatch(
                    probe.firstTimestamp(), log.getLogSummary().firstTimestamp()));
        }
        CompletableFuture<Boolean> check =
                isCompatible(probe) ? completedFuture(true) : leader.readLinearizably(() -> isCompatible(probe));
        return check.thenAccept(isCompatible -> {
            if (!isCompatible) {
                verifiedNodes.remove(node);
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "this node's state belongs to another cluster or a discarded history: it reports %s, and the sequencers"
                                + " are at timestamp=%d and uptimeMillis=%d; check their data directories",
                        probe,
                        log.getLatestTimestamp(),
                        log.getUptimeMillis());
            }
            verifiedNodes.addLast(node);
            if (verifiedNodes.size() > MAX_VERIFIED_NODE_COUNT) {
                verifiedNodes.removeFirst();
            }
        });
    }

    static LockstepException createClusterMismatch(long storedFirstTimestamp, long firstTimestamp) {
        return LockstepException.format(
                ErrorCode.HISTORY_MISMATCH,
                "the data directory belongs to cluster-%d, but the sequencers are those of cluster-%d; check this node's and"
                        + " their data directories",
                storedFirstTimestamp,
                firstTimestamp);
    }

    private boolean isCompatible(LeaderProbe probe) {
        return log.getHistory().containsPosition(probe.position(), log.getLatestTimestamp())
                && !log.hasDiscarded(probe.storedPosition())
                && (probe.blobUptimeMillis() == null
                        || log.isAwaitingImport()
                        || probe.blobUptimeMillis() <= log.getUptimeMillis());
    }

    private void transitionToOpen() {
        state = State.OPEN;
        timer.cancel();
        reports = new NodeReports();
        suspicion = null;
        firstOpening.complete(true);
    }

    private void transitionToCollecting() {
        state = State.COLLECTING;
        startMillis = environment.getClock().getMonotonicMillis();
        timer = environment.getScheduler().scheduleRepeating(POLL_INTERVAL, pollListener);
    }

    /**
     * Begins the term unless the log is older than the reports. This member may have been deposed unawares, so it halts only
     * after another election, which proves that its log has everything committed before those reports.
     */
    private void checkStoredLog(RaftReplica replica) {
        if (state == State.OPEN || replica.getMembers().size() == 1) {
            replica.beginTerm();
            return;
        }
        LogSummary summary = log.getLogSummary();
        for (byte[] command : replica.listUnappliedCommands()) {
            summary = summary.withCommand(Command.CODEC.decode(command));
        }
        if (suspicion != null && suspicion.term < replica.getElectedTerm() && isOlder(summary, suspicion.reports)) {
            environment.halt(createRefusal(summary, suspicion.reports));
            return;
        }
        if (!hasEnoughReports(summary)) {
            return;
        }
        if (isOlder(summary, reports)) {
            suspicion = new Suspicion(replica.getElectedTerm(), reports.copyReports());
            replica.resignLeadership();
        } else {
            replica.beginTerm();
        }
    }

    private void beginEpoch(RaftReplica replica) {
        state = State.COMMITTING;
        long closedVersion = replica.getClosedVersion();
        // The reports are fixed from here on, and a confirmed leader has everything committed before them.
        environment.whenComplete(
                replica.confirmLeadership()
                        .thenCompose(_ -> replica.replicateCommand(Command.CODEC.encode(createEpoch(replica)))),
                _ -> {
                    reopenedVersion = closedVersion;
                    transitionToOpen();
                    pollListener.run();
                },
                _ -> state = State.COLLECTING);
    }

    private boolean hasEnoughReports(LogSummary summary) {
        LogView view = summary.logView();
        if (view.members().isEmpty()) {
            return true;
        }
        long waitMillis = environment.getClock().getMonotonicMillis() - startMillis;
        int quorumSize = Math.min(view.copyCount(), view.members().size()) / 2 + 1;
        int intersectingCount = view.members().size() - quorumSize + 1;
        long reportCount = reports.listBlobUptimes(summary).count();
        if (waitMillis < LOG_NODE_TIMEOUT_MILLIS) {
            return waitMillis >= REPORT_MILLIS && reportCount >= intersectingCount;
        }
        boolean hasQuorum = reportCount >= Math.min(quorumSize, intersectingCount);
        if (!hasQuorum && !hasLoggedWait) {
            hasLoggedWait = true;
            LOGGER.warn(
                    "The sequencers cannot start until logNodeCount={} are running; nodes={} belong to another cluster",
                    quorumSize,
                    reports.findForeignNodes(summary));
        }
        return hasQuorum;
    }

    /** Returns the command that begins an epoch, or halts if that would discard what other nodes have seen. */
    private Command createEpoch(RaftReplica replica) {
        LogSummary summary = log.getLogSummary();
        if (isOlder(summary, reports)) {
            LockstepException refusal = createRefusal(summary, reports);
            environment.halt(refusal);
            throw refusal;
        }
        if (initialStandby != null && log.getHistory().version() == 0) {
            return new Command.BeginStandby(0, environment.getRandom().nextLong(1, Long.MAX_VALUE), initialStandby);
        }
        return new Command.BeginEpoch(
                environment.getRandom().nextLong(1, Long.MAX_VALUE),
                summary.latestTimestamp() == 0
                        ? 0
                        : reports.listBlobUptimes(summary).reduce(0, Math::max),
                // The nodes that had seen the discarded timestamps may have restarted since.
                replica.isGroupCopied()
                        || (discardAfterTimestamp != 0 && discardAfterTimestamp == summary.latestTimestamp()));
    }

    private boolean isOlder(LogSummary summary, NodeReports compared) {
        return !compared.findNewerNodes(summary).isEmpty() && discardAfterTimestamp != summary.latestTimestamp();
    }

    private static LockstepException createRefusal(LogSummary summary, NodeReports compared) {
        return LockstepException.format(
                ErrorCode.HISTORY_MISMATCH,
                "the sequencers' data directories are older than the state of nodes=%s; start the sequencers on their newest"
                        + " directories, restore all nodes from one copy, or give up the later transactions with --discard-after %d",
                compared.findNewerNodes(summary),
                summary.latestTimestamp());
    }
}
