package dev.lockstep.query.feed;

import dev.lockstep.core.Column;
import dev.lockstep.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view in a feed.
 *
 * @param filter a predicate on the view's columns that does not use {@code now()}, or null for all rows
 * @param isResolvedByName whether the subscriber names the view when it resumes, so that a renaming must end the feed
 */
public record FeedView(
        int id, String name, List<Column> columns, @Nullable Expression filter, boolean isResolvedByName) {
    public FeedView(int id, String name, List<Column> columns, @Nullable Expression filter) {
        this(id, name, columns, filter, true);
    }
}
