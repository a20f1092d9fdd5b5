package dev.lockstep.worker.coordinator;

import com.google.common.collect.Maps;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Scheduler;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import dev.lockstep.worker.status.Heartbeats;
import dev.lockstep.worker.topology.Checkpoint;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PoolCoordinator} for each pool, and routes messages to them by name or by generation. One runs in each
 * sequencer process, and answers while that leads.
 */
public final class WorkerCoordinator {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final Duration LEASE_CLEANUP_INTERVAL = Duration.ofSeconds(1);

    private final Messenger messenger;
    private final SequencerNode sequencer;
    private final CoordinatorConfiguration configuration;
    private final Map<String, PoolCoordinator> pools = new TreeMap<>();

    /** Starts the coordinator on the event loop of {@code sequencer}. */
    public WorkerCoordinator(Messenger messenger, SequencerNode sequencer, CoordinatorConfiguration configuration) {
        this.messenger = messenger;
        this.sequencer = sequencer;
        this.configuration = configuration;
        openPool(Pools.DEFAULT);
        sequencer.setInitialControl(ControlCodec.encode(ControlRecord.NONE.withSemantics(SemanticsVersion.CURRENT)));
        registerWorkerHandlers();
        registerClientHandlers();
        Scheduler scheduler = messenger.getEnvironment().getScheduler();
        scheduler.scheduleRepeating(TICK_INTERVAL, () -> {
            loadTopologiesIfLeader();
            pools.values().forEach(PoolCoordinator::updateTopology);
        });
        scheduler.scheduleRepeating(LEASE_CLEANUP_INTERVAL, () -> {
            if (loadTopologiesIfLeader()) {
                pools.values().forEach(PoolCoordinator::releaseRemovedReplicas);
            }
        });
    }

    PoolCoordinator getDefaultPool() {
        return openPool(Pools.DEFAULT);
    }

    /** Returns the pool that has a layout of {@code generation}. */
    @Nullable
    PoolCoordinator findPool(long generation) {
        return pools.values().stream()
                .filter(pool -> pool.getTopology().hasGeneration(generation))
                .findFirst()
                .orElse(null);
    }

    /** Returns the checkpoint from which a new pool starts, if the default pool has one after which all pools decide transactions alike. */
    @Nullable
    Checkpoint findSeed() {
        Checkpoint checkpoint = getDefaultPool().getTopology().checkpoint();
        return checkpoint.hasVoteChecksum() ? checkpoint.toSeed() : null;
    }

    boolean hasUncheckedPool() {
        return pools.values().stream().anyMatch(pool -> pool.getTopology().isUnchecked());
    }

    boolean hasResponsiveWorker(Address worker) {
        return pools.values().stream().anyMatch(pool -> pool.hasResponsiveWorker(worker));
    }

    boolean isSeedAwaited() {
        return pools.values().stream().anyMatch(PoolCoordinator::isAwaitingSeed);
    }

    private PoolCoordinator openPool(String name) {
        return pools.computeIfAbsent(name, _ -> new PoolCoordinator(messenger, sequencer, configuration, name, this));
    }

    /** Any pool refuses the requests of a generation that has ended. */
    private PoolCoordinator getPool(long generation) {
        return Objects.requireNonNullElse(findPool(generation), getDefaultPool());
    }

    private PoolCoordinator getPool(Address worker) {
        return Stream.concat(
                        pools.values().stream().filter(pool -> pool.hasResponsiveWorker(worker)),
                        pools.values().stream()
                                .filter(pool -> pool.getTopology().getLayouts().stream()
                                        .anyMatch(layout -> layout.findGroup(worker) >= 0)))
                .findFirst()
                .orElse(getDefaultPool());
    }

    private void registerWorkerHandlers() {
        messenger.register(
                Heartbeats.TYPE,
                (source, heartbeats) -> openPool(heartbeats.getPool()).handleHeartbeats(source, heartbeats));
        messenger.register(
                CheckpointVote.TYPE,
                (source, vote) -> getPool(vote.generation()).addCheckpointVote(source, vote));
        messenger.register(
                ControlProposal.TYPE,
                (_, proposal) -> getPool(proposal.generation()).appendControl(proposal));
        messenger.register(
                CoordinatorClient.REPORT_STEP,
                (_, report) -> getPool(report.generation()).recordStep(report));
        messenger.register(
                CoordinatorClient.PROPOSE_FAILURE,
                (source, request) ->
                        callIfLeader(() -> getPool(request.generation()).handleFailureProposal(source, request)));
        registerQuery(
                CoordinatorClient.REPORT_CHECKPOINT,
                report -> getPool(report.generation()).addCheckpointReport(report));
        registerQuery(
                CoordinatorClient.IS_CHECKPOINT_RETAINED,
                request -> new WorkerLeases(sequencer.getLeases(), request.pool()).hasCheckpoint(request.timestamp()));
        registerQuery(CoordinatorClient.ABANDON_CHECKPOINT, request -> {
            // The disks are full for all pools, so each deletes its expired history.
            pools.forEach(
                    (name, pool) -> pool.abandonCheckpoint(name.equals(request.pool()) ? request.timestamp() : 0));
            return new Empty();
        });
    }

    private void registerClientHandlers() {
        registerCall(
                CoordinatorClient.SEAL_OUTPUT,
                seal -> getPool(seal.generation()).getSealer().handleSeal(seal));
        registerCall(
                CoordinatorClient.GET_SEAL, name -> openPool(name).getSealer().readSeal());
        messenger.register(
                CoordinatorClient.GET_TOPOLOGY,
                (source, request) -> callIfLeader(() -> CompletableFuture.completedFuture(
                        openPool(request.pool()).getTopologyUpdate(source, request))));
        registerQuery(
                CoordinatorClient.GET_WRITE_CAPACITY,
                admittedBytes -> getDefaultPool()
                        .getWriteCapacity(admittedBytes)
                        .withColdStorageOutage(sequencer.getNodes().stream()
                                .anyMatch(node -> node.attributes().containsKey(LogService.COLD_OUTAGE_ATTRIBUTE))));
        registerQuery(CoordinatorClient.GET_STATUS, name -> openPool(name).getStatus());
        registerQuery(CoordinatorClient.GET_POOL_STATUSES, _ -> describePools());
        registerQuery(
                CoordinatorClient.FIND_REPLAY_BASE,
                timestamp -> getDefaultPool().findReplayBase(timestamp));
        registerCall(CoordinatorClient.DISCARD_OUTPUT, request -> {
            PoolCoordinator pool = openPool(request.pool());
            return pool.submitCommand(current -> pool.discardOutput(current, request.timestamp()));
        });
        registerCall(
                CoordinatorClient.REPORT_DIVERGENCE,
                generation -> getPool(generation)
                        .submitCommand(current -> PoolCoordinator.handleDivergence(current, generation)));
        registerCall(
                CoordinatorClient.CHANGE_HOLD,
                change -> getDefaultPool().submitCommand(current -> current.withHold(change.name(), change.hold())));
        registerCall(
                CoordinatorClient.CHANGE_DRAIN,
                change -> getPool(change.worker())
                        .submitCommand(current -> current.withDraining(change.worker(), change.isDraining())));
    }

    private CoordinatorClient.PoolStatuses describePools() {
        Map<String, WorkerClusterStatus> statuses =
                new TreeMap<>(Maps.transformValues(pools, PoolCoordinator::getStatus));
        statuses.values()
                .removeIf(status -> status.isRemovable() && status.workers().isEmpty());
        return new CoordinatorClient.PoolStatuses(statuses);
    }

    private <Q, R> void registerQuery(RpcType<Q, R> type, Function<Q, R> handler) {
        registerCall(type, request -> CompletableFuture.completedFuture(handler.apply(request)));
    }

    private <Q, R> void registerCall(RpcType<Q, R> type, Function<Q, CompletableFuture<R>> handler) {
        messenger.register(type, (_, request) -> callIfLeader(() -> handler.apply(request)));
    }

    private <R> CompletableFuture<R> callIfLeader(Supplier<CompletableFuture<R>> call) {
        return loadTopologiesIfLeader() ? call.get() : new CompletableFuture<>();
    }

    private boolean loadTopologiesIfLeader() {
        sequencer.getPools().forEach(this::openPool);
        return pools.values().stream().allMatch(PoolCoordinator::loadTopologyIfLeader);
    }
}
