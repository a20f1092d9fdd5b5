package dev.lockstep.worker;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.state.memory.HeapBudget;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.memory.MemoryUse;
import dev.lockstep.storage.cache.ObjectCache;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.checkpoint.ManifestThread;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.HistoryUsage;
import dev.lockstep.worker.exchange.Exchange;
import dev.lockstep.worker.exchange.ExchangeMessage;
import dev.lockstep.worker.exchange.ExchangeSpool;
import dev.lockstep.worker.exchange.ExchangeStatus;
import dev.lockstep.worker.history.HistoryPage;
import dev.lockstep.worker.history.HistoryRequest;
import dev.lockstep.worker.history.HistoryThreads;
import dev.lockstep.worker.input.ChunkNotice;
import dev.lockstep.worker.input.RecordMessage;
import dev.lockstep.worker.output.OutputMessage;
import dev.lockstep.worker.output.Subscription;
import dev.lockstep.worker.read.GroupPrescan;
import dev.lockstep.worker.read.GroupStatistics;
import dev.lockstep.worker.read.ReadService;
import dev.lockstep.worker.read.ShardRead;
import dev.lockstep.worker.read.ShardTimeRanges;
import dev.lockstep.worker.replay.OutcomeReader;
import dev.lockstep.worker.replay.ReplayService;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.status.HeartbeatRelay;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.status.ViewMonitor;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * The entry point of a worker process. It runs a {@link Replica} for each layout that lists it, usually one, and routes
 * messages to them by generation. Its own disk holds only copies, which shorten a restart.
 */
public final class WorkerNode {
    private final WorkerContext context;
    private final Messenger messenger;
    private final NodeDescriptor descriptor;
    private final ReplayService replays;
    private final Map<Long, Replica> replicas = new TreeMap<>();
    private Topology topology = Topology.INITIAL;
    private boolean wasDraining;

    /** Joins the cluster through {@code seeds}, the address of at least one sequencer. Call it on the event loop. */
    public WorkerNode(
            Messenger messenger, List<Address> seeds, NodeDescriptor descriptor, WorkerConfiguration configuration) {
        SequencerClient sequencers = new SequencerClient(messenger, seeds, descriptor);
        this.messenger = messenger;
        this.descriptor = descriptor;
        this.context = new WorkerContext(
                messenger,
                sequencers,
                new CoordinatorClient(messenger, sequencers).selectPool(configuration.getPool()),
                new ReplicaCaller(messenger),
                new HistoryThreads(messenger.getEnvironment(), Math.ceilDiv(configuration.threadCount(), 2)),
                new ManifestThread(messenger.getEnvironment()),
                new ExchangeSpool(messenger.getEnvironment()),
                new ObjectCache(
                        messenger.getEnvironment(), configuration.storage().cacheLimitBytes()),
                configuration,
                new ArrayDeque<>());
        this.replays = new ReplayService(
                messenger,
                sequencers,
                new OutcomeReader(context.caller(), () -> topology.serving()),
                context::createPartAccess,
                configuration.memoryBudget(),
                configuration.threadCount());
        new HeartbeatRelay(messenger, sequencers, configuration.getPool(), this::getStatus, this::updateTopology);
        registerMessageHandlers();
        registerRequestHandlers();
        registerMetrics(context.getEnvironment().getMetrics());
        ViewMonitor.registerMetrics(
                context.getEnvironment(),
                () -> replicas.values().stream()
                        .filter(replica ->
                                topology.isServing(replica.getLayout().generation()))
                        .flatMap(replica -> replica.getStatus().views().stream())
                        .toList());
        context.getEnvironment().getScheduler().scheduleRepeating(Exchange.REPAIR_INTERVAL, this::repairReplicas);
    }

    public WorkerStatus getStatus() {
        WorkerConfiguration configuration = context.configuration();
        MemoryBudget budget = configuration.memoryBudget();
        return new WorkerStatus(
                messenger.getLocalAddress(),
                configuration.getPool(),
                descriptor.zone(),
                descriptor.machine(),
                configuration.threadCount(),
                configuration.isSpare(),
                wasDraining,
                MemoryStatus.measureBudget(budget),
                replicas.values().stream().map(Replica::getStatus).toList());
    }

    /** Returns the heap of the feed history that is not uploaded yet, in all replicas. */
    long getUnsavedHistoryBytes() {
        return replicas.values().stream()
                .mapToLong(replica -> replica.getHistory().getUnsavedBytes())
                .sum();
    }

    /** Frees the native memory of a simulated worker that has been killed. No thread of the worker may still run. */
    public void freeState() {
        replicas.values().forEach(Replica::freeState);
        replays.freeState();
    }

    private void registerMessageHandlers() {
        registerMessage(
                ExchangeMessage.TYPE,
                ExchangeMessage::generation,
                (replica, source, message) -> replica.getExchange().handleMessage(source, message));
        registerMessage(
                ExchangeStatus.TYPE,
                ExchangeStatus::generation,
                (replica, source, status) -> replica.getExchange().handleStatus(source, status));
        registerMessage(
                ChunkNotice.TYPE,
                ChunkNotice::generation,
                (replica, _, notice) -> replica.getInputs().stageChunk(notice.chunk()));
        registerMessage(
                RecordMessage.TYPE,
                RecordMessage::generation,
                (replica, _, message) -> replica.getRecords().handleRecord(message.record()));

        registerMessage(
                OutputMessage.TYPE,
                OutputMessage::generation,
                (replica, source, message) -> replica.getPublisher().handleChildOutput(source, message));
    }

    private void registerRequestHandlers() {
        messenger.register(ShardRead.LOOKUP, (_, read) -> getReadService(read).lookUp(read));
        messenger.register(ShardRead.SCAN, (_, read) -> getReadService(read).scan(read));
        messenger.register(
                GroupPrescan.TYPE,
                (_, prescan) -> getRunningReplica(prescan.generation(), _ -> prescan.groupIndex())
                        .getReads()
                        .advancePrescan(PrescanRequest.decode(prescan.request())));
        messenger.register(Subscription.TYPE, this::handleSubscription);
        messenger.register(HistoryRequest.TYPE, this::readHistory);
        messenger.register(
                HistoryUsage.TYPE,
                (_, _) -> CompletableFuture.completedFuture(HistoryUsage.merge(
                        replicas.values().stream().map(Replica::getHistoryUsage).toList())));
        messenger.register(
                GroupStatistics.TYPE,
                (_, request) -> getRunningReplica(request.generation(), _ -> request.groupIndex())
                        .getReads()
                        .getStatistics());
        messenger.register(
                ShardTimeRanges.TYPE,
                (_, request) -> getRunningReplica(request.generation(), _ -> request.groupIndex())
                        .getReads()
                        .listTimeRanges(request));
    }

    private interface MessageHandler<M> {
        void handleMessage(Replica replica, Address source, M message);
    }

    private <M> void registerMessage(MessageType<M> type, ToLongFunction<M> generation, MessageHandler<M> handler) {
        messenger.register(type, (source, message) -> {
            Replica replica = replicas.get(generation.applyAsLong(message));
            if (replica != null && replica.getPhase() != Phase.STALE) {
                handler.handleMessage(replica, source, message);
            }
        });
    }

    private ReadService getReadService(ShardRead read) {
        return getRunningReplica(read.generation(), layout -> layout.getGroupOfShard(read.shardIndex()))
                .getReads();
    }

    /** A worker without a replica for the subscription has no use for its selection. */
    private CompletableFuture<Boolean> handleSubscription(Address source, Subscription subscription) {
        Replica replica = replicas.get(subscription.generation());
        return CompletableFuture.completedFuture(replica == null
                || replica.getPhase() == Phase.STALE
                || replica.getPublisher().handleSubscription(replica.getLayout(), source, subscription));
    }

    private CompletableFuture<HistoryPage> readHistory(Address source, HistoryRequest request) {
        Replica replica =
                getRunningReplica(request.generation(), _ -> request.range().head());
        Layout layout = replica.getLayout();
        CompletableFuture<HistoryPage> localPage = replica.getHistory()
                .read(request.selection(), request.afterTimestamp(), request.getShareBytes(1), request.isForFeed());
        return request.gatherPages(
                context.caller(), layout, request.range().splitTail(layout.getGroupCount()), List.of(localPage));
    }

    /** A worker can move to another group within a generation, so a request must also name the group that it means. */
    private Replica getRunningReplica(long generation, ToIntFunction<Layout> groupIndex) {
        Replica replica = replicas.get(generation);
        if (replica == null
                || replica.getPhase() != Phase.RUNNING
                || replica.getGroupIndex() != groupIndex.applyAsInt(replica.getLayout())) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "worker=%s is not running the requested group of generation=%d",
                    messenger.getLocalAddress(),
                    generation);
        }
        return replica;
    }

    /** Replicas are closed first, so that their threads free the old state before they restore the new. */
    private void updateTopology(Topology newTopology) {
        topology = newTopology;
        wasDraining |= topology.drainingWorkers().contains(messenger.getLocalAddress());
        Address address = messenger.getLocalAddress();
        for (Replica replica : List.copyOf(replicas.values())) {
            long generation = replica.getLayout().generation();
            Optional<Layout> layout = topology.getLayouts().stream()
                    .filter(candidate -> candidate.generation() == generation)
                    .filter(candidate -> candidate.findGroup(address) == replica.getGroupIndex())
                    .findFirst();
            if (layout.isPresent() && !replica.isReplaceable(topology)) {
                replica.updateTopology(topology, layout.get());
            } else {
                replica.close();
                replicas.remove(generation);
            }
        }
        for (Layout layout : topology.getLayouts()) {
            if (layout.findGroup(address) >= 0 && !layout.equals(topology.retiring())) {
                replicas.computeIfAbsent(
                        layout.generation(), _ -> new Replica(context, topology, layout, this::handleHeapConflict));
            }
        }
    }

    /** Runs on a shard's thread. */
    private void handleHeapConflict() {
        context.getEnvironment()
                .getScheduler()
                .execute(() -> replicas.values().forEach(Replica::releaseHeapUnlessServing));
    }

    private void repairReplicas() {
        replicas.values().forEach(Replica::repair);
        if (replicas.values().stream().anyMatch(replica -> replica.isReplaceable(topology))) {
            updateTopology(topology);
        }
    }

    private void registerMetrics(MeterRegistry metrics) {
        MemoryBudget budget = context.configuration().memoryBudget();
        metrics.gauge("lockstep.worker.state.resident.bytes", budget, MemoryBudget::getResidentBytes);
        metrics.gauge("lockstep.worker.state.undo.bytes", budget, account -> account.getUsedBytes(MemoryUse.UNDO_LOGS));
        metrics.gauge("lockstep.worker.state.chunk.bytes", budget, account -> account.getUsedBytes(MemoryUse.CHUNKS));
        metrics.gauge("lockstep.worker.state.value.bytes", budget, account -> account.getUsedBytes(MemoryUse.VALUES));
        metrics.gauge("lockstep.worker.state.buffer.bytes", budget, account -> account.getUsedBytes(MemoryUse.BUFFERS));
        metrics.gauge(
                "lockstep.worker.state.headroom.bytes",
                budget,
                account -> MemoryStatus.measureBudget(account).getHeadroomBytes());
        metrics.gauge("lockstep.worker.operator.heap.bytes", budget.getHeap(), HeapBudget::getUsedBytes);
        metrics.gauge("lockstep.worker.exchange.spooled.bytes", context.exchangeSpool(), ExchangeSpool::getStoredBytes);
        metrics.gauge("lockstep.worker.cache.bytes", context.cache(), ObjectCache::getSizeBytes);
        metrics.gauge("lockstep.worker.state.spilled.bytes", budget, MemoryBudget::getSpilledBytes);
    }
}
