package dev.lockstep.worker.coordinator;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.worker.status.TopologyUpdate;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.HistoryHold;
import dev.lockstep.worker.topology.OutputSeal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls the {@link WorkerCoordinator}. Each request is idempotent and goes to every sequencer, of which only the leader
 * answers. A call fails with {@code UNAVAILABLE} if no leader has answered within about 10 s. The topology, the seal and the
 * status are those of one pool, at first the default one.
 */
public final class CoordinatorClient {
    record HoldChange(String name, @Nullable HistoryHold hold) {}

    record SealResult(boolean isSealed, long epochId) {}

    record DrainChange(Address worker, boolean isDraining) {}

    record TopologyRequest(String pool, long knownVersion, OutputSeal published, long heldTimestamp) {}

    record PoolTimestamp(String pool, long timestamp) {}

    record StepReport(long generation, long timestamp, boolean needsGap) {}

    record PoolStatuses(Map<String, WorkerClusterStatus> statusesByPool) {}

    static final MessageType<StepReport> REPORT_STEP = MessageType.of(620, Lane.LIVE, StepReport.class);
    static final RpcType<Empty, PoolStatuses> GET_POOL_STATUSES =
            RpcType.of(621, Lane.LIVE, Empty.class, PoolStatuses.class);

    static final RpcType<TopologyRequest, TopologyUpdate> GET_TOPOLOGY =
            RpcType.of(350, Lane.LIVE, TopologyRequest.class, TopologyUpdate.class);
    static final RpcType<String, WorkerClusterStatus> GET_STATUS =
            RpcType.of(351, Lane.LIVE, String.class, WorkerClusterStatus.class);
    static final RpcType<Long, WriteCapacity> GET_WRITE_CAPACITY =
            RpcType.of(390, Lane.LIVE, Long.class, WriteCapacity.class);
    static final RpcType<CheckpointReport, Boolean> REPORT_CHECKPOINT =
            RpcType.of(352, Lane.LIVE, CheckpointReport.class, Boolean.class);
    static final RpcType<PoolTimestamp, Empty> ABANDON_CHECKPOINT =
            RpcType.of(357, Lane.LIVE, PoolTimestamp.class, Empty.class);
    static final RpcType<PoolTimestamp, Boolean> IS_CHECKPOINT_RETAINED =
            RpcType.of(629, Lane.LIVE, PoolTimestamp.class, Boolean.class);
    static final RpcType<Long, Empty> REPORT_DIVERGENCE = RpcType.of(353, Lane.LIVE, Long.class, Empty.class);
    static final RpcType<PoolTimestamp, Empty> DISCARD_OUTPUT =
            RpcType.of(380, Lane.LIVE, PoolTimestamp.class, Empty.class);
    public static final RpcType<FailureArbiter.Request, FailureArbiter.Verdict> PROPOSE_FAILURE =
            RpcType.of(382, Lane.LIVE, FailureArbiter.Request.class, FailureArbiter.Verdict.class);
    static final RpcType<HoldChange, Empty> CHANGE_HOLD = RpcType.of(354, Lane.LIVE, HoldChange.class, Empty.class);
    static final RpcType<DrainChange, Empty> CHANGE_DRAIN = RpcType.of(355, Lane.LIVE, DrainChange.class, Empty.class);
    static final RpcType<Long, Checkpoint> FIND_REPLAY_BASE = RpcType.of(356, Lane.LIVE, Long.class, Checkpoint.class);

    static final RpcType<OutputSeal, SealResult> SEAL_OUTPUT =
            RpcType.of(395, Lane.LIVE, OutputSeal.class, SealResult.class);
    static final RpcType<String, OutputSeal> GET_SEAL = RpcType.of(396, Lane.LIVE, String.class, OutputSeal.class);

    private static final Duration RESEND_INTERVAL = Duration.ofMillis(500);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** Publication waits for the seal, so its calls have the timeout of a write. */
    private static final Duration SEAL_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_SEAL_ATTEMPT_COUNT = 60;

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerClient sequencers;
    private final String pool;

    public CoordinatorClient(Messenger messenger, SequencerClient sequencers) {
        this(messenger, sequencers, Pools.DEFAULT);
    }

    private CoordinatorClient(Messenger messenger, SequencerClient sequencers, String pool) {
        this.pool = pool;
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencers = sequencers;
    }

    public CoordinatorClient selectPool(String selectedPool) {
        return new CoordinatorClient(messenger, sequencers, selectedPool);
    }

    /** Returns the status of each pool that has workers or views, by name. */
    public CompletableFuture<Map<String, WorkerClusterStatus>> getPoolStatuses() {
        return callLeader(GET_POOL_STATUSES, new Empty()).thenApply(PoolStatuses::statusesByPool);
    }

    /** Reports that a pool other than the default one has computed {@code timestamp}, and is ready for another, with {@code needsGap} after a gap for reads. */
    public void reportStep(long generation, long timestamp, boolean needsGap) {
        messenger.multicast(sequencers.getSequencers(), REPORT_STEP, new StepReport(generation, timestamp, needsGap));
    }

    /** Returns whether a lease retains the parts of the checkpoint at {@code timestamp}. */
    public CompletableFuture<Boolean> isCheckpointRetained(long timestamp) {
        return callLeader(IS_CHECKPOINT_RETAINED, new PoolTimestamp(pool, timestamp));
    }

    /** Returns the topology if it is newer than {@code knownVersion}, and offers {@code published} as the next seal. */
    public CompletableFuture<TopologyUpdate> getTopology(long knownVersion, OutputSeal published) {
        return getTopology(knownVersion, published, 0);
    }

    /** Also asks that a rescaling keeps {@code heldTimestamp} readable, unless that is 0. The request expires after 30 s. */
    public CompletableFuture<TopologyUpdate> getTopology(long knownVersion, OutputSeal published, long heldTimestamp) {
        return callLeader(GET_TOPOLOGY, new TopologyRequest(pool, knownVersion, published, heldTimestamp));
    }

    /**
     * Makes {@code seal} or a later one durable. Returns false if its generation no longer serves, or its output is discarded. After
     * true, {@link SequencerClient#getHistory} includes the epoch of the output, which its cursor names.
     */
    public CompletableFuture<Boolean> sealOutput(OutputSeal seal) {
        return callLeader(SEAL_OUTPUT, seal, SEAL_ATTEMPT_TIMEOUT, MAX_SEAL_ATTEMPT_COUNT)
                .thenCompose(
                        result -> result.epochId() == sequencers.getHistory().getEpochId()
                                ? CompletableFuture.completedFuture(result.isSealed())
                                : sequencers.getStrictTimestamp().thenApply(_ -> result.isSealed()));
    }

    /** Returns a seal that covers all output that any gateway has published. The topology's seal may be older. */
    public CompletableFuture<OutputSeal> getSeal() {
        return callLeader(GET_SEAL, pool, SEAL_ATTEMPT_TIMEOUT, MAX_SEAL_ATTEMPT_COUNT);
    }

    /** Invalidates all feed cursors so far, unless that has happened since {@code knownDiscardedTimestamp}. */
    public CompletableFuture<Empty> discardOutput(long knownDiscardedTimestamp) {
        return callLeader(DISCARD_OUTPUT, new PoolTimestamp(pool, knownDiscardedTimestamp));
    }

    public CompletableFuture<WorkerClusterStatus> getClusterStatus() {
        return callLeader(GET_STATUS, pool);
    }

    public CompletableFuture<WriteCapacity> getWriteCapacity(long admittedBytes) {
        return callLeader(GET_WRITE_CAPACITY, admittedBytes);
    }

    /** Returns a retained checkpoint at or before {@code timestamp}, or fails with {@code TIMESTAMP_COMPACTED}. */
    public CompletableFuture<Checkpoint> findReplayBase(long timestamp) {
        return callLeader(FIND_REPLAY_BASE, timestamp);
    }

    /** The result is false if one of the {@link CheckpointReport#reusedTimestamps} is no longer retained. */
    public CompletableFuture<Boolean> reportCheckpoint(CheckpointReport report) {
        return callLeader(REPORT_CHECKPOINT, report);
    }

    /** Reports that a group will not save the checkpoint at {@code timestamp}, so that all groups' blobs of it are deleted. */
    public CompletableFuture<Empty> abandonCheckpoint(long timestamp) {
        return callLeader(ABANDON_CHECKPOINT, new PoolTimestamp(pool, timestamp));
    }

    /** Reports full log disks, so that data expires without a checkpoint. Timestamp 0 abandons no checkpoint. */
    public void reportFullDisks() {
        var _ = abandonCheckpoint(0);
    }

    public CompletableFuture<FailureArbiter.Verdict> proposeFailure(long generation, FailureProposal proposal) {
        return callLeader(PROPOSE_FAILURE, new FailureArbiter.Request(generation, proposal));
    }

    public void sendCheckpointVote(CheckpointVote vote) {
        messenger.multicast(sequencers.getSequencers(), CheckpointVote.TYPE, vote);
    }

    public void proposeControl(ControlProposal proposal) {
        messenger.multicast(sequencers.getSequencers(), ControlProposal.TYPE, proposal);
    }

    /** Reports that two replicas of {@code generation} disagree; the workers then replay from the checkpoint. */
    public CompletableFuture<Empty> reportDivergence(long generation) {
        return callLeader(REPORT_DIVERGENCE, generation);
    }

    /**
     * Durably keeps the history of {@code viewIds} after {@code afterTimestamp}, as far as it still exists, replacing
     * any hold of the same name. Each call is a replicated write, so advance a hold every few seconds at most.
     */
    public CompletableFuture<Empty> holdHistory(String name, Set<Integer> viewIds, long afterTimestamp) {
        return callLeader(CHANGE_HOLD, new HoldChange(name, new HistoryHold(new TreeSet<>(viewIds), afterTimestamp)));
    }

    public CompletableFuture<Empty> releaseHistory(String name) {
        return callLeader(CHANGE_HOLD, new HoldChange(name, null));
    }

    /** Starts or cancels moving the shards off {@code worker}. It may be stopped once its state is {@code DRAINED}. */
    public CompletableFuture<Empty> setDraining(Address worker, boolean isDraining) {
        return callLeader(CHANGE_DRAIN, new DrainChange(worker, isDraining));
    }

    private <Q, R> CompletableFuture<R> callLeader(RpcType<Q, R> type, Q request) {
        return callLeader(type, request, ATTEMPT_TIMEOUT, MAX_ATTEMPT_COUNT);
    }

    private <Q, R> CompletableFuture<R> callLeader(
            RpcType<Q, R> type, Q request, Duration attemptTimeout, int maxAttemptCount) {
        CompletableFuture<R> result = new CompletableFuture<>();
        sendAttempt(type, request, result, attemptTimeout, maxAttemptCount);
        return result;
    }

    private <Q, R> void sendAttempt(
            RpcType<Q, R> type,
            Q request,
            CompletableFuture<R> result,
            Duration attemptTimeout,
            int remainingAttemptCount) {
        if (result.isDone()) {
            return;
        }
        List<Address> members = sequencers.getSequencers();
        if (remainingAttemptCount == 0) {
            result.completeExceptionally(
                    LockstepException.format(ErrorCode.UNAVAILABLE, "no leader among sequencers=%s answered", members));
            return;
        }
        for (Address member : members) {
            environment.whenComplete(
                    messenger.call(member, type, request, attemptTimeout), result::complete, failure -> {
                        if (failure instanceof LockstepException refusal
                                && !refusal.getCode().isRetryable()) {
                            result.completeExceptionally(refusal);
                        }
                    });
        }
        environment
                .getScheduler()
                .schedule(
                        RESEND_INTERVAL,
                        () -> sendAttempt(type, request, result, attemptTimeout, remainingAttemptCount - 1));
    }
}
