package dev.lockstep.worker.client;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.expression.Expressions;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.client.ScanPosition.ShardPosition;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.history.HistoryPage;
import dev.lockstep.worker.history.HistoryRequest;
import dev.lockstep.worker.input.ChunkNotice;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputMessage;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.read.GroupStatistics;
import dev.lockstep.worker.read.ShardRead;
import dev.lockstep.worker.read.ShardTimeRanges;
import dev.lockstep.worker.replay.ReplayRead;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.HistoryHold;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's view of one pool's workers as one engine: complete timestamps, their history, and reads at a timestamp.
 *
 * <p>Create one for each node and call it on the event loop, where its callbacks and futures also run. Requests are
 * hedged between replicas and retried for up to 10 s, after which they fail with a retryable {@link LockstepException}.
 * {@code OVERLOADED} is passed on at once.
 */
public final class WorkerClient {
    private static final Duration TOPOLOGY_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration OUTPUT_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final Duration LOOKUP_HEDGE_DELAY = Duration.ofMillis(30);
    private static final Duration SCAN_HEDGE_DELAY = Duration.ofMillis(150);

    /** An old cursor means full pages, perhaps from disk, and hedging those would double the work of a storm. */
    private static final long MAX_HISTORY_HEDGE_MILLIS = 1_000;

    private static final long MIN_HISTORY_HEDGE_MILLIS = 150;
    private static final long RETRY_TIMEOUT_MILLIS = 10_000;
    private static final long MAX_STEP_WAIT_MILLIS = 300_000;
    private static final int MAX_PARALLEL_SHARD_COUNT = 32;

    private final Environment environment;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;
    private final ReplicaCaller caller;
    private final PrescanClient prescans;
    private final LiveOutput liveOutput;
    private final Messenger messenger;

    /** The outputs of all pools for which this node has a client. */
    private final List<LiveOutput> nodeOutputs;

    private final int treeRotation;
    private Topology topology = Topology.INITIAL;
    private boolean hasTopologyReply;
    private long checkedTimestamp;
    private CompletableFuture<?> outputRecovery = CompletableFuture.completedFuture(true);
    private LongConsumer discardListener = _ -> {};
    private LongSupplier heldTimestamp = () -> 0;
    private CompletableFuture<Boolean> stepCheck = CompletableFuture.completedFuture(false);

    /** Creates the client of the default pool. */
    public WorkerClient(Messenger messenger, SequencerClient sequencers) {

        this(messenger, sequencers, new CoordinatorClient(messenger, sequencers), new ArrayList<>());
        messenger.register(
                OutputMessage.TYPE,
                (source, message) -> List.copyOf(nodeOutputs).forEach(output -> output.acceptMessage(source, message)));
    }

    private WorkerClient(
            Messenger messenger,
            SequencerClient sequencers,
            CoordinatorClient coordinator,
            List<LiveOutput> nodeOutputs) {
        this.sequencers = sequencers;
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.coordinator = coordinator;
        this.caller = new ReplicaCaller(messenger);
        this.prescans = new PrescanClient(messenger);
        this.liveOutput = new LiveOutput(messenger, coordinator, this::readChecksum);
        this.nodeOutputs = nodeOutputs;
        nodeOutputs.add(liveOutput);
        this.treeRotation = environment.getRandom().nextInt(Integer.MAX_VALUE);
        environment.getScheduler().execute(this::pollTopology);
        environment.getScheduler().scheduleRepeating(OUTPUT_CHECK_INTERVAL, this::recoverLastOutput);
    }

    /** Starts a client of another pool on the same node. */
    public WorkerClient connectToPool(String pool) {
        WorkerClient client = new WorkerClient(messenger, sequencers, coordinator.selectPool(pool), nodeOutputs);
        client.setHeldTimestamp(() -> heldTimestamp.getAsLong());
        return client;
    }

    /** Sets the source of the oldest timestamp, or 0, that rescalings must keep readable, also in the pools that this client connects to. */
    public void setHeldTimestamp(LongSupplier source) {
        heldTimestamp = source;
    }

    /** Has the replicas scan for a write, and completes {@code result}. The caller may do that first, which stops the scan. */
    public void runPrescan(PrescanRequest request, CompletableFuture<Void> result) {
        prescans.runPrescan(topology.serving(), request, result);
    }

    /** Returns whether the pool's topology has not arrived, or {@link Topology#isUnchecked}. */
    public boolean mayBeUnchecked() {
        return !hasTopologyReply || topology.isUnchecked();
    }

    /** See {@link OutputSeal#discardedTimestamp}. */
    public long getDiscardedTimestamp() {
        return topology.getSeal().discardedTimestamp();
    }

    /**
     * Returns whether a request that has timed out after {@code elapsedMillis} should keep waiting, because its pool may be in a long step:
     * every group runs, has completed nothing that this client lacks, and in a standby has an imported step left. The default pool's steps are bounded, so it gets no such wait.
     */
    public CompletableFuture<Boolean> shouldAwaitStep(long elapsedMillis) {
        if (Pools.isDefault(topology.pool()) || elapsedMillis >= MAX_STEP_WAIT_MILLIS) {
            return CompletableFuture.completedFuture(false);
        }
        if (stepCheck.isDone()) {
            stepCheck = coordinator
                    .getClusterStatus()
                    .thenCompose(status ->
                            status.isServing() && status.getCompletedTimestamp() <= liveOutput.getPublishedTimestamp()
                                    ? sequencers.canComputeStep(topology.pool(), liveOutput.getPublishedTimestamp())
                                    : CompletableFuture.completedFuture(false))
                    .exceptionally(_ -> false);
        }
        return stepCheck.copy();
    }

    /** Returns the client for the workers' status, history holds and draining. */
    public CoordinatorClient getCoordinator() {
        return coordinator;
    }

    /**
     * Sets the only listener for timestamps that are complete on all shards. They arrive in increasing order. One may
     * be skipped, which the next shows by its previous timestamp; {@link #readHistory} then supplies it.
     */
    public void subscribe(Consumer<CompletedTimestamp> listener) {
        liveOutput.setListener(listener);
    }

    /** Lets the workers read a saved chunk of the uncommitted transaction that begins with {@code firstChunk}. */
    public void stageChunk(BlobSlice firstChunk, int chunkIndex, BlobSlice chunk) {
        Layout layout = topology.serving();
        if (layout != null) {
            ChunkNotice.sendNotice(messenger, layout, firstChunk, chunkIndex, chunk);
        }
    }

    /** Sets the only listener for {@link OutputSeal#discardedTimestamp}. It runs before any contradicting output arrives. */
    public void setDiscardListener(LongConsumer listener) {
        discardListener = listener;
    }

    /** Returns the hold called {@code name} in the newest topology that this client has received. */
    public @Nullable HistoryHold findHold(String name) {
        return topology.holds().get(name);
    }

    /** Asks for these rows in later timestamps, each of which says what {@code version} it covers. Versions must grow. */
    public void setSelection(long version, ViewSelection selection) {
        liveOutput.setSelection(version, selection);
    }

    /**
     * Returns about {@code maxBytes} of the consecutive timestamps after {@code afterTimestamp}: at least one, unless no
     * later one has been passed to the listener. Fails with {@code CURSOR_EXPIRED} beyond a view's retention. A view has
     * no deltas before it existed.
     */
    public CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        return readHistory(selection, afterTimestamp, maxBytes, true);
    }

    /** Like {@link #readHistory}, but reaches back over the whole {@code AS OF} window whatever the views' retention. */
    public CompletableFuture<List<CompletedTimestamp>> readStoredHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        return readHistory(selection, afterTimestamp, maxBytes, false);
    }

    private CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes, boolean isForFeed) {
        return afterTimestamp >= liveOutput.getPublishedTimestamp()
                ? CompletableFuture.completedFuture(List.of())
                : gatherHistory(selection, afterTimestamp, maxBytes, isForFeed).thenApply(this::selectPublished);
    }

    /** The workers' history may extend to timestamps that are not sealed yet. */
    private List<CompletedTimestamp> selectPublished(List<CompletedTimestamp> page) {
        return page.stream()
                .takeWhile(output -> output.timestamp() <= liveOutput.getPublishedTimestamp())
                .toList();
    }

    /** Reads the checksum at a timestamp from the history. It is unknown where that has expired, and no feed can resume there. */
    public CompletableFuture<OutputChecksum> readChecksum(long timestamp) {
        return gatherHistory(ViewSelection.EMPTY, timestamp - 1, 1, false)
                .thenApply(page -> page.getFirst().checksum())
                .exceptionallyCompose(failure -> LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED
                        ? CompletableFuture.completedFuture(OutputChecksum.UNKNOWN)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<CompletedTimestamp>> gatherHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes, boolean isForFeed) {

        long lagMillis = liveOutput.getPublishedTimestamp() - afterTimestamp;
        long hedgeDelayMillis = Math.clamp(lagMillis / 10, MIN_HISTORY_HEDGE_MILLIS, MAX_HISTORY_HEDGE_MILLIS);
        return callWithRetries(layout -> {
            GroupRange range = getRootRange(layout);
            return new HistoryRequest(
                            layout.generation(),
                            range,
                            selection,
                            afterTimestamp,
                            maxBytes,
                            isForFeed,
                            hedgeDelayMillis)
                    .gatherPages(caller, layout, range.split(layout.getGroupCount()), List.of())
                    .thenApply(HistoryPage::timestamps);
        });
    }

    /**
     * Reads the first pages of {@code request}, waiting until its timestamp is complete.
     *
     * @param partitionHash from {@code ReadRouting}; if present, only the shard that owns it is read
     */
    public CompletableFuture<ScanResult> startScan(ReadRequest request, OptionalLong partitionHash) {
        return startScan(request, partitionHash, null);
    }

    /** Starts a scan of a table at a timestamp before a restore, for which the workers replay an older checkpoint. */
    public CompletableFuture<ScanResult> startReplayScan(ReadRequest request, OptionalLong partitionHash) {
        return coordinator
                .findReplayBase(request.timestamp())
                .thenCompose(base -> startScan(request, partitionHash, base));
    }

    private CompletableFuture<ScanResult> startScan(
            ReadRequest request, OptionalLong partitionHash, @Nullable Checkpoint replayBase) {
        return callWithRetries(layout -> {
            int shardCount = layout.getShardCount();
            IntStream shards = partitionHash.isPresent()
                    ? IntStream.of(Hashing.getRangeIndex(partitionHash.getAsLong(), shardCount))
                    : IntStream.range(0, shardCount);
            List<ShardPosition> positions = shards.mapToObj(shard -> new ShardPosition(shard, ReadRequest.START))
                    .toList();
            return readPages(
                    layout, new ScanPosition(request, layout, positions, replayBase), partitionHash.isPresent());
        });
    }

    /** Reads the next pages. After a rescaling or a rollback it fails as retryable, and the scan must start again. */
    public CompletableFuture<ScanResult> continueScan(ScanPosition position) {
        // An empty result ends the retries, since a generation never returns.
        CompletableFuture<Optional<ScanResult>> pages = callWithRetries(_ -> {
            Layout layout = findLayout(position);
            return layout == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readPages(layout, position, false).thenApply(Optional::of);
        });
        return pages.thenApply(result -> result.orElseThrow(() -> LockstepException.format(
                ErrorCode.UNAVAILABLE,
                "the cluster changed from shardCount=%d in groupCount=%d of generation=%d during the scan",
                position.layout().getShardCount(),
                position.layout().getGroupCount(),
                position.layout().generation())));
    }

    /** Renews the lease on a timestamp on all shards, also of a pending layout, as each page of a scan of {@code relationId} does on its own shard. */
    public CompletableFuture<?> renewLease(int relationId, long timestamp) {
        byte[] request =
                new ReadRequest(relationId, timestamp, Expressions.TRUE, List.of(), ReadRequest.RENEWAL).encode();
        Layout pending = topology.pending();
        if (pending != null) {
            var _ = sendRenewals(pending, timestamp, request);
        }
        return callWithRetries(layout -> sendRenewals(layout, timestamp, request));
    }

    private CompletableFuture<?> sendRenewals(Layout layout, long timestamp, byte[] request) {
        return Futures.collectAll(IntStream.range(0, layout.getShardCount())
                .mapToObj(shard -> Futures.collectAll(layout.getReplicas(layout.getGroupOfShard(shard)).stream()
                        .map(replica -> caller.call(
                                        List.of(replica),
                                        ShardRead.SCAN,
                                        new ShardRead(layout.generation(), shard, timestamp, request),
                                        SCAN_HEDGE_DELAY)
                                .handle((_, failure) -> failure == null))
                        .toList()))
                .toList());
    }

    /** Returns the distribution of a timestamp column on every shard. */
    public CompletableFuture<List<List<TimeRange>>> fetchTimeRanges(int tableId, int column) {
        return callWithRetries(layout -> Futures.collectAll(IntStream.range(0, layout.getShardCount())
                .mapToObj(shard -> {
                    int group = layout.getGroupOfShard(shard);
                    return caller.call(
                                    layout.getReplicas(group),
                                    ShardTimeRanges.TYPE,
                                    new ShardTimeRanges.Request(layout.generation(), group, shard, tableId, column),
                                    SCAN_HEDGE_DELAY)
                            .thenApply(ShardTimeRanges::ranges);
                })
                .toList()));
    }

    /** Returns the statistics of the shards of every replica that answers. */
    public CompletableFuture<List<ShardStatistics>> getReplicaStatistics() {
        return callWithRetries(layout -> Futures.collectAll(IntStream.range(0, layout.getGroupCount())
                        .boxed()
                        .flatMap(group -> layout.getReplicas(group).stream()
                                .map(replica -> caller.call(
                                                List.of(replica),
                                                GroupStatistics.TYPE,
                                                new GroupStatistics.Request(layout.generation(), group),
                                                SCAN_HEDGE_DELAY)
                                        .thenApply(GroupStatistics::shards)
                                        .exceptionally(_ -> List.of())))
                        .toList())
                .thenApply(replicas -> replicas.stream().flatMap(List::stream).toList()));
    }

    /** Returns the statistics of every shard, from one replica each. */
    public CompletableFuture<List<ShardStatistics>> getStatistics() {
        return callWithRetries(layout -> Futures.collectAll(IntStream.range(0, layout.getGroupCount())
                        .mapToObj(group -> caller.call(
                                layout.getReplicas(group),
                                GroupStatistics.TYPE,
                                new GroupStatistics.Request(layout.generation(), group),
                                SCAN_HEDGE_DELAY))
                        .toList())
                .thenApply(groups -> groups.stream()
                        .flatMap(group -> group.shards().stream())
                        .toList()));
    }

    private CompletableFuture<ScanResult> readPages(Layout layout, ScanPosition position, boolean isLookup) {
        List<ShardPosition> shards = position.remainingShards();
        int readCount = Math.min(shards.size(), MAX_PARALLEL_SHARD_COUNT);
        List<CompletableFuture<ReadPage>> reads = shards.subList(0, readCount).stream()
                .map(shard -> readPage(layout, position, shard, isLookup))
                .toList();
        return Futures.collectAll(reads).thenApply(pages -> {
            List<ShardPosition> remaining = new ArrayList<>(shards.subList(readCount, shards.size()));
            for (int index = 0; index < readCount; index++) {
                if (!pages.get(index).isLast()) {
                    remaining.add(new ShardPosition(
                            shards.get(index).shardIndex(), pages.get(index).nextPosition()));
                }
            }
            return new ScanResult(
                    pages,
                    remaining.isEmpty()
                            ? null
                            : new ScanPosition(
                                    position.request(), position.layout(), remaining, position.replayBase()));
        });
    }

    private CompletableFuture<ReadPage> readPage(
            Layout layout, ScanPosition scan, ShardPosition shard, boolean isLookup) {
        List<Address> replicas = layout.getReplicas(layout.getGroupOfShard(shard.shardIndex()));
        byte[] request = scan.request().withPosition(shard.position()).encode();
        if (scan.replayBase() != null) {
            ReplayRead read = new ReplayRead(
                    scan.replayBase(), shard.shardIndex(), scan.layout().getShardCount(), request);
            return caller.call(replicas, ReplayRead.TYPE, read, SCAN_HEDGE_DELAY);
        }
        return caller.call(
                replicas,
                isLookup ? ShardRead.LOOKUP : ShardRead.SCAN,
                new ShardRead(
                        layout.generation(), shard.shardIndex(), scan.request().timestamp(), request),
                isLookup ? LOOKUP_HEDGE_DELAY : SCAN_HEDGE_DELAY);
    }

    private @Nullable Layout findLayout(ScanPosition position) {
        return Stream.of(topology.serving(), topology.retiring())
                .filter(layout -> layout != null && position.isValidIn(layout))
                .findFirst()
                .orElse(null);
    }

    private GroupRange getRootRange(Layout layout) {
        return new GroupRange(treeRotation % layout.getGroupCount(), layout.getGroupCount());
    }

    private <T> CompletableFuture<T> callWithRetries(Function<Layout, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        startAttempt(call, result, environment.getClock().getMonotonicMillis());
        return result;
    }

    private <T> void startAttempt(
            Function<Layout, CompletableFuture<T>> call, CompletableFuture<T> result, long startMillis) {
        Layout layout = topology.serving();
        CompletableFuture<T> attempt = layout == null
                ? CompletableFuture.failedFuture(
                        new LockstepException(ErrorCode.UNAVAILABLE, "no workers have joined pool=" + topology.pool()))
                : call.apply(layout);
        environment.whenComplete(attempt, result::complete, cause -> {
            LockstepException failure = LockstepException.from(cause);
            long elapsedMillis = environment.getClock().getMonotonicMillis() - startMillis;
            environment.whenComplete(
                    shouldRetry(failure, elapsedMillis),
                    isRetried -> {
                        if (isRetried) {
                            Duration delay = Duration.ofMillis(Math.clamp(elapsedMillis / 2, 10, 500));
                            environment.getScheduler().schedule(delay, () -> startAttempt(call, result, startMillis));
                        } else {
                            result.completeExceptionally(failure);
                        }
                    },
                    result::completeExceptionally);
        });
    }

    private CompletableFuture<Boolean> shouldRetry(LockstepException failure, long elapsedMillis) {
        if (!failure.getCode().isRetryable() || failure.getCode() == ErrorCode.OVERLOADED) {
            return CompletableFuture.completedFuture(false);
        }
        return elapsedMillis >= RETRY_TIMEOUT_MILLIS && ReplicaCaller.isUnanswered(failure)
                ? shouldAwaitStep(elapsedMillis)
                : CompletableFuture.completedFuture(elapsedMillis < RETRY_TIMEOUT_MILLIS);
    }

    /** Live output is never sent again, and a standby may get no later timestamp that would reveal the one that this client has missed. */
    private void recoverLastOutput() {
        boolean isStalled = liveOutput.getPublishedTimestamp() == checkedTimestamp;
        checkedTimestamp = liveOutput.getPublishedTimestamp();
        if (isStalled && outputRecovery.isDone() && sequencers.getHistory().isStandby()) {
            outputRecovery = coordinator
                    .getClusterStatus()
                    .thenCompose(status -> liveOutput.recoverOutput(
                            status.getCompletedTimestamp(),
                            selection -> gatherHistory(selection, status.getCompletedTimestamp() - 1, 1, false)));
        }
    }

    private void pollTopology() {
        environment.whenComplete(
                coordinator.getTopology(topology.version(), liveOutput.getPublishedSeal(), heldTimestamp.getAsLong()),
                update -> {
                    adoptTopology(update.topology());
                    hasTopologyReply = true;
                    environment.getScheduler().schedule(TOPOLOGY_POLL_INTERVAL, this::pollTopology);
                },
                _ -> pollTopology());
    }

    private void adoptTopology(@Nullable Topology received) {
        if (received != null && received.version() > topology.version()) {
            boolean isDiscarded = received.getSeal().discardedTimestamp()
                    != topology.getSeal().discardedTimestamp();
            topology = received;
            if (isDiscarded) {
                discardListener.accept(received.getSeal().discardedTimestamp());
            }
            Layout serving = received.serving();
            if (serving != null) {
                liveOutput.setLayout(serving, received.getSeal());
            }
        }
    }
}
