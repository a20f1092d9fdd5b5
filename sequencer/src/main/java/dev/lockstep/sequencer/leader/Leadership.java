package dev.lockstep.sequencer.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.LogView;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.CommandResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Heartbeat;
import dev.lockstep.sequencer.protocol.SequencerProtocol.HeartbeatResponse;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.Command.UpdateLogView;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.LeaseService.WriterGrant;
import dev.lockstep.storage.LeaseService.WriterRelease;
import dev.lockstep.storage.LeaseService.WriterRequest;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a sequencer does, and keeps in memory, while it leads one term. Requests pending at its end get no answer. */
public final class Leadership {
    private static final Duration MEMBERSHIP_INTERVAL = Duration.ofMillis(200);

    private final Messenger messenger;
    private final RaftReplica replica;
    private final SequencerState state;
    private final RecordFollowers followers;
    private final LogClient log;
    private final int term;
    private final TimestampIssuer issuer;
    private final NodeDirectory directory;
    private final NodeRegistry registry;
    private final LogMembership logMembership;
    private final ArchiveExport archiveExport;
    private final ArchiveImport archiveImport;
    private final ArchiveBarrier archiveBarrier;
    private final Cancellable membershipTimer;
    private long gatewayCount;
    private CompletableFuture<Boolean> viewUpdate = completedFuture(true);

    public Leadership(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftReplica replica,
            SequencerState state,
            RecordFollowers followers,
            LogClient log) {
        Environment environment = messenger.getEnvironment();
        this.messenger = messenger;
        this.replica = replica;
        this.state = state;
        this.followers = followers;
        this.log = log;
        this.term = replica.getLeaderTerm();
        this.directory = new NodeDirectory(environment.getClock());
        this.registry = new NodeRegistry(replica, state, directory);
        this.logMembership = new LogMembership(directory, configuration);
        Pacer pacer = new Pacer(environment.getClock(), configuration.timestampInterval(), directory::getNodeCount);
        this.issuer = new TimestampIssuer(messenger, configuration, replica, state, followers, pacer);
        this.archiveExport = new ArchiveExport(environment, state);
        this.archiveBarrier = new ArchiveBarrier(environment.getClock(), state, term);
        this.archiveImport =
                new ArchiveImport(this, environment.getClock(), replica, state, followers, configuration.retention());
        this.membershipTimer = environment.getScheduler().scheduleRepeating(MEMBERSHIP_INTERVAL, this::updateMembers);
        environment.getScheduler().execute(issuer::issueWhenDue);
    }

    public int getTerm() {
        return term;
    }

    public int getGatewayCount() {
        return Math.toIntExact(gatewayCount);
    }

    public TimestampIssuer getIssuer() {
        return issuer;
    }

    public ArchiveExport getArchiveExport() {
        return archiveExport;
    }

    public ArchiveBarrier getArchiveBarrier() {
        return archiveBarrier;
    }

    public ArchiveImport getArchiveImport() {
        return archiveImport;
    }

    public void endTerm() {
        membershipTimer.cancel();
    }

    /** Evaluates {@code read} on a state that includes everything committed before this call. */
    public <T> CompletableFuture<T> readLinearizably(Supplier<T> read) {
        return replica.confirmLeadership().thenApply(_ -> read.get());
    }

    /** Commits {@code command}, and returns whether it took effect. */
    public CompletableFuture<CommandResponse> commitCommand(Command command) {
        return replica.replicateCommand(Command.CODEC.encode(command)).thenApply(CommandResponse::new);
    }

    public HeartbeatResponse handleHeartbeat(Address source, Heartbeat heartbeat) {
        directory.recordHeartbeat(source, heartbeat);
        LogView view = state.getLogView();
        return new HeartbeatResponse(
                heartbeat.logViewVersion() < view.version() ? view : null,
                describeLogEnd(heartbeat.historyVersion()),
                directory.getIntervalMillis(),
                state.getBatchMillis(gatewayCount),
                replica.getMembers());
    }

    public SequencerProtocol.LogEnd describeLogEnd(long knownHistoryVersion) {
        ClusterHistory history = state.getHistory();
        return new SequencerProtocol.LogEnd(
                state.getLatestTimestamp(),
                state.getUptimeMillis(),
                knownHistoryVersion < history.version() ? history : null);
    }

    public List<NodeStatus> getNodes() {
        return logMembership.describeNodes(state.getLogView());
    }

    public ClusterStatus getClusterStatus() {
        return new ClusterStatus(
                messenger.getLocalAddress(),
                state.getLatestTimestamp(),
                followers.getCompletedTimestamp(),
                state.getWorkerState().replayFloorTimestamp(),
                state.getCatalogs().getNewest().version(),
                registry.listNodes(getNodes()),
                state.getHistory().isStandby(),
                archiveExport.getStatus(),
                archiveExport.getLagMillis());
    }

    public CompletableFuture<Boolean> retireNode(Address node) {
        return registry.retireNode(node);
    }

    /**
     * Returns whether {@code node} may be stopped. Retries if a concurrent membership change is committed first. A repeated
     * request keeps the view's version, because each new version restarts the repair on all log nodes.
     */
    public CompletableFuture<Boolean> drainLogNode(Address node) {
        if (state.getLogView().isDraining(node)) {
            return readLinearizably(() -> logMembership.isDrained(state.getLogView(), node))
                    .thenCompose(isDrained -> isDrained && state.getLogView().hasDeparted(node)
                            ? confirmNoLostBlob(node)
                            : completedFuture(isDrained));
        }
        return commitLogView(logMembership.drainMember(state.getLogView(), node))
                .thenCompose(isApplied -> isApplied ? completedFuture(false) : drainLogNode(node));
    }

    public CompletableFuture<Boolean> compareAndSetWorkerState(String pool, WorkerState next, LeaseUpdate leaseUpdate) {
        if (next.version() != state.getWorkerState(pool).version() + 1) {
            return completedFuture(false);
        }
        return replica.replicateCommand(Command.CODEC.encode(new Command.UpdatePoolState(pool, next, leaseUpdate)));
    }

    public CompletableFuture<Boolean> updateLeases(LeaseUpdate update) {
        return commitCommand(new Command.UpdateLeases(update)).thenApply(CommandResponse::isApplied);
    }

    public CompletableFuture<WriterGrant> openWriter(WriterRequest request) {
        return commitCommand(new Command.OpenWriter(request))
                .thenApply(_ -> new WriterGrant(state.getLeases().findWriterNumber(request), state.getUptimeMillis()));
    }

    /** Returns whether the writer still holds its lease. */
    public CompletableFuture<Boolean> releaseBlobs(WriterRelease release) {
        return updateLeases(LeaseUpdate.forRelease(Map.of(release.writer().name(), release.blobs())))
                .thenApply(_ -> state.getLeases().findWriterNumber(release.writer()) != 0);
    }

    /** Returns false if a log node does not answer, and fails if a needed blob is on none of them. */
    private CompletableFuture<Boolean> confirmNoLostBlob(Address departedNode) {
        return new LostBlobSearch(messenger, state, new LogObjectStore(log))
                .findLostBlob()
                .handle((lost, failure) -> {
                    if (failure == null && lost.isPresent()) {
                        throw LockstepException.format(
                                ErrorCode.INVALID_REQUEST,
                                "log node %s is silent, and no running log node has blob=%s; start it and drain it again, on an empty"
                                        + " directory only if its disk is lost",
                                departedNode,
                                lost.get());
                    }
                    return failure == null;
                });
    }

    private void updateMembers() {
        registry.updateNodes();
        archiveBarrier.updateMode().ifPresent(this::commitCommand);
        if (state.needsConnectorReserve()) {
            var _ = commitCommand(new Command.ReserveConnectorIds());
        }
        List<String> endedLeases = new ArrayList<>(archiveExport.selectEndedLeases(directory.getNodes()));
        endedLeases.addAll(state.getLeases()
                .listExpiredNames(state.getLatestTimestamp(), state.getHistory().isStandby()));
        if (state.getLeases().findLeases(ArchiveProtocol.LEASE_PREFIX).keySet().stream()
                .anyMatch(ArchiveProtocol::isDemotionLease)) {
            endedLeases.removeIf(name -> name.startsWith(LeaseTable.SNAPSHOT_PREFIX));
        }
        if (!endedLeases.isEmpty()) {
            var _ = updateLeases(LeaseUpdate.forRemoval(endedLeases));
        }
        gatewayCount = directory.countNodes(NodeRole.GATEWAY);
        LogView next = logMembership.findNextView(state.getLogView());
        if (viewUpdate.isDone() && next != null) {
            viewUpdate = commitLogView(next);
        }
    }

    private CompletableFuture<Boolean> commitLogView(LogView next) {
        return replica.replicateCommand(Command.CODEC.encode(new UpdateLogView(next)));
    }
}
