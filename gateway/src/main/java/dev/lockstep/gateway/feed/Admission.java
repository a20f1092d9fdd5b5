package dev.lockstep.gateway.feed;

import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks a feed request and positions its subscriber. Thread-safe; a subscriber is touched by one stage at a time. */
final class Admission {
    static final int MAX_VIEW_COUNT = 1024;
    static final long MAX_INTERVAL_MILLIS = 3_600_000;

    private final FeedSource source;

    Admission(FeedSource source) {
        this.source = source;
    }

    /** Throws unless the request's views exist in catalog, with the columns and the series of deltas that it follows, and its user may read them. */
    static void checkAccess(Subscriber subscriber, Catalog catalog) {
        FeedRequest request = subscriber.request;
        CatalogUser user = catalog.getUser(request.userName(), subscriber.loginVersion);
        subscriber.loginVersion = Math.min(subscriber.loginVersion, catalog.getVersion());
        for (FeedView view : request.views()) {
            CatalogRelation current = FeedViews.getNamedView(catalog, view.id(), view.name());
            if (!Column.haveSameWordsAndNames(view.columns(), current.columns())
                    || hasChangedColumnsSince(catalog, view.id(), subscriber.admissionVersion)) {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "view \"%s\" was replaced by one with other columns, or a column was renamed; subscribe without a cursor",
                        view.name());
            }
            catalog.checkGrant(user, new Grant(Privilege.READ, view.id()));
        }
    }

    /** Also true if later statements have restored the columns. A rebuild without a replacement ends a feed only once the view has rows again. */
    private static boolean hasChangedColumnsSince(Catalog catalog, int viewId, long version) {
        return Math.min(catalog.getCreationVersion(viewId), catalog.getFirstVersion(viewId)) > version
                || catalog.getNamingVersion(viewId) > version;
    }

    /** Sets the subscriber's cursors, and returns the errors of its views there. */
    CompletableFuture<List<FeedEvent.ViewError>> admitSubscriber(Subscriber subscriber, Snapshot strict) {
        return CompletableFuture.completedFuture(strict)
                .thenCompose(snapshot -> {
                    checkRequest(subscriber, snapshot);
                    Cursor cursor = subscriber.request.cursor();
                    subscriber.setCursor(cursor == null ? snapshot.timestamp() : cursor.timestamp());
                    subscriber.admissionTimestamp = snapshot.timestamp();
                    subscriber.admissionVersion = snapshot.catalog().getVersion();
                    return source.checkPlacement(snapshot.catalog(), subscriber.views, subscriber.cursor)
                            .thenApply(_ -> snapshot);
                })
                .thenCompose(snapshot -> {
                    Cursor cursor = subscriber.request.cursor();
                    List<CompletableFuture<Optional<FeedEvent.ViewError>>> errors = IntStream.range(
                                    0, subscriber.views.size())
                            .mapToObj(viewIndex -> positionView(subscriber, viewIndex))
                            .toList();
                    return (cursor == null ? CompletableFuture.completedFuture(null) : source.checkCursor(cursor))
                            .thenCompose(_ -> Futures.collectAll(errors))
                            .thenCompose(_ -> checkRetention(subscriber, snapshot))
                            .thenApply(_ -> errors.stream()
                                    .flatMap(error -> error.join().stream())
                                    .toList());
                });
    }

    private void checkRequest(Subscriber subscriber, Snapshot snapshot) {
        FeedRequest request = subscriber.request;
        if (request.views().isEmpty() || request.views().size() > MAX_VIEW_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a feed has 1 to %d views, not %d",
                    MAX_VIEW_COUNT,
                    request.views().size());
        }
        if (subscriber.getViewIds().size() < request.views().size()) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "a feed names each view only once");
        }
        if (request.minIntervalMillis() < 0 || request.minIntervalMillis() > MAX_INTERVAL_MILLIS) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "min_interval_ms=%d is not in [0, %d]",
                    request.minIntervalMillis(),
                    MAX_INTERVAL_MILLIS);
        }
        Cursor cursor = request.cursor();
        if (cursor != null && !cursor.isResumable()) {
            throw LockstepException.format(
                    ErrorCode.CURSOR_EXPIRED,
                    "cursor=%s is from a feed whose snapshot withheld a view in error, or from a script with rows of another timestamp; subscribe without a cursor",
                    cursor);
        }
        if (cursor != null && (cursor.timestamp() < 0 || cursor.timestamp() > snapshot.timestamp())) {
            throw cursor.timestamp() > 0 && source.mayImport(cursor.timestamp())
                    ? Standby.createLagError(cursor.timestamp(), snapshot.timestamp())
                    : CursorValidator.createForeignCursorError(cursor);
        }
        checkAccess(subscriber, snapshot.catalog());
        ViewRebuilds.checkUpgraded(
                snapshot.catalog(), request.views().stream().map(FeedView::id).toList());
    }

    private CompletableFuture<Optional<FeedEvent.ViewError>> positionView(Subscriber subscriber, int viewIndex) {
        FeedView view = subscriber.views.get(viewIndex);
        Cursor cursor = subscriber.request.cursor();
        boolean isResuming = cursor != null;
        return source.getViewState(view.id(), subscriber.cursor).thenCompose(state -> {
            if (!state.isActive()) {
                throw isResuming
                        ? createBeforeCreationError(view, subscriber.cursor)
                        : LockstepException.format(
                                ErrorCode.UNAVAILABLE, "view \"%s\" is still backfilling", view.name());
            }
            subscriber.wasSuspended[viewIndex] = state.isSuspended();
            Optional<FeedEvent.ViewError> error = Optional.ofNullable(state.error())
                    .map(cause -> new FeedEvent.ViewError(viewIndex, cause.code(), cause.getMessage()));
            if (cursor != null
                    && cursor.suspendedViewIds().contains(view.id())
                    && error.filter(FeedEvent.ViewError::mayBeSuspension).isEmpty()) {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "cursor=%s is from a cluster in which view \"%s\" was suspended; subscribe without a cursor",
                        cursor,
                        view.name());
            }
            return error.isEmpty() || cursor == null || state.isSuspended()
                    ? CompletableFuture.completedFuture(error)
                    : positionViewInError(subscriber, viewIndex, cursor).thenApply(_ -> error);
        });
    }

    /** Sets the view's cursor to the timestamp through which the subscriber has its changes. */
    private CompletableFuture<?> positionViewInError(Subscriber subscriber, int viewIndex, Cursor cursor) {
        FeedView view = subscriber.views.get(viewIndex);
        Long lagMillis = cursor.lagMillisByViewId().get(view.id());
        if (lagMillis != null && lagMillis == EvictableFeed.LAG_OF_MISSING_VIEW) {
            subscriber.withheldSnapshots.put(viewIndex, new ArrayList<>());
            return CompletableFuture.completedFuture(null);
        }
        if (lagMillis != null && (lagMillis <= 0 || lagMillis > cursor.timestamp())) {
            subscriber.abandonWithheldChanges(viewIndex);
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Long> delivered = lagMillis == null
                ? source.findLastGoodTimestamp(view.id(), cursor.timestamp())
                : CompletableFuture.completedFuture(cursor.timestamp() - lagMillis);
        return delivered.thenCompose(source::hasTimestamp).handle((isIncluded, failure) -> {
            if (failure != null && !isExpiry(failure)) {
                throw LockstepException.from(failure);
            } else if (failure != null) {
                subscriber.abandonWithheldChanges(viewIndex);
            } else if (isIncluded) {
                subscriber.viewCursors[viewIndex] = delivered.join();
            } else {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "view \"%s\" is in error at cursor=%s, and another view's pool has skipped the last timestamp that"
                                + " was delivered for it; subscribe without a cursor, or with the cursor's views",
                        view.name(),
                        cursor);
            }
            return viewIndex;
        });
    }

    /** Asks the workers only if a cursor is old enough to be in doubt, since an outage extends the retention. */
    private CompletableFuture<?> checkRetention(Subscriber subscriber, Snapshot snapshot) {
        return checkHistory(
                source,
                subscriber,
                viewIndex -> snapshot.catalog()
                                        .getRelation(
                                                subscriber.views.get(viewIndex).id())
                                instanceof CatalogView definition
                        && snapshot.timestamp() - subscriber.viewCursors[viewIndex]
                                > definition.historyRetention().toMillis());
    }

    /**
     * Fails unless the history of each view whose index passes viewFilter reaches back to that view's own cursor. A view that
     * was already in error at the subscriber's cursor needs its older deltas only when the error ends.
     */
    static CompletableFuture<?> checkHistory(FeedSource source, Subscriber subscriber, IntPredicate viewFilter) {
        Map<Long, List<Integer>> indexesByCursor = IntStream.range(0, subscriber.views.size())
                .filter(viewFilter)
                .boxed()
                .collect(Collectors.groupingBy(
                        viewIndex -> subscriber.viewCursors[viewIndex], TreeMap::new, Collectors.toList()));
        List<CompletableFuture<?>> checks = new ArrayList<>();
        indexesByCursor.forEach((cursor, viewIndexes) -> {
            ViewSelection selection = Interest.createSelection(viewIndexes.stream()
                    .flatMap(viewIndex -> Interest.listInterests(subscriber.views.get(viewIndex)).stream()));
            checks.add(source.readHistory(selection, cursor, 1).exceptionallyCompose(failure -> {
                if (cursor == subscriber.cursor || !isExpiry(failure)) {
                    return CompletableFuture.failedFuture(failure);
                }
                viewIndexes.forEach(subscriber::abandonWithheldChanges);
                return source.readHistory(selection, subscriber.cursor, 1);
            }));
        });
        return CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new));
    }

    private static boolean isExpiry(Throwable failure) {
        return LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED;
    }

    private static LockstepException createBeforeCreationError(FeedView view, long cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED, "cursor=%d is from before view \"%s\" was created", cursor, view.name());
    }
}
