package dev.lockstep.gateway.feed;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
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

    /** Returns an interest for each word that the filter allows in one column, or else that in the whole view. */
    static List<Interest> listInterests(FeedView view) {
        ValuePool pool = new ValuePool();
        for (FilterKey key : FilterKeyFinder.findKeys(view.filter(), pool)) {
            if (key.getKind() == FilterKey.Kind.WORDS && key.operand() instanceof Expression.ColumnReference column) {
                return key.ranges().stream()
                        .map(range -> new Interest(
                                view.id(),
                                column.index(),
                                pool.hash(range.lowerEndpoint().word())))
                        .toList();
            }
        }
        return List.of(ofWholeView(view.id()));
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
