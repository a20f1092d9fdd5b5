package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.leader.Leadership;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.LeaderProbe;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a sequencer from mixing its log with state of another history, as after a restore of only some disks.
 *
 * <p>Every node reports its state while it looks for the leader. A member that is elected without having heard from an
 * earlier leader collects these reports, halts if one is newer than its log, and otherwise begins an epoch. After that, it
 * serves a node only if that node's state is part of its history.
 */
final class HistoryGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryGuard.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** The running workers report within this time after a member's start. */
    private static final long REPORT_MILLIS = SequencerProtocol.LEASE_RENEWAL_INTERVAL.toMillis() + 100;

    /** After this time, a write quorum of log nodes suffices, even if it may lack the newest blob. */
    private static final long LOG_NODE_TIMEOUT_MILLIS = 5_000;

    private static final int MAX_VERIFIED_NODE_COUNT = 16_384;

    /** Legal transitions are in declaration order, from COLLECTING to OPEN, and from COMMITTING to COLLECTING. */
    private enum State {
        COLLECTING,
        COMMITTING,
        OPEN
    }

    private final Environment environment;
    private final SequencerState log;
    private final SequencerClient client;
    private final Runnable openListener;
    private final long startMillis;
    private final Cancellable timer;
    private final Map<Address, Long> timestampsByNode = new TreeMap<>();
    private final Map<Address, Long> blobUptimesByLogNode = new TreeMap<>();
    private final Map<Address, Long> firstTimestampsByNode = new TreeMap<>();
    private final SequencedSet<Address> verifiedNodes = new LinkedHashSet<>();
    private State state = State.COLLECTING;
    private long discardAfterTimestamp;
    private boolean hasLoggedWait;

    /** Runs openListener whenever {@link #tryOpen} may succeed. */
    HistoryGuard(Environment environment, SequencerState log, SequencerClient client, Runnable openListener) {
        this.environment = environment;
        this.log = log;
        this.client = client;
        this.openListener = openListener;
        this.startMillis = environment.getClock().getMonotonicMillis();
        this.timer = environment.getScheduler().scheduleRepeating(POLL_INTERVAL, this::pollState);
    }

    void setDiscardAfterTimestamp(long timestamp) {
        discardAfterTimestamp = timestamp;
    }

    void recordProbe(Address node, LeaderProbe probe) {
        recordTimestamp(node, probe.position().timestamp());
        if (state == State.COLLECTING) {
            firstTimestampsByNode.put(node, probe.firstTimestamp());
            if (probe.blobUptimeMillis() != null) {
                blobUptimesByLogNode.put(node, probe.blobUptimeMillis());
            }
        }
    }

    void recordTimestamp(Address node, long seenTimestamp) {
        if (state == State.COLLECTING) {
            timestampsByNode.merge(node, seenTimestamp, Math::max);
        }
    }

    /** Returns whether this member, which Raft has elected, may lead. If not, it begins an epoch when that is due. */
    boolean tryOpen(RaftReplica replica) {
        if (state == State.COLLECTING && hasEnoughReports()) {
            state = State.COMMITTING;
            // The reports are fixed from here on, and a confirmed leader has everything committed before them.
            environment.whenComplete(
                    replica.confirmLeadership()
                            .thenCompose(_ -> replica.replicateCommand(Command.CODEC.encode(createEpoch()))),
                    _ -> {
                        transitionToOpen();
                        openListener.run();
                    },
                    _ -> state = State.COLLECTING);
        }
        return state == State.OPEN;
    }

    boolean isVerified(Address node) {
        return verifiedNodes.contains(node);
    }

    /** Admits a node's requests, or fails with HISTORY_MISMATCH if it has state that the leader's history lacks. */
    CompletableFuture<Void> verifyNode(Leadership leader, Address node, LeaderProbe probe) {
        if (probe.blobUptimeMillis() != null && isOtherCluster(probe.firstTimestamp())) {
            verifiedNodes.remove(node);
            return failedFuture(createClusterMismatch(probe.firstTimestamp(), log.getFirstTimestamp()));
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

    private boolean isOtherCluster(long firstTimestamp) {
        return firstTimestamp != 0 && log.getFirstTimestamp() != 0 && firstTimestamp != log.getFirstTimestamp();
    }

    /** Returns the reports that say something about this log: none of another cluster, nor of a departed log node. */
    private Map<Address, Long> selectReports(Map<Address, Long> reports) {
        return Maps.filterKeys(
                reports,
                node -> !isOtherCluster(firstTimestampsByNode.getOrDefault(node, 0L))
                        && !log.getLogView().hasDeparted(node));
    }

    private boolean isCompatible(LeaderProbe probe) {
        return log.getHistory().containsPosition(probe.position(), log.getLatestTimestamp())
                && (probe.blobUptimeMillis() == null || probe.blobUptimeMillis() <= log.getUptimeMillis());
    }

    /** Opens without an epoch once another leader, which has passed this check, has answered this process. */
    private void pollState() {
        if (state == State.COLLECTING && client.getHistory().version() > 0) {
            transitionToOpen();
        }
        openListener.run();
    }

    private void transitionToOpen() {
        state = State.OPEN;
        timer.cancel();
        timestampsByNode.clear();
        blobUptimesByLogNode.clear();
        firstTimestampsByNode.clear();
    }

    private boolean hasEnoughReports() {
        LogView view = log.getLogView();
        if (view.members().isEmpty()) {
            return true;
        }
        long waitMillis = environment.getClock().getMonotonicMillis() - startMillis;
        int quorumSize = Math.min(view.copyCount(), view.members().size()) / 2 + 1;
        int intersectingCount = view.members().size() - quorumSize + 1;
        int reportCount = selectReports(blobUptimesByLogNode).size();
        if (waitMillis < LOG_NODE_TIMEOUT_MILLIS) {
            return waitMillis >= REPORT_MILLIS && reportCount >= intersectingCount;
        }
        boolean hasQuorum = reportCount >= Math.min(quorumSize, intersectingCount);
        if (!hasQuorum && !hasLoggedWait) {
            hasLoggedWait = true;
            LOGGER.warn(
                    "The sequencers cannot start until logNodeCount={} are running; nodes={} belong to another cluster",
                    quorumSize,
                    Maps.filterValues(firstTimestampsByNode, this::isOtherCluster)
                            .keySet());
        }
        return hasQuorum;
    }

    /** Returns the command that begins an epoch, or halts if that would discard what other nodes have seen. */
    private Command createEpoch() {
        long latestTimestamp = log.getLatestTimestamp();
        long epochId = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        if (latestTimestamp == 0) {
            return new Command.BeginEpoch(epochId, 0);
        }
        Map<Address, Long> blobUptimes = selectReports(blobUptimesByLogNode);
        Set<Address> newerNodes = Sets.union(
                Maps.filterValues(selectReports(timestampsByNode), timestamp -> timestamp > latestTimestamp)
                        .keySet(),
                Maps.filterValues(blobUptimes, millis -> millis > log.getUptimeMillis())
                        .keySet());
        if (!newerNodes.isEmpty() && discardAfterTimestamp != latestTimestamp) {
            LockstepException failure = LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "the sequencers' data directories are older than the state of nodes=%s; start the sequencers on their newest"
                            + " directories, restore all nodes from one copy, or give up the later transactions with --discard-after %d",
                    newerNodes,
                    latestTimestamp);
            environment.halt(failure);
            throw failure;
        }
        return new Command.BeginEpoch(epochId, blobUptimes.values().stream().reduce(0L, Math::max));
    }
}
