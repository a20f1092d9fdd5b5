package dev.lockstep.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.rewrite.Normalizer;
import dev.lockstep.optimizer.rewrite.StoredRelations;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ViewGroup;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;

/**
 * The normalized definitions of one group's materialized views and of the views that they read. Normalizing is most of the
 * time of planning, so the definitions of the last few groups are kept for their next change.
 */
final class ViewDefinitions implements StoredRelations {
    private static final int MAX_CACHED_GROUP_COUNT = 8;

    /** Dropped views leave their interned relations behind, so the definitions are rebuilt after this many. */
    private static final int MAX_NORMALIZED_COUNT = 2 * ViewGrouping.MAX_VIEW_COUNT;

    /** A planner removes an entry while it uses it. */
    private static final ConcurrentMap<CacheKey, ViewDefinitions> CACHE = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_GROUP_COUNT)
            .softValues()
            .<CacheKey, ViewDefinitions>build()
            .asMap();

    private record CacheKey(int groupId, Set<Rule> rules) {}

    private record Definition(LogicalPlan plan, Relation relation) {}

    private final CacheKey key;
    private final Relations relations = new Relations();
    private final Map<Integer, Definition> definitions = new HashMap<>();
    private final Map<Integer, TableDefinition> tables = new HashMap<>();

    private ViewDefinitions(CacheKey key) {
        this.key = key;
    }

    /** Returns {@code viewIds} and the ids of the tables and materialized views that they read, directly or not. */
    static NavigableSet<Integer> listDependencies(Catalog catalog, Collection<Integer> viewIds) {
        return new TreeSet<>(sortDependencies(catalog, viewIds));
    }

    /** Like {@link #listDependencies}, with each view after the relations that it reads. */
    private static List<Integer> sortDependencies(Catalog catalog, Collection<Integer> viewIds) {
        Traverser<Integer> traverser = Traverser.forGraph(id -> catalog.getRelation(id) instanceof CatalogView view
                ? LogicalPlans.getScannedRelationIds(view.plan())
                : Set.of());
        return ImmutableList.copyOf(traverser.depthFirstPostOrder(viewIds));
    }

    /** Returns the definitions of {@code group}, which belong to the caller until {@link #returnToCache}. */
    static ViewDefinitions normalizeGroup(Catalog catalog, ViewGroup group, Set<Rule> rules) {
        CacheKey key = new CacheKey(group.id(), Set.copyOf(rules));
        List<CatalogRelation> dependencies = sortDependencies(catalog, group.viewIds()).stream()
                .map(catalog::getRelation)
                .toList();
        ViewDefinitions cached = CACHE.remove(key);
        ViewDefinitions views = cached != null
                        && cached.definitions.size() < MAX_NORMALIZED_COUNT
                        && dependencies.stream().noneMatch(cached::isRedefined)
                ? cached
                : new ViewDefinitions(key);
        dependencies.forEach(views::addRelation);
        return views;
    }

    Relations getRelations() {
        return relations;
    }

    Relation getDefinition(int viewId) {
        return requireNonNull(definitions.get(viewId)).relation();
    }

    void returnToCache() {
        CACHE.put(key, this);
    }

    @Override
    public boolean filtersScans() {
        return false;
    }

    @Override
    public Relation open(int relationId, List<Expression> predicates, List<Integer> columns, long rowLimit) {
        TableDefinition table = tables.get(relationId);
        return relations.intern(
                table != null
                        ? new RelationNode.Table(table)
                        : new RelationNode.View(relationId, getDefinition(relationId)));
    }

    /** Returns whether the id had another meaning, as in a transaction that rolled back. */
    @SuppressWarnings("ReferenceEquality") // Comparing the plans would cost as much as normalizing them.
    private boolean isRedefined(CatalogRelation relation) {
        Definition definition = definitions.get(relation.id());
        TableDefinition table = tables.get(relation.id());
        return switch (relation) {
            case CatalogView view -> table != null || (definition != null && definition.plan() != view.plan());
            case CatalogTable current -> definition != null || (table != null && !table.equals(current.definition()));
        };
    }

    /** Adds a relation after those that it reads. */
    private void addRelation(CatalogRelation relation) {
        if (relation instanceof CatalogTable table) {
            tables.put(table.id(), table.definition());
        } else if (relation instanceof CatalogView view && !definitions.containsKey(view.id())) {

            definitions.put(
                    view.id(),
                    new Definition(view.plan(), Normalizer.normalize(view.plan(), relations, this, key.rules())));
        }
    }
}
