package dev.lockstep.sql.binder;

import com.google.common.collect.Streams;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Gives a view another query, and binds the views that read it again. Their ids stay, and so do their grants, sinks and feeds. */
final class ViewReplacer {
    private final SqlTimeZone sessionZone;
    private final List<String> notices;
    private final Catalog.Builder next;

    /** Changes {@code next}, and adds to {@code notices}. A view whose zone was not stored takes {@code sessionZone} if it comes to depend on one. */
    ViewReplacer(Catalog.Builder next, SqlTimeZone sessionZone, List<String> notices) {
        this.next = next;
        this.sessionZone = sessionZone;
        this.notices = notices;
    }

    /** {@code replacement} has the id of {@code view}. */
    void replaceView(CatalogView view, CatalogView replacement) {
        Catalog catalog = next.build();
        if (!Collections.disjoint(
                replacement.dependencyIds(), Dependencies.findDependents(catalog, List.of(view.id())))) {
            throw LockstepException.format(
                    ErrorCode.INVALID_TABLE_DEFINITION, "view \"%s\" would read itself", view.name());
        }
        checkColumns(catalog, view, replacement);
        putView(view, replacement);
        if (replacement.columns().size() > view.columns().size()) {
            CatalogRelation narrow = replacement;
            for (int index = view.columns().size();
                    index < replacement.columns().size();
                    index++) {
                narrow = DependentViews.renameColumn(narrow, index, "");
            }
            new DependentViews(catalog, narrow).putRelation(next, replacement);
        }
        rebindDependents(view.id());
    }

    /** Binds the views that read a relation, directly or not, from their texts. */
    void rebindDependents(int relationId) {
        Set<Integer> viewIds = Dependencies.findDependents(next.build(), List.of(relationId));
        for (CatalogView view : next.build().getViews()) {
            if (view.id() != relationId && viewIds.contains(view.id())) {
                CatalogView bound = bindDependent(view);
                if (view.zone() == null && bound.zone() != null) {
                    notices.add("view \"%s\" takes the time zone %s, because an earlier release has not stored its own"
                            .formatted(view.name(), sessionZone.name()));
                }
                putView(view, keepNames(view, bound));
            }
        }
    }

    /** Returns {@code bound}, whose columns have the names of its query, with those of {@code view}. */
    static CatalogView keepNames(CatalogView view, CatalogView bound) {
        return bound.withNames(
                view.name(),
                Streams.zip(
                                bound.columns().stream(),
                                view.columns().stream(),
                                (column, named) -> column.withName(named.name()))
                        .toList());
    }

    private CatalogView bindDependent(CatalogView view) {
        try {
            return Binder.bindViewText(next.build(), view, view.queryText(), sessionZone);
        } catch (LockstepException failure) {
            throw new LockstepException(
                    failure.getCode(),
                    "dependent view \"%s\": %s".formatted(view.name(), failure.getMessage()),
                    failure);
        }
    }

    private void putView(CatalogView view, CatalogView replacement) {
        next.redefineView(replacement);
        if (view.materialized() && !Column.haveSameWords(view.columns(), replacement.columns())) {
            ConnectorBinder.checkUnused(next.build(), view, "changing the number or the scale of the columns of");
            next.resetCreationVersion(view.id());
            notices.add("the feeds of view \"%s\" end, because the number or the scale of its columns changes"
                    .formatted(view.name()));
        }
    }

    /** Applies PostgreSQL's rule: columns can only be appended. */
    private void checkColumns(Catalog catalog, CatalogView view, CatalogView replacement) {
        if (replacement.columns().size() < view.columns().size()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_TABLE_DEFINITION, "cannot drop columns from view \"%s\"", view.name());
        }
        for (int index = 0; index < view.columns().size(); index++) {
            Column column = view.columns().get(index);
            Column newColumn = replacement.columns().get(index);
            if (!column.name().equals(newColumn.name())) {
                throw LockstepException.format(
                        ErrorCode.INVALID_TABLE_DEFINITION,
                        "cannot change name of view column \"%s\" to \"%s\"; use ALTER VIEW ... RENAME COLUMN",
                        column.name(),
                        newColumn.name());
            } else if (!haveSameSqlType(column, newColumn) && !hasTypeInThisRelease(catalog, view, index, newColumn)) {
                throw LockstepException.format(
                        ErrorCode.INVALID_TABLE_DEFINITION,
                        "cannot change data type of view column \"%s\" from %s to %s",
                        column.name(),
                        column.type(),
                        newColumn.type());
            }
        }
    }

    private static boolean haveSameSqlType(Column first, Column second) {
        return first.type().toString().equals(second.type().toString());
    }

    /** A view of an earlier release may have a precision or a length that the same query has no longer. */
    private boolean hasTypeInThisRelease(Catalog catalog, CatalogView view, int index, Column newColumn) {
        try {
            return haveSameSqlType(
                    Binder.bindViewText(catalog, view, view.queryText(), sessionZone)
                            .columns()
                            .get(index),
                    newColumn);
        } catch (LockstepException _) {
            return false;
        }
    }
}
