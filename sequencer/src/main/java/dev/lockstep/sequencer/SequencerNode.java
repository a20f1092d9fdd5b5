package dev.lockstep.sequencer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.leader.Leadership;
import dev.lockstep.sequencer.leader.PoolSchedule;
import dev.lockstep.sequencer.leader.RecordBudget;
import dev.lockstep.sequencer.leader.RecordFollowers;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FetchResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.LeaderStatus;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.sequencer.raft.RaftReplica;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import io.micrometer.core.instrument.MeterRegistry;
import io.microraft.exception.RaftException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry point of a sequencer process: one member of the Raft group that orders saved input into timestamps.
 *
 * <p>Create and call it on the event loop. The state that its getters return is committed; it is the newest only while
 * {@link #isLeader} holds.
 */
public final class SequencerNode {
    /** The heartbeat attribute that is {@code true} once the member can make up for the loss of another's disk. */
    public static final String CAUGHT_UP_ATTRIBUTE = "caught_up";

    private static final Logger LOGGER = LoggerFactory.getLogger(SequencerNode.class);

    /** A pool retains input for at most this multiple of the retention. */
    private static final int POOL_RETENTION_FACTOR = 6;

    /** A client learns from these responses that a transaction is saved. Reads and feeds wait for the seal instead. */
    private static final List<RpcType<?, ?>> COMMIT_REVEALING_TYPES = List.of(
            SequencerProtocol.SUBMIT,
            SequencerProtocol.CHANGE_CATALOG,
            SequencerProtocol.GET_CATALOG,
            SequencerProtocol.GET_PRODUCER,
            SequencerProtocol.LIST_PRODUCERS,
            SequencerProtocol.OPEN_PRODUCER_EPOCH);

    private final Messenger messenger;
    private final SequencerConfiguration configuration;
    private final SequencerState state = new SequencerState();
    private final RecordFollowers followers;
    private final SequencerClient client;
    private final HistoryGuard guard;
    private final ReachableNodes reachableNodes;
    private @Nullable RaftReplica replica;
    private @Nullable Leadership leadership;
    private boolean hasSynchronousArchive;
    private byte[] initialControl = new byte[0];

    /** Starts the member. A new group forms by itself once all configured members run with empty disks. */
    public SequencerNode(Messenger messenger, SequencerConfiguration configuration, NodeDescriptor descriptor) {
        Environment environment = messenger.getEnvironment();
        this.messenger = messenger;
        this.configuration = configuration;
        this.followers = new RecordFollowers(messenger);
        this.client = new SequencerClient(messenger, configuration.members(), descriptor);
        this.guard = new HistoryGuard(environment, state, client, this::getLeadership);
        this.reachableNodes = new ReachableNodes(environment.getClock());
        client.setAttributes(() -> Map.of(CAUGHT_UP_ATTRIBUTE, String.valueOf(isCaughtUp())));
        registerMemberHandlers();
        registerWriteHandlers();
        registerReadHandlers();
        registerArchiveHandlers();
        registerMetrics(environment.getMetrics());
        environment.whenComplete(
                RaftReplica.start(messenger, configuration, state, new ReplicaOwner()),
                started -> replica = started,
                environment::halt);
    }

    /** Returns this process's own client. */
    public SequencerClient getClient() {
        return client;
    }

    /** Lets sequencers whose log ends at {@code timestamp} start although other nodes have seen later timestamps. */
    public void setDiscardAfterTimestamp(long timestamp) {
        guard.setDiscardAfterTimestamp(timestamp);
    }

    /**
     * Sets the origin of the data directory, in the same task as the constructor. The result completes once the directory belongs
     * to a running group, which has begun a new incarnation if it is a copy.
     */
    public CompletableFuture<?> setDirectoryOrigin(DirectoryOrigin origin) {
        return guard.setDirectoryOrigin(origin);
    }

    /** Makes a new cluster begin as {@code standby}, unless that is null. Call it in the same task as the constructor. */
    public void setInitialStandby(@Nullable Standby standby) {
        guard.setInitialStandby(standby);
    }

    /** Selects the synchronous mode of the archive. Call it in the same task as the constructor. */
    public void setSynchronousArchive(boolean isSynchronous) {
        hasSynchronousArchive = isSynchronous;
    }

    /** Completes once clients may see {@code timestamp}; see {@link dev.lockstep.sequencer.leader.ArchiveBarrier}. Only on the leader. */
    public CompletableFuture<?> awaitArchive(long timestamp) {
        Leadership leader = getLeadership();
        return leader == null
                ? new CompletableFuture<>()
                : leader.getArchiveBarrier().awaitTimestamp(timestamp);
    }

    /** Returns false in a standby that has no state yet, whose workers must not start. */
    public boolean isLeader() {
        return getLeadership() != null && !state.isAwaitingImport();
    }

    /** Returns whether this member has passed the restart gate, holds everything that the others had at its start, and can write. */
    public boolean isCaughtUp() {
        return replica != null && replica.isCaughtUp();
    }

    public long getLatestTimestamp() {
        return state.getLatestTimestamp();
    }

    public WorkerState getWorkerState(String pool) {
        return state.getWorkerState(pool);
    }

    /** Returns the pools that have ever had workers. */
    public Set<String> getPools() {
        return state.getPools();
    }

    /** Returns whether the newest catalog places a view in {@code pool}, which is not the default one. */
    public boolean hasViews(String pool) {
        return state.getCatalogs().hasEntry(CatalogDifference.POOL_PREFIX + pool);
    }

    /**
     * Returns whether a pool may still retain the input after {@code timestamp}. Within the retention that costs nothing. Beyond
     * it, the lease ends before it could make the sequencers or the log nodes refuse input.
     */
    public boolean canRetainInput(long timestamp, boolean isLogSpaceLow) {
        long ageMillis = state.getAgeMillis(timestamp);
        long retentionMillis = configuration.retention().toMillis();
        return ageMillis <= retentionMillis
                || timestamp >= state.getWorkerState().replayFloorTimestamp()
                || (ageMillis <= POOL_RETENTION_FACTOR * retentionMillis
                        && !isLogSpaceLow
                        && state.getRetainedRecordBytes() < RecordBudget.MAX_RETAINED_BYTES / 2);
    }

    /** Returns the nodes that have sent a heartbeat during this term, or none if this member does not lead. */
    public List<NodeStatus> getNodes() {
        Leadership leader = getLeadership();
        return leader == null ? List.of() : leader.getNodes();
    }

    /**
     * Commits {@code next}, whose version must be the current one plus 1. The result is false if it is not, if the replay
     * floor would decrease, or if {@code leaseUpdate} is refused. After a failure, the outcome is unknown.
     */
    public CompletableFuture<Boolean> compareAndSetWorkerState(String pool, WorkerState next, LeaseUpdate leaseUpdate) {
        return callAsLeader(leader -> leader.compareAndSetWorkerState(pool, next, leaseUpdate));
    }

    /** Returns the id of the newest committed epoch. */
    public long getEpochId() {
        return state.getHistory().getEpochId();
    }

    /** Returns the committed seal with the latest timestamp, or no bytes if there is none. */
    public byte[] getOutputSeal(String pool) {
        return state.getOutputSeal(pool);
    }

    /** Commits a seal of the workers' output. After a failure, the outcome is unknown. */
    public CompletableFuture<?> commitOutputSeal(String pool, long timestamp, byte[] value) {
        return callAsLeader(leader -> leader.commitCommand(new Command.UpdatePoolSeal(pool, timestamp, value)));
    }

    /** Returns the committed leases, which the caller must not change. */
    public LeaseTable getLeases() {
        return state.getLeases();
    }

    /** Commits {@code update}, and returns whether it was applied. After a failure, the outcome is unknown. */
    public CompletableFuture<Boolean> updateLeases(LeaseUpdate update) {
        return callAsLeader(leader -> leader.updateLeases(update));
    }

    private <T> CompletableFuture<T> callAsLeader(Function<Leadership, CompletableFuture<T>> call) {
        Leadership leader = getLeadership();
        return leader == null
                ? failedFuture(new LockstepException(ErrorCode.UNAVAILABLE, "this sequencer is not the leader"))
                : call.apply(leader);
    }

    /** Sets the checkpoint flag on the next step of {@code pool}, unless this member loses the leadership first. */
    public void requestCheckpoint(String pool) {
        Leadership leader = getLeadership();
        if (leader != null && state.getHistory().isStandby()) {
            leader.getArchiveImport().requestCheckpoint(pool);
        } else if (leader != null) {
            leader.getIssuer().requestCheckpoint(pool);
        }
    }

    /** Sets the {@link TimestampRecord#control} of a new log's first record. Call it before this member can lead. */
    public void setInitialControl(byte[] control) {
        initialControl = control;
    }

    /** Sets the {@link TimestampRecord#control} of the next step of {@code pool}, unless it is replaced or the leadership is lost first. */
    public void appendControl(String pool, byte[] control) {
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.getIssuer().appendControl(pool, control);
        }
    }

    /** Applies {@code change} to this term's schedule of the pools other than the default one, if this member leads. */
    public void updatePoolSchedule(Consumer<PoolSchedule> change) {
        Leadership leader = getLeadership();
        if (leader != null) {
            change.accept(leader.getIssuer().getPoolSchedule());
            leader.getIssuer().issueWhenDue();
        }
    }

    /** Lets the log, which has room for {@code logFreeBytes}, buffer input. Call it regularly while a replica group is down. */
    public void reportWorkerOutage(long logFreeBytes) {
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.getIssuer().reportWorkerOutage(logFreeBytes);
        }
    }

    /** Returns whether this node leads, and has yet to learn that the input after {@code completedTimestamp} is that of an outage. */
    public boolean hasInheritedBacklog(long completedTimestamp) {
        Leadership leader = getLeadership();
        return leader != null && leader.getIssuer().hasInheritedBacklog(completedTimestamp);
    }

    /** Returns whether this node leads, and the workers are down or have yet to compute the input of their outage. */
    public boolean isBufferingInput() {
        Leadership leader = getLeadership();
        return leader != null && leader.getIssuer().isBufferingInput();
    }

    /** Returns whether this node leads, and has committed so much input since the last checkpoint that its replay would take seconds. */
    public boolean hasLongReplay() {
        Leadership leader = getLeadership();
        return leader != null && leader.getIssuer().hasLongReplay();
    }

    /** Returns the number of gateways that the leader has heard from, or 0 on another node. */
    public int getGatewayCount() {
        Leadership leader = getLeadership();
        return leader == null ? 0 : leader.getGatewayCount();
    }

    /** Spaces timestamps so that a worker which replays a step in at most {@code millis} catches up; 0 ends that. */
    public void setReplayStepMillis(int millis) {
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.getIssuer().setReplayStepMillis(millis);
        }
    }

    /** Returns the current term's leadership, starting or ending it as Raft requires. */
    private @Nullable Leadership getLeadership() {
        int term = replica == null ? 0 : replica.getLeaderTerm();
        if (leadership != null && leadership.getTerm() != term) {
            LOGGER.info("This sequencer no longer leads term={}", leadership.getTerm());
            leadership.endTerm();
            leadership = null;
        }
        if (leadership == null && replica != null && guard.tryOpen(replica)) {
            LOGGER.info(
                    "This sequencer leads term={} from timestamp={}",
                    replica.getLeaderTerm(),
                    state.getLatestTimestamp());
            leadership = new Leadership(messenger, configuration, replica, state, followers, client.getLogClient());
            leadership.getArchiveBarrier().setConfigured(hasSynchronousArchive);
            leadership.getIssuer().setInitialControl(initialControl);
        }
        return leadership;
    }

    private void registerMemberHandlers() {
        messenger.register(SequencerProtocol.FIND_LEADER, (source, probe) -> {
            guard.recordProbe(source, probe);
            Leadership leader = getLeadership();
            List<Address> members = replica == null ? List.of() : replica.getMembers();
            return leader == null
                    ? completedFuture(new LeaderStatus(false, 0, members))
                    : ignoreLeaderChange(guard.verifyNode(leader, source, probe))
                            .thenApply(_ -> new LeaderStatus(true, leader.getTerm(), members));
        });
        messenger.register(
                SequencerProtocol.PRESENCE,
                (source, presence) -> reachableNodes.recordPresence(source, presence.intervalMillis()));
        messenger.register(SequencerProtocol.PROGRESS, (_, progress) -> handleProgress(progress));
        messenger.register(SequencerProtocol.FOLLOW_RECORDS, (source, progress) -> {
            guard.recordTimestamp(source, progress.completedTimestamp());
            followers.renewLease(source);
            handleProgress(progress);
        });
        messenger.register(
                SequencerProtocol.HEARTBEAT,
                (source, heartbeat) ->
                        callLeader(source, leader -> completedFuture(leader.handleHeartbeat(source, heartbeat))));
    }

    private void registerWriteHandlers() {
        serve(SequencerProtocol.OPEN_WRITER, Leadership::openWriter);
        serve(SequencerProtocol.RELEASE_BLOBS, Leadership::releaseBlobs);
        serve(SequencerProtocol.UPDATE_LEASES, Leadership::updateLeases);
        serveCommand(SequencerProtocol.UPDATE_LEASES_AT_VERSION);
        serve(
                SequencerProtocol.LIST_LEASES,
                (leader, prefix) -> leader.readLinearizably(() -> new SequencerProtocol.LeaseList(
                        new TreeMap<>(state.getLeases().findLeases(prefix)))));
        serveOnPrimary(
                SequencerProtocol.OPEN_PRODUCER_EPOCH,
                (leader, opening) ->
                        leader.commitCommand(opening).thenApply(_ -> state.readOpenedProducer(opening.producer())));
        serveOnPrimary(SequencerProtocol.MATCH_SEQUENCES, Leadership::commitCommand);
        serveOnPrimary(SequencerProtocol.END_PRODUCER_EPOCH, Leadership::commitCommand);
        serveOnPrimary(
                SequencerProtocol.RETIRE_PRODUCERS,
                // A retirement is archived with the next timestamp.
                (leader, request) -> leader.commitCommand(new Command.RetireProducers(request.prefix()))
                        .thenCompose(response -> leader.getArchiveBarrier()
                                .awaitTimestamp(state.getLatestTimestamp() + 1)
                                .thenApply(_ -> response)));
        serve(
                SequencerProtocol.SUBMIT,
                (leader, submission) -> leader.getIssuer().submitInput(submission));
        serve(
                SequencerProtocol.CHANGE_CATALOG,
                (leader, change) -> leader.getIssuer().changeCatalog(change));
        serveOnPrimary(
                SequencerProtocol.PAUSE_INPUT,
                (leader, pause) ->
                        leader.getIssuer().pauseInput(pause.pauseId()).thenApply(_ -> new Empty()));
        messenger.register(SequencerProtocol.BATCH_END, (source, end) -> {
            Leadership leader = getLeadership();
            if (leader != null) {
                leader.getIssuer().handleBatchEnd(source, end);
            }
        });
        messenger.register(SequencerProtocol.RESUME_INPUT, (_, pause) -> {
            Leadership leader = getLeadership();
            if (leader != null) {
                leader.getIssuer().resumeInput(pause.pauseId());
            }
        });
        serve(
                SequencerProtocol.RETIRE_NODE,
                (leader, node) -> leader.retireNode(node).thenApply(_ -> new Empty()));
        serve(
                SequencerProtocol.DRAIN_LOG_NODE,
                (leader, node) -> leader.drainLogNode(node).thenApply(SequencerProtocol.DrainResponse::new));
    }

    private void registerReadHandlers() {
        serveUnlessRestoring(
                SequencerProtocol.GET_STRICT_TIMESTAMP,
                (leader, known) -> leader.readLinearizably(() -> new SequencerProtocol.StrictResponse(
                        new StrictTimestamp(
                                state.getLatestTimestamp(),
                                state.getCatalogs().getNewest().version()),
                        leader.describeLogEnd(known.version()),
                        requireNonNull(replica).getMedianWallMillis(),
                        state.getSealedTimestamp(),
                        leader.getArchiveBarrier().isActive(),
                        leader.getArchiveImport().findImportAgeMillis())));
        serveUnlessRestoring(
                SequencerProtocol.GET_CATALOG,
                (leader, request) ->
                        leader.readLinearizably(() -> state.getCatalogs().getUpdate(request.knownVersion())));
        serve(
                SequencerProtocol.GET_CATALOG_VERSION,
                (leader, request) ->
                        leader.readLinearizably(() -> state.getCatalogs().getVersionAt(request.timestamp())));
        serve(
                SequencerProtocol.CONFIRM_PRIMARY,
                (leader, _) -> leader.getArchiveBarrier().confirmPrimary().thenApply(_ -> new Empty()));
        serve(SequencerProtocol.GET_IMPORTED_STEP, (_, pool) -> completedFuture(state.getImportedStepTimestamp(pool)));
        serve(
                SequencerProtocol.GET_BARRIER,
                (leader, version) ->
                        leader.readLinearizably(() -> state.getCatalogs().findBarrier(version)));
        serve(
                SequencerProtocol.GET_REMOVED_TABLES,
                (leader, request) -> leader.readLinearizably(() -> state.getRemovedTables(request.afterTimestamp())));
        serve(
                SequencerProtocol.GET_PRODUCER,
                (leader, request) -> leader.readLinearizably(() -> readProducer(request)));
        serve(
                SequencerProtocol.LIST_PRODUCERS,
                (leader, request) -> leader.readLinearizably(() -> state.listProducers(request.prefix())));
        serve(
                SequencerProtocol.FETCH_RECORDS,
                (_, request) -> completedFuture(
                        new FetchResponse(state.readRecords(request.afterTimestamp(), request.maxCount()))));
        serve(SequencerProtocol.GET_GARBAGE_FENCE, (_, _) -> completedFuture(state.getGarbageFence()));
        serve(
                SequencerProtocol.GET_RETAINED_CATALOG_BYTES,
                (_, _) -> completedFuture(state.getCatalogs().getRetainedBytes()));
        serve(SequencerProtocol.GET_STATUS, (leader, _) -> completedFuture(leader.getClusterStatus()));
    }

    /** A standby cannot tell whether the primary has applied a transaction, so it reports only the last sequence number. */
    private ProducerHistory readProducer(SequencerProtocol.ProducerRequest request) {
        if (state.getHistory().isStandby() && request.toSequence() > 0) {
            throw Standby.createWriteRefusal();
        }
        return state.readProducer(request.producer(), request.fromSequence(), request.toSequence());
    }

    private void registerArchiveHandlers() {
        serve(ArchiveProtocol.REPORT, (leader, report) -> {
            leader.getArchiveBarrier().recordProgress(report.status());
            return leader.readLinearizably(() -> leader.getArchiveExport()
                    .handleReport(report, leader.getArchiveBarrier().issueStateId()));
        });
        serve(
                ArchiveProtocol.EXPORT_RECORDS,
                (_, request) -> completedFuture(state.exportRecords(
                        request.afterTimestamp(),
                        hasSynchronousArchive
                                && request.target() != null
                                && request.target().equals(state.getArchiveBinding()))));
        serve(
                ArchiveProtocol.EXPORT_SNAPSHOT,
                (leader, request) -> completedFuture(leader.getArchiveExport().readSnapshot(request)));
        serve(
                ArchiveProtocol.EXPORT_CATALOG,
                (leader, _) -> leader.readLinearizably(() -> state.getCatalogs().getUpdate(0)));
        serve(
                ArchiveProtocol.IMPORT_RECORDS,
                (leader, batch) -> leader.getArchiveImport().importRecords(batch));
        serve(
                ArchiveProtocol.PROMOTE,
                (leader, promotion) -> leader.getArchiveImport().promoteCluster(promotion));
        serve(ArchiveProtocol.DEMOTE, (leader, command) -> leader.getIssuer().demoteCluster(command));
        serveCommand(ArchiveProtocol.IMPORT_POOL_STATE);
        serveCommand(ArchiveProtocol.IMPORT_LEASES);
        serveCommand(ArchiveProtocol.RETAIN_INPUT);
        serveCommand(ArchiveProtocol.IMPORT_SNAPSHOT);
        serveCommand(ArchiveProtocol.RESERVE_UPTIME);
        serveCommand(ArchiveProtocol.BIND_ARCHIVE);
        serveCommand(ArchiveProtocol.REGISTER_COLD_CLAIM);
    }

    private double getArchiveLagSeconds() {
        Leadership leader = leadership;
        return leader == null ? 0 : leader.getArchiveExport().getLagMillis() / 1_000.0;
    }

    private void registerMetrics(MeterRegistry metrics) {
        metrics.gauge("lockstep.archive.lag.seconds", this, SequencerNode::getArchiveLagSeconds);
        metrics.gauge("lockstep.sequencer.timestamp", state, SequencerState::getLatestTimestamp);
        metrics.gauge("lockstep.sequencer.retained.bytes", state, SequencerState::getRetainedRecordBytes);
    }

    private void handleProgress(Progress progress) {
        followers.recordProgress(progress);
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.getIssuer().issueWhenDue();
        }
    }

    private <Q, R> void serve(RpcType<Q, R> type, BiFunction<Leadership, Q, CompletableFuture<R>> handler) {
        boolean revealsCommits = COMMIT_REVEALING_TYPES.contains(type);
        messenger.register(
                type,
                (source, request) -> callLeader(source, leader -> {
                    CompletableFuture<R> response = handler.apply(leader, request);
                    return revealsCommits
                            ? response.thenCompose(value -> leader.getArchiveBarrier()
                                    .awaitTimestamp(state.getLatestTimestamp())
                                    .thenApply(_ -> value))
                            : response;
                }));
    }

    private <Q extends Command> void serveCommand(RpcType<Q, Boolean> type) {
        serve(
                type,
                (leader, command) ->
                        leader.commitCommand(command).thenApply(SequencerProtocol.CommandResponse::isApplied));
    }

    private <Q, R> void serveOnPrimary(RpcType<Q, R> type, BiFunction<Leadership, Q, CompletableFuture<R>> handler) {
        serve(
                type,
                (leader, request) -> state.getHistory().isStandby()
                        ? failedFuture(Standby.createWriteRefusal())
                        : handler.apply(leader, request));
    }

    /** Without these requests a gateway has no catalog, and so serves no client. */
    private <Q, R> void serveUnlessRestoring(
            RpcType<Q, R> type, BiFunction<Leadership, Q, CompletableFuture<R>> handler) {
        serve(
                type,
                (leader, request) -> state.isAwaitingImport()
                                || Standby.RESTORING.equals(state.getHistory().standby())
                        ? new CompletableFuture<>()
                        : handler.apply(leader, request));
    }

    /** Answers a verified node if this member leads until the end of the request. Otherwise the node looks for the leader. */
    private <R> CompletableFuture<R> callLeader(Address source, Function<Leadership, CompletableFuture<R>> handler) {
        Leadership leader = getLeadership();
        if (leader == null || !guard.isVerified(source)) {
            return new CompletableFuture<>();
        }
        return ignoreLeaderChange(handler.apply(leader));
    }

    private static <R> CompletableFuture<R> ignoreLeaderChange(CompletableFuture<R> response) {
        return response.exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof RaftException
                ? new CompletableFuture<>()
                : failedFuture(failure));
    }

    private final class ReplicaOwner implements RaftReplica.Owner {
        @Override
        public void handleLeadershipChange() {
            getLeadership();
        }

        @Override
        public boolean mayBeginTerm(RaftReplica elected) {
            return guard.isOpen(elected);
        }

        @Override
        public int countReachableNodes() {
            return reachableNodes.countNodes();
        }

        @Override
        public DirectoryOrigin getDirectoryOrigin() {
            return guard.getDirectoryOrigin();
        }
    }
}
