package dev.lockstep.gateway.feed;

import dev.lockstep.core.Cursor;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What feeds read from the cluster. Methods are thread-safe, and their futures complete on any thread. */
public interface FeedSource {
    /** Asks for these rows in later live timestamps, each of which says what version it covers. */
    void setLiveSelection(long version, ViewSelection selection);

    /** Returns a strict timestamp with its catalog. */
    CompletableFuture<Snapshot> acquireStrictSnapshot();

    /** Returns consecutive timestamps after afterTimestamp, possibly none; fails with CURSOR_EXPIRED. */
    CompletableFuture<List<CompletedTimestamp>> readHistory(ViewSelection selection, long afterTimestamp, int maxBytes);

    /** Fails with CURSOR_EXPIRED unless cursor, which is not above a strict timestamp, is a timestamp of this history. */
    CompletableFuture<Void> checkCursor(Cursor cursor);

    /** Returns the {@link Cursor#lineageId} of a strict or published timestamp. */
    long getLineageId(long timestamp);

    /** Returns a view's state at the newest timestamp that is not above timestamp; fails with CURSOR_EXPIRED. */
    CompletableFuture<ViewState> getViewState(int viewId, long timestamp);

    /** Returns the last timestamp of its own pool at which a view that is in error at timestamp was not; fails with CURSOR_EXPIRED. */
    CompletableFuture<Long> findLastGoodTimestamp(int viewId, long timestamp);

    /** Reads the first page of the rows that pass the view's filter. A view in error may add others that have the filter's key. */
    CompletableFuture<RowPage> readSnapshot(FeedView view, long timestamp);

    /** Keeps timestamp readable, for all views, for as long as after a page of a snapshot. */
    void renewSnapshot(int viewId, long timestamp);

    /** Returns whether a timestamp can have the deltas of several of a pool's timestamps, which are then not consolidated. */
    default boolean hasMergedTimestamps() {
        return false;
    }

    /** Returns whether this source has {@code timestamp}, which is one of a view's own pool; fails with CURSOR_EXPIRED. */
    default CompletableFuture<Boolean> hasTimestamp(long timestamp) {
        return CompletableFuture.completedFuture(true);
    }

    /** Fails with VIEW_MOVED unless this source has the deltas of {@code views} that follow {@code timestamp}, according to {@code catalog}. */
    default CompletableFuture<Void> checkPlacement(Catalog catalog, List<FeedView> views, long timestamp) {
        return CompletableFuture.completedFuture(null);
    }

    /** See {@link dev.lockstep.sequencer.ClusterHistory#mayImport}. */
    default boolean mayImport(long timestamp) {
        return false;
    }
}
