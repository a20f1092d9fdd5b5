package dev.lockstep.optimizer;

import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.rewrite.Normalizer;
import dev.lockstep.optimizer.rewrite.StoredRelations;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Normalizes the materialized views of a catalog, each after the views that it reads. */
final class ViewDefinitions implements StoredRelations {
    private final Catalog catalog;
    private final Relations relations;
    private final Map<Integer, Relation> definitions = new LinkedHashMap<>();

    private ViewDefinitions(Catalog catalog, Relations relations) {
        this.catalog = catalog;
        this.relations = relations;
    }

    /** Returns {@code viewIds} and the ids of the tables and materialized views that they read, directly or not. */
    static NavigableSet<Integer> listDependencies(Catalog catalog, Collection<Integer> viewIds) {
        NavigableSet<Integer> relationIds = new TreeSet<>(viewIds);
        for (Integer id = relationIds.floor(Integer.MAX_VALUE); id != null; id = relationIds.lower(id)) {
            if (catalog.getRelation(id) instanceof CatalogView view) {
                relationIds.addAll(LogicalPlans.getScannedRelationIds(view.plan()));
            }
        }
        return relationIds;
    }

    /** Returns the definitions of {@code viewIds} and of the views that they read, in ascending order of id. */
    static Map<Integer, Relation> normalize(
            Catalog catalog, List<Integer> viewIds, Relations relations, Set<Rule> rules) {
        ViewDefinitions views = new ViewDefinitions(catalog, relations);
        for (int id : listDependencies(catalog, viewIds)) {
            if (catalog.getRelation(id) instanceof CatalogView view) {
                views.definitions.put(id, Normalizer.normalize(view.plan(), relations, views, rules));
            }
        }
        return views.definitions;
    }

    @Override
    public boolean filtersScans() {
        return false;
    }

    @Override
    public Relation open(int relationId, List<Expression> predicates, List<Integer> columns, long rowLimit) {
        Relation definition = definitions.get(relationId);
        return relations.intern(
                definition != null
                        ? new RelationNode.View(relationId, definition)
                        : new RelationNode.Table(catalog.getTable(relationId).definition()));
    }
}
