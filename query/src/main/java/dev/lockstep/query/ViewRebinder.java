package dev.lockstep.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.ViewText;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gives a view that an earlier release has bound the plan of this release. No view can keep another from being upgraded. */
final class ViewRebinder {
    private static final String TEMPORARY_NAME = "lockstep view upgrade";

    /** Release 0.1.0 bound every view in UTC. */
    private static final int FIRST_ZONED_REVISION = 2;

    /** From this revision on, a new view does not have the input rules of {@link LenientBinding}. */
    private static final int FIRST_STRICT_REVISION = 3;

    private ViewRebinder() {}

    /**
     * Returns {@code view} bound from its text. If that fails, the view reports an error, because its stored plan may have
     * any defect of the earlier binder.
     *
     * @param catalog in which the inputs of {@code view} are upgraded already
     */
    static CatalogView rebindView(Catalog catalog, CatalogView view) {
        try {
            CatalogView upgraded = view.withBinding(bindInOwnZone(restoreNames(catalog, view), view));
            if (view.materialized()) {
                Optimizer.checkView(
                        catalog.buildNextVersion().putRelation(upgraded).build(), view.id());
            }
            return upgraded;
        } catch (RuntimeException failure) {
            boolean lacksZone =
                    failure instanceof LockstepException refusal && refusal.getCode() == ErrorCode.VIEW_ZONE_UNKNOWN;
            return view.withPlan(createFailingPlan(
                    view.getColumnTypes(), lacksZone ? ErrorCode.VIEW_ZONE_UNKNOWN : ErrorCode.VIEW_QUERY_REFUSED));
        }
    }

    /** Returns {@code catalog} with the names that the text of {@code view} has for its inputs. Only the status table has been renamed. */
    private static Catalog restoreNames(Catalog catalog, CatalogView view) {
        if (!(catalog.findRelation(ConnectorTable.PREVIOUS_STATUS_NAME) instanceof CatalogTable previous)
                || !view.dependencyIds().contains(previous.id())
                || namesInputs(catalog, view)) {
            return catalog;
        }
        TableDefinition successor = ConnectorTable.STATUS.getDefinition(catalog);
        TableDefinition table = previous.definition();
        return catalog.buildNextVersion()
                .removeRelation(successor.id())
                .putRelation(CatalogTable.of(
                        new TableDefinition(table.id(), successor.name(), table.columns(), table.primaryKey())))
                .build();
    }

    private static boolean namesInputs(Catalog catalog, CatalogView view) {
        try {
            return bindText(catalog, view, SqlTimeZone.UTC).dependencyIds().equals(view.dependencyIds());
        } catch (LockstepException _) {
            return false;
        }
    }

    /** Throws if the text is refused, names other relations than it did, or depends on an unknown zone. */
    private static CatalogView bindInOwnZone(Catalog catalog, CatalogView view) {
        CatalogView bound = bindText(catalog, view, Objects.requireNonNullElse(view.zone(), SqlTimeZone.UTC));
        if (!bound.dependencyIds().equals(view.dependencyIds())) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the text names relationIds=%s instead of %s",
                    bound.dependencyIds(),
                    view.dependencyIds());
        }
        boolean lacksZone =
                bound.zone() != null && view.zone() == null && view.bindingRevision() >= FIRST_ZONED_REVISION;
        if (!lacksZone) {
            return bound;
        }
        if (view.bindingRevision() > FIRST_ZONED_REVISION) {
            // Later revisions store the zone, unless an upgrade has refused the view. A failing plan says nothing about
            // the zone.
            if (LogicalPlans.areEqual(bound.plan(), view.plan())) {
                return bound;
            }
            throw new LockstepException(ErrorCode.VIEW_ZONE_UNKNOWN, ErrorCode.VIEW_ZONE_UNKNOWN.getDescription());
        }
        List<SqlTimeZone> knownZones = catalog.getViews().stream()
                .flatMap(other -> Stream.ofNullable(other.zone()))
                .distinct()
                .toList();
        return new ZoneInference(view.plan(), knownZones, zone -> bindText(catalog, view, zone))
                .findBinding(ZoneInference.dependsOnlyOnTimes(() -> bindText(catalog, view, SqlTimeZone.UTC, false)));
    }

    private static CatalogView bindText(Catalog catalog, CatalogView view, SqlTimeZone zone) {
        return bindText(catalog, view, zone, view.materialized());
    }

    private static CatalogView bindText(Catalog catalog, CatalogView view, SqlTimeZone zone, boolean isMaterialized) {
        String sql = "CREATE %s %s %s AS %s"
                .formatted(
                        isMaterialized ? "MATERIALIZED VIEW" : "VIEW",
                        ViewText.quoteName(TEMPORARY_NAME),
                        ViewText.formatColumnList(view),
                        view.queryText());
        Supplier<CatalogView> binder =
                () -> Binder.bindCreatedView(catalog, SqlParser.parse(sql).getFirst(), TEMPORARY_NAME, zone);
        CatalogView lenient = bindWithinLimits(binder);
        if (view.bindingRevision() < FIRST_STRICT_REVISION || LogicalPlans.areEqual(lenient.plan(), view.plan())) {
            return lenient;
        }
        try {
            CatalogView strict = LenientBinding.callWithComputedBounds(binder);
            return callsCheck(strict, ScalarFunction.CHECK_DATE_INPUT)
                            && !callsCheck(view, ScalarFunction.CHECK_DATE_INPUT)
                            && callsCheck(view, ScalarFunction.CHECK_DATETIME_INPUT)
                    ? lenient
                    : strict;
        } catch (LockstepException _) {
            // An earlier upgrade has given the view its revision.
            return lenient;
        }
    }

    /** Only a lenient binding converts a text to a date after CHECK_DATETIME_INPUT, and only a strict one after CHECK_DATE_INPUT. */
    private static boolean callsCheck(CatalogView view, ScalarFunction check) {
        return LogicalPlans.listNodes(view.plan()).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .anyMatch(expression -> Expressions.containsNode(
                        expression, part -> part instanceof Expression.Call call && call.function() == check));
    }

    /** The guards that this release adds can make a plan too deep. They only hide errors, so the view has the same rows without them. */
    private static CatalogView bindWithinLimits(Supplier<CatalogView> binder) {
        try {
            return LenientBinding.callLeniently(binder);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            return LenientBinding.callWithReducedGuards(binder);
        }
    }

    private static LogicalPlan createFailingPlan(List<DataType> types, ErrorCode code) {
        List<Expression> row =
                types.stream().<Expression>map(type -> new Literal(null, type)).toList();
        // Below a limit, no condition of a reader can drop the row before it fails.
        LogicalPlan failing = new LogicalPlan.Filter(
                new LogicalPlan.ConstantRows(List.of(row), types), new Failure(code, DataType.BOOLEAN));
        return new LogicalPlan.TopK(failing, List.of(), List.of(), 0, 1);
    }
}
