package dev.lockstep.gateway.feed;

import dev.lockstep.core.ValuePool;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.ViewSelection;
import java.util.stream.Stream;

/**
 * The rows of one view that the workers must send for a subscriber: those with a key, or all.
 *
 * @param keyHash the {@link ValuePool#hash} of the word at columnIndex
 */
record Interest(int viewId, int columnIndex, long keyHash) {
    private static final int NO_COLUMN = -1;

    static Interest ofWholeView(int viewId) {
        return new Interest(viewId, NO_COLUMN, 0);
    }

    static Interest of(FeedView view) {
        ValuePool pool = new ValuePool();
        Topic.Key key = Topic.findKey(view, pool);
        return key == null ? ofWholeView(view.id()) : new Interest(view.id(), key.columnIndex(), pool.hash(key.word()));
    }

    static ViewSelection createSelection(Stream<Interest> interests) {
        ViewSelection.Builder builder = new ViewSelection.Builder();
        interests.forEach(interest -> {
            if (interest.columnIndex == NO_COLUMN) {
                builder.addView(interest.viewId);
            } else {
                builder.addKeys(interest.viewId, interest.columnIndex, interest.keyHash);
            }
        });
        return builder.build();
    }
}
