package dev.lockstep.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.LogClient;
import dev.lockstep.sequencer.LeaderChannel.Policy;
import dev.lockstep.sequencer.leader.RecordBudget;
import dev.lockstep.sequencer.protocol.CatalogChange;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FenceResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FetchRequest;
import dev.lockstep.sequencer.protocol.SequencerProtocol.FetchResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Heartbeat;
import dev.lockstep.sequencer.protocol.SequencerProtocol.HeartbeatResponse;
import dev.lockstep.sequencer.protocol.SequencerProtocol.ProducerRequest;
import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's connection to the sequencers: it finds the leader, retries across failovers and sends heartbeats.
 *
 * <p>Create one for each node and call it on the event loop, where its futures also complete. A read that finds no
 * leader within 10 s fails with {@code UNAVAILABLE}, and a write after 30 s with {@code OUTCOME_UNKNOWN}.
 */
public final class SequencerClient {
    /** Timestamps lag behind the clock by more than this only after an outage. */
    private static final long MAX_NORMAL_LAG_MILLIS = 2_000;

    private static final long IMPORT_STALL_MILLIS = 5_000;

    private static final Duration MIN_PRESENCE_INTERVAL = Duration.ofSeconds(1);

    private final Messenger messenger;
    private final Environment environment;
    private final LeaderChannel channel;
    private final SubmissionSession session;
    private final StrictReads strictReads;
    private final LogClient logClient;
    private final List<Consumer<TimestampRecord>> recordListeners = new ArrayList<>();
    private final List<Consumer<SequencerProtocol.Proposal>> proposalListeners = new ArrayList<>();
    private final long incarnation;
    private Supplier<Map<String, String>> attributes = Map::of;
    private @Nullable Address recordSource;
    private Duration heartbeatInterval = Duration.ZERO;
    private Progress progress = Progress.INITIAL;
    private Duration batchInterval = Duration.ZERO;
    private Supplier<@Nullable Long> blobUptimeSource = () -> null;
    private long storedFirstTimestamp;
    private Supplier<StartPosition> storedPositionSource = () -> StartPosition.NONE;
    private long sealedTimestamp;
    private volatile long seenTimestamp;
    private volatile long catchUpMillis;
    private boolean awaitsArchive;
    private volatile long seenMillis;
    private volatile long importMillis = Long.MIN_VALUE;
    private volatile @Nullable Long wallOffsetMillis;
    private volatile ClusterHistory history = ClusterHistory.EMPTY;

    /** Joins the cluster as {@code descriptor}. {@code seeds} holds the address of at least one live sequencer. */
    public SequencerClient(Messenger messenger, List<Address> seeds, NodeDescriptor descriptor) {
        this(messenger, seeds);
        joinCluster(descriptor);
    }

    /** Creates a client for an administrative tool, which is not a member of the cluster and cannot use the log. */
    public SequencerClient(Messenger messenger, List<Address> seeds) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.channel = new LeaderChannel(messenger, seeds, this::createProbe);
        this.session = new SubmissionSession(environment, channel);
        this.strictReads = new StrictReads(environment, this::readStrictTimestamp, this::getBatchInterval);
        this.logClient = new LogClient(messenger);
        this.incarnation = environment.getRandom().nextLong();
        messenger.register(SequencerProtocol.RECORD, this::handleRecord);
        messenger.register(
                SequencerProtocol.PROPOSAL,
                (_, proposal) -> proposalListeners.forEach(listener -> listener.accept(proposal)));
    }

    void joinCluster(NodeDescriptor descriptor) {
        environment.getScheduler().execute(() -> sendHeartbeat(descriptor));
        environment.getScheduler().execute(this::announcePresence);
    }

    /** Returns the node's log client, whose membership view the heartbeats keep current. */
    public LogClient getLogClient() {
        return logClient;
    }

    /** Returns the addresses of the sequencers, as far as they are known. */
    public List<Address> getSequencers() {
        return channel.getMembers();
    }

    /** Returns the time since the leader or a majority answered a probe. Probes are sent only while a call is overdue. Thread-safe. */
    public long getMillisSinceProbeResponse() {
        return channel.getMillisSinceProbeResponse();
    }

    /** Returns the newest timestamp that some gateway was allowed to publish, as of the last strict read. */
    public long getSealedTimestamp() {
        return sealedTimestamp;
    }

    /** Returns the cluster's history as of the last strict read or heartbeat. It has the epoch of each reported commit. Thread-safe. */
    public ClusterHistory getHistory() {
        return history;
    }

    /** Returns the newest timestamp of a strict read or heartbeat. Thread-safe. */
    public long getSeenTimestamp() {
        return seenTimestamp;
    }

    /** Returns the sequencers' wall clock if timestamps lagged behind it at the last strict read, and otherwise 0. Thread-safe. */
    public long getCatchUpMillis() {
        return catchUpMillis;
    }

    /** Returns whether clients may see the last strict timestamp only once it is sealed, because the archive is synchronous. */
    public boolean awaitsArchive() {
        return awaitsArchive;
    }

    /** Returns an upper bound on the time for which a standby's log has not grown, or 0 in a primary. Its primary may have issued timestamps since. Thread-safe. */
    public long getImportAgeMillis() {
        if (!history.isStandby()) {
            return 0;
        }
        long millis = importMillis;
        return millis == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : environment.getClock().getMonotonicMillis() - millis;
    }

    /** Returns whether this is a standby that has lost its primary or its archive. */
    public boolean isImportStalled() {
        return history.isStandby() && environment.getClock().getMonotonicMillis() - seenMillis >= IMPORT_STALL_MILLIS;
    }

    /** Makes each {@link SequencerProtocol.LeaderProbe} describe a log node's directory. */
    void setStoredState(
            long firstTimestamp, Supplier<@Nullable Long> uptimeSource, Supplier<StartPosition> positionSource) {
        storedPositionSource = positionSource;
        storedFirstTimestamp = firstTimestamp;
        blobUptimeSource = uptimeSource;
    }

    /** Sets the source of the values that each heartbeat publishes as {@link NodeStatus#attributes}. */
    public void setAttributes(Supplier<Map<String, String>> source) {
        attributes = source;
    }

    /**
     * Commits saved entries, which are valid under {@code catalogVersion}, and returns one outcome for each. Calls may
     * be pipelined: they apply in call order and at most once, and all entries of one call share a timestamp. Nothing
     * was applied if the failure is {@code OVERLOADED}.
     */
    public CompletableFuture<List<EntryOutcome>> submit(List<InputEntry> entries, long catalogVersion) {
        return session.submit(entries, catalogVersion)
                .thenCompose(response -> loadEpoch(response.historyEpochId()).thenApply(_ -> response.outcomes()));
    }

    /** Returns for how long input may be collected for one submission: a fraction of the timestamps' recent spacing. */
    public Duration getBatchInterval() {
        return batchInterval;
    }

    /** Sets the only receiver of the leader's requests for input. */
    public void setBatchRequestHandler(Consumer<SequencerProtocol.BatchRequest> handler) {
        messenger.register(SequencerProtocol.BATCH_REQUEST, (_, request) -> handler.accept(request));
    }

    /** Tells the leader that a batch has been passed to {@link #submit}. The message may be lost. */
    public void reportBatchEnd(SequencerProtocol.BatchEnd end) {
        channel.sendMessage(SequencerProtocol.BATCH_END, end);
    }

    /** Returns false while {@link #submit} would be refused, so that the caller need not write the blob. */
    public boolean isAcceptingSubmissions() {
        return session.isAccepting();
    }

    /** Reads, linearizably, a producer's last sequence number and its entries that overlap an inclusive range. */
    public CompletableFuture<ProducerHistory> getProducer(String producer, long fromSequence, long toSequence) {
        return readProducerPages(new ProducerRequest(producer, fromSequence, toSequence), new ArrayList<>());
    }

    /** Commits opening, and returns the producer afterward, whose epoch shows whether it took effect. */
    public CompletableFuture<ProducerHistory> openProducerEpoch(Command.OpenProducerEpoch opening) {
        return channel.call(SequencerProtocol.OPEN_PRODUCER_EPOCH, () -> opening, Policy.WRITE);
    }

    /** Commits match. Returns false if it must be repeated after those of lower sequence numbers. */
    public CompletableFuture<Boolean> matchSequences(Command.MatchSequences match) {
        return channel.call(SequencerProtocol.MATCH_SEQUENCES, () -> match, Policy.WRITE)
                .thenApply(SequencerProtocol.CommandResponse::isApplied);
    }

    /** Commits end. Returns false if it had no effect because the refused sequence number is applied. */
    public CompletableFuture<Boolean> endProducerEpoch(Command.EndProducerEpoch end) {
        return channel.call(SequencerProtocol.END_PRODUCER_EPOCH, () -> end, Policy.WRITE)
                .thenApply(SequencerProtocol.CommandResponse::isApplied);
    }

    public CompletableFuture<ProducerList> listProducers(String prefix) {
        return readFromLeader(SequencerProtocol.LIST_PRODUCERS, new SequencerProtocol.ProducerPrefix(prefix));
    }

    /** Deletes the producers whose ids start with {@code prefix}, and refuses such ids from then on. */
    public CompletableFuture<Void> retireProducers(String prefix) {
        return channel.call(
                        SequencerProtocol.RETIRE_PRODUCERS,
                        () -> new SequencerProtocol.ProducerPrefix(prefix),
                        Policy.WRITE)
                .thenAccept(response -> {
                    if (!response.isApplied()) {
                        throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "no producer has prefix=%s", prefix);
                    }
                });
    }

    /** Reads the newest timestamp linearizably. Concurrent calls share one quorum read that starts after them. */
    public CompletableFuture<StrictTimestamp> getStrictTimestamp() {
        return strictReads.readTimestamp();
    }

    /**
     * If the last strict read has shown the synchronous mode, completes only once it is proven that no standby had been promoted at this
     * call. Earlier linearizable reads are then current across the clusters.
     */
    public CompletableFuture<?> confirmPrimary() {
        if (!awaitsArchive) {
            return CompletableFuture.completedFuture(true);
        }
        return readFromLeader(SequencerProtocol.CONFIRM_PRIMARY, new RpcType.Empty())
                .exceptionally(failure -> {
                    throw new LockstepException(
                            ErrorCode.UNAVAILABLE,
                            "the synchronous archive has not confirmed that this cluster is the primary; see 'lockstep cluster status'",
                            failure);
                });
    }

    /** Returns whether {@code pool} can get a step after {@code timestamp} without another cluster, which in a standby must have issued it. */
    public CompletableFuture<Boolean> canComputeStep(String pool, long timestamp) {
        return history.isStandby()
                ? readFromLeader(SequencerProtocol.GET_IMPORTED_STEP, pool)
                        .handle((stepTimestamp, failure) -> failure == null && stepTimestamp > timestamp)
                : CompletableFuture.completedFuture(true);
    }

    /** Reads, linearizably, what turns the catalog of {@code knownVersion} into the newest one. */
    public CompletableFuture<CatalogUpdate> getCatalogUpdate(long knownVersion) {
        return readFromLeader(SequencerProtocol.GET_CATALOG, new SequencerProtocol.CatalogRequest(knownVersion));
    }

    /** Reads, linearizably, the tables that were dropped after {@code afterTimestamp}. */
    public CompletableFuture<RemovedTables> getRemovedTables(long afterTimestamp) {
        return readFromLeader(
                SequencerProtocol.GET_REMOVED_TABLES, new SequencerProtocol.RemovedTablesRequest(afterTimestamp));
    }

    /** Returns the leases whose names start with {@code prefix}, sorted by name, as of a moment after this call. */
    public CompletableFuture<Map<String, Lease>> listLeases(String prefix) {
        return readFromLeader(SequencerProtocol.LIST_LEASES, prefix)
                .thenApply(SequencerProtocol.LeaseList::leasesByName);
    }

    /** Returns the newest catalog version that was committed at or before {@code timestamp}, or 0 if that is no longer known. */
    public CompletableFuture<Long> getCatalogVersion(long timestamp) {
        return readFromLeader(
                SequencerProtocol.GET_CATALOG_VERSION, new SequencerProtocol.CatalogVersionRequest(timestamp));
    }

    /** Returns the timestamp before that of a committed catalog version in which a view has changed its pool. */
    public CompletableFuture<BarrierTimestamp> getBarrier(long version) {
        return readFromLeader(SequencerProtocol.GET_BARRIER, version);
    }

    /** Completes once the leader admits no input, which it resumes when the result is canceled, or soon by itself. */
    public CompletableFuture<Cancellable> pauseInput() {
        SequencerProtocol.InputPause pause =
                new SequencerProtocol.InputPause(environment.getRandom().nextLong());
        return readFromLeader(SequencerProtocol.PAUSE_INPUT, pause)
                .thenApply(_ -> () -> messenger.multicast(channel.getMembers(), SequencerProtocol.RESUME_INPUT, pause));
    }

    /**
     * Fails with {@code OVERLOADED} unless the sequencers have room for another catalog difference of {@code sizeBytes}. The
     * leader cannot refuse the change itself, because a duplicate of the request could be accepted afterwards.
     */
    public CompletableFuture<Void> checkCatalogCapacity(int sizeBytes) {
        return readFromLeader(SequencerProtocol.GET_RETAINED_CATALOG_BYTES, new Empty())
                .thenAccept(retainedBytes -> {
                    if (retainedBytes > 0 && retainedBytes + sizeBytes > RecordBudget.MAX_CATALOG_BYTES) {
                        throw LockstepException.format(
                                ErrorCode.OVERLOADED,
                                "the catalog changes of the last minutes have retainedBytes=%d, and one of sizeBytes=%d would exceed the"
                                        + " limit of %d; retry later",
                                retainedBytes,
                                sizeBytes,
                                RecordBudget.MAX_CATALOG_BYTES);
                    }
                });
    }

    /** Commits a {@link CatalogChange} that has no writes. */
    public CompletableFuture<OptionalLong> compareAndSetCatalog(
            long expectedVersion, byte[] difference, boolean invalidatesInput) {
        return compareAndSetCatalog(expectedVersion, difference, invalidatesInput, null, 0, false);
    }

    /** Commits a {@link CatalogChange}. Returns the timestamp at which it takes effect, or nothing if it is refused. */
    public CompletableFuture<OptionalLong> compareAndSetCatalog(
            long expectedVersion,
            byte[] difference,
            boolean invalidatesInput,
            @Nullable InputEntry writes,
            long readTimestamp,
            boolean readsExpiringRows) {
        CatalogChange change = new CatalogChange(
                environment.getRandom().nextLong(),
                expectedVersion,
                difference,
                invalidatesInput,
                writes,
                readTimestamp,
                readsExpiringRows);
        return channel.call(SequencerProtocol.CHANGE_CATALOG, () -> change, Policy.WRITE)
                .thenCompose(response -> loadEpoch(response.historyEpochId()).thenApply(_ -> response))
                .thenApply(response ->
                        response.timestamp() == null ? OptionalLong.empty() : OptionalLong.of(response.timestamp()))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeCatalogTimeout(failure)));
    }

    /** The leader keeps a catalog change until the end of a catch-up, so its outcome is unknown after a timeout. */
    private Throwable describeCatalogTimeout(Throwable failure) {
        return catchUpMillis == 0 || LockstepException.from(failure).getCode() != ErrorCode.OUTCOME_UNKNOWN
                ? failure
                : LockstepException.format(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the catalog change timed out, and may still commit when the timestamps catch up with the clock after an outage; lagMillis=%d",
                        Math.max(0, catchUpMillis - seenTimestamp));
    }

    /**
     * Passes each new record to {@code listener} until cancelled. Records may be lost, repeated or reordered; {@link
     * #fetchRecords} fills gaps. Each following node costs the leader one message for each timestamp.
     */
    public Cancellable followRecords(Consumer<TimestampRecord> listener) {
        recordListeners.add(listener);
        renewLease();
        Cancellable renewal = environment
                .getScheduler()
                .scheduleRepeating(SequencerProtocol.LEASE_RENEWAL_INTERVAL, this::renewLease);
        return () -> {
            renewal.cancel();
            recordListeners.remove(listener);
        };
    }

    /** Passes the leader's proposals to {@code listener} until cancelled. They arrive only while this node follows the records. */
    public Cancellable followProposals(Consumer<SequencerProtocol.Proposal> listener) {
        proposalListeners.add(listener);
        return () -> proposalListeners.remove(listener);
    }

    /**
     * Returns up to {@code maxCount} committed records that follow {@code afterTimestamp} (0 for the start), possibly
     * none. Fails with {@code TIMESTAMP_COMPACTED} if the next record is no longer retained.
     */
    public CompletableFuture<List<TimestampRecord>> fetchRecords(long afterTimestamp, int maxCount) {
        return readFromLeader(SequencerProtocol.FETCH_RECORDS, new FetchRequest(afterTimestamp, maxCount))
                .thenApply(FetchResponse::records);
    }

    /** Reports that the workers have completed {@code timestamp}. Only the reports of following nodes pace the leader. */
    public void reportProgress(long timestamp) {
        reportProgress(timestamp, timestamp, 0);
    }

    /** Also reports that the workers are ready for the successor of {@code readyTimestamp}, which may be in progress; see {@link Progress}. */
    public void reportProgress(long completedTimestamp, long readyTimestamp, long meanStepMicros) {
        progress = progress.merge(new Progress(completedTimestamp, readyTimestamp, meanStepMicros));
        if (recordSource != null && !recordListeners.isEmpty()) {
            messenger.send(recordSource, SequencerProtocol.PROGRESS, progress);
        }
    }

    /** Returns the interval that the leader has set for heartbeats, which grows with the cluster; zero until it answers. */
    public Duration getHeartbeatInterval() {
        return heartbeatInterval;
    }

    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return readFromLeader(SequencerProtocol.GET_STATUS, new Empty());
    }

    /** Removes a node from the status as soon as it is down. */
    public CompletableFuture<Empty> retireNode(Address node) {
        return channel.call(SequencerProtocol.RETIRE_NODE, () -> node, Policy.WRITE);
    }

    /** Starts moving a log node's blobs to the others, and returns whether it may be stopped. It is idempotent. */
    public CompletableFuture<Boolean> drainLogNode(Address node) {
        return channel.call(SequencerProtocol.DRAIN_LOG_NODE, () -> node, Policy.WRITE)
                .thenApply(SequencerProtocol.DrainResponse::isDrained);
    }

    public LeaseService getLeaseService() {
        return new LeaseClient(channel, logClient);
    }

    /** Returns false if {@code update} is refused, or the newest catalog does not have {@code catalogVersion}. An earlier copy of the request may have applied. */
    public CompletableFuture<Boolean> updateLeasesAtVersion(
            long catalogVersion, LeaseUpdate update, boolean requiresPrimary) {
        return channel.call(
                SequencerProtocol.UPDATE_LEASES_AT_VERSION,
                () -> new Command.UpdateLeasesAtVersion(catalogVersion, update, requiresPrimary),
                Policy.WRITE);
    }

    /** Sends a request of the {@link dev.lockstep.sequencer.protocol.ArchiveProtocol}. After a failure, its outcome is unknown. */
    public <Q, R> CompletableFuture<R> callInBackground(RpcType<Q, R> type, Q request) {
        return channel.call(type, () -> request, Policy.BACKGROUND);
    }

    CompletableFuture<FenceResponse> getGarbageFence() {
        return channel.call(SequencerProtocol.GET_GARBAGE_FENCE, Empty::new, Policy.BACKGROUND);
    }

    private <Q, R> CompletableFuture<R> readFromLeader(RpcType<Q, R> type, Q request) {
        return channel.call(type, () -> request, Policy.READ);
    }

    private CompletableFuture<ProducerHistory> readProducerPages(
            ProducerRequest request, List<SequencedEntry> entries) {
        return readFromLeader(SequencerProtocol.GET_PRODUCER, request).thenCompose(page -> {
            if (page.entries().isEmpty()
                    || page.entries().getFirst().entry().getFirstAppliedSequence() > request.fromSequence()) {
                // Records were truncated since the previous page, and the result must be consecutive.
                entries.clear();
            }
            entries.addAll(page.entries());
            long endSequence = page.entries().isEmpty()
                    ? Long.MAX_VALUE
                    : page.entries().getLast().entry().getLastSequence();
            return endSequence >= Math.min(request.toSequence(), page.lastSequence())
                    ? completedFuture(page.withEntries(entries))
                    : readProducerPages(
                            new ProducerRequest(request.producer(), endSequence + 1, request.toSequence()), entries);
        });
    }

    /** Returns an upper bound on the median of the sequencers' clocks, or Long.MAX_VALUE before a strict read has reported it. Thread-safe. */
    public long getMaxWallMillis() {
        Long offsetMillis = wallOffsetMillis;
        return offsetMillis == null
                ? Long.MAX_VALUE
                : offsetMillis + environment.getClock().getMonotonicMillis();
    }

    private CompletableFuture<StrictTimestamp> readStrictTimestamp() {
        long sentMillis = environment.getClock().getMonotonicMillis();
        return readFromLeader(
                        SequencerProtocol.GET_STRICT_TIMESTAMP, new SequencerProtocol.HistoryVersion(history.version()))
                .thenApply(response -> {
                    applyLogEnd(response.logEnd());
                    sealedTimestamp = response.sealedTimestamp();
                    awaitsArchive = response.awaitsArchive();
                    if (response.importAgeMillis() != null) {
                        importMillis = Math.max(importMillis, sentMillis - response.importAgeMillis());
                    }
                    if (response.wallMillis() != 0) {
                        wallOffsetMillis = response.wallMillis() - sentMillis;
                    }
                    boolean isCatchingUp =
                            response.wallMillis() - response.strict().timestamp() > MAX_NORMAL_LAG_MILLIS;
                    catchUpMillis = isCatchingUp ? response.wallMillis() : 0;
                    return response.strict();
                });
    }

    /** Completes once {@link #getHistory} has the epoch of a commit's reply, which the cursor of that commit names. */
    private CompletableFuture<?> loadEpoch(long epochId) {
        return epochId == history.getEpochId()
                ? completedFuture(null)
                : getStrictTimestamp()
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new LockstepException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                LockstepException.from(failure).getMessage(),
                                failure)));
    }

    /** Sets history first, so that a thread that reads seenTimestamp then finds its epoch. */
    private void applyLogEnd(SequencerProtocol.LogEnd end) {
        logClient.updateUptime(end.uptimeMillis());
        if (end.history() != null && end.history().version() > history.version()) {
            history = end.history();
        }
        if (end.timestamp() > seenTimestamp) {
            seenMillis = environment.getClock().getMonotonicMillis();
            seenTimestamp = end.timestamp();
        }
    }

    private SequencerProtocol.LeaderProbe createProbe() {
        long timestamp = Math.max(seenTimestamp, progress.completedTimestamp());
        return new SequencerProtocol.LeaderProbe(
                new HistoryPosition(history.getEpochId(), timestamp),
                blobUptimeSource.get(),
                storedFirstTimestamp != 0 ? storedFirstTimestamp : history.firstTimestamp(),
                storedPositionSource.get());
    }

    private void renewLease() {
        messenger.multicast(channel.getMembers(), SequencerProtocol.FOLLOW_RECORDS, progress);
    }

    private void handleRecord(Address source, TimestampRecord record) {
        recordSource = source;
        List.copyOf(recordListeners).forEach(listener -> listener.accept(record));
    }

    private void announcePresence() {
        Duration interval = Comparators.max(MIN_PRESENCE_INTERVAL, heartbeatInterval.multipliedBy(2));
        messenger.multicastDirectly(
                channel.getMembers(), SequencerProtocol.PRESENCE, new SequencerProtocol.Presence(interval.toMillis()));
        environment.getScheduler().schedule(interval, this::announcePresence);
    }

    private void sendHeartbeat(NodeDescriptor descriptor) {
        Supplier<Heartbeat> heartbeat = () -> new Heartbeat(
                descriptor,
                incarnation,
                logClient.getPlacement().getView().version(),
                history.version(),
                attributes.get());
        environment.whenComplete(
                channel.call(SequencerProtocol.HEARTBEAT, heartbeat, Policy.BACKGROUND),
                response -> {
                    applyHeartbeatResponse(response);
                    environment.getScheduler().schedule(heartbeatInterval, () -> sendHeartbeat(descriptor));
                },
                _ -> sendHeartbeat(descriptor));
    }

    private void applyHeartbeatResponse(HeartbeatResponse response) {
        channel.setMembers(response.members());
        heartbeatInterval = Duration.ofMillis(response.intervalMillis());
        batchInterval = Duration.ofMillis(response.batchMillis());
        applyLogEnd(response.logEnd());
        if (response.logView() != null) {
            logClient.updateView(response.logView());
        }
    }
}
