package dev.lockstep.worker;

import com.google.common.collect.Maps;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.state.SharedValueSize;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.memory.HeapBudget;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.WriteLease;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.checkpoint.CheckpointLoader;
import dev.lockstep.worker.checkpoint.CheckpointLoader.RestoredState;
import dev.lockstep.worker.checkpoint.Checkpointer;
import dev.lockstep.worker.checkpoint.PartAccess;
import dev.lockstep.worker.checkpoint.UploadSchedule;
import dev.lockstep.worker.coordinator.HistoryUsage;
import dev.lockstep.worker.coordinator.WorkerLeases;
import dev.lockstep.worker.exchange.Exchange;
import dev.lockstep.worker.history.FeedHistory;
import dev.lockstep.worker.history.PendingRetentions;
import dev.lockstep.worker.history.RetentionPolicy;
import dev.lockstep.worker.input.InputPrefetcher;
import dev.lockstep.worker.input.RecordStream;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputPublisher;
import dev.lockstep.worker.read.ReadService;
import dev.lockstep.worker.shard.ProgressReporter;
import dev.lockstep.worker.shard.ReplicaSupervisor;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.shard.ShardThread.FinishedStep;
import dev.lockstep.worker.shard.StepDriver;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.status.ViewMonitor;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's copy of one group's shards in one generation: it restores a checkpoint, and then computes every later
 * timestamp. Catching up and running live are the same loop. See {@link Phase} for the transitions.
 */
final class Replica implements ReplicaSupervisor.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private static final long OVERLOADED_STEP_MICROS = 250_000;
    /** A pool with longer steps asks for gaps during a scan, which would otherwise get one page for each step. */
    private static final long LONG_STEP_MICROS = 50_000;

    private static final int YIELD_DIVISOR = 4;
    private static final long BACKLOG_LAG_MILLIS = 500;

    /** With two layouts, the shares add up to less than one buffer, because each replica exceeds its own by a timestamp. */
    private static final int SERVING_BUFFER_DIVISOR = 2;

    private static final int NON_SERVING_BUFFER_DIVISOR = 4;

    private final WorkerContext context;
    private final int groupIndex;
    private final long restoreVersion;
    private final ReplicaSupervisor supervisor;
    private final HeapBudget heap;
    private final WriteLease writeLease;
    private final ObjectClient blobs;
    private final PartAccess parts;
    private final List<ShardThread> threads;
    private final ProgressReporter progress;
    private final FeedHistory history;
    private final PendingRetentions pendingRetentions = new PendingRetentions();
    private final OutputPublisher publisher;
    private final ViewMonitor viewMonitor;
    private final Checkpointer checkpointer;
    private final CheckpointLoader loader;

    /** The checksum at the last checkpoint timestamp, and while the layout is pending all from the seal on. */
    private final NavigableMap<Long, OutputChecksum> checksums = new TreeMap<>();

    private long startTimestamp;
    private Exchange exchange;
    private RecordStream records;
    private InputPrefetcher inputs;
    private StepDriver driver;
    private ReadService reads;
    private Topology topology;
    private Layout layout;
    private Phase phase = Phase.RESTORING;
    private Catalog catalog = Catalog.EMPTY;

    private OutputChecksum lastChecksum = OutputChecksum.UNKNOWN;
    private VoteChecksum votes = VoteChecksum.NONE;
    private long completedTimestamp;

    private long flaggedTimestamp;
    private SharedValueSize sharedValueSize = SharedValueSize.ZERO;
    private long pinnedTimestamp = Long.MAX_VALUE;
    private boolean hasOtherSemantics = true;
    private boolean isYielding;
    private boolean isCheckingLease;

    /** Starts restoring the checkpoint of {@code layout}. See {@link HeapBudget#openAccount} for {@code heapConflictListener}. */
    Replica(WorkerContext context, Topology topology, Layout layout, Runnable heapConflictListener) {
        Messenger messenger = context.messenger();
        Environment environment = context.getEnvironment();
        WorkerConfiguration configuration = context.configuration();
        long start = topology.getCheckpoint(layout).timestamp();
        this.context = context;
        this.topology = topology;
        this.layout = layout;
        this.restoreVersion = topology.version();
        supervisor = new ReplicaSupervisor(
                environment,
                context.coordinator(),
                layout.generation(),
                configuration.dataflow().semantics(),
                this);
        groupIndex = layout.findGroup(messenger.getLocalAddress());
        heap = configuration.memoryBudget().getHeap().openAccount(heapConflictListener);
        writeLease = new WriteLease(
                environment,
                context.sequencers().getLeaseService(),
                WorkerLeases.formatReplicaName(topology.pool(), layout.generation(), messenger.getLocalAddress()),
                restoreVersion,
                this::abandonReplica);
        blobs = new ObjectClient(
                environment, new LogObjectStore(context.sequencers().getLogClient()), writeLease);
        parts = context.createPartAccess();
        threads = context.createThreads(layout, groupIndex, parts, supervisor, this::close);
        supervisor.updateTopology(topology);
        viewMonitor = new ViewMonitor(environment, threads);
        progress = new ProgressReporter(environment, this::reportProgress);
        history = new FeedHistory(
                environment.getClock(),
                blobs,
                context.historyThreads(),
                configuration.historyBufferBytes(),
                new FeedHistory.Callbacks(
                        this::startNextStep, pendingRetentions::isDropped, context.coordinator()::reportFullDisks));
        publisher = new OutputPublisher(
                messenger, groupIndex, () -> context.coordinator().reportDivergence(layout.generation()));
        checkpointer = new Checkpointer(
                environment,
                blobs,
                parts,
                context.coordinator(),
                new Checkpointer.Source(layout.generation(), groupIndex, threads, history, () -> catalog, this::close),
                this::getUploadSchedule);
        openStreams(start);
        LOGGER.info("Restoring group={} of generation={} at timestamp={}", groupIndex, layout.generation(), start);
        ShardRange groupRange = new ShardRange(groupIndex, layout.getGroupCount());
        loader = new CheckpointLoader(
                blobs, parts, () -> this.topology.getCheckpoint(this.layout), groupRange, threads, this::finishRestore);
        loader.start();
    }

    /** Creates the components that have a position in the log. A restore that ends with a later checkpoint replaces them. */
    private void openStreams(long start) {
        Messenger messenger = context.messenger();
        Environment environment = context.getEnvironment();
        startTimestamp = start;
        completedTimestamp = start;
        exchange = new Exchange(
                messenger,
                context.exchangeSpool(),
                layout,
                groupIndex,
                start,
                context.configuration().exchangeRetentionBytes());
        records = new RecordStream(messenger, context.sequencers(), layout, groupIndex, start, this::startNextStep);
        records.setCatalogListener(this::addCatalogChange);
        inputs = new InputPrefetcher(environment, blobs, records, layout, groupIndex, this::startNextStep);
        driver = new StepDriver(
                environment, threads, groupIndex * threads.size(), exchange, inputs, progress, this::completeStep);
        reads = new ReadService(environment.getClock(), threads, start);
        configureExchange();
    }

    int getGroupIndex() {
        return groupIndex;
    }

    Layout getLayout() {
        return layout;
    }

    Phase getPhase() {
        return phase;
    }

    Exchange getExchange() {
        return exchange;
    }

    InputPrefetcher getInputs() {
        return inputs;
    }

    RecordStream getRecords() {
        return records;
    }

    OutputPublisher getPublisher() {
        return publisher;
    }

    ReadService getReads() {
        return reads;
    }

    FeedHistory getHistory() {
        return history;
    }

    /** Another replica's full history may keep this one from a drop or a shorter retention, so the next search knows of those. */
    HistoryUsage getHistoryUsage() {
        if (phase != Phase.RUNNING) {
            return HistoryUsage.NONE;
        }
        records.scanCatalogChanges();
        List<BlobId> neededBlobs = new ArrayList<>();
        List<BlobId> expiredBlobs = new ArrayList<>();
        history.collectBlobs(neededBlobs, expiredBlobs);
        return new HistoryUsage(BlobRanges.of(neededBlobs), BlobRanges.of(expiredBlobs));
    }

    ReplicaStatus getStatus() {
        return new ReplicaStatus(
                layout.generation(),
                phase,
                completedTimestamp,
                records.getLagMillis(completedTimestamp),
                Math.min(completedTimestamp - startTimestamp, StateStore.HISTORY_MILLIS),
                driver.getActiveMicros(),
                checkpointer.getBaseTimestamp(),
                getLeasedTimestamp(),
                loader.getLoadedPartCount(),
                checkpointer.isWriting(),
                supervisor.getSemantics(),
                hasOtherSemantics,
                viewMonitor.getStatuses(),
                new TreeMap<>(Maps.filterKeys(
                        checksums,
                        timestamp -> timestamp == flaggedTimestamp
                                || timestamp == topology.getSeal().timestamp())),
                votes,
                heap.getLimitBytes(),
                pinnedTimestamp,
                sharedValueSize,
                groupIndex);
    }

    /** Returns whether this replica is evicted, or is stale and a new one could start from a later timestamp. */
    boolean isReplaceable(Topology current) {
        return current.isEvicted(context.messenger().getLocalAddress(), restoreVersion)
                || (phase == Phase.STALE && current.getCheckpoint(layout).timestamp() > completedTimestamp);
    }

    void updateTopology(Topology newTopology, Layout newLayout) {
        boolean wasServing = topology.isServing(layout.generation());
        topology = newTopology;
        layout = newLayout;
        if (!wasServing) {
            // A layout that takes over may have finished the newest timestamp, for which the sequencers still wait.
            progress.repeatReport();
        }
        supervisor.updateTopology(newTopology);
        exchange.updateLayout(newLayout);
        configureExchange();
        records.updateLayout(newLayout);
        if (phase == Phase.RUNNING) {
            configureHistory();
            startNextStep();
        }
    }

    /** Does the periodic work: repairs lost messages, and stops if what is missing can no longer be had. */
    void repair() {
        if (phase == Phase.STALE) {
            return;
        }
        publisher.expireLeases();
        // A lease expires if the coordinator does not hear from this worker, and a newer checkpoint then releases its
        // blobs.
        long newestTimestamp = topology.getCheckpoint(layout).timestamp();
        boolean hasLostBlob = (parts.hasFailingRead() && newestTimestamp > getLeasedTimestamp())
                || (blobs.hasFailingRead() && newestTimestamp > completedTimestamp);
        if (!exchange.repair() || !records.repair() || hasLostBlob) {
            LOGGER.warn(
                    "The input or exchange messages of group={} after timestamp={} are gone; waiting for a newer checkpoint",
                    groupIndex,
                    completedTimestamp);
            close();
        } else if (phase == Phase.RUNNING) {
            checkpointer.adoptCheckpoint(topology.checkpoint(), completedTimestamp);
            if (parts.hasFailingPoll() && newestTimestamp > getLeasedTimestamp() && !isCheckingLease) {
                checkLease(getLeasedTimestamp());
            }
        }
    }

    /** Stops if the checkpoint at {@code leasedTimestamp} has been released. Polled reads also fail in an outage of cold storage, which steps survive. */
    private void checkLease(long leasedTimestamp) {
        isCheckingLease = true;
        context.getEnvironment()
                .whenComplete(
                        context.coordinator().isCheckpointRetained(leasedTimestamp),
                        isRetained -> {
                            isCheckingLease = false;
                            if (!isRetained && phase == Phase.RUNNING && leasedTimestamp == getLeasedTimestamp()) {
                                LOGGER.warn(
                                        "Stopping group={}, whose lease on checkpoint timestamp={} has expired",
                                        groupIndex,
                                        leasedTimestamp);
                                close();
                            }
                        },
                        _ -> isCheckingLease = false);
    }

    /** Stops the replica and frees its state. Idempotent. */
    void close() {
        if (phase != Phase.STALE) {
            phase = Phase.STALE;
            blobs.close();
            records.close();
            exchange.discardMessages();
            checkpointer.close();
            history.close();
            writeLease.close();
            threads.forEach(thread -> thread.close(context.idleExecutors()::add));
            parts.close();
            supervisor.stopProposals();
            heap.revokeAccount();
        }
    }

    /** Stops a pending or retiring replica whose operators hold heap that the serving one needs. */
    void releaseHeapUnlessServing() {
        if (phase != Phase.STALE
                && !topology.isServing(layout.generation())
                && heap.getUsedBytes() + heap.getReservedBytes() > 0) {
            LOGGER.warn(
                    "Abandoning group={} of generation={}, because both layouts together exceed max_operator_heap={}",
                    groupIndex,
                    layout.generation(),
                    heap.getLimitBytes());
            close();
        }
    }

    /** See {@link ShardThread#freeState}. */
    void freeState() {
        threads.forEach(ShardThread::freeState);
    }

    /** Returns the oldest checkpoint whose parts this replica reads, or 0. */
    private long getLeasedTimestamp() {
        long timestamp = phase == Phase.RESTORING ? startTimestamp : checkpointer.getLeasedTimestamp();
        return timestamp == ChunkLog.NO_LEASE ? 0 : timestamp;
    }

    private void finishRestore(RestoredState state) {
        LOGGER.info(
                "Restored group={} of generation={} at timestamp={}",
                groupIndex,
                layout.generation(),
                state.timestamp());
        if (state.timestamp() != startTimestamp) {
            records.close();
            openStreams(state.timestamp());
        }

        phase = Phase.RUNNING;
        catalog = state.catalog();
        threads.forEach(
                thread -> thread.runBeforeNextStep(shard -> shard.getControl().setHeapAccount(heap)));

        checkpointer.finishRestore(completedTimestamp, state);
        configureHistory();
        startNextStep();
    }

    /** No client waits for a pending layout, so it waits for its slowest replica, which could not catch up otherwise. */
    private void configureExchange() {
        exchange.setCheckpointTimestamp(topology.getCheckpoint(layout).timestamp());
        boolean isPending = layout.equals(topology.pending());
        exchange.setAcknowledgmentListener(isPending ? this::startNextStep : null);
        // Any other layout might discard the messages beyond a smaller share, which a recovering replica needs.
        exchange.setRetentionBytes(
                context.configuration().exchangeRetentionBytes() / (isPending ? getBufferDivisor() : 1));
    }

    private void addCatalogChange(StoredCatalog change) {
        supervisor.addCatalogChange(change);
        pendingRetentions.addCatalogChange(change);
        updateRetentionPolicy();
    }

    private void updateRetentionPolicy() {
        history.setPolicy(RetentionPolicy.of(catalog, topology.holds().values(), pendingRetentions));
    }

    private void configureHistory() {
        pendingRetentions.setActiveVersion(catalog.getVersion());
        updateRetentionPolicy();
        history.setDeletedBlobs(topology.getDeletedHistory());
        history.setBudgetBytes(context.configuration().historyBufferBytes() / getBufferDivisor());
        history.setWriter(isWriter());
    }

    /** Returns the divisor for this replica's share of a buffer of the worker. */
    private int getBufferDivisor() {
        long layoutCount = topology.getLayouts().stream()
                .filter(candidate -> candidate.findGroup(context.messenger().getLocalAddress()) >= 0)
                .count();
        if (layoutCount <= 1) {
            return 1;
        }
        return topology.isServing(layout.generation()) ? SERVING_BUFFER_DIVISOR : NON_SERVING_BUFFER_DIVISOR;
    }

    private boolean isWriter() {
        return topology.isServing(layout.generation())
                && layout.getReplicas(groupIndex)
                        .getFirst()
                        .equals(context.messenger().getLocalAddress());
    }

    private void startNextStep() {
        if (phase == Phase.STALE) {
            return;
        }
        inputs.prefetchInput();
        driver.resumeStep();
        TimestampRecord next = inputs.peekRecord();
        if (phase != Phase.RUNNING || next == null) {
            return;
        }
        progress.handleInput(next.timestamp(), next.previousTimestamp());
        boolean isHistoryFull = history.isFull(!next.entries().isEmpty());
        if (isHistoryFull && history.areDisksFull()) {
            records.scanCatalogChanges();
        }
        if (!driver.isIdle() || isYielding || isHistoryFull || exchange.isFull()) {
            return;
        }
        driver.startStep(
                inputs.takeInput(),
                supervisor.getControl(next, catalog.getVersion()),
                next.findStep(topology.pool()) != null);
    }

    @Override
    public void resumeShards() {
        if (phase == Phase.RUNNING) {
            threads.forEach(ShardThread::resumeStage);
        }
    }

    /** If the other replica stops too, the coordinator rolls back. */
    @Override
    public void abandonReplica() {
        LOGGER.warn("Abandoning group={} after timestamp={}", groupIndex, completedTimestamp);
        close();
    }

    private void reportProgress(long reportedTimestamp, long readyTimestamp) {
        if (phase == Phase.RUNNING && topology.isServing(layout.generation()) && Pools.isDefault(topology.pool())) {
            context.sequencers().reportProgress(reportedTimestamp, readyTimestamp, driver.getStepMicros());
        }
    }

    /** A timestamp that changed only the tables has no output, and does not count as completed. */
    private void completeStep(TimestampRecord record, List<FinishedStep> steps) {
        votes = steps.stream()
                .map(FinishedStep::votes)
                .reduce(VoteChecksum::addShard)
                .orElseThrow();
        pinnedTimestamp =
                steps.stream().mapToLong(FinishedStep::pinnedTimestamp).max().orElseThrow();
        sharedValueSize = steps.stream()
                .map(FinishedStep::sharedValueSize)
                .reduce(SharedValueSize.ZERO, SharedValueSize::addSize);
        PoolStep poolStep = record.findStep(topology.pool());
        if (poolStep == null) {
            startNextStep();
            return;
        }
        long previousTimestamp = completedTimestamp;
        completedTimestamp = record.timestamp();
        boolean isBehind = records.getLagMillis(completedTimestamp) > BACKLOG_LAG_MILLIS;
        parts.setBacklog(isBehind);
        hasOtherSemantics = !steps.getFirst().semantics().equals(supervisor.getSemantics());
        supervisor.completeStep(completedTimestamp, steps.getFirst());
        if (!Pools.isDefault(topology.pool()) && GroupTree.isRoot(groupIndex)) {
            context.coordinator()
                    .reportStep(
                            layout.generation(),
                            completedTimestamp,
                            reads.takeScanFlag() && driver.getActiveMicros() > LONG_STEP_MICROS);
        }
        CompletedTimestamp output = CompletedTimestamp.fromShards(
                previousTimestamp,
                lastChecksum,
                restoreVersion,
                steps.stream().map(FinishedStep::output).toList());
        lastChecksum = output.checksum();
        publisher.publishOutput(output);
        if (steps.getFirst().catalog().getVersion() != catalog.getVersion()) {
            catalog = steps.getFirst().catalog();
            configureHistory();
        }
        history.append(output);
        recordChecksum(output.checksum(), poolStep.checkpoint());
        reads.completeTimestamp(completedTimestamp);
        if (topology.isServing(layout.generation())) {
            viewMonitor.refreshIfDue(catalog, output.errors());
        }
        if (poolStep.checkpoint()) {
            boolean isNeeded = completedTimestamp > topology.checkpoint().timestamp();
            checkpointer.setRecoveringReplica(topology.isDegraded() || topology.isCheckpointAwaited());
            checkpointer.handleCheckpoint(
                    completedTimestamp, output.checksum(), isNeeded && isWriter(), steps.getFirst());
            flaggedTimestamp = completedTimestamp;
        }
        yieldToCheckpoint();
        startNextStep();
    }

    private void recordChecksum(OutputChecksum checksum, boolean isCheckpoint) {
        boolean isPending = layout.equals(topology.pending());
        if (isPending || isCheckpoint) {
            checksums
                    .headMap(isPending ? topology.getSeal().timestamp() : Long.MAX_VALUE)
                    .clear();
            checksums.put(completedTimestamp, checksum);
        }
    }

    private UploadSchedule getUploadSchedule() {
        UploadSchedule schedule = UploadSchedule.forGroup(
                groupIndex,
                layout.getGroupCount(),
                context.sequencers()
                        .getLogClient()
                        .getPlacement()
                        .getView()
                        .members()
                        .size(),
                context.configuration().checkpointBytesPerSecond());
        UploadSchedule timed = topology.isCheckpointAwaited() ? schedule.asUrgent() : schedule;
        return topology.isDegraded() ? timed.withLongThrottle() : timed;
    }

    /**
     * Under overload, steps are long and leave no gaps for the slices of a checkpoint, so recovery time would grow without
     * bound. Both replicas then pause alike, so that the writer does not fall behind its peer.
     */
    private void yieldToCheckpoint() {
        long stepMicros = driver.getActiveMicros();
        if (flaggedTimestamp > topology.checkpoint().timestamp() && stepMicros > OVERLOADED_STEP_MICROS) {
            isYielding = true;
            context.getEnvironment()
                    .getScheduler()
                    .schedule(Duration.ofMillis(stepMicros / 1_000 / YIELD_DIVISOR), () -> {
                        isYielding = false;
                        startNextStep();
                    });
        }
    }
}
