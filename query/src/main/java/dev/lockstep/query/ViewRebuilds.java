package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The catalog changes that rebuild materialized views. A view with a new creation version is backfilled again. */
public final class ViewRebuilds {
    private static final String TEMPORARY_NAME = "lockstep view upgrade";

    private ViewRebuilds() {}

    /** Returns whether an earlier release has bound one of the views. */
    public static boolean hasOldBindings(Catalog catalog) {
        return catalog.getViews().stream().anyMatch(view -> view.bindingRevision() < CatalogView.BINDING_REVISION);
    }

    /** Returns the next version, in which {@code viewIds} are rebuilt, and so is each view that this release binds differently. */
    public static Catalog upgradeViews(Catalog base, Set<Integer> viewIds) {
        Catalog.Builder next = base.buildNextVersion();
        Set<Integer> redefinedIds = new TreeSet<>();
        for (CatalogView view : base.getViews()) {
            CatalogView bound = view;
            boolean hasRedefinedInput = view.dependencyIds().stream().anyMatch(redefinedIds::contains);
            if (view.bindingRevision() < CatalogView.BINDING_REVISION) {
                bound = view.withBinding(bindAgain(next.build(), view));
                next.putRelation(bound);
            }
            if (hasRedefinedInput || !bound.plan().equals(view.plan())) {
                redefinedIds.add(view.id());
            }
        }
        Sets.union(redefinedIds, viewIds).forEach(next::resetCreationVersion);
        return Optimizer.attachPlan(next.build());
    }

    /** Returns {@code change}, a bound REFRESH, if its view is suspended, and otherwise a statement without effect. */
    static ChangeCatalog resolveRefresh(Backend backend, Catalog base, CatalogUser user, ChangeCatalog change) {
        int viewId = requireNonNull(change.catalog())
                .listChangedViews(base)
                .getFirst()
                .id();
        if (!backend.getFailedViews().containsKey(viewId)) {
            return new ChangeCatalog(
                    change.commandTag(), null, List.of(change.commandTag() + " has no effect: the view is up to date"));
        }
        base.checkGrant(user, new Grant(Privilege.ADMIN, viewId));
        return change;
    }

    /** Returns {@code next} with each suspended view that it replaces created anew, since there are no rows to continue from. */
    static Catalog rebuildSuspendedViews(Backend backend, Catalog base, Catalog next) {
        List<Integer> viewIds = next.listReplacedViewIds(base).stream()
                .filter(backend.getFailedViews()::containsKey)
                .toList();
        Catalog.Builder rebuilt = next.buildNextVersion();
        viewIds.forEach(rebuilt::resetCreationVersion);
        return viewIds.isEmpty() ? next : rebuilt.build();
    }

    /**
     * Throws if the one statement that led from {@code base} to the active {@code next} has built a view that failed. A new one is
     * dropped, and a replaced one gets its old query back.
     */
    static void checkBuiltView(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        for (CatalogView view : next.listChangedViews(base)) {
            FailureCause failure = backend.getFailedViews().get(view.id());
            if (failure != null
                    && !failure.isOutdated()
                    && failure.catalogVersion() >= next.getVersion()
                    && tryUndoBuild(backend, waiter, base, next, view)) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED, "view \"%s\" cannot be built: %s", view.name(), failure.message());
            }
        }
    }

    /** Returns whether the statement has built {@code view} and now has no effect. */
    private static boolean tryUndoBuild(Backend backend, Waiter waiter, Catalog base, Catalog next, CatalogView view) {
        if (!(base.findRelation(view.id()) instanceof CatalogView old)) {
            return tryCommit(
                    backend,
                    waiter,
                    catalog -> catalog.findRelation(view.id()) instanceof CatalogView current
                            ? bindChange(catalog, "DROP MATERIALIZED VIEW " + quoteName(current.name()))
                            : new ChangeCatalog("DROP", null, List.of()));
        }
        return old.revision() == view.revision()
                ? next.getCreationVersion(view.id()) == next.getVersion()
                : tryCommit(backend, waiter, catalog -> restoreQueries(backend, base, next, catalog));
    }

    private static ChangeCatalog restoreQueries(Backend backend, Catalog base, Catalog next, Catalog current) {
        if (current.getVersion() != next.getVersion()) {
            throw new CatalogCommit(current).createConflictError();
        }
        Catalog.Builder restored = current.buildNextVersion();
        next.listChangedViews(base)
                .forEach(view -> restored.putRelation(((CatalogView) base.getRelation(view.id())).toRevisionOf(view)));
        return new ChangeCatalog("CREATE", rebuildSuspendedViews(backend, current, restored.build()), List.of());
    }

    /** Returns false if {@code statement} fails, as when another session has built on the view; the view then stands. */
    private static boolean tryCommit(Backend backend, Waiter waiter, Function<Catalog, Statement> statement) {
        try {
            PendingCatalog undo = new PendingCatalog(backend, waiter);
            undo.apply(statement);
            undo.commitCatalog();
            return true;
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                throw failure;
            }
            return false;
        }
    }

    /** A query that this release refuses keeps its plan, and so does one whose inputs have other names or columns by now. */
    private static CatalogView bindAgain(Catalog catalog, CatalogView view) {
        if (view.inputSchemaHash() != 0 && view.inputSchemaHash() != view.hashInputSchemas(catalog)) {
            return view;
        }
        String columns =
                view.columns().stream().map(column -> quoteName(column.name())).collect(Collectors.joining(", "));
        try {
            ChangeCatalog change = bindChange(
                    catalog,
                    "CREATE %s %s (%s) AS %s"
                            .formatted(
                                    view.materialized() ? "MATERIALIZED VIEW" : "VIEW",
                                    quoteName(TEMPORARY_NAME),
                                    columns,
                                    view.queryText()));
            return (CatalogView) requireNonNull(change.catalog()).getRelation(TEMPORARY_NAME);
        } catch (LockstepException _) {
            return view;
        }
    }

    private static ChangeCatalog bindChange(Catalog catalog, String sql) {
        return (ChangeCatalog)
                Binder.bind(catalog, SqlParser.parse(sql).getFirst(), List.of()).statement();
    }

    private static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
