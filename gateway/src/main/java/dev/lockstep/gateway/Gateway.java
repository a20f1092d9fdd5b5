package dev.lockstep.gateway;

import com.google.common.base.Suppliers;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.gateway.ingest.IngestService;
import dev.lockstep.gateway.ingest.SqlTransactionWriter;
import dev.lockstep.gateway.pool.PoolFeeds;
import dev.lockstep.gateway.pool.ViewMover;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.CatalogLease;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.FreedViews;
import dev.lockstep.gateway.read.PoolReaders;
import dev.lockstep.gateway.read.ScanRouter;
import dev.lockstep.gateway.read.SharedLookups;
import dev.lockstep.gateway.read.SnapshotChooser;
import dev.lockstep.gateway.read.Timeline;
import dev.lockstep.gateway.read.TimestampHolds;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.gateway.read.ViewStates;
import dev.lockstep.gateway.read.WriteOutcomes;
import dev.lockstep.gateway.snapshot.BaseReader;
import dev.lockstep.gateway.snapshot.BaseScheduler;
import dev.lockstep.gateway.snapshot.ExportContext;
import dev.lockstep.gateway.snapshot.NamedSnapshots;
import dev.lockstep.gateway.status.StatusReporter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.query.Backend;
import dev.lockstep.query.CatalogCommit;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.SnapshotService;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.read.PointQueries;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sql.system.NodeSummary;
import dev.lockstep.sql.system.PoolStatus;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The core of a gateway node, without its listening ports: ingest, reads, DDL and feeds. It runs entirely on an {@link
 * Environment}, so also in a simulation. Construct it on the event loop; its methods are thread-safe.
 */
public final class Gateway implements Backend {
    /** The user that a new cluster starts with. */
    public static final String SUPERUSER_NAME = "lockstep";

    /** The failure of the health check while {@link #awaitsUpgradeOfPrimary}. */
    public static final String OUTDATED_STANDBY_MESSAGE =
            "this standby serves its tables, but no view until it has imported the upgrade of its primary; upgrade the primary, or promote this cluster";

    private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
    private static final Duration BOOTSTRAP_RETRY_DELAY = Duration.ofMillis(100);
    private static final long MAX_HEALTHY_STALL_MILLIS = 2000;
    private static final long CLUSTER_STALL_GRACE_MILLIS = 25_000;

    private final Environment environment;
    private final SequencerClient sequencer;
    private final WorkerClient workers;
    private final CatalogCache catalogs;
    private final Timeline timeline;
    private final ViewStates viewStates;
    private final CursorValidator cursors;
    private final ScanRouter scanRouter;
    private final SnapshotChooser snapshots;
    private final IngestService ingest;
    private final WriteOutcomes writeOutcomes;
    private final SharedLookups sharedLookups = new SharedLookups();
    private final PoolReaders pools;
    private final TimestampHolds holds;
    private final NamedSnapshots namedSnapshots;
    private final BaseReader bases;
    private final PoolFeeds feeds;
    private final StatusReporter statusReporter;
    private final PointQueries pointQueries = new PointQueries(this);
    private final List<LongConsumer> publicationListeners = new CopyOnWriteArrayList<>();
    private volatile SecretCipher secretCipher = SecretCipher.EPHEMERAL;

    /** Starts the gateway. If the cluster is new, it creates the superuser with initialPassword. */
    public Gateway(Environment environment, SequencerClient sequencer, WorkerClient workers, String initialPassword) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.workers = workers;
        catalogs = new CatalogCache(environment, sequencer, this::applyCatalog);

        pools = new PoolReaders(environment, sequencer, catalogs, workers, new OutputListener());
        timeline = pools.getDefaultReader().timeline();
        viewStates = pools.getDefaultReader().viewStates();
        cursors = pools.getDefaultReader().cursors();
        scanRouter = pools.getDefaultReader().router();
        snapshots = new SnapshotChooser(environment, sequencer, catalogs, pools);
        holds = new TimestampHolds(environment, pools, catalogs);
        ExportContext exports = new ExportContext(environment, sequencer, catalogs, pools, holds);
        namedSnapshots = new NamedSnapshots(exports);
        bases = new BaseReader(exports);
        BaseScheduler.start(exports);
        ingest = new IngestService(environment, sequencer, workers, catalogs);

        ingest.getAdmission().pollCapacity(workers.getCoordinator()::getWriteCapacity);
        writeOutcomes = new WriteOutcomes(environment, workers);
        feeds = new PoolFeeds(environment, sequencer, catalogs, pools);
        statusReporter = new StatusReporter(environment, sequencer, workers, timeline, ingest);

        bootstrapCatalog(initialPassword);
        ViewUpgrader.start(
                environment,
                this,
                catalogs,
                workers.getCoordinator(),
                () -> getHistory().isStandby());
        ViewMover.start(environment, this, pools);
    }

    /** Limits the sum of this gateway's uploads and feeds, and of its process's queries. */
    public void joinBudget(HeapBudget budget, QueryMemory queryHeap) {
        ingest.getMemory().joinBudget(budget);
        feeds.joinBudget(budget);
        queryHeap.joinBudget(budget);
    }

    public IngestService getIngest() {
        return ingest;
    }

    public PointQueries getPointQueries() {
        return pointQueries;
    }

    public FeedService getFeeds() {
        return feeds;
    }

    public StatusReporter getStatusReporter() {
        return statusReporter;
    }

    /** Returns the cluster's random id, which restarts and restores keep. */
    public CompletableFuture<String> fetchClusterId() {
        return fetchCatalog().thenApply(_ -> getHistory().formatClusterId());
    }

    /** Returns the cluster's history as of the last strict read or later. */
    public ClusterHistory getHistory() {
        return sequencer.getHistory();
    }

    /** Returns the newest timestamp that this gateway has read strictly or published. */
    public long getSeenTimestamp() {
        return Math.max(sequencer.getSeenTimestamp(), getPublishedTimestamp());
    }

    /** The listener gets each timestamp on the event loop, before any request that waits for it continues. It must not block. */
    public void addPublicationListener(LongConsumer listener) {
        publicationListeners.add(listener);
    }

    public void removePublicationListener(LongConsumer listener) {
        publicationListeners.remove(listener);
    }

    /** Returns a strict timestamp with its catalog, without waiting for the workers. */
    public CompletableFuture<Snapshot> fetchStrictSnapshot() {
        return EventLoopCalls.callOnEventLoop(environment, catalogs::acquireStrictSnapshot);
    }

    /** Returns the state of a view of the newest catalog at a timestamp, once that is published. */
    public CompletableFuture<ViewState> fetchViewState(int viewId, long timestamp) {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> pools.openReader(getCachedCatalog(), viewId).viewStates().getViewState(viewId, timestamp));
    }

    /** Returns the newest timestamp that every worker group has completed, or 0. */
    public long getPublishedTimestamp() {
        return timeline.getPublishedTimestamp();
    }

    /** Returns the time since a timestamp was last published. A standby that has published all it has is not stalled. */
    public long getStallMillis() {
        return getHistory().isStandby() && getPublishedTimestamp() == getSeenTimestamp()
                ? 0
                : timeline.getStallMillis();
    }

    /**
     * Returns for how long this gateway's clients would have been better served by another: it has been cut off from the sequencers, or
     * has stalled while others publish. A stall of the whole cluster counts only after a grace period.
     */
    public long getOutageMillis() {
        return getOutageMillis(List.of());
    }

    /** Returns the outage for a feed of {@code viewIds}, which a stall of the default pool does not affect while its own pools publish. */
    public long getOutageMillis(List<Integer> viewIds) {
        long stallMillis = Math.max(timeline.getLocalStallMillis(), getStallMillis() - CLUSTER_STALL_GRACE_MILLIS);
        return Math.max(
                getSequencerOutageMillis(),
                stallMillis == 0 ? 0 : Math.min(stallMillis, pools.getStallMillis(viewIds)));
    }

    /** Returns the time since the sequencers last answered a quorum read or a probe. It does not bound the catalog's age; see {@link #awaitRecentCatalog}. */
    public long getSequencerOutageMillis() {
        return Math.min(catalogs.getMillisSinceResponse(), sequencer.getMillisSinceProbeResponse());
    }

    /** Returns whether users can log in, the views are upgraded and current timestamps are being published. */
    public boolean isServing() {
        return isPublishing() && !ViewRebuilds.hasOldBindings(getCachedCatalog());
    }

    /** Returns whether this is a standby that would serve, but has not imported the catalog in which its primary upgrades the views. */
    public boolean awaitsUpgradeOfPrimary() {
        return getHistory().isStandby() && ViewRebuilds.hasOldBindings(getCachedCatalog()) && isPublishing();
    }

    private boolean isPublishing() {
        return getCachedCatalog().getVersion() > 0
                && snapshots.isCaughtUp()
                && Math.max(getStallMillis(), catalogs.getAgeMillis()) < MAX_HEALTHY_STALL_MILLIS;
    }

    @Override
    public Map<Integer, FailureCause> getFailedViews() {
        return pools.getFailedViews();
    }

    @Override
    public void checkUpgraded(Catalog catalog, Set<Grant> grants) {
        ViewRebuilds.checkUpgraded(
                catalog, grants.stream().map(Grant::relationId).toList());
    }

    @Override
    public Catalog getCachedCatalog() {
        return catalogs.getCatalog();
    }

    @Override
    public CompletableFuture<Catalog> fetchCatalog() {
        return fetchConfirmedSnapshot().thenApply(Snapshot::catalog);
    }

    @Override
    public CompletableFuture<Catalog> fetchCatalog(long seenTimestamp) {
        return fetchConfirmedSnapshot().thenApply(strict -> {
            CursorValidator.checkImported(getHistory(), seenTimestamp, strict.timestamp());
            return strict.catalog();
        });
    }

    /** Like {@link #fetchStrictSnapshot}, but fails behind a synchronous archive's fence. Use it for each answer that waits for no later timestamp. */
    public CompletableFuture<Snapshot> fetchConfirmedSnapshot() {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> catalogs.acquireStrictSnapshot()
                        .thenCompose(strict -> sequencer.confirmPrimary().thenApply(_ -> strict)));
    }

    @Override
    public CompletableFuture<Catalog> fetchWriteCatalog() {
        return catalogs.getLease().acquireLease().thenApply(_ -> catalogs.getCatalog());
    }

    /** Returns the catalog for a write that arrived inputAgeMillis ago, so that one quorum read serves all queued input. */
    public CompletableFuture<Catalog> fetchWriteCatalog(long inputAgeMillis) {
        return CatalogLease.isWithinDuration(catalogs.getAgeMillis() - inputAgeMillis)
                ? CompletableFuture.completedFuture(catalogs.getCatalog())
                : fetchWriteCatalog();
    }

    @Override
    public CompletableFuture<Void> awaitWriteCatalogs() {
        return catalogs.getLease().awaitStaleLeases();
    }

    @Override
    public CompletableFuture<Void> awaitCatalogChange(Catalog previous, Catalog next) {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> timeline.awaitCatalogChange(previous, next)
                        .thenCompose(_ -> CompletableFuture.allOf(next.listChangedViews(previous).stream()
                                .filter(view -> view.materialized()
                                        && next.getCreationVersion(view.id()) == next.getVersion()
                                        && Pools.isDefault(
                                                next.getPlacement(view.id()).pool()))
                                .map(view -> pools.getViewWaiters().awaitView(view.id(), null))
                                .toArray(CompletableFuture[]::new))));
    }

    @Override
    public CompletableFuture<Long> commitCatalog(CatalogCommit commit) {
        return EventLoopCalls.callOnEventLoop(environment, () -> catalogs.commitCatalog(commit, null));
    }

    @Override
    public CompletableFuture<Void> awaitCatalogVersion(long version) {
        return EventLoopCalls.callOnEventLoop(
                environment, () -> snapshots.failOnImportStall(timeline.awaitCatalogVersion(version)));
    }

    @Override
    public CompletableFuture<Void> awaitView(Catalog catalog, int viewId, @Nullable String targetPool) {
        return EventLoopCalls.callOnEventLoop(
                environment,
                () -> snapshots.failOnImportStall(pools.getViewWaiters().awaitView(viewId, targetPool)));
    }

    @Override
    public CompletableFuture<Boolean> areViewsActive(Snapshot snapshot, Collection<Integer> viewIds) {
        return snapshot.catalog().listPools(viewIds).isEmpty()
                        && viewIds.stream()
                                .allMatch(viewId -> timeline.isKnownActive(
                                        snapshot.catalog().getActivationVersion(viewId), snapshot.timestamp()))
                ? CompletableFuture.completedFuture(true)
                : EventLoopCalls.callOnEventLoop(environment, () -> pools.areViewsActive(snapshot, viewIds));
    }

    @Override
    public CompletableFuture<List<PoolStatus>> fetchPools() {
        return statusReporter.fetchPools();
    }

    @Override
    public CompletableFuture<List<NodeSummary>> fetchNodes() {
        return statusReporter.fetchReport().thenApply(StatusReporter.Report::nodes);
    }

    @Override
    public OptionalLong findVersionBeforeLongBackfill() {
        return timeline.findVersionBeforeLongBackfill();
    }

    @Override
    public CompletableFuture<Boolean> isCatalogActive(long version, long timestamp) {
        return timeline.isKnownActive(version, timestamp)
                ? CompletableFuture.completedFuture(true)
                : EventLoopCalls.callOnEventLoop(environment, () -> viewStates.isCatalogActive(version, timestamp));
    }

    @Override
    public CompletableFuture<Boolean> isCatalogCommitted(long version, long timestamp) {
        return timeline.isKnownActive(version, timestamp)
                ? CompletableFuture.completedFuture(true)
                : EventLoopCalls.callOnEventLoop(environment, () -> pools.isCatalogCommitted(version, timestamp));
    }

    @Override
    public CompletableFuture<Boolean> isViewInError(Snapshot snapshot, int viewId) {
        return EventLoopCalls.callOnEventLoop(environment, () -> pools.isViewInError(snapshot, viewId));
    }

    @Override
    public CompletableFuture<Boolean> mayHaveFormerError(Snapshot snapshot, int viewId) {
        return EventLoopCalls.callOnEventLoop(environment, () -> pools.mayHaveFormerError(snapshot, viewId));
    }

    @Override
    public CompletableFuture<Boolean> hasFreedRows(Snapshot snapshot, int viewId) {
        if (snapshot.stored() != null
                || !(FreedViews.isDroppedOrRebuilt(snapshot.catalog(), viewId)
                        || snapshot.catalog().hasPlacements())) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> search = bases.isApplicable(snapshot, viewId)
                ? bases.hasBase(snapshot, viewId)
                : CompletableFuture.completedFuture(false);
        return search.thenCompose(hasBase -> hasBase
                ? CompletableFuture.completedFuture(false)
                : EventLoopCalls.callOnEventLoop(environment, () -> pools.hasFreedRows(snapshot, viewId)));
    }

    @Override
    public CompletableFuture<Runnable> pauseInput() {
        return EventLoopCalls.callOnEventLoop(environment, sequencer::pauseInput)
                .thenApply(pause -> () -> environment.getScheduler().execute(pause::cancel));
    }

    @Override
    public CompletableFuture<Snapshot> acquireSnapshot(ReadOptions options) {
        CompletableFuture<Snapshot> chosen = chooseSnapshot(options);
        return options.asOfTimestamp() == null
                ? chosen
                : chosen.thenCompose(asOf -> namedSnapshots
                        .findSnapshot(asOf.timestamp())
                        .thenCompose(named ->
                                named.map(CompletableFuture::completedFuture).orElseGet(() -> addDroppedTables(asOf))));
    }

    @Override
    public Runnable holdSnapshot(Snapshot snapshot) {
        return snapshot.stored() == null ? holds.holdTimestamp(snapshot.timestamp()) : () -> {};
    }

    @Override
    public Optional<SnapshotService> findSnapshotService() {
        return Optional.of(namedSnapshots);
    }

    private CompletableFuture<Snapshot> addDroppedTables(Snapshot asOf) {
        return ingest.loadDroppedTables(asOf.catalog())
                .thenApply(dropped -> new Snapshot(
                        asOf.timestamp(), dropped.restoreRelations(asOf.catalog(), asOf.timestamp()), true));
    }

    private CompletableFuture<Snapshot> chooseSnapshot(ReadOptions options) {
        return EventLoopCalls.callOnEventLoop(environment, () -> {
            long ageMillis = catalogs.getAgeMillis();
            if (ageMillis <= CatalogCache.MAX_AGE_MILLIS) {
                return snapshots.acquireSnapshot(options);
            }
            // The reader's grants may have been revoked meanwhile.
            if (options.maxStalenessMillis() != null && options.asOfTimestamp() == null) {
                throw LockstepException.format(
                        ErrorCode.STALENESS_EXCEEDED,
                        "the gateway has not reached the sequencers for %d ms, so its grants may be outdated",
                        ageMillis);
            }
            return catalogs.acquireStrictSnapshot().thenCompose(_ -> snapshots.acquireSnapshot(options));
        });
    }

    @Override
    public Cursor createCursor(long timestamp) {
        return getHistory().createCursor(timestamp);
    }

    @Override
    public CompletableFuture<Long> findReadTimestamp(long timeMillis) {
        return EventLoopCalls.callOnEventLoop(environment, () -> cursors.findReadTimestamp(timeMillis));
    }

    /** Completes only after the catalog's revocations have reached the feeds' sinks. */
    @Override
    public CompletableFuture<Void> awaitRecentCatalog() {
        return catalogs.awaitRecentCatalog().thenCompose(_ -> feeds.awaitAppliedCatalogs());
    }

    @Override
    public RowScan openScan(Snapshot snapshot, ReadRequest request) {
        if (snapshot.stored() != null) {
            return snapshot.stored().openScan(request);
        }
        return bases.isApplicable(snapshot, request.relationId())
                ? bases.openScan(snapshot, request)
                : sharedLookups.openScan(request, pools.openScan(snapshot, request));
    }

    /** Opens a scan of a table that works while its source keeps it unavailable. */
    public RowScan openUncheckedScan(Snapshot snapshot, ReadRequest request) {
        Supplier<RowScan> scan = Suppliers.memoize(() -> scanRouter.openScan(snapshot, request));
        return () ->
                EventLoopCalls.callOnEventLoop(environment, () -> scan.get().fetchPages());
    }

    @Override
    public long getShardHeapBytes() {
        return ingest.getAdmission().getShardHeapBytes();
    }

    @Override
    public boolean hasColdStorageOutage() {
        return ingest.getAdmission().hasColdStorageOutage();
    }

    @Override
    public long getTimeMillis(long strictTimestamp) {
        return Math.max(strictTimestamp, sequencer.getCatchUpMillis());
    }

    @Override
    public long getWriteHeadroomBytes() {
        return ingest.getAdmission().getComputedBytesLimit();
    }

    @Override
    public void checkPrimary() {
        if (getHistory().isStandby()) {
            throw Standby.createWriteRefusal();
        }
    }

    @Override
    public long getIncarnationId() {
        return getHistory().incarnationId();
    }

    @Override
    public SecretCipher getSecretCipher() {
        return secretCipher;
    }

    /** Sets the administrator's password for as long as the cluster is a standby. Call it in the same task as the constructor. */
    public void setStandbyPassword(AdministratorPassword password) {
        catalogs.setStandbyEditor(password::applyTo);
    }

    /** Sets the cipher that all gateways share. It must precede the first session. */
    public void setSecretCipher(SecretCipher cipher) {
        secretCipher = cipher;
    }

    @Override
    public TransactionWriter beginTransaction() {
        return new SqlTransactionWriter(ingest);
    }

    @Override
    public CompletableFuture<Void> runPrescan(PrescanRequest request) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        environment.getScheduler().execute(() -> workers.runPrescan(request, result));
        return result;
    }

    @Override
    public CompletableFuture<WriteOutcome> fetchWriteOutcome(long timestamp, long transactionId) {
        return EventLoopCalls.callOnEventLoop(environment, () -> writeOutcomes.fetchOutcome(timestamp, transactionId));
    }

    @Override
    public CompletableFuture<List<List<TimeRange>>> fetchTimeRanges(int tableId, int column) {
        return EventLoopCalls.callOnEventLoop(environment, () -> workers.fetchTimeRanges(tableId, column));
    }

    @Override
    public CompletableFuture<List<ShardStatistics>> fetchStatistics() {
        return EventLoopCalls.callOnEventLoop(environment, workers::getStatistics);
    }

    @Override
    public CompletableFuture<List<ShardStatistics>> fetchStatistics(String pool) {
        return EventLoopCalls.callOnEventLoop(
                environment, () -> pools.openReader(pool).workers().getStatistics());
    }

    @Override
    public CompletableFuture<List<ShardStatistics>> fetchReplicaStatistics() {
        return EventLoopCalls.callOnEventLoop(environment, workers::getReplicaStatistics);
    }

    private void applyCatalog(Catalog catalog) {
        catalog.listPools().forEach(pools::openReader);
        feeds.applyCatalog(catalog);
    }

    private final class OutputListener implements PoolReaders.Listener {
        @Override
        public void publishTimestamp(String pool, CompletedTimestamp completed) {
            if (Pools.isDefault(pool)) {
                publicationListeners.forEach(listener -> listener.accept(completed.timestamp()));
            }
            feeds.publishTimestamp(pool, completed);
        }

        @Override
        public void finishPublication(String pool, CompletedTimestamp completed) {
            if (Pools.isDefault(pool)) {
                writeOutcomes.publishTimestamp(completed);
                statusReporter.recordPublication(completed.timestamp());
            }
        }

        @Override
        public void discardCursors(String pool) {
            feeds.discardCursors(pool);
        }
    }

    private void bootstrapCatalog(String initialPassword) {
        CompletableFuture<Long> bootstrap = catalogs.acquireStrictSnapshot()
                .thenCompose(snapshot -> snapshot.catalog().getVersion() > 0
                        ? CompletableFuture.completedFuture(null)
                        : catalogs.commitCatalog(new CatalogCommit(createInitialCatalog(initialPassword)), null));
        environment.whenComplete(bootstrap, _ -> {}, failure -> {
            LOGGER.debug("the catalog is not available yet: {}", failure.getMessage());
            environment.getScheduler().schedule(BOOTSTRAP_RETRY_DELAY, () -> bootstrapCatalog(initialPassword));
        });
    }

    private static Catalog createInitialCatalog(String password) {
        return Catalog.EMPTY
                .buildNextVersion()
                .putUser(new CatalogUser(SUPERUSER_NAME, ScramVerifier.fromPassword(password), true, List.of()))
                .build();
    }
}
