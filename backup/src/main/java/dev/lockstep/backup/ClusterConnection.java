package dev.lockstep.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.AbstractIterator;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Blob;
import dev.lockstep.backup.archive.Pipeline;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.LogObjectStore;
import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.storage.manifest.BlobBundle;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.history.HistoryRequest;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.ReplicaCaller;
import dev.lockstep.worker.topology.GroupRange;
import dev.lockstep.worker.topology.HistoryHold;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking calls to a cluster from a process that is not one of its members. Create it on the event loop, and call it elsewhere. */
public final class ClusterConnection {
    static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterConnection.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
    private static final Duration DEMOTION_LEASE_DURATION = Duration.ofSeconds(10);
    private static final int MAX_PARALLEL_READ_COUNT = 8;
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final long MAX_PARALLEL_WRITE_BYTES = 8 << 20;

    /** A small blob counts as this size, which bounds the number of parallel writes. */
    private static final long MIN_WRITE_BYTES = 32 << 10;

    private final Environment environment;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;
    private final ReplicaCaller replicas;
    private final Threads threads;
    private final String owner;
    private final long processId;
    private final Supplier<@Nullable ArchiveStatus> statusSource;

    /** Connects a tool. */
    public ClusterConnection(Messenger messenger, List<Address> seeds) {
        this(
                messenger,
                seeds,
                Long.toHexString(messenger.getEnvironment().getRandom().nextLong()),
                () -> null);
    }

    ClusterConnection(
            Messenger messenger, List<Address> seeds, String owner, Supplier<@Nullable ArchiveStatus> statusSource) {
        this.environment = messenger.getEnvironment();
        this.sequencers = new SequencerClient(messenger, seeds);
        this.coordinator = new CoordinatorClient(messenger, sequencers);
        this.replicas = new ReplicaCaller(messenger);
        this.threads = Threads.create(environment, "archive-transfer");
        this.owner = owner;
        this.processId = environment.getRandom().nextLong();
        this.statusSource = statusSource;
        environment.getScheduler().execute(this::renewLeases);
    }

    public Archive openArchive(ArchiveLocation location) {
        return Archive.open(location, threads);
    }

    /** Reads the state linearizably. */
    public ClusterState fetchState() {
        return await(this::sendReport);
    }

    ClusterStatus fetchStatus() {
        return await(sequencers::getClusterStatus);
    }

    /** Makes all cursors so far expire. */
    void discardOutput() {
        long knownTimestamp = fetchTopology(Pools.DEFAULT).getSeal().discardedTimestamp();
        await(() -> coordinator.discardOutput(knownTimestamp));
    }

    String getOwner() {
        return owner;
    }

    Map<String, WorkerState> fetchWorkerStates() {
        return exportRecords(Long.MAX_VALUE, null).workerStates();
    }

    /** Returns the first records after {@code timestamp}, for a segment of {@code target} unless that is null. */
    LogExcerpt exportRecords(long timestamp, @Nullable ArchiveBinding target) {
        return callLeader(ArchiveProtocol.EXPORT_RECORDS, new ArchiveProtocol.ExportRequest(timestamp, target));
    }

    Topology fetchTopology(String pool) {
        WorkerState state = fetchWorkerStates().get(pool);
        return StoredTopology.fromState(pool, requireNonNull(state)).topology();
    }

    /** Repeats the idempotent {@code action} after a retryable failure, until two minutes have passed since the first. */
    public <T> T repeatUntilAvailable(Supplier<T> action) {
        for (long deadlineMillis = Long.MAX_VALUE; ; sleep(RETRY_DELAY)) {
            try {
                return action.get();
            } catch (LockstepException failure) {
                if (!failure.getCode().isRetryable() || getMonotonicMillis() > deadlineMillis) {
                    throw failure;
                }
                LOGGER.warn("Retrying: {}", failure.getMessage());
                deadlineMillis = Math.min(deadlineMillis, getMonotonicMillis() + RETRY_TIMEOUT.toMillis());
            }
        }
    }

    <Q, R> R callLeader(RpcType<Q, R> type, Q request) {
        return await(() -> sequencers.callInBackground(type, request));
    }

    /** Leases the records and the input after {@code timestamp}, as far as they still exist. */
    void retainInput(long timestamp) {
        callLeader(
                ArchiveProtocol.RETAIN_INPUT,
                new Command.RetainInput(ArchiveProtocol.formatLeaseName(owner, "input"), timestamp));
    }

    /** Leases all records and input that exist now, until {@link #releaseState}. */
    void retainStateInput() {
        callLeader(
                ArchiveProtocol.RETAIN_INPUT,
                new Command.RetainInput(ArchiveProtocol.formatLeaseName(owner, "state-input"), 0));
    }

    /** Returns whether the cluster still had all that {@code lease} retains. */
    boolean retainState(Lease lease) {
        return updateLeases(
                LeaseUpdate.forAddition(ArchiveProtocol.formatLeaseName(owner, "state"), lease, BlobRanges.EMPTY));
    }

    void releaseInput() {
        updateLeases(LeaseUpdate.forRemoval(List.of(ArchiveProtocol.formatLeaseName(owner, "input"))));
    }

    void releaseState() {
        updateLeases(LeaseUpdate.forRemoval(List.of(
                ArchiveProtocol.formatLeaseName(owner, "state"),
                ArchiveProtocol.formatLeaseName(owner, "state-input"))));
    }

    /** Keeps the named snapshots from changing for {@link #DEMOTION_LEASE_DURATION}. */
    void renewDemotionLease() {
        long expiryTimestamp = fetchState().latestTimestamp() + DEMOTION_LEASE_DURATION.toMillis();
        updateLeases(LeaseUpdate.forAddition(
                ArchiveProtocol.formatLeaseName(owner, ArchiveProtocol.DEMOTION_PURPOSE),
                new Lease(List.of(), BlobRanges.EMPTY, null, expiryTimestamp),
                BlobRanges.EMPTY));
    }

    /** Also ends those of interrupted commands, since a lease does not expire while a demoted cluster imports no timestamp. */
    void releaseDemotionLeases() {
        updateLeases(LeaseUpdate.forRemoval(listLeases(ArchiveProtocol.LEASE_PREFIX).keySet().stream()
                .filter(ArchiveProtocol::isDemotionLease)
                .toList()));
    }

    Map<String, Lease> listLeases(String prefix) {
        return await(() -> sequencers.listLeases(prefix));
    }

    BlobBundle readBundle(BlobId root) {
        return BlobBundle.fromTree(
                await(() -> ManifestTree.EMPTY.readVersion(new LogObjectStore(sequencers.getLogClient()), root)));
    }

    /** Ends the lease of this owner's previous writer. */
    BundleWriter openBundleWriter() {
        String leaseName = ArchiveProtocol.formatLeaseName(owner, "bundle");
        return await(() -> completedFuture(new BundleWriter(environment, threads, sequencers, leaseName)));
    }

    Threads getThreads() {
        return threads;
    }

    /** Sets the history hold {@code name}, or removes it if {@code hold} is null. */
    void changeHold(String name, @Nullable HistoryHold hold) {
        await(() -> hold == null
                ? coordinator.releaseHistory(name)
                : coordinator.holdHistory(name, hold.viewIds(), hold.afterTimestamp()));
    }

    /** Returns the blobs that {@code lease} reaches. */
    SequencedSet<BlobId> listBlobs(Lease lease) {
        List<BlobId> blobs = new ArrayList<>(lease.blobs().listBlobsWithoutWriter());
        LogObjectStore store = new LogObjectStore(sequencers.getLogClient());
        threads.awaitResult(callWithRetries(
                () -> ManifestTree.collectBlobs(store, lease.roots(), lease.blobs(), blobs), MAX_ATTEMPT_COUNT));
        return new LinkedHashSet<>(blobs);
    }

    /** Returns an iterator that reads ahead from the log nodes. */
    Iterator<Blob> readBlobs(Iterator<BlobId> ids) {
        Deque<CompletableFuture<Blob>> reads = new ArrayDeque<>();
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Blob computeNext() {
                while (reads.size() < MAX_PARALLEL_READ_COUNT && ids.hasNext()) {
                    BlobId id = ids.next();
                    reads.add(callWithRetries(() -> sequencers.getLogClient().read(id, Lane.BULK), MAX_ATTEMPT_COUNT)
                            .thenApply(data -> new Blob(id, data)));
                }
                return reads.isEmpty() ? endOfData() : threads.awaitResult(reads.removeFirst());
            }
        };
    }

    /** Lets the log nodes store blobs that were created up to {@code uptimeMillis}. */
    void reserveUptime(long uptimeMillis) {
        if (!repeatUntilAvailable(
                () -> callLeader(ArchiveProtocol.RESERVE_UPTIME, new Command.ReserveUptime(uptimeMillis)))) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "the cluster has become a primary during the import");
        }
    }

    /** Copies to the log nodes those blobs of the packs for which {@code kindSelector} returns a kind. */
    void uploadPacks(Archive archive, Collection<String> packNames, Function<BlobId, Optional<BlobKind>> kindSelector) {
        Pipeline<BlobId> writes = new Pipeline<>(threads, MAX_PARALLEL_WRITE_BYTES, _ -> {});
        archive.readPacks(
                packNames,
                blob -> kindSelector
                        .apply(blob.id())
                        .ifPresent(kind -> writes.submitTask(
                                Math.max(blob.data().length, MIN_WRITE_BYTES),
                                () -> callWithRetries(
                                        () -> sequencers.getLogClient().write(blob.data(), kind, blob::id),
                                        MAX_ATTEMPT_COUNT))));
        writes.awaitTasks();
    }

    /** Makes one attempt to read the checksum at {@code timestamp} from the history of {@code layout}. */
    OutputChecksum readChecksum(Layout layout, long timestamp) {
        GroupRange range = new GroupRange(0, layout.getGroupCount());
        HistoryRequest request = new HistoryRequest(
                layout.generation(), range, ViewSelection.EMPTY, timestamp - 1, 1, false, POLL_INTERVAL.toMillis());
        return await(() -> request.gatherPages(replicas, layout, range.split(layout.getGroupCount()), List.of()))
                .timestamps()
                .getFirst()
                .checksum();
    }

    /** Returns a generator for the calling thread. */
    RandomGenerator createRandom() {
        return new SplittableRandom(
                await(() -> completedFuture(environment.getRandom().nextLong())));
    }

    long getWallMillis() {
        return environment.getClock().getWallMillis();
    }

    long getMonotonicMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    void sleep(Duration delay) {
        await(() -> createDelay(delay));
    }

    private boolean updateLeases(LeaseUpdate update) {
        return await(() -> sequencers.getLeaseService().updateLeases(update));
    }

    private void renewLeases() {
        var _ = sendReport()
                .whenComplete((_, _) -> environment.getScheduler().schedule(REPORT_INTERVAL, this::renewLeases));
    }

    private CompletableFuture<ClusterState> sendReport() {
        return sequencers
                .callInBackground(
                        ArchiveProtocol.REPORT, new ArchiveProtocol.Report(owner, processId, statusSource.get()))
                .thenApply(state -> {
                    sequencers.getLogClient().updateView(state.logView());
                    return state;
                });
    }

    private <T> T await(Supplier<CompletableFuture<T>> call) {
        return threads.awaitResult(callWithRetries(call, 1));
    }

    private <T> CompletableFuture<T> callWithRetries(Supplier<CompletableFuture<T>> call, int attemptCount) {
        return CompletableFuture.supplyAsync(call, environment.getScheduler())
                .thenCompose(attempt -> attemptCount == 1
                        ? attempt
                        : attempt.exceptionallyCompose(_ ->
                                createDelay(POLL_INTERVAL).thenCompose(_ -> callWithRetries(call, attemptCount - 1))));
    }

    private CompletableFuture<Boolean> createDelay(Duration delay) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        environment.getScheduler().schedule(delay, () -> end.complete(true));
        return end;
    }
}
