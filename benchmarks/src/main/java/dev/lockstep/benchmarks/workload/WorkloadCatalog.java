package dev.lockstep.benchmarks.workload;

import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Plans a workload's schema and views in one pass, for benchmarks that run an engine in their own process. */
public final class WorkloadCatalog {
    private WorkloadCatalog() {}

    /** Returns {@code base} with the workload's tables and views, and their physical plan. */
    public static Catalog create(Catalog base, Workload workload, Set<Rule> disabledRules) {
        Set<Rule> rules = Sets.complementOf(disabledRules, Rule.class);
        return Optimizer.attachPlan(applyDefinitions(base, workload), rules);
    }

    /** Returns the tables of the workload's schema, whose ids are not those of any cluster. */
    public static List<CatalogTable> listTables(Workload workload) {
        return applyDefinitions(Catalog.EMPTY, workload).getTables().stream()
                .filter(table -> !table.name().startsWith("lockstep."))
                .toList();
    }

    /** Returns the workload's materialized views, in the order of their creation. */
    public static List<CatalogView> listMaterializedViews(Workload workload) {
        return List.copyOf(applyDefinitions(Catalog.EMPTY, workload).getMaterializedViews());
    }

    private static Catalog applyDefinitions(Catalog base, Workload workload) {
        Catalog catalog = base;
        for (ParsedStatement parsed : SqlParser.parse(workload.getSchemaSql() + "\n;" + workload.getViewsSql())) {
            catalog = applyDefinition(catalog, parsed);
        }
        return catalog;
    }

    private static Catalog applyDefinition(Catalog catalog, ParsedStatement parsed) {
        if (Binder.bind(catalog, parsed, List.of()).statement() instanceof Statement.ChangeCatalog change) {
            return Objects.requireNonNullElse(change.catalog(), catalog);
        }
        throw new LockstepException(ErrorCode.INVALID_REQUEST, "the workload's schema and views must contain only DDL");
    }
}
