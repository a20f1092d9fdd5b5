package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ViewScan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives a view that an earlier release has bound the plan of this release. No view can keep another from being upgraded. */
final class ViewRebinder {
    private static final String TEMPORARY_NAME = "lockstep view upgrade";

    /** Release 0.1.0 bound every view in UTC. */
    private static final int FIRST_ZONED_REVISION = 2;

    private ViewRebinder() {}

    /**
     * Returns {@code view} bound from its text, or with its stored plan if the text cannot be bound as it was meant. A view for which
     * this release has no right plan reports FEATURE_NOT_SUPPORTED.
     *
     * @param catalog in which the inputs of {@code view} are upgraded already
     */
    static CatalogView rebindView(Catalog catalog, CatalogView view) {
        try {
            CatalogView bound = tryBindText(catalog, view);
            CatalogView upgraded =
                    bound != null ? view.withBinding(bound) : view.withPlan(convertScans(catalog, view.plan()));
            if (view.materialized()) {
                Optimizer.checkView(
                        catalog.buildNextVersion().putRelation(upgraded).build(), view.id());
            }
            return upgraded;
        } catch (RuntimeException _) {
            return view.withPlan(createFailingPlan(view.getColumnTypes()));
        }
    }

    /**
     * Returns null if the text is no longer valid, or names other relations than it did. Throws FEATURE_NOT_SUPPORTED for a query
     * whose result would differ from PostgreSQL's, or whose zone is unknown.
     */
    private static @Nullable CatalogView tryBindText(Catalog catalog, CatalogView view) {
        try {
            CatalogView bound = bindText(catalog, view, Objects.requireNonNullElse(view.zone(), SqlTimeZone.UTC));
            if (!bound.dependencyIds().equals(view.dependencyIds())) {
                return null;
            }
            boolean lacksZone =
                    bound.zone() != null && view.zone() == null && view.bindingRevision() >= FIRST_ZONED_REVISION;
            return lacksZone ? ZoneInference.findBinding(view.plan(), zone -> bindText(catalog, view, zone)) : bound;
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.FEATURE_NOT_SUPPORTED) {
                throw failure;
            }
            return null;
        }
    }

    private static CatalogView bindText(Catalog catalog, CatalogView view, SqlTimeZone zone) {
        String sql = "CREATE %s %s (%s) AS %s"
                .formatted(
                        view.materialized() ? "MATERIALIZED VIEW" : "VIEW",
                        ViewRebuilds.quoteName(TEMPORARY_NAME),
                        view.columns().stream()
                                .map(column -> ViewRebuilds.quoteName(column.name()))
                                .collect(Collectors.joining(", ")),
                        view.queryText());
        ChangeCatalog change =
                (ChangeCatalog) Binder.bind(catalog, SqlParser.parse(sql).getFirst(), List.of(), zone)
                        .statement();
        return (CatalogView) requireNonNull(change.catalog()).getRelation(TEMPORARY_NAME);
    }

    /** Converts the columns of the scanned views, whose encoding may have changed, to the types that {@code plan} expects. */
    private static LogicalPlan convertScans(Catalog catalog, LogicalPlan plan) {
        return LogicalPlans.transform(plan, node -> {
            if (!(node instanceof ViewScan scan)) {
                return node;
            }
            LogicalPlan current = new ViewScan(
                    scan.viewId(), catalog.getRelation(scan.viewId()).getColumnTypes());
            return Plans.project(
                    current,
                    Streams.zip(
                                    Plans.getColumns(current).stream(),
                                    scan.getColumnTypes().stream(),
                                    (column, type) -> Coercions.coerce(column, type, CoercionContext.ASSIGNMENT))
                            .toList());
        });
    }

    private static LogicalPlan createFailingPlan(List<DataType> types) {
        List<Expression> row =
                types.stream().<Expression>map(type -> new Literal(null, type)).toList();
        // Below a limit, no condition of a reader can drop the row before it fails.
        LogicalPlan failing = new LogicalPlan.Filter(
                new LogicalPlan.ConstantRows(List.of(row), types),
                new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.BOOLEAN));
        return new LogicalPlan.TopK(failing, List.of(), List.of(), 0, 1);
    }
}
