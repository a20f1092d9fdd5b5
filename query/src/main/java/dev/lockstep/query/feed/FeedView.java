package dev.lockstep.query.feed;

import dev.lockstep.core.Column;
import dev.lockstep.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view in a feed.
 *
 * @param filter a predicate on the view's columns that does not use {@code now()}, or null for all rows
 */
public record FeedView(
        int id, String name, List<Column> columns, @Nullable Expression filter) {}
