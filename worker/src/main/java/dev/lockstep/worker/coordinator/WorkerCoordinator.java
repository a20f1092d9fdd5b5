package dev.lockstep.worker.coordinator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.worker.coordinator.CheckpointScheduler.CompleteCheckpoint;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.status.TopologyUpdate;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places the workers and commits their checkpoints. One runs in each sequencer process and acts while that leads.
 *
 * <p>Its only durable state is the {@link Topology}, the replay bases and the {@link WorkerLeases}, changed by compare-and-set, so a deposed leader changes nothing.
 * Results are a function of the log, into which it puts the control records that the workers propose; a wrong suspicion
 * costs only time.
 */
public final class WorkerCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCoordinator.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration LEASE_CLEANUP_INTERVAL = Duration.ofSeconds(1);
    private static final long SEAL_INTERVAL_MILLIS = 1_000;
    private static final int FORMAT_VERSION = 6;
    private static final int OLDEST_FORMAT_VERSION = 5;
    private static final StoredCodec<StoredTopology> CODEC = StoredCodec.of(StoredTopology.class);

    /** The Raft log checksums these bytes. */
    private record StoredTopology(int formatVersion, Topology topology, List<Checkpoint> replayBases) {
        StoredTopology {
            checkArgument(
                    formatVersion >= OLDEST_FORMAT_VERSION && formatVersion <= FORMAT_VERSION,
                    "topology formatVersion=%s is not supported",
                    formatVersion);
        }
    }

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
    private final Rescaler rescaler;
    private final FailureArbiter arbiter;
    private final List<Command> commands = new ArrayList<>();
    private final Set<Address> directReporters = new TreeSet<>();
    private Topology topology = Topology.INITIAL;
    private List<Checkpoint> replayBases = List.of(Checkpoint.INITIAL);
    private OutputSeal reportedSeal = OutputSeal.NONE;
    private long proposalTimestamp;
    private boolean isCommitting;

    /** Commands and the maintenance of layouts alternate, so that neither starves the other. */
    private boolean isMaintenanceDue;

    /** Starts the coordinator on the event loop of {@code sequencer}. */
    public WorkerCoordinator(Messenger messenger, SequencerNode sequencer, CoordinatorConfiguration configuration) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencer = sequencer;
        this.configuration = configuration;
        this.health = new WorkerHealth(environment.getClock(), configuration);
        this.checkpoints = new CheckpointScheduler(environment.getClock(), health, configuration.checkpointInterval());
        this.logSpace = new LogSpaceCheck(environment, sequencer);
        this.rescaler = new Rescaler(environment.getClock(), health, logSpace, configuration);
        this.expiryPoll = new ExpiryPoll(messenger, health);
        this.leaseCleaner = new LeaseCleaner(environment, sequencer);
        this.arbiter = new FailureArbiter(health, configuration.replicaCount(), sequencer::getLatestTimestamp);
        sequencer.setInitialControl(ControlCodec.encode(ControlRecord.NONE.withSemantics(SemanticsVersion.CURRENT)));
        registerHandlers();
        environment.getScheduler().scheduleRepeating(TICK_INTERVAL, this::updateTopology);
        environment.getScheduler().scheduleRepeating(LEASE_CLEANUP_INTERVAL, () -> {
            if (loadTopologyIfLeader()) {
                leaseCleaner.releaseRemovedReplicas(topology);
            }
        });
    }

    private void registerHandlers() {
        new OutputSealer(environment, sequencer, this::loadTopologyIfLeader, () -> topology)
                .registerHandlers(messenger);
        messenger.register(Heartbeats.TYPE, this::handleHeartbeats);
        messenger.register(CheckpointVote.TYPE, checkpoints::addVote);
        messenger.register(ControlProposal.TYPE, (_, proposal) -> appendControl(proposal));
        messenger.register(CoordinatorClient.PROPOSE_FAILURE, this::handleFailureProposal);
        registerQuery(CoordinatorClient.GET_TOPOLOGY, request -> {
            if (request.published().timestamp() > reportedSeal.timestamp()) {
                reportedSeal = request.published();
            }
            return TopologyUpdate.forReceiver(topology, request.knownVersion());
        });
        registerQuery(
                CoordinatorClient.GET_WRITE_CAPACITY,
                _ -> new StatusBuilder(topology, health)
                        .buildWriteCapacity(sequencer.isBufferingInput(), sequencer.getGatewayCount()));
        registerQuery(
                CoordinatorClient.GET_STATUS,
                _ -> new StatusBuilder(topology, health).buildStatus(rescaler.getMissingLogBytes()));
        registerQuery(
                CoordinatorClient.FIND_REPLAY_BASE, timestamp -> CheckpointRetention.findBase(replayBases, timestamp));
        registerQuery(CoordinatorClient.REPORT_CHECKPOINT, report -> {
            checkpoints.addReport(topology, report);
            leaseCleaner.releaseBlobs(checkpoints.takeAbandonedBlobs());
            return new Empty();
        });
        registerQuery(CoordinatorClient.ABANDON_CHECKPOINT, timestamp -> {
            checkpoints.abandonCheckpoint(timestamp);
            if (expiryPoll.startPoll(topology)
                    && topology.checkpoint().isLegacy()
                    && replayBases.equals(List.of(topology.checkpoint()))) {
                leaseCleaner.trimLegacyLease(topology.checkpoint());
            }
            leaseCleaner.releaseBlobs(checkpoints.takeAbandonedBlobs());
            return new Empty();
        });

        registerCommand(CoordinatorClient.DISCARD_OUTPUT, this::discardOutput);
        registerCommand(CoordinatorClient.REPORT_DIVERGENCE, WorkerCoordinator::handleDivergence);
        registerCommand(
                CoordinatorClient.CHANGE_HOLD, (current, change) -> current.withHold(change.name(), change.hold()));
        registerCommand(
                CoordinatorClient.CHANGE_DRAIN,
                (current, change) -> current.withDraining(change.worker(), change.isDraining()));
    }

    private <Q, R> void registerQuery(RpcType<Q, R> type, Function<Q, R> handler) {
        messenger.register(
                type,
                (_, request) -> loadTopologyIfLeader()
                        ? CompletableFuture.completedFuture(handler.apply(request))
                        : new CompletableFuture<>());
    }

    private <Q> void registerCommand(RpcType<Q, Empty> type, BiFunction<Topology, Q, Topology> change) {
        messenger.register(type, (_, request) -> {
            CompletableFuture<Empty> result = new CompletableFuture<>();
            if (sequencer.isLeader()) {
                commands.add(new Command(current -> change.apply(current, request), result));
            }
            return result;
        });
    }

    private void handleHeartbeats(Address source, Heartbeats heartbeats) {
        health.addHeartbeats(heartbeats);
        if (loadTopologyIfLeader()) {
            directReporters.add(source);
            if (heartbeats.topologyVersion() < topology.version()) {
                messenger.send(source, TopologyUpdate.TYPE, new TopologyUpdate(topology));
            }
        }
    }

    /** Of the replicas' proposals after one timestamp, the first counts. The semantics change once all workers have them. */
    private void appendControl(ControlProposal proposal) {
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
        sequencer.appendControl(ControlCodec.encode(isAgreed ? control : control.withSemantics(null)));
    }

    private CompletableFuture<FailureArbiter.Verdict> handleFailureProposal(
            Address worker, FailureArbiter.Request request) {
        if (!loadTopologyIfLeader()) {
            return new CompletableFuture<>();
        }
        CompletableFuture<FailureArbiter.Verdict> verdict = arbiter.addProposal(worker, request);
        decideFailures();
        return verdict;
    }

    /** All views wait for this, so it runs at once after each proposal and commit. */
    private void decideFailures() {
        Topology next = isCommitting ? topology : arbiter.decideProposals(topology);
        if (!next.equals(topology)) {
            commitTopology(next, this::decideFailures);
        }
    }

    private boolean loadTopologyIfLeader() {
        if (!sequencer.isLeader()) {
            return false;
        }
        WorkerState state = sequencer.getWorkerState();
        if (state.version() > topology.version()) {
            StoredTopology stored = CODEC.decode(state.value());
            topology = stored.topology;
            replayBases = stored.replayBases;
            messenger.multicast(directReporters, TopologyUpdate.TYPE, new TopologyUpdate(topology));
            directReporters.clear();
        }
        return true;
    }

    private void updateTopology() {
        if (!loadTopologyIfLeader()) {
            commands.clear();
            expiryPoll.takeResult();
            arbiter.clearProposals();
            return;
        }
        health.refresh(topology);
        sequencer.setReplayStepMillis(health.getReplayStepMillis(topology));
        if (health.hasGroupOutage(topology)) {
            sequencer.reportWorkerOutage(logSpace.getFreeBytes());
        }
        decideFailures();
        releaseExpiredData();
        if (isCommitting) {
            return;
        }
        Layout serving = topology.serving();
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
            commitTopology(serving == null ? createFirstLayout() : maintainLayouts(serving), () -> {});
        }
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

    private Topology createFirstLayout() {
        List<WorkerStatus> workers = health.getEligibleWorkers(topology);
        int workerCount =
                (int) workers.stream().filter(worker -> !worker.isSpare()).count();
        int expectedCount = configuration.initialWorkerCount();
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
        if (GroupRepair.hasLostGroup(serving, health, topology)) {
            return rollBack(topology, "a replica group has stopped");
        }
        Layout repaired = GroupRepair.repairGroups(topology, serving, health, configuration.replicaCount());
        if (!repaired.equals(serving)) {
            return topology.withLayouts(repaired, topology.pending(), topology.retiring());
        }
        Layout merged = GroupMerger.planLayout(topology, serving, health, configuration.replicaCount());
        if (merged != null) {
            return rollBack(topology, merged, "the live workers fit groupCount=" + merged.getGroupCount());
        }
        return maintainRunningLayouts(serving);
    }

    /** Advances a rescaling, forgets drained workers that have stopped, and starts checkpoints. */
    private Topology maintainRunningLayouts(Layout serving) {
        Topology next = rescaler.advanceRescaling(topology, serving);
        for (Address worker : topology.drainingWorkers()) {
            if (health.isDead(worker) && serving.findGroup(worker) < 0) {
                next = next.withDraining(worker, false);
            }
        }
        boolean isUrgent =
                health.hasStaleReplica(serving, topology) || rescaler.isWaitingForCheckpoint(topology, serving);
        next = next.withCheckpointAwaited(
                isUrgent || (topology.isCheckpointAwaited() && health.hasRecoveringReplica(topology)));
        // A change reaches all workers, and a large cluster would have too many.
        next = next.withDegraded(serving.getGroupCount() <= GroupTree.FAN_OUT
                && !serving.getWorkers().stream().allMatch(worker -> health.isKeepingUp(serving, worker)));
        if (next.equals(topology)
                && checkpoints.startCheckpointIfDue(topology, serving, sequencer.getLatestTimestamp(), isUrgent)) {
            sequencer.requestCheckpoint();
        }
        return next;
    }

    private Topology discardOutput(Topology current, long knownDiscardedTimestamp) {
        if (current.getSeal().discardedTimestamp() != knownDiscardedTimestamp) {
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

    private static Topology handleDivergence(Topology current, long generation) {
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
        WorkerState state = sequencer.getWorkerState();
        List<Checkpoint> bases = CheckpointRetention.advanceBases(replayBases, complete.checkpoint());
        ReplicaLeases leases = ReplicaLeases.collectLeases(serving, health)
                .withPendingLayout(topology)
                .withRetiringLayout(topology, health);
        LeaseUpdate update = WorkerLeases.leaseCheckpoint(complete, topology.getDeletedHistory())
                .withRemoval(leaseCleaner
                        .getLeases()
                        .findUnusedCheckpoints(complete.checkpoint(), bases, leases.checkpointTimestamps()));
        long replayFloor = Math.min(bases.getFirst().timestamp(), leases.inputTimestamp());
        Topology next = topology.withCheckpoint(complete.checkpoint(), complete.loggedFailureId());
        if (next.rescalingBase() == null) {
            next = next.withDeletedHistory(topology.getDeletedHistory().getIntersection(complete.historyBlobs()));
        }
        commitState(next, bases, Math.max(replayFloor, state.replayFloorTimestamp()), update, isCommitted -> {
            // A writer that has restarted or begun another attempt has released its blobs, which costs only this
            // checkpoint.
            if (!isCommitted
                    && sequencer.getWorkerState().version() == state.version()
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
        long replayFloor = sequencer.getWorkerState().replayFloorTimestamp();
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
            LOGGER.info("Committing topology version={}: {}", topology.version() + 1, describeLayouts(next));
        } else if (!isSealDue()) {
            successListener.run();
            return;
        }
        WorkerState state = sequencer.getWorkerState();
        commitState(next, replayBases, state.replayFloorTimestamp(), LeaseUpdate.NONE, isCommitted -> {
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
        Topology sealed = next.withVersion(version).withSeal(next.getSeal().advanceTo(reportedSeal));
        byte[] value = CODEC.encode(new StoredTopology(FORMAT_VERSION, sealed, bases));
        isCommitting = true;
        environment.whenComplete(
                sequencer.compareAndSetWorkerState(new WorkerState(version, value, replayFloor), leaseUpdate),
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
