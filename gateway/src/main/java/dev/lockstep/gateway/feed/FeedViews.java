package dev.lockstep.gateway.feed;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.binder.Binder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the views that a client names. */
public final class FeedViews {
    private static final int MAX_CACHED_BYTES = 8 << 20;

    /** Many subscribers have the same filter, and they reconnect together. */
    private static final Cache<FilterKey, Expression> FILTERS = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .weigher((FilterKey key, Expression filter) ->
                    Ints.saturatedCast(2L * key.predicate.length() + ExpressionCosts.estimateSizeBytes(filter)))
            .build();

    private record FilterKey(String viewName, List<Column> columns, String predicate) {}

    private FeedViews() {}

    /** Binds a view and its optional SQL predicate. The grant is checked first, so errors reveal no columns. */
    public static FeedView bindView(
            Catalog catalog, String userName, String viewName, @Nullable String predicate, boolean isResuming) {
        if (isResuming && catalog.findRelation(viewName) == null) {
            throw LockstepException.format(
                    ErrorCode.VIEW_DROPPED, "view \"%s\" was dropped or never existed", viewName);
        }
        CatalogView view = catalog.getMaterializedView(viewName);
        catalog.checkGrant(Authenticator.requireUser(catalog, userName), new Grant(Privilege.READ, view.id()));
        return new FeedView(
                view.id(), view.name(), view.columns(), predicate == null ? null : bindFilter(view, predicate));
    }

    private static Expression bindFilter(CatalogView view, String predicate) {
        FilterKey key = new FilterKey(view.name(), view.columns(), predicate);
        Expression filter = FILTERS.getIfPresent(key);
        if (filter == null) {
            filter = Binder.bindRowFilter(view, predicate);
            FILTERS.put(key, filter);
        }
        return filter;
    }
}
