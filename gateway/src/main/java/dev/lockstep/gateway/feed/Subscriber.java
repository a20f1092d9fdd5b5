package dev.lockstep.gateway.feed;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * One feed and its position. One stage owns a subscriber at a time (admission, snapshot, a {@link FanOut}, or the
 * hub's queues), but any thread may end it.
 *
 * <p>Invariant: the sink has received exactly the changes of view i through {@code viewCursors[i]}, apart from a
 * withheld snapshot. That equals the cursor unless the view was in error at the cursor.
 */
final class Subscriber {
    final FeedRequest request;
    final List<FeedView> views;
    final List<Interest> interests;
    final FeedFormat format;
    final long[] viewCursors;

    /** By view index, whether the view was suspended at the first cursor. */
    final boolean[] wasSuspended;
    /** By view index, whether the history has lost the first deltas of an error, so that the feed must end with that error. */
    final boolean[] hasLostWithheldChanges;

    /** The memory of {@link #withheldSnapshots}, encoded and decoded. */
    private final MemoryAccount.Reservation withheldReservation;

    /** By view index: the snapshot of a view that has been in error since, in {@link ColumnarFormat}. */
    final Map<Integer, List<byte[]>> withheldSnapshots = new HashMap<>(0);

    long cursor;

    /** The first cursor, and the strict timestamp whose catalog has chosen the pools of the views after it. */
    long initialCursor;

    long admissionTimestamp;

    /** The version of that catalog, which has the views' definitions that the feed follows. */
    long admissionVersion = Long.MAX_VALUE;

    /** See {@link LiveSelection}. */
    long selectionVersion;

    private final FeedSource source;
    private final FeedSink sink;
    private volatile boolean isClosed;

    /** The first catalog version at which the user was checked, which tells it from a later user of the same name. */
    volatile long loginVersion;

    Subscriber(FeedRequest request, FeedSink sink, FeedContext context) {
        this.source = context.source();
        this.withheldReservation = context.withheldAccount().openReservation();
        this.request = request;
        this.loginVersion = request.loginVersion();
        this.views = request.views();
        this.interests = views.stream()
                .flatMap(view -> Interest.listInterests(view).stream())
                .toList();
        this.sink = sink;
        this.format = sink.getFormat();
        this.viewCursors = new long[views.size()];
        this.wasSuspended = new boolean[viewCursors.length];
        this.hasLostWithheldChanges = new boolean[viewCursors.length];
    }

    void setCursor(long timestamp) {
        initialCursor = timestamp;
        cursor = timestamp;
        Arrays.fill(viewCursors, timestamp);
    }

    /** Returns the timestamp after which the subscriber needs deltas. */
    long getStartTimestamp() {
        long start = cursor;
        for (long viewCursor : viewCursors) {
            start = Math.min(start, viewCursor);
        }
        return start;
    }

    Set<Integer> getViewIds() {
        return views.stream().map(FeedView::id).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the view's index in the request, or -1. */
    int findViewIndex(int viewId) {
        return Iterables.indexOf(views, view -> view.id() == viewId);
    }

    /** Lets the feed continue from its cursor for as long as the view at viewIndex stays in error. */
    void abandonWithheldChanges(int viewIndex) {
        hasLostWithheldChanges[viewIndex] = true;
        viewCursors[viewIndex] = cursor;
    }

    /** Returns whether the feed is open and sizeBytes are reserved for all its withheld snapshots. */
    boolean tryReserveWithheldBytes(long sizeBytes) {
        boolean isReserved = withheldReservation.tryResize(sizeBytes);
        if (isClosed) {
            withheldReservation.close();
            return false;
        }
        return isReserved;
    }

    void releaseWithheldSnapshot(int viewIndex) {
        if (withheldSnapshots.remove(viewIndex) != null && withheldSnapshots.isEmpty()) {
            withheldReservation.close();
        }
    }

    boolean isWritable() {
        return sink.isWritable();
    }

    boolean isClosed() {
        return isClosed;
    }

    synchronized void start() {
        if (!isClosed) {
            sink.handleStart();
        }
    }

    synchronized void deliverEvent(FeedEvent event) {
        if (!isClosed) {
            sink.handleEvent(event);
        }
    }

    /** Delivers the event that ends the timestamp at the cursor. */
    void completeTimestamp(boolean isSnapshot, List<FeedEvent.Part> parts, List<FeedEvent.ViewError> errors) {
        List<Integer> suspendedViewIds = errors.isEmpty()
                ? List.of()
                : errors.stream()
                        .filter(FeedEvent.ViewError::mayBeSuspension)
                        .map(error -> views.get(error.viewIndex()).id())
                        .toList();
        deliverEvent(new FeedEvent(
                cursor,
                isSnapshot,
                true,
                withheldSnapshots.isEmpty(),
                parts,
                errors,
                source.getLineageId(cursor),
                suspendedViewIds,
                listLags(errors)));
    }

    /** Returns {@link Cursor#lagMillisByViewId}. A feed that has had only the timestamps of one pool needs no entries. */
    private Map<Integer, Long> listLags(List<FeedEvent.ViewError> errors) {
        Cursor first = request.cursor();
        if (errors.isEmpty()
                || !(source.hasMergedTimestamps()
                        || (first != null && !first.lagMillisByViewId().isEmpty()))) {
            return Map.of();
        }
        Map<Integer, Long> lagMillisByViewId = new TreeMap<>();
        for (FeedEvent.ViewError error : errors) {
            int viewIndex = error.viewIndex();
            lagMillisByViewId.put(
                    views.get(viewIndex).id(), hasLostWithheldChanges[viewIndex] ? 0 : cursor - viewCursors[viewIndex]);
        }
        return lagMillisByViewId;
    }

    synchronized void fail(Throwable failure) {
        if (!isClosed) {
            close();
            sink.handleFailure(LockstepException.from(failure));
        }
    }

    void close() {
        isClosed = true;
        withheldReservation.close();
    }

    void failRebuiltView(int viewIndex) {
        requireSnapshot(viewIndex, "was rebuilt");
    }

    /** Ends the feed with CURSOR_EXPIRED. The reason is a predicate whose subject is the view. */
    void requireSnapshot(int viewIndex, String reason) {
        fail(LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "view \"%s\" %s; subscribe without a cursor",
                views.get(viewIndex).name(),
                reason));
    }
}
