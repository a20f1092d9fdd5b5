package dev.lockstep.worker.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.math.LongMath;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.worker.coordinator.CheckpointScheduler.CompleteCheckpoint;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.TopologyUpdate;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places the workers of one pool and commits their checkpoints, while its sequencer leads.
 *
 * <p>Its only durable state is the {@link Topology}, the replay bases and the {@link WorkerLeases}, changed by compare-and-set, so a deposed leader changes nothing.
 * Results are a function of the log, into which it puts the control records that the workers propose; a wrong suspicion
 * costs only time.
 */
final class PoolCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolCoordinator.class);

    private static final long SEAL_INTERVAL_MILLIS = 1_000;

    private record Command(UnaryOperator<Topology> change, CompletableFuture<Empty> result) {}

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerNode sequencer;
    private final CoordinatorConfiguration configuration;
    private final WorkerHealth health;
    private final CheckpointScheduler checkpoints;
    private final LogSpaceCheck logSpace;
    private final ExpiryPoll expiryPoll;
    private final LeaseCleaner leaseCleaner;
    private final HeldTimestamps heldTimestamps;
    private final Rescaler rescaler;
    private final FailureArbiter arbiter;
    private final OutputSealer sealer;
    private final String pool;
    private final WorkerCoordinator cluster;
    private final OutageAllowance outageAllowance = new OutageAllowance();
    private final PoolChecksums checksums = new PoolChecksums();
    private final List<Command> commands = new ArrayList<>();
    private final Set<Address> directReporters = new TreeSet<>();
    private Topology topology;
    private List<Checkpoint> replayBases = List.of(Checkpoint.INITIAL);
    private OutputSeal reportedSeal = OutputSeal.NONE;
    private long proposalTimestamp;
    private boolean isCommitting;
    private boolean needsReadGap;

    /** Commands and the maintenance of layouts alternate, so that neither starves the other. */
    private boolean isMaintenanceDue;

    PoolCoordinator(
            Messenger messenger,
            SequencerNode sequencer,
            CoordinatorConfiguration configuration,
            String pool,
            WorkerCoordinator cluster) {
        this.pool = pool;
        this.cluster = cluster;
        this.topology = Topology.createEmpty(pool, 0);
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencer = sequencer;
        this.configuration = configuration;
        this.health = new WorkerHealth(environment.getClock(), configuration);
        this.logSpace = new LogSpaceCheck(environment, sequencer);
        this.heldTimestamps = new HeldTimestamps(environment.getClock());
        this.rescaler = new Rescaler(environment.getClock(), health, logSpace, heldTimestamps, configuration);
        this.expiryPoll = new ExpiryPoll(messenger, health);
        this.leaseCleaner = new LeaseCleaner(environment, sequencer, pool);
        this.checkpoints = new CheckpointScheduler(
                environment.getClock(),
                health,
                configuration.checkpointInterval(),
                timestamp -> leaseCleaner.getLeases().hasCheckpoint(timestamp));
        this.arbiter = new FailureArbiter(health, configuration.replicaCount(), sequencer::getLatestTimestamp);
        this.sealer = new OutputSealer(environment, sequencer, this::loadTopologyIfLeader, () -> topology);
    }

    Topology getTopology() {
        return topology;
    }

    OutputSealer getSealer() {
        return sealer;
    }

    /** Returns whether {@code worker} has recently reported to this pool. */
    boolean hasResponsiveWorker(Address worker) {
        return health.findWorker(worker) != null;
    }

    TopologyUpdate getTopologyUpdate(Address source, CoordinatorClient.TopologyRequest request) {
        heldTimestamps.addReport(source, request.heldTimestamp());
        if (request.published().timestamp() > reportedSeal.timestamp()) {
            reportedSeal = request.published();
        }
        return TopologyUpdate.forReceiver(topology, request.knownVersion());
    }

    /** @param admittedBytes the estimated state of what the calling gateway has admitted since its last call */
    WriteCapacity getWriteCapacity(long admittedBytes) {
        return outageAllowance.updateCapacity(
                new StatusBuilder(topology, health).buildWriteCapacity(),
                sequencer.isBufferingInput() || hasOutage(),
                admittedBytes,
                sequencer.getGatewayCount());
    }

    WorkerClusterStatus getStatus() {
        return new StatusBuilder(topology, health)
                .buildStatus(
                        rescaler,
                        heldTimestamps,
                        !Pools.isDefault(pool) && !sequencer.hasViews(pool),
                        cluster::hasResponsiveWorker);
    }

    Checkpoint findReplayBase(long timestamp) {
        return CheckpointRetention.findBase(replayBases, timestamp);
    }

    void addCheckpointVote(Address worker, CheckpointVote vote) {
        checkpoints.addVote(worker, vote);
    }

    /** Returns whether the checkpoints whose parts {@code report} reuses are retained. */
    boolean addCheckpointReport(CheckpointReport report) {
        checkpoints.addReport(topology, report);
        leaseCleaner.releaseBlobs(checkpoints.takeAbandonedBlobs());
        return checkpoints.areReusedPartsRetained(report);
    }

    void abandonCheckpoint(long timestamp) {
        checkpoints.abandonCheckpoint(timestamp);
        if (expiryPoll.startPoll(topology)
                && topology.checkpoint().isLegacy()
                && replayBases.equals(List.of(topology.checkpoint()))) {
            leaseCleaner.trimLegacyLease(topology.checkpoint());
        }
        leaseCleaner.releaseBlobs(checkpoints.takeAbandonedBlobs());
    }

    void releaseRemovedReplicas() {
        leaseCleaner.releaseRemovedReplicas(topology);
    }

    /** Completes once {@code change} is committed. */
    CompletableFuture<Empty> submitCommand(UnaryOperator<Topology> change) {
        commands.add(new Command(change, new CompletableFuture<>()));
        return commands.getLast().result;
    }

    void recordStep(CoordinatorClient.StepReport report) {
        needsReadGap = report.needsGap();
        recordProgress(report.generation(), report.timestamp());
    }

    /** Lets a pool other than the default one have its next timestamp. */
    private void recordProgress(long generation, long completedTimestamp) {
        if (!Pools.isDefault(pool) && topology.isServing(generation)) {
            sequencer.updatePoolSchedule(schedule -> schedule.recordProgress(
                    pool, completedTimestamp, needsReadGap || health.hasRecoveringReplica(topology)));
        }
    }

    void handleHeartbeats(Address source, Heartbeats heartbeats) {
        health.addHeartbeats(heartbeats);
        if (loadTopologyIfLeader()) {
            directReporters.add(source);
            if (heartbeats.topologyVersion() < topology.version()) {
                messenger.send(source, TopologyUpdate.TYPE, new TopologyUpdate(topology));
            }
        }
    }

    /** Of the replicas' proposals after one timestamp, the first counts. The semantics change once all workers have them. */
    void appendControl(ControlProposal proposal) {
        if (!loadTopologyIfLeader()
                || !topology.isServing(proposal.generation())
                || proposal.timestamp() <= proposalTimestamp) {
            return;
        }
        proposalTimestamp = proposal.timestamp();
        ControlRecord control = proposal.control();
        boolean isAgreed = proposal.loggedSemantics().equals(SemanticsVersion.UNLOGGED)
                || health.getReplicas(requireNonNull(topology.serving()))
                        .allMatch(replica -> replica.semantics().equals(control.semantics()));
        sequencer.appendControl(pool, ControlCodec.encode(isAgreed ? control : control.withSemantics(null)));
    }

    CompletableFuture<FailureArbiter.Verdict> handleFailureProposal(Address worker, FailureArbiter.Request request) {
        CompletableFuture<FailureArbiter.Verdict> verdict = arbiter.addProposal(worker, request);
        decideFailures();
        return verdict;
    }

    /** All views wait for this, so it runs at once after each proposal and commit. */
    private void decideFailures() {
        Topology next = isCommitting || topology.serving() == null ? topology : arbiter.decideProposals(topology);
        if (!next.equals(topology)) {
            commitTopology(next, this::decideFailures);
        }
    }

    boolean loadTopologyIfLeader() {
        if (!sequencer.isLeader()) {
            return false;
        }
        WorkerState state = sequencer.getWorkerState(pool);
        if (state.value().length == 0) {
            topology = Topology.createEmpty(pool, state.version());
        } else if (state.version() > topology.version()) {
            StoredTopology stored = StoredTopology.decode(state.value());
            topology = stored.topology();
            replayBases = stored.replayBases();
            outageAllowance.handleStoredBytes(stored.outageAllowanceBytes());
            messenger.multicast(directReporters, TopologyUpdate.TYPE, new TopologyUpdate(topology));
            directReporters.clear();
        }
        return true;
    }

    void updateTopology() {
        if (!loadTopologyIfLeader()) {
            commands.clear();
            expiryPoll.takeResult();
            arbiter.clearProposals();
            return;
        }
        health.refresh(topology);
        checksums.recordChecksums(topology.serving(), health);
        updatePacing();
        decideFailures();
        releaseExpiredData();
        if (isCommitting) {
            return;
        }
        Layout serving = topology.serving();
        String releaseReason = Pools.isDefault(pool) ? null : findReleaseReason(serving);
        if (releaseReason != null) {
            releaseState(releaseReason);
            return;
        }
        CompleteCheckpoint complete = serving == null ? null : checkpoints.takeCompleteCheckpoint(topology, serving);
        if (complete != null && !complete.isAgreed()) {
            commitTopology(rollBack(topology, "two replicas disagree at a checkpoint"), () -> {});
        } else if (serving != null && complete != null) {
            commitCheckpoint(serving, complete);
        } else if (!commands.isEmpty() && !isMaintenanceDue) {
            isMaintenanceDue = true;
            executeCommands();
        } else {
            isMaintenanceDue = false;
            if (serving != null) {
                commitTopology(maintainLayouts(serving), () -> {});
            } else if (Pools.isDefault(pool)) {
                commitTopology(createFirstLayout(configuration.initialWorkerCount()), () -> {});
            } else if (topology.checkpoint().equals(Checkpoint.INITIAL)) {
                seedPool();
            } else {
                commitTopology(createFirstLayout(0), () -> {});
            }
        }
    }

    /** The heartbeats repeat a pool's reports of its steps, which may be lost or have gone to another leader. */
    private void updatePacing() {
        Layout serving = topology.serving();
        if (Pools.isDefault(pool)) {
            sequencer.setReplayStepMillis(health.getReplayStepMillis(topology));
            if (hasOutage()) {
                sequencer.reportWorkerOutage(logSpace.getFreeBytes());
            }
        } else if (serving == null) {
            sequencer.updatePoolSchedule(schedule -> schedule.removePool(pool));
        } else {
            OptionalLong heapLimitBytes = health.getReplicas(serving)
                    .mapToLong(replica -> LongMath.saturatedMultiply(replica.heapLimitBytes(), serving.getGroupCount()))
                    .min();
            sequencer.updatePoolSchedule(schedule -> schedule.addPool(pool, heapLimitBytes));
            health.getReplicas(serving)
                    .filter(replica -> replica.phase() == ReplicaStatus.Phase.RUNNING)
                    .mapToLong(ReplicaStatus::completedTimestamp)
                    .max()
                    .ifPresent(timestamp -> recordProgress(serving.generation(), timestamp));
        }
    }

    /** Returns whether a group is down, or the workers compute the input of an outage that began under another leader. */
    private boolean hasOutage() {
        return health.hasGroupOutage(topology)
                || Stream.ofNullable(topology.serving())
                        .flatMap(health::getReplicas)
                        .mapToLong(ReplicaStatus::completedTimestamp)
                        .max()
                        .stream()
                        .anyMatch(sequencer::hasInheritedBacklog);
    }

    /** Returns whether this pool has workers, and waits for the checkpoint from which they can start. */
    boolean isAwaitingSeed() {
        return !Pools.isDefault(pool)
                && cluster.findSeed() == null
                && !health.getEligibleWorkers(topology).isEmpty();
    }

    /** Starts a pool from the tables in the default pool's checkpoint. Its workers then backfill its views. */
    private void seedPool() {
        Checkpoint seed = cluster.findSeed();
        Topology next = createFirstLayout(0);
        if (seed != null && next.serving() != null) {
            LOGGER.info("Starting pool={} from the tables at timestamp={}", pool, seed.timestamp());
            commitState(
                    next.withCheckpoint(seed, 0).withVoteOffset(0L),
                    List.of(seed),
                    seed.timestamp(),
                    leaseCleaner.getLeases().leaseSeed(seed),
                    _ -> {});
        } else {
            commitTopology(forgetDrainedWorkers(topology), () -> {});
        }
    }

    /** Returns why a pool other than the default one must give up its state, if it must. */
    private @Nullable String findReleaseReason(@Nullable Layout serving) {
        if (serving != null
                && !sequencer.hasViews(pool)
                && health.getEligibleWorkers(topology).isEmpty()
                && serving.getWorkers().stream()
                        .allMatch(worker -> health.isDead(worker)
                                || topology.drainingWorkers().contains(worker))) {
            return "it has no views, and its workers are drained or dead";
        }
        PoolChecksums.Difference difference = findDifference();
        if (difference != null && Boolean.FALSE.equals(difference.hasSameTables())) {
            return "its tables differ from those of the default pool";
        }
        if (difference != null && topology.voteOffset() != null && topology.voteOffset() != difference.voteOffset()) {
            return "it has decided a transaction differently from the default pool";
        }
        return sequencer.canRetainInput(getReplayFloor(), logSpace.isSpaceLow())
                ? null
                : "the log cannot retain the input since its checkpoint";
    }

    /** Compares this pool with the default one, whose outcomes the clients get. */
    private PoolChecksums.@Nullable Difference findDifference() {
        return checksums.findDifference(cluster.getDefaultPool().checksums);
    }

    private Topology advanceComparison(Topology current) {
        PoolChecksums.Difference difference = topology.isUnchecked() ? findDifference() : null;
        if (difference != null && Boolean.TRUE.equals(difference.hasSameTables())) {
            LOGGER.info("The tables of pool={} equal those of the default pool", pool);
            return current.withVoteOffset(difference.voteOffset()).withComparingTables(false);
        }
        return current.withComparingTables(Pools.isDefault(pool) ? cluster.hasUncheckedPool() : topology.isUnchecked());
    }

    /** Ends all layouts and leases. Workers that remain or return start from a new seed. */
    private void releaseState(String reason) {
        LOGGER.warn(
                "Releasing the state of pool={} at checkpoint timestamp={}: {}",
                pool,
                topology.checkpoint().timestamp(),
                reason);
        long timestamp =
                Math.max(sequencer.getLatestTimestamp(), topology.getSeal().discardedTimestamp() + 1);
        Topology next = Topology.createEmpty(pool, topology.version())
                .withSeal(new OutputSeal(topology.version(), timestamp, OutputChecksum.UNKNOWN, timestamp));
        for (Address worker : topology.drainingWorkers()) {
            next = next.withDraining(worker, true);
        }
        commitState(
                next,
                List.of(Checkpoint.INITIAL),
                Long.MAX_VALUE,
                leaseCleaner.getLeases().removeAllLeases(),
                _ -> {});
    }

    /** Returns the timestamp after which this pool retains the input. */
    private long getReplayFloor() {
        return Pools.isDefault(pool)
                ? sequencer.getWorkerState(pool).replayFloorTimestamp()
                : leaseCleaner.getLeases().getInputTimestamp();
    }

    private void executeCommands() {
        List<Command> executed = List.copyOf(commands);
        commands.clear();
        Topology next = topology;
        for (Command command : executed) {
            next = command.change.apply(next);
        }
        commitTopology(next, () -> executed.forEach(command -> command.result.complete(new Empty())));
    }

    /** Waits for {@code expectedCount} workers, or with 0 until no more arrive. */
    private Topology createFirstLayout(int expectedCount) {
        List<WorkerStatus> workers = health.getEligibleWorkers(topology);
        int workerCount =
                (int) workers.stream().filter(worker -> !worker.isSpare()).count();

        if (expectedCount > 0 ? workerCount < expectedCount : workerCount == 0 || !health.isSettled()) {
            return topology;
        }
        int groupCount = Math.max(1, workerCount / configuration.replicaCount());
        Layout layout = ReplicaPlacement.createLayout(
                topology.version() + 1, workers, groupCount, configuration.replicaCount());
        return topology.withLayouts(layout, null, null);
    }

    private Topology maintainLayouts(Layout serving) {
        for (WorkerStatus worker : health.getResponsiveWorkers()) {
            // The drain of a silent worker is forgotten, so that a new process at its address can serve.
            if (worker.wasDraining() && !topology.drainingWorkers().contains(worker.address())) {
                return topology.withDraining(worker.address(), true);
            }
        }
        // A standby imports the generations of its primary's failures, without the check of commitState.
        if (!equals(cluster.findPool(serving.generation()))) {
            return rollBack(topology, "another pool has generation=" + serving.generation());
        }
        if (GroupRepair.hasLostGroup(serving, health, topology)) {
            return rollBack(topology, "a replica group has stopped");
        }
        Layout repaired = heldTimestamps.keepRetainingReplicas(
                serving, GroupRepair.repairGroups(topology, serving, health, configuration.replicaCount()), health);
        if (!repaired.equals(serving)) {
            return topology.withLayouts(repaired, topology.pending(), topology.retiring());
        }
        Layout merged = GroupMerger.planLayout(topology, serving, health, logSpace, configuration.replicaCount());
        if (merged != null) {
            return rollBack(
                    topology.withFormerGroupCount(Math.max(serving.getGroupCount(), topology.formerGroupCount())),
                    merged,
                    "the live workers fit groupCount=" + merged.getGroupCount());
        }
        return maintainRunningLayouts(serving);
    }

    /** Advances a rescaling, forgets drained workers that have stopped, and starts checkpoints. */
    private Topology maintainRunningLayouts(Layout serving) {
        // The holds are the default pool's, and name the views of all pools.
        Topology next = advanceComparison(forgetDrainedWorkers(rescaler.advanceRescaling(topology, serving)))
                .withHolds(cluster.getDefaultPool().topology.holds());
        boolean isUrgent = health.hasStaleReplica(serving, topology)
                || rescaler.isWaitingForCheckpoint(topology, serving)
                || (Pools.isDefault(pool) && cluster.isSeedAwaited());
        // A change reaches all workers, and a large cluster would have too many.
        boolean isSmall = serving.getGroupCount() <= GroupTree.FAN_OUT;
        boolean isRestoring = isSmall && checkpoints.hasRestoringReplica(serving);
        next = next.withCheckpointAwaited(
                isUrgent || isRestoring || (topology.isCheckpointAwaited() && health.hasRecoveringReplica(topology)));
        next = next.withDegraded(isSmall
                && !isRestoring
                && !serving.getWorkers().stream().allMatch(worker -> health.isKeepingUp(serving, worker)));
        if (next.equals(topology)
                && checkpoints.startCheckpointIfDue(
                        topology, serving, sequencer.getLatestTimestamp(), isUrgent, sequencer.hasLongReplay())) {
            sequencer.requestCheckpoint(pool);
        }
        return next;
    }

    private Topology forgetDrainedWorkers(Topology current) {
        Layout serving = topology.serving();
        Topology next = current;
        for (Address worker : topology.drainingWorkers()) {
            if (health.isDead(worker) && (serving == null || serving.findGroup(worker) < 0)) {
                next = next.withDraining(worker, false);
            }
        }
        return next;
    }

    Topology discardOutput(Topology current, long knownDiscardedTimestamp) {
        if (current.serving() == null || current.getSeal().discardedTimestamp() != knownDiscardedTimestamp) {
            return current;
        }
        long timestamp = Math.max(sequencer.getLatestTimestamp(), knownDiscardedTimestamp + 1);
        LOGGER.error(
                "A replay contradicts published output; discarding the feed cursors up to timestamp={}", timestamp);
        // If one group has replayed alone, the others hold the effects of messages that it may not have reproduced.
        Topology next =
                requireNonNull(current.serving()).getGroupCount() > 1 ? rollBack(current, "a replay differs") : current;
        return next.withSeal(new OutputSeal(
                requireNonNull(next.serving()).generation(), timestamp, OutputChecksum.UNKNOWN, timestamp));
    }

    /** Every commit advances the seal. One for the seal alone reaches all workers, which only a small cluster can afford. */
    private boolean isSealDue() {
        Layout serving = topology.serving();
        OutputSeal seal = topology.getSeal();
        return serving != null
                && serving.getGroupCount() <= GroupTree.FAN_OUT
                && seal.advanceTo(reportedSeal).timestamp() - seal.timestamp() >= SEAL_INTERVAL_MILLIS;
    }

    static Topology handleDivergence(Topology current, long generation) {
        Layout serving = current.serving();
        return serving != null && serving.generation() == generation
                ? rollBack(current, "two replicas disagree")
                : current;
    }

    /** Starts a new generation, in which every worker restores the checkpoint and replays the log. */
    private static Topology rollBack(Topology current, String reason) {
        Layout serving = requireNonNull(current.serving());
        return rollBack(current, new Layout(current.version() + 1, serving.shardsPerGroup(), serving.groups()), reason);
    }

    private static Topology rollBack(Topology current, Layout next, String reason) {
        LOGGER.warn(
                "Rolling the workers back to checkpoint timestamp={}: {}",
                current.checkpoint().timestamp(),
                reason);
        return current.withLayouts(next, null, null);
    }

    /** Older blobs and records stay for the replicas that are still restoring from them or replaying them. */
    private void commitCheckpoint(Layout serving, CompleteCheckpoint complete) {
        WorkerState state = sequencer.getWorkerState(pool);
        // Only the default pool rebuilds tables for AS OF reads.
        List<Checkpoint> bases = Pools.isDefault(pool)
                ? CheckpointRetention.advanceBases(replayBases, complete.checkpoint())
                : List.of(complete.checkpoint());
        ReplicaLeases leases = ReplicaLeases.collectLeases(serving, health)
                .withPendingLayout(topology)
                .withRetiringLayout(topology, health);
        LeaseUpdate update = leaseCleaner
                .getLeases()
                .leaseCheckpoint(complete, topology.getDeletedHistory())
                .withRemoval(leaseCleaner
                        .getLeases()
                        .findUnusedCheckpoints(complete.checkpoint(), bases, leases.checkpointTimestamps()));
        long replayFloor = Math.min(bases.getFirst().timestamp(), leases.inputTimestamp());
        Topology next = topology.withCheckpoint(complete.checkpoint(), complete.loggedFailureId());
        if (next.rescalingBase() == null) {
            next = next.withDeletedHistory(topology.getDeletedHistory().getIntersection(complete.historyBlobs()));
        }
        commitState(next, bases, Math.max(replayFloor, getReplayFloor()), update, isCommitted -> {
            // A writer that has restarted or begun another attempt has released its blobs, which costs only this
            // checkpoint.
            if (!isCommitted
                    && sequencer.getWorkerState(pool).version() == state.version()
                    && sequencer.getLeases().getLeasedBlobs().containsAll(complete.writtenBlobs())) {
                commands.add(new Command(
                        current -> rollBack(current, "feed history of a new checkpoint has been collected"),
                        new CompletableFuture<>()));
            }
        });
    }

    /** Returns whether older checkpoints are retained, although the window of {@code AS OF} has passed the newest one. */
    private boolean hasUnusedReplayBases() {
        Layout serving = topology.serving();
        return serving != null
                && topology.rescalingBase() == null
                && CheckpointRetention.hasUnusedBases(
                        replayBases, topology.checkpoint(), ReplicaLeases.collectLeases(serving, health));
    }

    /** The replicas learn from the topology which history is gone, since the manifests that list it stay as they are. */
    private void releaseExpiredData() {
        ExpiryPoll.Result expiry = isCommitting ? null : expiryPoll.takeResult();
        Layout serving = topology.serving();
        if (expiry == null || serving == null || !expiry.checkpoint().equals(topology.checkpoint())) {
            return;
        }
        WorkerLeases leases = leaseCleaner.getLeases();
        // The write leases of a group that is silent as a whole have its only history after the checkpoint.
        boolean hasSilentGroup = serving.groups().stream().anyMatch(expiry.silentWorkers()::containsAll);
        List<Address> evictedWorkers = expiry.silentWorkers().stream()
                .filter(worker ->
                        !hasSilentGroup && !leases.findReplicas(worker).isEmpty())
                .toList();
        LeaseUpdate update = leases.releaseBlobs(expiry.expiredBlobs())
                .withRemoval(evictedWorkers.stream()
                        .flatMap(worker -> leases.findReplicas(worker).stream())
                        .toList());
        List<Checkpoint> bases = replayBases;
        long replayFloor = getReplayFloor();
        if (hasUnusedReplayBases()) {
            bases = List.of(topology.checkpoint());
            replayFloor = Math.max(replayFloor, topology.checkpoint().timestamp());
            update = update.withRemoval(
                    leases.findUnusedCheckpoints(topology.checkpoint(), bases, ImmutableRangeSet.of()));
        }
        Topology next = topology.withDeletedHistory(topology.getDeletedHistory().withBlobs(expiry.expiredBlobs()))
                .withEvictedWorkers(evictedWorkers);
        if (!next.equals(topology) || !bases.equals(replayBases)) {
            commitState(next, bases, replayFloor, update, _ -> {});
        }
    }

    private void commitTopology(Topology next, Runnable successListener) {
        if (!next.equals(topology)) {
            LOGGER.info(
                    "Committing topology version={} of pool={}: {}",
                    topology.version() + 1,
                    pool,
                    describeLayouts(next));
        } else if (!isSealDue() && !outageAllowance.isCommitDue()) {
            successListener.run();
            return;
        }
        commitState(next, replayBases, getReplayFloor(), LeaseUpdate.NONE, isCommitted -> {
            if (isCommitted) {
                successListener.run();
            }
        });
    }

    private void commitState(
            Topology next,
            List<Checkpoint> bases,
            long replayFloor,
            LeaseUpdate leaseUpdate,
            Consumer<Boolean> listener) {
        long version = topology.version() + 1;
        if (next.hasGeneration(version) && cluster.findPool(version) != null) {
            // Messages name a layout by its generation alone, so this version is skipped.
            commitState(topology, replayBases, getReplayFloor(), LeaseUpdate.NONE, _ -> {});
            return;
        }
        Topology sealed = next.withVersion(version).withSeal(next.getSeal().advanceTo(reportedSeal));
        byte[] value = StoredTopology.encode(sealed, bases, outageAllowance.prepareCommit());
        boolean changesInputLease = !Pools.isDefault(pool) && next.serving() != null && replayFloor != getReplayFloor();
        isCommitting = true;
        environment.whenComplete(
                sequencer.compareAndSetWorkerState(
                        pool,
                        new WorkerState(version, value, Pools.isDefault(pool) ? replayFloor : 0),
                        changesInputLease
                                ? leaseCleaner.getLeases().addInputLease(leaseUpdate, replayFloor)
                                : leaseUpdate),
                isCommitted -> {
                    isCommitting = false;
                    loadTopologyIfLeader();
                    listener.accept(isCommitted);
                },
                _ -> isCommitting = false);
    }

    private static String describeLayouts(Topology described) {
        return described.getLayouts().stream()
                .map(layout -> "generation=%d groupCount=%d workerCount=%d"
                        .formatted(
                                layout.generation(),
                                layout.getGroupCount(),
                                layout.getWorkers().size()))
                .collect(Collectors.joining("; "));
    }
}
