package dev.lockstep.optimizer;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.StoredRelations;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.ArrayList;
import java.util.List;

/** Collects the scans of an ad hoc query. */
final class QueryScans implements StoredRelations {
    private final Catalog catalog;
    private final Relations relations;
    private final boolean defersScanErrors;
    private final List<ScanRequest> scans = new ArrayList<>();

    QueryScans(Catalog catalog, Relations relations, boolean defersScanErrors) {
        this.defersScanErrors = defersScanErrors;
        this.catalog = catalog;
        this.relations = relations;
    }

    List<ScanRequest> getScans() {
        return List.copyOf(scans);
    }

    @Override
    public boolean filtersScans() {
        return true;
    }

    @Override
    public boolean defersScanErrors() {
        return defersScanErrors;
    }

    @Override
    public Relation open(int relationId, List<Expression> predicates, List<Integer> columns, long rowLimit) {
        ScanRequest scan = new ScanRequest(relationId, Expressions.and(predicates), columns, rowLimit);
        if (!scans.contains(scan)) {
            scans.add(scan);
        }
        CatalogRelation stored = catalog.getRelation(relationId);
        return relations.intern(new RelationNode.Input(
                scans.indexOf(scan), Scalars.mapAll(columns, stored.columns()::get), findUniqueKeys(stored, scan)));
    }

    private static List<List<Integer>> findUniqueKeys(CatalogRelation stored, ScanRequest scan) {
        if (!(stored instanceof CatalogTable table) || !table.definition().hasPrimaryKey()) {
            return List.of();
        }
        List<Integer> fixedColumns = Scalars.mapAll(
                ConstantEquality.listFixedColumns(Expressions.splitConjuncts(scan.filter())), ColumnReference::index);
        List<Integer> key = table.definition().primaryKey().stream()
                .filter(column -> !fixedColumns.contains(column))
                .map(scan.columns()::indexOf)
                .toList();
        return key.contains(-1) ? List.of() : List.of(key);
    }
}
