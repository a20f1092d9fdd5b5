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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Normalizes the materialized views of a catalog, each after the views that it reads. */
final class ViewDefinitions implements StoredRelations {
    private final Catalog catalog;
    private final Relations relations;
    private final Map<Integer, Relation> definitions = new LinkedHashMap<>();

    private ViewDefinitions(Catalog catalog, Relations relations) {
        this.catalog = catalog;
        this.relations = relations;
    }

    /** Returns the definition of each materialized view, in ascending order of id. */
    static Map<Integer, Relation> normalize(Catalog catalog, Relations relations, Set<Rule> rules) {
        ViewDefinitions views = new ViewDefinitions(catalog, relations);
        catalog.getMaterializedViews().stream()
                .sorted(Comparator.comparingInt(CatalogView::id))
                .forEach(view ->
                        views.definitions.put(view.id(), Normalizer.normalize(view.plan(), relations, views, rules)));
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
