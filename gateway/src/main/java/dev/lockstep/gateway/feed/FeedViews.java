package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.binder.Binder;
import org.jspecify.annotations.Nullable;

/** Resolves the views that a client names. */
public final class FeedViews {
    private FeedViews() {}

    /** Throws unless the view still has {@code name}. A client resumes by name, so a feed that outlived it could continue on another view. */
    public static CatalogRelation getNamedView(Catalog catalog, int viewId, String name) {
        CatalogRelation current = catalog.findRelation(viewId);
        if (current == null || !current.name().equals(name)) {
            throw LockstepException.format(
                    ErrorCode.VIEW_DROPPED, "view \"%s\" was %s", name, current == null ? "dropped" : "renamed");
        }
        return current;
    }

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
                view.id(),
                view.name(),
                view.columns(),
                predicate == null ? null : Binder.bindRowFilter(view, predicate));
    }
}
