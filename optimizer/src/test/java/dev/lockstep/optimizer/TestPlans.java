package dev.lockstep.optimizer;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.List;

/** Plans SQL over a small retail schema. */
final class TestPlans {
    static final String SCHEMA = """
            CREATE TABLE stores (store_id integer PRIMARY KEY, region text NOT NULL);
            CREATE TABLE refunds (sale_id bigint NOT NULL, refund numeric(12,2) NOT NULL);
            CREATE TABLE rates (currency text PRIMARY KEY, rate numeric(10,4) NOT NULL);
            CREATE TABLE buyers (buyer_id bigint PRIMARY KEY, tier text NOT NULL, score integer);
            CREATE TABLE sales (sale_id bigint PRIMARY KEY, buyer_id bigint NOT NULL, store_id integer NOT NULL,
                currency text NOT NULL, channel text NOT NULL, amount numeric(12,2) NOT NULL, sold_at timestamp NOT NULL);
            """;

    private TestPlans() {}

    static Catalog createCatalog(String... viewQueries) {
        StringBuilder script = new StringBuilder(SCHEMA);
        for (int index = 0; index < viewQueries.length; index++) {
            script.append("CREATE MATERIALIZED VIEW v%d AS %s;".formatted(index, viewQueries[index]));
        }
        return applyScript(Catalog.EMPTY, script.toString());
    }

    static Catalog applyScript(Catalog base, String script) {
        Catalog catalog = base;
        for (ParsedStatement parsed : SqlParser.parse(script)) {
            catalog = ((Statement.ChangeCatalog)
                            Binder.bind(catalog, parsed, List.of()).statement())
                    .catalog();
        }
        return catalog;
    }

    /** Plans the views v0, v1 and so on. */
    static PhysicalPlan planViews(String... viewQueries) {
        return Optimizer.attachPlan(createCatalog(viewQueries)).getPhysicalPlan();
    }

    static QueryPlan planQuery(String query) {
        Catalog catalog = createCatalog();
        Statement.Select select =
                (Statement.Select) Binder.bind(catalog, SqlParser.parse(query).getFirst(), List.of())
                        .statement();
        return Optimizer.planQuery(catalog, select.plan(), 1_000_000);
    }

    static List<PhysicalNode> findNodes(PhysicalPlan plan, Class<? extends Operator> type) {
        return plan.nodes().stream()
                .filter(node -> type.isInstance(node.operator()))
                .toList();
    }

    static <T extends Operator> List<T> findOperators(PhysicalPlan plan, Class<T> type) {
        return findNodes(plan, type).stream()
                .map(node -> type.cast(node.operator()))
                .toList();
    }
}
