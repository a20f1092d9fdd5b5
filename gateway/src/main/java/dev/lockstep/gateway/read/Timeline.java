package dev.lockstep.gateway.read;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps that this gateway has published, with the catalog version and the view errors at each. Only changes
 * are stored. Confined to the event loop, except where noted.
 */
public final class Timeline {
    private static final long WAIT_TIMEOUT_MILLIS = 10_000;

    /** A change that only the gateways apply, as of users and grants, awaits its publication only so that the session's next bounded read succeeds. */
    private static final Duration MAX_GATEWAY_CHANGE_WAIT = Duration.ofSeconds(2);

    /** A burst of DDL within this time shares one backfill. */
    private static final long LONG_BACKFILL_MILLIS = 60_000;

    /** What holds from one timestamp until the next change. The errors leave out their row counts, which may change with every timestamp. */
    record State(
            long activeCatalogVersion,
            long latestCatalogVersion,
            Set<Integer> postponedViewIds,
            List<ViewError> errors) {
        static final State INITIAL = new State(0, 0, Set.of(), List.of());

        static State of(CompletedTimestamp completed) {
            return new State(
                    completed.activeCatalogVersion(),
                    completed.latestCatalogVersion(),
                    completed.errors().stream()
                            .filter(error -> error.code() == ErrorCode.VIEW_POSTPONED)
                            .map(ViewError::viewId)
                            .collect(Collectors.toUnmodifiableSet()),
                    completed.errors().stream()
                            .filter(error -> !error.isMarker())
                            .map(error -> new ViewError(error.viewId(), error.code(), 1, error.failure()))
                            .toList());
        }

        /** {@code version} is the one from which the pool computes the view. */
        boolean isViewActive(int viewId, long version) {
            return version <= activeCatalogVersion && !postponedViewIds.contains(viewId);
        }

        @Nullable
        ViewError findError(int viewId) {
            return errors.stream()
                    .filter(error -> error.viewId() == viewId)
                    .findFirst()
                    .orElse(null);
        }
    }

    /** A catalog version, and the first timestamp at which this gateway saw it active with all its views. */
    private record Activation(long version, long timestamp) {}

    /** Later catalogs have waited for a backfill since {@code startMillis}, while {@code activeVersion} has served. */
    private record PendingActivation(long activeVersion, long startMillis) {}

    private final Environment environment;
    private final String pool;
    private final LongFunction<CompletableFuture<Boolean>> waitExtension;
    private final StateChanges changes = new StateChanges();
    private final NavigableMap<Long, CompletableFuture<Void>> timestampWaiters = new TreeMap<>();
    private final NavigableMap<Long, CompletableFuture<Void>> versionWaiters = new TreeMap<>();
    private final NavigableMap<Long, CompletableFuture<Void>> appliedVersionWaiters = new TreeMap<>();
    private long appliedVersion;

    /** Unlike {@link #versionWaiters}, these do not wait for postponed views. */
    private final NavigableMap<Long, CompletableFuture<Void>> switchWaiters = new TreeMap<>();

    private State state = State.INITIAL;
    private double backfillProgress = 1;
    private volatile Map<Integer, FailureCause> failedViews = Map.of();
    private volatile Activation activation = new Activation(0, 0);
    private volatile @Nullable PendingActivation pendingActivation;
    private volatile long publishedTimestamp;
    private volatile long publishedMillis;
    private volatile @Nullable Long lagStartMillis;

    public Timeline(Environment environment) {
        this(environment, Pools.DEFAULT);
    }

    public Timeline(Environment environment, String pool) {
        this(environment, pool, _ -> CompletableFuture.completedFuture(false));
    }

    /** {@code pool} names the timestamps' source in errors. {@code waitExtension} gets the elapsed milliseconds at each timeout, and returns whether the wait continues. */
    Timeline(Environment environment, String pool, LongFunction<CompletableFuture<Boolean>> waitExtension) {
        this.waitExtension = waitExtension;
        this.pool = pool;
        this.environment = environment;
        this.publishedMillis = environment.getClock().getMonotonicMillis();
    }

    /** Returns the newest published timestamp, or 0. Thread-safe. */
    public long getPublishedTimestamp() {
        return publishedTimestamp;
    }

    /** Returns the time since the last publication, or since the start. Thread-safe. */
    public long getStallMillis() {
        return Math.max(0, environment.getClock().getMonotonicMillis() - publishedMillis);
    }

    /** Notes the newest timestamp that any gateway has been allowed to publish. */
    void recordSealedTimestamp(long sealedTimestamp) {
        if (sealedTimestamp > publishedTimestamp && lagStartMillis == null) {
            lagStartMillis = environment.getClock().getMonotonicMillis();
        }
    }

    /** Returns the part of the current stall during which a later timestamp was known to be sealed. Thread-safe. */
    public long getLocalStallMillis() {
        Long startMillis = lagStartMillis;
        return startMillis == null ? 0 : environment.getClock().getMonotonicMillis() - startMillis;
    }

    /** Returns the causes of the views that have failed at the newest published timestamp, by view id. Thread-safe. */
    public Map<Integer, FailureCause> getFailedViews() {
        return failedViews;
    }

    /** Returns whether the last activation shows that a catalog version is active at timestamp. Thread-safe. */
    public boolean isKnownActive(long version, long timestamp) {
        Activation last = activation;
        return version <= last.version() && last.timestamp() <= timestamp;
    }

    /** Returns the active catalog version if a backfill, with its restarts, has run for a minute. Thread-safe. */
    public OptionalLong findVersionBeforeLongBackfill() {
        PendingActivation pending = pendingActivation;
        return pending != null
                        && environment.getClock().getMonotonicMillis() - pending.startMillis() >= LONG_BACKFILL_MILLIS
                ? OptionalLong.of(pending.activeVersion())
                : OptionalLong.empty();
    }

    /** Returns whether a view that the pool computes from {@code version} on is readable at the newest published timestamp. */
    public boolean isViewActive(int viewId, long version) {
        return state.isViewActive(viewId, version);
    }

    public double getBackfillProgress() {
        return backfillProgress;
    }

    public void publishTimestamp(CompletedTimestamp completed) {
        if (completed.timestamp() <= publishedTimestamp) {
            throw new IllegalStateException("timestamp=%d does not exceed publishedTimestamp=%d"
                    .formatted(completed.timestamp(), publishedTimestamp));
        }
        if (completed.previousTimestamp() != publishedTimestamp) {
            changes.clearChanges();
        }
        if (changes.addTimestamp(completed)) {
            failedViews = ViewError.listFailures(completed.errors());
            state = State.of(completed);
        }
        if (completed.activeCatalogVersion() != activation.version()
                && state.postponedViewIds().isEmpty()) {
            activation = new Activation(completed.activeCatalogVersion(), completed.timestamp());
        }
        recordPendingActivation(completed);
        appliedVersion = completed.latestCatalogVersion();
        backfillProgress = completed.backfillProgress();
        publishedTimestamp = completed.timestamp();
        lagStartMillis = null;
        publishedMillis = environment.getClock().getMonotonicMillis();
        completeWaiters(timestampWaiters, completed.timestamp());
        completeWaiters(versionWaiters, activation.version());
        completeWaiters(switchWaiters, completed.activeCatalogVersion());
        completeWaiters(appliedVersionWaiters, appliedVersion);
    }

    private void recordPendingActivation(CompletedTimestamp completed) {
        PendingActivation pending = pendingActivation;
        if (completed.latestCatalogVersion() == activation.version()) {
            pendingActivation = null;
        } else if (pending == null || pending.activeVersion() != activation.version()) {
            pendingActivation = new PendingActivation(
                    activation.version(), environment.getClock().getMonotonicMillis());
        }
    }

    /** Completes once timestamp is published, or fails with UNAVAILABLE if the cluster stalls. */
    public CompletableFuture<Void> awaitTimestamp(long timestamp) {
        if (timestamp <= publishedTimestamp) {
            return CompletableFuture.completedFuture(null);
        }
        return timestampWaiters.computeIfAbsent(timestamp, this::createWaiter).copy();
    }

    /** Completes once a catalog version is active, however long its backfill takes. */
    public CompletableFuture<Void> awaitCatalogVersion(long version) {
        if (version <= activation.version()) {
            return CompletableFuture.completedFuture(null);
        }
        return versionWaiters
                .computeIfAbsent(version, _ -> new CompletableFuture<>())
                .copy();
    }

    /** Completes once next, which follows previous, has taken effect, except for its postponed views. A change that builds no view does not wait for another's backfill. */
    public CompletableFuture<Void> awaitCatalogChange(Catalog previous, Catalog next) {
        CompletableFuture<Void> change = awaitWorkerCatalog(previous, next);
        if (!concernsWorkers(previous, next)) {
            Cancellable timer =
                    environment.getScheduler().schedule(MAX_GATEWAY_CHANGE_WAIT, () -> change.complete(null));
            change.thenRun(timer::cancel);
        }
        return change;
    }

    private static boolean concernsWorkers(Catalog previous, Catalog next) {
        return !next.listChangedRelationIds(previous).isEmpty()
                || !next.getIndexes().equals(previous.getIndexes())
                || !next.getConnectors().equals(previous.getConnectors())
                || !next.getPhysicalPlan().equals(previous.getPhysicalPlan())
                || !Objects.equals(next.findPreparedPlan(), previous.findPreparedPlan());
    }

    private CompletableFuture<Void> awaitWorkerCatalog(Catalog previous, Catalog next) {
        boolean needsActivation = previous.getVersion() <= activation.version()
                || next.listChangedViews(previous).stream()
                        .anyMatch(view -> view.materialized()
                                && Pools.isDefault(next.getPlacement(view.id()).pool()))
                || !(next.getPhysicalPlan().equals(previous.getPhysicalPlan())
                        || next.listChangedTableIds(previous).isEmpty());
        return next.getVersion() <= (needsActivation ? state.activeCatalogVersion() : appliedVersion)
                ? CompletableFuture.completedFuture(null)
                : (needsActivation ? switchWaiters : appliedVersionWaiters)
                        .computeIfAbsent(next.getVersion(), _ -> new CompletableFuture<>())
                        .copy();
    }

    /** Returns the state at a published timestamp, or null if this gateway did not see it. */
    @Nullable
    State findState(long timestamp) {
        return changes.findState(timestamp);
    }

    StateChanges getChanges() {
        return changes;
    }

    private CompletableFuture<Void> createWaiter(long timestamp) {
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        scheduleTimeout(timestamp, waiter, WAIT_TIMEOUT_MILLIS);
        return waiter;
    }

    /** {@code elapsedMillis} is the duration of the whole wait at the timeout. */
    private void scheduleTimeout(long timestamp, CompletableFuture<Void> waiter, long elapsedMillis) {
        Cancellable timer = environment
                .getScheduler()
                .schedule(
                        Duration.ofMillis(WAIT_TIMEOUT_MILLIS), () -> handleTimeout(timestamp, waiter, elapsedMillis));
        waiter.thenRun(timer::cancel);
    }

    private void handleTimeout(long timestamp, CompletableFuture<Void> waiter, long elapsedMillis) {
        waitExtension.apply(elapsedMillis).thenAccept(isExtended -> {
            if (isExtended) {
                scheduleTimeout(timestamp, waiter, elapsedMillis + WAIT_TIMEOUT_MILLIS);
                return;
            }
            timestampWaiters.remove(timestamp);
            waiter.completeExceptionally(LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "timestamp=%d was not published within %d ms; publishedTimestamp=%d in pool=%s",
                    timestamp,
                    elapsedMillis,
                    publishedTimestamp,
                    pool));
        });
    }

    private static void completeWaiters(NavigableMap<Long, CompletableFuture<Void>> waiters, long reached) {
        while (!waiters.isEmpty() && waiters.firstKey() <= reached) {
            requireNonNull(waiters.pollFirstEntry()).getValue().complete(null);
        }
    }
}
