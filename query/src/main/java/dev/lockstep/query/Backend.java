package dev.lockstep.query;

import dev.lockstep.core.Cursor;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.sql.system.NodeSummary;
import dev.lockstep.sql.system.PoolStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The storage and compute that a {@link SqlSession} runs on. Methods are thread-safe and never block. */
public interface Backend {
    /** Returns the newest catalog that this process knows, which may lack another gateway's latest DDL. */
    Catalog getCachedCatalog();

    /** Returns a catalog with every change that was committed before this call. */
    CompletableFuture<Catalog> fetchCatalog();

    /** Like {@link #fetchCatalog()}, but fails retryably on a standby that has not imported {@code seenTimestamp}. */
    default CompletableFuture<Catalog> fetchCatalog(long seenTimestamp) {
        return fetchCatalog();
    }

    /** Completes once the cached catalog is recent enough to authorize the rows of an open cursor. It never fails. */
    default CompletableFuture<Void> awaitRecentCatalog() {
        return CompletableFuture.completedFuture(null);
    }

    /** Throws UNAVAILABLE if a read with {@code grants} must wait for an upgrade. Only a backend that stores its catalog has one. */
    default void checkUpgraded(Catalog catalog, Set<Grant> grants) {}

    /** Returns a catalog with every acknowledged change that {@linkplain Catalog#restrictsWritesOf restricts writes}. */
    default CompletableFuture<Catalog> fetchWriteCatalog() {
        return fetchCatalog();
    }

    /** Completes once {@link #fetchWriteCatalog} on every gateway reflects the DDL that this backend has committed. */
    default CompletableFuture<Void> awaitWriteCatalogs() {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Commits catalog if the current version is the one before it, and fails with CATALOG_CONFLICT otherwise.
     * Completes when the catalog is active, that is, once its new views have backfilled.
     */
    default CompletableFuture<Void> changeCatalog(Catalog catalog) {
        Catalog previous = getCachedCatalog();
        return commitCatalog(new CatalogCommit(catalog)).thenCompose(_ -> awaitCatalogChange(previous, catalog));
    }

    /** Commits DDL without writes and returns its timestamp, or fails with CATALOG_CONFLICT. */
    CompletableFuture<Long> commitCatalog(CatalogCommit commit);

    /** Completes once a committed catalog version is active, however long its backfill takes. */
    CompletableFuture<Void> awaitCatalogVersion(long version);

    /** Completes when the committed {@code next} has taken effect, which may be before the backfill of {@code previous} ends. */
    default CompletableFuture<Void> awaitCatalogChange(Catalog previous, Catalog next) {
        return awaitCatalogVersion(next.getVersion());
    }

    /**
     * Completes once a materialized view of a committed catalog is readable or dropped, however long its backfill takes. With a
     * {@code targetPool}, it waits for the view's move to that pool, and fails if that fails.
     */
    default CompletableFuture<Void> awaitView(Catalog catalog, int viewId, @Nullable String targetPool) {
        return awaitCatalogVersion(catalog.getActivationVersion(viewId));
    }

    /** Returns whether the backfills of materialized views have ended at a snapshot. */
    default CompletableFuture<Boolean> areViewsActive(Snapshot snapshot, Collection<Integer> viewIds) {
        return isCatalogActive(
                viewIds.stream()
                        .mapToLong(snapshot.catalog()::getActivationVersion)
                        .max()
                        .orElse(0),
                snapshot.timestamp());
    }

    /** Returns the pools that have workers or views. Only a cluster has any. */
    default CompletableFuture<List<PoolStatus>> fetchPools() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Only a cluster has nodes. */
    default CompletableFuture<List<NodeSummary>> fetchNodes() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Returns the active catalog version if later ones have long been waiting for a backfill. */
    default OptionalLong findVersionBeforeLongBackfill() {
        return OptionalLong.empty();
    }

    /** Returns whether a catalog version, or a later one, is active at a snapshot's timestamp. */
    CompletableFuture<Boolean> isCatalogActive(long version, long timestamp);

    /** Like {@link #isCatalogActive}, but also true for a version that was committed and was waiting for a backfill. */
    default CompletableFuture<Boolean> isCatalogCommitted(long version, long timestamp) {
        return isCatalogActive(version, timestamp);
    }

    /**
     * Returns whether a materialized view had rows at an AS OF snapshot that are no longer stored, because it has been rebuilt or
     * dropped since; or whether its pool has skipped the timestamp of any snapshot. Its query must then be evaluated instead.
     */
    default CompletableFuture<Boolean> hasFreedRows(Snapshot snapshot, int viewId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns whether a materialized view was in error at an AS OF snapshot. It is asked only about a freed view's inputs. */
    default CompletableFuture<Boolean> isViewInError(Snapshot snapshot, int viewId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Returns whether a view has moved since an AS OF snapshot, and its former pool has not confirmed that it was free of errors then. */
    default CompletableFuture<Boolean> mayHaveFormerError(Snapshot snapshot, int viewId) {
        return CompletableFuture.completedFuture(false);
    }

    /** Briefly holds back all other transactions' writes, and returns the action that resumes them. */
    CompletableFuture<Runnable> pauseInput();

    /** Returns the smallest worker heap, divided by a worker's number of shards. */
    default long getShardHeapBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns whether the runs in cold storage were unreadable a moment ago. */
    default boolean hasColdStorageOutage() {
        return false;
    }

    /** Chooses the timestamp of a read. */
    CompletableFuture<Snapshot> acquireSnapshot(ReadOptions options);

    /** Keeps the timestamp of a snapshot readable, for at most 10 minutes, until the result is run. */
    default Runnable holdSnapshot(Snapshot snapshot) {
        return () -> {};
    }

    /** Returns the named snapshots, which only a cluster has. */
    default Optional<SnapshotService> findSnapshotService() {
        return Optional.empty();
    }

    /** Returns the last timestamp at or before the time that a client chose with {@code AS OF}. */
    default CompletableFuture<Long> findReadTimestamp(long timeMillis) {
        return CompletableFuture.completedFuture(timeMillis);
    }

    /** Returns the cursor of a timestamp that this backend has published or chosen for a read. */
    default Cursor createCursor(long timestamp) {
        return new Cursor(timestamp, 0);
    }

    /**
     * Returns the cursor after which a feed continues a read at timestamp. With isAsOf that may be any time; where the feed history
     * cannot resolve it, the cursor keeps that time, and a feed refuses it.
     */
    default CompletableFuture<Cursor> fetchReadCursor(long timestamp, boolean isAsOf) {
        return isAsOf
                ? findReadTimestamp(timestamp).exceptionally(_ -> timestamp).thenApply(this::createCursor)
                : CompletableFuture.completedFuture(createCursor(timestamp));
    }

    /** Returns the current time, given a strict timestamp. After an outage, timestamps lag behind it for a while. */
    default long getTimeMillis(long strictTimestamp) {
        return strictTimestamp;
    }

    /** Starts a scan of a table or materialized view at the snapshot. It fails if the view is in error there. */
    RowScan openScan(Snapshot snapshot, ReadRequest request);

    /** Returns the causes of the suspended views, by view id. */
    Map<Integer, FailureCause> getFailedViews();

    /** Throws READ_ONLY_TRANSACTION if the cluster was a standby at the last strict read. */
    default void checkPrimary() {}

    /** Returns the id of the cluster's incarnation as of the last strict read. A restore or copy of the cluster changes it. */
    default long getIncarnationId() {
        return 0;
    }

    /** Returns the cipher of the passwords in the catalog. */
    default SecretCipher getSecretCipher() {
        return SecretCipher.EPHEMERAL;
    }

    /** Returns the memory that the values which one timestamp's statements compute may take, over all shards. */
    default long getWriteHeadroomBytes() {
        return 1L << 30;
    }

    /** Has the workers find the rows of a write between their steps, so that its timestamp need not scan. Canceling the result stops that. */
    default CompletableFuture<Void> runPrescan(PrescanRequest request) {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns the workers' outcome of a conditional transaction that was saved at {@code timestamp}. */
    CompletableFuture<WriteOutcome> fetchWriteOutcome(long timestamp, long transactionId);

    /** Returns the distribution of a timestamp column on each shard. Without any, a new retention deletes its rows at one timestamp. */
    default CompletableFuture<List<List<TimeRange>>> fetchTimeRanges(int tableId, int column) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Starts a transaction that has no producer. */
    TransactionWriter beginTransaction();

    /** Returns the current statistics of one replica of every shard. */
    CompletableFuture<List<ShardStatistics>> fetchStatistics();

    /** Like {@link #fetchStatistics()}, which is for the default pool. */
    default CompletableFuture<List<ShardStatistics>> fetchStatistics(String pool) {
        return fetchStatistics();
    }

    /** Returns the current statistics of all replicas that answer. */
    default CompletableFuture<List<ShardStatistics>> fetchReplicaStatistics() {
        return fetchStatistics();
    }
}
