package dev.lockstep.sql.binder;

import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.GuardMode;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Binds plain views from their text with fewer guards, for a statement that is too deep with their stored plans. */
final class UnguardedViews {
    private UnguardedViews() {}

    /** Returns, by view id, the plans that replace the stored ones in a statement that reads {@code relationIds}. */
    static Map<Integer, LogicalPlan> bindPlans(Catalog catalog, Collection<Integer> relationIds, GuardMode mode) {
        Map<Integer, LogicalPlan> plans = new HashMap<>();
        for (CatalogView view : Dependencies.listInputViews(catalog, relationIds, input -> !input.materialized())) {
            // A guarded subquery is a join. The failing plan of a view that the upgrade refused has none, and must
            // remain.
            if (!view.hasOldBinding()
                    && LogicalPlans.listNodes(view.plan()).stream().anyMatch(LogicalPlan.Join.class::isInstance)) {
                LenientBinding.callLeniently(() -> bindPlan(catalog, view, mode, plans))
                        .or(() -> bindPlan(catalog, view, mode, plans))
                        .ifPresent(plan -> plans.put(view.id(), plan));
            }
        }
        return plans;
    }

    /** Returns empty if the text no longer resolves to the inputs and columns of {@code view}, as after the renaming of the status table. */
    private static Optional<LogicalPlan> bindPlan(
            Catalog catalog, CatalogView view, GuardMode mode, Map<Integer, LogicalPlan> inputPlans) {
        BindingContext context =
                new BindingContext(catalog, List.of(), Objects.requireNonNullElse(view.zone(), SqlTimeZone.UTC));
        context.deferZone();
        context.setGuardMode(mode, inputPlans);
        try {
            if (!(SqlParser.parse(view.queryText()).getFirst().syntax() instanceof QueryStatement statement)) {
                return Optional.empty();
            }
            BoundQuery query = QueryBinder.bind(statement.query(), context);
            return Optional.of(query.getVisiblePlan())
                    .filter(plan -> plan.getColumnTypes().equals(view.getColumnTypes())
                            && List.copyOf(context.getReferencedRelationIds()).equals(view.dependencyIds()));
        } catch (LockstepException _) {
            return Optional.empty();
        }
    }
}
