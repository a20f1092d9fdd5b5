package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.query.CatalogCommit;
import dev.lockstep.query.PlanPreparation;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.sequencer.CatalogUpdate;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.StoredCatalog;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Scheduler;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The newest catalog that this gateway knows, and its predecessors back to the published timestamp. Confined to the event loop,
 * except for {@link #getCatalog}, {@link #getLease}, {@link #getAgeMillis}, {@link #getMillisSinceResponse} and {@link #awaitRecentCatalog}.
 */
public final class CatalogCache {
    /** How long the catalog authorizes reads without a confirmation. It covers an election of the sequencers. */
    public static final long MAX_AGE_MILLIS = 5000;

    private static final int MAX_VERSION_COUNT = 256;

    private final NavigableMap<Long, Catalog> catalogsByTimestamp = new TreeMap<>(Map.of(0L, Catalog.EMPTY));
    private final SequencerClient sequencer;
    private final Executor decoder;
    private final Consumer<Catalog> listener;
    private final Scheduler scheduler;
    private final Clock clock;
    private final CatalogLease lease;
    private volatile @Nullable UnaryOperator<Catalog> standbyEditor;
    private boolean isCatalogEdited;
    private volatile Catalog catalog = Catalog.EMPTY;
    private @Nullable CompletableFuture<Void> load;
    private CompletableFuture<?> upgrade = CompletableFuture.completedFuture(null);
    private volatile long confirmationMillis;
    private volatile long responseMillis;
    private volatile CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();

    /** Passes each newer catalog to listener before any other thread can see it. */
    public CatalogCache(Environment environment, SequencerClient sequencer, Consumer<Catalog> listener) {
        this.sequencer = sequencer;
        this.scheduler = environment.getScheduler();
        this.decoder = environment.createComputeExecutor("catalog");
        this.listener = listener;
        this.clock = environment.getClock();
        this.confirmationMillis = clock.getMonotonicMillis();
        this.responseMillis = confirmationMillis;
        this.lease = new CatalogLease(
                environment, () -> EventLoopCalls.callOnEventLoop(environment, this::acquireStrictSnapshot));
    }

    /** Sets an idempotent change that this gateway makes to each catalog that it loads while the cluster is a standby. */
    public void setStandbyEditor(UnaryOperator<Catalog> editor) {
        standbyEditor = editor;
    }

    public CatalogLease getLease() {
        return lease;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns the time since the catalog was last known to be the newest. */
    public long getAgeMillis() {
        return clock.getMonotonicMillis() - confirmationMillis;
    }

    /** Returns the time since a quorum read last completed. {@link #getAgeMillis} counts from its start. */
    public long getMillisSinceResponse() {
        return clock.getMonotonicMillis() - responseMillis;
    }

    /**
     * Completes at once if the catalog is at most {@link #MAX_AGE_MILLIS} old, and otherwise after a quorum read that begins after
     * this call. The reply to an earlier one may be delayed for any time, and would then authorize rows long after a revocation.
     */
    public CompletableFuture<Void> awaitRecentCatalog() {
        return getAgeMillis() <= MAX_AGE_MILLIS
                ? CompletableFuture.completedFuture(null)
                : awaitConfirmation(clock.getMonotonicMillis());
    }

    private CompletableFuture<Void> awaitConfirmation(long minStartMillis) {
        CompletableFuture<Void> confirmation = nextConfirmation;
        return confirmationMillis >= minStartMillis
                ? CompletableFuture.completedFuture(null)
                : confirmation.thenCompose(_ -> awaitConfirmation(minStartMillis));
    }

    /** Returns the catalog of the published timestamp, or throws STALENESS_EXCEEDED if only later ones are known. */
    public Catalog getCatalogAt(long publishedTimestamp) {
        Map.Entry<Long, Catalog> entry = catalogsByTimestamp.floorEntry(publishedTimestamp);
        if (entry == null) {
            throw LockstepException.format(
                    ErrorCode.STALENESS_EXCEEDED,
                    "published timestamp=%d is older than the catalogs of this gateway",
                    publishedTimestamp);
        }
        return entry.getValue();
    }

    /** Releases the catalogs that were superseded at or before publishedTimestamp. */
    public void releaseVersions(long publishedTimestamp) {
        Long oldestTimestamp = catalogsByTimestamp.floorKey(publishedTimestamp);
        if (oldestTimestamp != null) {
            catalogsByTimestamp.headMap(oldestTimestamp).clear();
        }
    }

    /** Returns a catalog whose version is at least version, which must have been committed. */
    public CompletableFuture<Catalog> loadVersion(long version) {
        if (catalog.getVersion() >= version) {
            return CompletableFuture.completedFuture(catalog);
        }
        if (load == null || load.isDone()) {
            Catalog base = isCatalogEdited && !sequencer.getHistory().isStandby() ? Catalog.EMPTY : catalog;
            load = sequencer
                    .getCatalogUpdate(base.getVersion())
                    .thenCompose(update -> selectEditor().thenCompose(editor -> adoptUpdate(base, update, editor)));
        }
        return load.thenCompose(_ -> loadVersion(version));
    }

    /** Returns a strict timestamp with its catalog. A catalog that was committed meanwhile advances the timestamp. */
    public CompletableFuture<Snapshot> acquireStrictSnapshot() {
        long startMillis = clock.getMonotonicMillis();
        return sequencer
                .getStrictTimestamp()
                .thenCompose(strict -> loadVersion(strict.catalogVersion()).thenApply(_ -> {
                    editAfterDemotion();
                    recordConfirmation(startMillis);
                    return new Snapshot(Math.max(strict.timestamp(), catalogsByTimestamp.lastKey()), catalog);
                }));
    }

    /** A demotion keeps the catalog's version, so no load applies the editor. */
    private void editAfterDemotion() {
        UnaryOperator<Catalog> editor = standbyEditor;
        if (editor != null
                && !isCatalogEdited
                && catalog.getVersion() > 0
                && sequencer.getHistory().isStandby()) {
            Catalog edited = editor.apply(catalog);
            isCatalogEdited = true;
            catalogsByTimestamp.put(catalogsByTimestamp.lastKey(), edited);
            listener.accept(edited);
            catalog = edited;
        }
    }

    private void recordConfirmation(long startMillis) {
        responseMillis = clock.getMonotonicMillis();
        if (startMillis > confirmationMillis) {
            confirmationMillis = startMillis;
            CompletableFuture<Void> confirmation = nextConfirmation;
            nextConfirmation = new CompletableFuture<>();
            confirmation.complete(null);
        }
    }

    /** Commits the upgrade of the views once it is planned. Other changes wait for that, since each would make it conflict. */
    public CompletableFuture<Long> commitUpgrade(CompletableFuture<Catalog> planned) {
        CompletableFuture<Long> commit =
                planned.thenComposeAsync(next -> commitNextVersion(new CatalogCommit(next), null), scheduler);
        upgrade = commit;
        return commit;
    }

    /** Commits a catalog, with writes unless that is null. Returns the timestamp, or fails with CATALOG_CONFLICT. */
    public CompletableFuture<Long> commitCatalog(CatalogCommit commit, @Nullable InputEntry writes) {
        return upgrade.isDone()
                ? commitNextVersion(commit, writes)
                : upgrade.handle((_, _) -> commit).thenComposeAsync(_ -> commitNextVersion(commit, writes), scheduler);
    }

    private CompletableFuture<Long> commitNextVersion(CatalogCommit commit, @Nullable InputEntry writes) {
        Catalog base = catalog;
        Catalog next = commit.catalog();
        if (base.getVersion() != next.getVersion() - 1) {
            return CompletableFuture.failedFuture(commit.createConflictError());
        }
        boolean restrictsWrites = next.restrictsWritesOf(base);
        // A DROP, a REVOKE, a new password or an upgrade must not wait for earlier changes to expire.
        boolean definesRelations = !next.listChangedViews(base).isEmpty()
                || next.listChangedTableIds(base).stream().anyMatch(id -> next.findRelation(id) != null);
        boolean needsCapacity = definesRelations && !ViewRebuilds.isUpgrade(base, next);
        return CompletableFuture.supplyAsync(() -> encodeChange(base, commit), decoder)
                .thenComposeAsync(
                        bytes -> needsCapacity
                                ? sequencer.checkCatalogCapacity(bytes.length).thenApply(_ -> bytes)
                                : CompletableFuture.completedFuture(bytes),
                        scheduler)
                .thenComposeAsync(
                        bytes -> sequencer.compareAndSetCatalog(
                                base.getVersion(),
                                bytes,
                                restrictsWrites,
                                writes,
                                commit.readTimestamp(),
                                commit.readsExpiringRows()),
                        scheduler)
                .thenApply(result -> {
                    long timestamp = result.orElseThrow(commit::createConflictError);
                    adoptCatalog(timestamp, next);
                    if (restrictsWrites) {
                        lease.recordRestriction();
                    }
                    return timestamp;
                });
    }

    /** Every catalog change passes this check, and the sequencers commit it only as the successor of {@code base}. */
    private static byte[] encodeChange(Catalog base, CatalogCommit commit) {
        if (!PlanPreparation.isValidSuccessor(base, commit.catalog())) {
            throw commit.createConflictError();
        }
        return CatalogCodec.encodeDifference(base, commit.catalog());
    }

    /** After a promotion, ignores a difference to an edited catalog, which would keep the edit. The next load is then a whole one. */
    private CompletableFuture<Void> adoptUpdate(
            Catalog base, CatalogUpdate update, Optional<UnaryOperator<Catalog>> editor) {
        if (editor.isEmpty() && isCatalogEdited && base.getVersion() > 0) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.supplyAsync(
                        () -> applyUpdate(base, update, editor.orElse(UnaryOperator.identity())), decoder)
                .thenAcceptAsync(
                        versions -> {
                            long knownVersion = catalog.getVersion();
                            versions.forEach(this::adoptCatalog);
                            if (catalog.getVersion() > knownVersion) {
                                isCatalogEdited = editor.isPresent();
                            }
                        },
                        scheduler);
    }

    /** Reads the history after the catalog, so that the version of a promotion is never edited. */
    private CompletableFuture<Optional<UnaryOperator<Catalog>>> selectEditor() {
        return standbyEditor == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : sequencer
                        .getStrictTimestamp()
                        .thenApply(
                                _ -> Optional.ofNullable(sequencer.getHistory().isStandby() ? standbyEditor : null));
    }

    /** Returns the newest of the versions that update makes of base, by timestamp. */
    private Map<Long, Catalog> applyUpdate(Catalog base, CatalogUpdate update, UnaryOperator<Catalog> editor) {
        NavigableMap<Long, Catalog> versions = new TreeMap<>();
        Catalog current = update.isWhole() ? Catalog.EMPTY : base;
        for (StoredCatalog difference : update.differences()) {
            current = editor.apply(CatalogCodec.applyDifference(current, difference.bytes()));
            addVersion(versions, difference.timestamp(), current);
        }
        return versions;
    }

    private static void addVersion(NavigableMap<Long, Catalog> versions, long timestamp, Catalog version) {
        versions.put(timestamp, version);
        if (versions.size() > MAX_VERSION_COUNT) {
            versions.pollFirstEntry();
        }
    }

    private void adoptCatalog(long timestamp, Catalog loaded) {
        if (loaded.getVersion() > catalog.getVersion()) {
            if (loaded.getVersion() != catalog.getVersion() + 1) {
                catalogsByTimestamp.clear();
            }
            addVersion(catalogsByTimestamp, timestamp, loaded);
            listener.accept(loaded);
            catalog = loaded;
        }
    }
}
