package dev.lockstep.sql.binder;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.parser.QueryText;
import dev.lockstep.sql.query.ColumnQualifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the texts of the views that name one relation valid while its names and columns change. A plan refers to ids and column indexes, and so
 * stays as it is. But a view's text is displayed, dumped and bound again, so it must always have that plan under the current catalog.
 */
final class DependentViews {
    private final Catalog catalog;
    private final CatalogRelation relation;

    /** @param relation as the views know it, with a dropped column for each that is about to be added */
    DependentViews(Catalog catalog, CatalogRelation relation) {
        this.catalog = catalog.buildNextVersion().putRelation(relation).build();
        this.relation = relation;
    }

    /** Returns {@code relation} with another name for one column; an empty name drops it. */
    static CatalogRelation renameColumn(CatalogRelation relation, int columnIndex, String name) {
        Column column = relation.columns().get(columnIndex).withName(name);
        return switch (relation) {
            case CatalogTable table -> table.withColumn(columnIndex, column);
            case CatalogView view -> {
                List<Column> columns = new ArrayList<>(view.columns());
                columns.set(columnIndex, column);
                yield view.withNames(view.name(), columns);
            }
        };
    }

    /** Returns the views that would have another plan, or none, without the column. */
    List<CatalogView> listColumnUsers(int columnIndex) {
        Catalog reduced = dropColumn(columnIndex);
        return listViews().stream()
                .filter(view -> {
                    CatalogView bound = tryBind(catalog, view, view.queryText());
                    return bound != null && !hasSamePlan(bound, tryBind(reduced, view, view.queryText()));
                })
                .toList();
    }

    /** Puts {@code altered}, which has the columns of the relation under any names, and the views whose text must change for it. */
    Catalog.Builder putRelation(Catalog.Builder next, CatalogRelation altered) {
        Catalog after = next.putRelation(altered).build();
        for (CatalogView view : listViews()) {
            CatalogView bound = tryBind(catalog, view, view.queryText());
            CatalogView unedited = tryBind(after, view, view.queryText());
            if (bound != null
                    && !(unedited != null
                            && hasSamePlan(bound, unedited)
                            && bound.columns().equals(unedited.columns()))) {
                next.putRelation(view.withText(editText(bound, altered, after), view.dependencyIds()));
            }
        }
        return next;
    }

    private String editText(CatalogView bound, CatalogRelation altered, Catalog after) {
        String renamed = replaceNames(bound.queryText(), altered);
        if (hasSamePlan(bound, tryBind(after, bound, renamed))) {
            return renamed;
        }
        String aliased = QueryText.replaceRelation(bound.queryText(), relation.name(), formatFromItem(bound, altered));
        CatalogView rebound = tryBind(after, bound, aliased);
        if (rebound != null
                && rebound.columns().equals(bound.columns())
                && rebound.dependencyIds().equals(bound.dependencyIds())) {
            return aliased;
        }
        // A subquery has no primary key, which a GROUP BY may need.
        String qualified = ColumnQualifier.editText(bound.queryText(), catalog, altered);
        if (!hasSamePlan(bound, tryBind(after, bound, qualified))) {
            throw LockstepException.format(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST,
                    "the change of \"%s\" would make the query of view \"%s\" ambiguous; first replace that by a query that qualifies its column names and has no *",
                    relation.name(),
                    bound.name());
        }
        return qualified;
    }

    private String replaceNames(String queryText, CatalogRelation altered) {
        String text = relation.name().equals(altered.name())
                ? queryText
                : QueryText.replaceIdentifier(queryText, relation.name(), altered.name());
        for (int index = 0; index < relation.columns().size(); index++) {
            String name = relation.columns().get(index).name();
            String newName = altered.columns().get(index).name();
            text = name.equals(newName) ? text : QueryText.replaceIdentifier(text, name, newName);
        }
        return text;
    }

    /** Returns a FROM item that has the columns of {@code altered} which the view uses, under their earlier names. */
    private String formatFromItem(CatalogView bound, CatalogRelation altered) {
        String name = "public." + QueryText.formatIdentifier(altered.name());
        if (altered.columns().equals(relation.columns())) {
            return name;
        }
        return IntStream.range(0, relation.columns().size())
                .filter(index -> !hasSamePlan(bound, tryBind(dropColumn(index), bound, bound.queryText())))
                .mapToObj(index -> Stream.of(altered, relation)
                        .map(version -> QueryText.formatIdentifier(
                                version.columns().get(index).name()))
                        .distinct()
                        .collect(Collectors.joining(" AS ")))
                .collect(Collectors.joining(", ", "(SELECT ", " FROM " + name + ")"));
    }

    private Catalog dropColumn(int columnIndex) {
        return catalog.buildNextVersion()
                .putRelation(renameColumn(relation, columnIndex, ""))
                .build();
    }

    private List<CatalogView> listViews() {
        return catalog.getViews().stream()
                .filter(view -> view.dependencyIds().contains(relation.id()))
                .toList();
    }

    private static boolean hasSamePlan(CatalogView view, @Nullable CatalogView other) {
        return other != null
                && view.dependencyIds().equals(other.dependencyIds())
                && view.ordering().equals(other.ordering())
                && LogicalPlans.areEqual(view.plan(), other.plan());
    }

    /** Returns null if the text is invalid. A view for which that holds under the current catalog only reports an error, and reads no column. */
    private static @Nullable CatalogView tryBind(Catalog catalog, CatalogView view, String queryText) {
        try {
            return Binder.bindViewText(catalog, view, queryText, SqlTimeZone.UTC);
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.QUERY_CANCELED
                    || failure.getCode().isRetryable()) {
                throw failure;
            }
            return null;
        }
    }
}
