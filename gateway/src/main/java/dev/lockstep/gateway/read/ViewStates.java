package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells whether a view was active and in error at a timestamp, from the {@link Timeline} or else from history. */
public final class ViewStates {
    private static final int MAX_CACHED_COUNT = 1024;
    private static final int HISTORY_PAGE_BYTES = 1 << 20;
    private static final long SEARCH_WINDOW_MILLIS = StateChanges.MAX_CHANGE_COUNT;

    private record Window(long afterTimestamp, long endTimestamp) {}

    private final CatalogCache catalogs;
    private final Timeline timeline;
    private final WorkerClient workers;

    private final SequencedMap<Long, CompletableFuture<Timeline.State>> historicalStates = new LinkedHashMap<>();
    private final SequencedMap<Long, CompletableFuture<OutputChecksum>> checksums = new LinkedHashMap<>();
    private final SequencedMap<Window, CompletableFuture<StateChanges>> windows = new LinkedHashMap<>();

    public ViewStates(CatalogCache catalogs, Timeline timeline, WorkerClient workers) {

        this.catalogs = catalogs;
        this.timeline = timeline;
        this.workers = workers;
    }

    /** Waits until timestamp is published. Fails with CURSOR_EXPIRED if history does not reach back to it. */
    public CompletableFuture<ViewState> getViewState(int viewId, long timestamp) {
        Catalog catalog = catalogs.getCatalog();
        // An earlier cursor may be one of the view, or with a filter on the column, that had the name then.
        return getViewState(catalog.getCreationVersion(viewId), catalog.getNamingVersion(viewId), viewId, timestamp)
                .thenApply(state -> {
                    // A replica that heard of the failure late has rows where a subscriber may have been sent the
                    // error.
                    FailureCause failure = timeline.getFailedViews().get(viewId);
                    if (failure != null
                            && state.isActive()
                            && state.error() == null
                            && failure.id() != 0
                            && failure.timestamp() <= timestamp) {
                        throw LockstepException.format(
                                ErrorCode.CURSOR_EXPIRED,
                                "a view has been suspended since before cursor=%d: %s",
                                timestamp,
                                failure.message());
                    }
                    return state;
                });
    }

    /** Takes the view's creation from {@code catalog}, because the newest catalog forgets it when the view is dropped. */
    public CompletableFuture<ViewState> getViewState(Catalog catalog, int viewId, long timestamp) {
        return getViewState(catalog.getActivationVersion(viewId), 0, viewId, timestamp);
    }

    private CompletableFuture<ViewState> getViewState(
            long activationVersion, long namingVersion, int viewId, long timestamp) {
        return timeline.awaitTimestamp(timestamp)
                .thenCompose(_ -> getState(timestamp))
                .thenApply(state -> namingVersion > state.latestCatalogVersion()
                        ? new ViewState(false, null)
                        : new ViewState(state.isViewActive(viewId, activationVersion), state.findError(viewId)));
    }

    /** Returns whether a catalog version is active at timestamp and no view is postponed, once that is published. */
    public CompletableFuture<Boolean> isCatalogActive(long version, long timestamp) {
        return testState(
                timestamp,
                state -> version <= state.activeCatalogVersion()
                        && state.postponedViewIds().isEmpty());
    }

    /** Like {@link #isCatalogActive}, for one view. */
    public CompletableFuture<Boolean> isViewActive(int viewId, long version, long timestamp) {
        return testState(timestamp, state -> state.isViewActive(viewId, version));
    }

    private CompletableFuture<Boolean> testState(long timestamp, Predicate<Timeline.State> condition) {
        return timeline.awaitTimestamp(timestamp)
                .thenCompose(_ -> getState(timestamp))
                .thenApply(condition::test)
                .exceptionally(failure -> {
                    LockstepException cause = LockstepException.from(failure);
                    throw cause.getCode() == ErrorCode.CURSOR_EXPIRED ? createCompactedError(timestamp) : cause;
                });
    }

    static LockstepException createCompactedError(long timestamp) {
        return LockstepException.format(
                ErrorCode.TIMESTAMP_COMPACTED, "timestamp=%d is older than what is kept", timestamp);
    }

    /** Fails with UNDEFINED_TABLE if the newest catalog lacks the view. */
    CompletableFuture<CatalogRelation> checkNotDropped(int viewId) {
        return catalogs.acquireStrictSnapshot()
                .thenApply(snapshot -> snapshot.catalog().getRelation(viewId));
    }

    /** Returns the last timestamp at which a view that is in error at timestamp was not. All views and cursors share the reads. */
    public CompletableFuture<Long> findLastGoodTimestamp(int viewId, long timestamp) {
        return timeline.awaitTimestamp(timestamp).thenCompose(_ -> {
            long earlier = timeline.getChanges().skipErrorBackward(viewId, timestamp);
            return timeline.findState(earlier) != null
                    ? CompletableFuture.completedFuture(earlier)
                    : searchBackward(viewId, earlier, SEARCH_WINDOW_MILLIS);
        });
    }

    CompletableFuture<OutputChecksum> readChecksum(long timestamp) {
        return computeCached(checksums, timestamp, () -> workers.readChecksum(timestamp));
    }

    private CompletableFuture<Timeline.State> getState(long timestamp) {
        Timeline.State state = timeline.findState(timestamp);
        return state != null
                ? CompletableFuture.completedFuture(state)
                : computeCached(historicalStates, timestamp, () -> readState(timestamp));
    }

    private CompletableFuture<Timeline.State> readState(long timestamp) {
        if (timestamp <= 0) {
            return CompletableFuture.completedFuture(Timeline.State.INITIAL);
        }
        return readPage(timestamp - 1, 1)
                .thenCompose(page -> page.getFirst().timestamp() == timestamp
                        ? CompletableFuture.completedFuture(Timeline.State.of(page.getFirst()))
                        : readState(page.getFirst().previousTimestamp()));
    }

    /** Searches the aligned windows from timestamp backward, and halves their length where the history begins. */
    private CompletableFuture<Long> searchBackward(int viewId, long timestamp, long windowMillis) {
        if (timestamp == 0) {
            return CompletableFuture.completedFuture(0L);
        }
        long afterTimestamp = (timestamp - 1) / windowMillis * windowMillis;
        long alignedEnd = afterTimestamp + windowMillis;
        Window window =
                new Window(afterTimestamp, alignedEnd <= timeline.getPublishedTimestamp() ? alignedEnd : timestamp);
        return computeCached(
                        windows, window, () -> scanWindow(afterTimestamp, window.endTimestamp(), new StateChanges()))
                .handle((changes, failure) -> {
                    if (failure == null) {
                        long earlier = changes.skipErrorBackward(viewId, timestamp);
                        return earlier == timestamp || changes.findState(earlier) != null
                                ? CompletableFuture.completedFuture(earlier)
                                : searchBackward(viewId, earlier, windowMillis);
                    }
                    boolean isExpired = LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED;
                    return isExpired && windowMillis > 1
                            ? searchBackward(viewId, timestamp, windowMillis / 2)
                            : CompletableFuture.<Long>failedFuture(failure);
                })
                .thenCompose(Function.identity());
    }

    private CompletableFuture<StateChanges> scanWindow(long afterTimestamp, long endTimestamp, StateChanges changes) {
        return readPage(afterTimestamp, HISTORY_PAGE_BYTES).thenCompose(page -> {
            page.stream()
                    .filter(completed -> completed.timestamp() <= endTimestamp)
                    .forEach(changes::addTimestamp);
            return page.getLast().timestamp() >= endTimestamp
                    ? CompletableFuture.completedFuture(changes)
                    : scanWindow(page.getLast().timestamp(), endTimestamp, changes);
        });
    }

    /** Reads at least one timestamp from history, without its rows. */
    CompletableFuture<List<CompletedTimestamp>> readPage(long afterTimestamp, int maxBytes) {
        return workers.readHistory(ViewSelection.EMPTY, afterTimestamp, maxBytes)
                .thenApply(page -> {
                    if (page.isEmpty()) {
                        throw LockstepException.format(
                                ErrorCode.UNAVAILABLE,
                                "the workers have no history after timestamp=%d yet",
                                afterTimestamp);
                    }
                    return page;
                });
    }

    private static <K, T> CompletableFuture<T> computeCached(
            SequencedMap<K, CompletableFuture<T>> cache, K key, Supplier<CompletableFuture<T>> loader) {
        CompletableFuture<T> result = cache.get(key);
        if (result == null || result.isCompletedExceptionally()) {
            result = loader.get();
            cache.put(key, result);
        }
        if (cache.size() > MAX_CACHED_COUNT) {
            cache.pollFirstEntry();
        }
        return result;
    }
}
