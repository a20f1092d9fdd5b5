package dev.lockstep.plan.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a cluster's tables, views, users, sources and sinks, with the dataflow that maintains the
 * views. Relations are listed by ascending id. Versions share
 * their unchanged parts, so deriving one costs time and memory in proportion to the change.
 */
public final class Catalog {
    /** Version 0, which holds nothing. */
    public static final Catalog EMPTY = new Builder().build();

    /** The read-only system table. Lookups find it in every catalog, but the lists of relations omit it. */
    public static final CatalogTable MISSED_UPDATES = CatalogTable.of(TableDefinition.MISSED_UPDATES);

    static final String SYSTEM_PREFIX = "lockstep.";

    private final long version;
    private final int nextId;
    private final PersistentMap<String, CatalogRelation> relationsByName;
    private final PersistentMap<Integer, CatalogTable> tables;
    private final PhysicalPlan physicalPlan;
    private final @Nullable PreparedPlan preparedPlan;
    private final ViewGroups viewGroups;

    /** The relations for which {@link #physicalPlan} was made. */
    private final PersistentMap<Integer, RelationEntry> plannedRelations;

    final PersistentMap<Integer, RelationEntry> relations;
    final PersistentMap<String, UserEntry> users;
    final PersistentMap<String, CatalogConnector> connectors;

    /** By view id, each placement other than {@link ViewPlacement#DEFAULT}. */
    final PersistentMap<Integer, ViewPlacement> placements;

    private final PersistentMap<Integer, ViewPlacement> plannedPlacements;
    private final Map<String, PhysicalPlan> plansByPool = new ConcurrentHashMap<>();

    /** By relation id, the comments by column number, which starts at 1. That of the relation itself has the number 0. */
    final PersistentMap<Integer, Map<Integer, String>> comments;

    /** By relation id. */
    final PersistentMap<Integer, List<CatalogIndex>> indexes;

    /** Whether this version is stored as one value in format 2, all of which the next version must replace. */
    final boolean isStoredWhole;

    /** The catalog from which {@link #withRestoredRelations} derived this one, or null. */
    private final @Nullable Catalog unrestored;

    /**
     * A relation as it is stored.
     *
     * @param creationVersion that of a view's last rebuild, if it had one
     * @param firstVersion the version that created the relation, or that last replaced its query or that of an input
     * @param renameVersion the version that last changed its name, or 0
     * @param columnRenameVersion the version that last changed the name of a view's column, or 0
     */
    public record RelationEntry(
            CatalogRelation relation,
            long creationVersion,
            long firstVersion,
            long renameVersion,
            long columnRenameVersion) {
        public RelationEntry(CatalogRelation relation, long creationVersion) {
            this(relation, creationVersion, creationVersion, 0, 0);
        }

        /** Returns the relation, with the plan of {@code later} if an upgrade, and no replacement, has changed that. */
        private CatalogRelation applyCorrections(RelationEntry later) {
            return relation instanceof CatalogView view
                            && later.relation instanceof CatalogView corrected
                            && firstVersion == later.firstVersion
                            && !LogicalPlans.areEqual(view.plan(), corrected.plan())
                    ? view.withBinding(corrected)
                    : relation;
        }

        private RelationEntry limitVersions(long limit) {
            return new RelationEntry(
                    relation,
                    Math.min(limit, creationVersion),
                    Math.min(limit, firstVersion),
                    Math.min(limit, renameVersion),
                    Math.min(limit, columnRenameVersion));
        }
    }

    record UserEntry(CatalogUser user, long creationVersion) {}

    private Catalog(Builder builder) {
        version = builder.version;
        nextId = builder.nextId;
        relations = builder.relations;
        relationsByName = builder.relationsByName;
        tables = builder.tables;
        users = builder.users;
        connectors = builder.connectors;
        comments = builder.comments;
        indexes = builder.indexes;
        placements = builder.placements;
        plannedPlacements = builder.plannedPlacements;
        physicalPlan = builder.physicalPlan;
        viewGroups = builder.viewGroups;
        preparedPlan = builder.preparedPlan;
        plannedRelations = builder.plannedRelations;
        isStoredWhole = builder.isStoredWhole;
        unrestored = builder.unrestored;
    }

    public long getVersion() {
        return version;
    }

    /** Returns the id of the next relation or connector. Ids start at 1. */
    public int getNextId() {
        return nextId;
    }

    /** Returns the version that created the relation, or 0 if this catalog lacks it. */
    public long getCreationVersion(int relationId) {
        RelationEntry entry = relations.get(relationId);
        return entry == null ? 0 : entry.creationVersion();
    }

    /** Returns the version that must be active in a view's pool before the view is readable there. */
    public long getActivationVersion(int viewId) {
        return Math.max(getCreationVersion(viewId), getPlacement(viewId).arrivalVersion());
    }

    /** Like {@link #getActivationVersion}, for the pool to which the view is moving. A rebuild restarts that pool's backfill. */
    public long getTargetActivationVersion(int viewId) {
        return Math.max(getCreationVersion(viewId), getPlacement(viewId).targetVersion());
    }

    /** Returns the version that gave an existing relation its name, or 0. */
    public long getRenameVersion(int relationId) {
        RelationEntry entry = relations.get(relationId);
        return entry == null ? 0 : entry.renameVersion();
    }

    /** Returns the version that last renamed a view or one of its columns, or 0. */
    public long getNamingVersion(int viewId) {
        RelationEntry entry = relations.get(viewId);
        return entry == null ? 0 : Math.max(entry.renameVersion(), entry.columnRenameVersion());
    }

    /** Returns the version from which on the relation has its definition, or 0 if this catalog lacks it. */
    public long getFirstVersion(int relationId) {
        RelationEntry entry = relations.get(relationId);
        return entry == null ? 0 : entry.firstVersion();
    }

    public PhysicalPlan getPhysicalPlan() {
        return physicalPlan;
    }

    /** Returns the part of the plan that feeds the views of {@code pool}. No sink has views of different pools. */
    public PhysicalPlan getPhysicalPlan(String pool) {
        return plansByPool.computeIfAbsent(pool, _ -> selectPool(physicalPlan, pool));
    }

    private PhysicalPlan selectPool(PhysicalPlan plan, String pool) {
        Map<Integer, ViewPlacement> placed = getPlacements();
        Set<Integer> ownIds = Maps.filterValues(
                        placed, placement -> placement.listPools().contains(pool))
                .keySet();
        return Pools.isDefault(pool)
                ? plan.replaceSinks(Sets.difference(placed.keySet(), ownIds), PhysicalPlan.EMPTY)
                : plan.selectViews(ownIds);
    }

    /** Returns the pools of a materialized view. Any other relation is in the default pool. */
    public ViewPlacement getPlacement(int relationId) {
        return placements.getOrDefault(relationId, ViewPlacement.DEFAULT);
    }

    /** Returns the placement as it was when the plan was set. */
    public ViewPlacement getPlannedPlacement(int viewId) {
        return plannedPlacements.getOrDefault(viewId, ViewPlacement.DEFAULT);
    }

    /** Returns whether any view is, or has been, outside the default pool. */
    public boolean hasPlacements() {
        return placements.getSize() > 0;
    }

    /** Returns the placements of those views, by id. */
    public Map<Integer, ViewPlacement> getPlacements() {
        return Maps.toMap(
                Lists.transform(placements.listChangesSince(PersistentMap.createEmpty()), PersistentMap.Change::key),
                this::getPlacement);
    }

    /** Returns the pools, other than the default one, that compute a view. */
    public Set<String> listPools() {
        return collectPools(placements.listValues().stream().flatMap(placement -> placement.listPools().stream()));
    }

    /** Returns the pools, other than the default one, that serve any of {@code relationIds}. */
    public Set<String> listPools(Collection<Integer> relationIds) {
        return hasPlacements()
                ? collectPools(relationIds.stream().map(id -> getPlacement(id).pool()))
                : Set.of();
    }

    private static Set<String> collectPools(Stream<String> pools) {
        return pools.filter(pool -> !Pools.isDefault(pool)).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the ids of the relations whose definitions or placements differ from those in {@code base}. */
    public Set<Integer> listChangedRelationIds(Catalog base) {
        return Stream.concat(
                        relations.listChangesSince(base.relations).stream(),
                        placements.listChangesSince(base.placements).stream())
                .map(PersistentMap.Change::key)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public @Nullable PreparedPlan findPreparedPlan() {
        return preparedPlan;
    }

    public ViewGroups getViewGroups() {
        return viewGroups;
    }

    /**
     * Returns the ids of the materialized views that were created, changed, dropped or given a new pool since the plan was set, or whose plan may rely on a
     * NOT NULL that was dropped, ascending.
     */
    public List<Integer> listUnplannedViewIds() {
        Set<Integer> viewIds = new TreeSet<>();
        for (var change : relations.listChangesSince(plannedRelations)) {
            CatalogRelation relation = requireNonNull(change.newValue() == null ? change.oldValue() : change.newValue())
                    .relation();
            if (relation instanceof CatalogView view && view.materialized()) {
                viewIds.add(view.id());
            } else if (relation instanceof CatalogTable table
                    && findPlannedRelation(table.id()) instanceof CatalogTable planned
                    && !table.listColumnsNullableOnlyHere(planned).isEmpty()) {
                viewGroups.findGroups(table.id()).forEach(group -> viewIds.addAll(group.viewIds()));
            }
        }
        placements.listChangesSince(plannedPlacements).stream()
                .map(PersistentMap.Change::key)
                .filter(id -> !getPlannedPlacement(id)
                        .listPools()
                        .containsAll(getPlacement(id).listPools()))
                .forEach(viewIds::add);
        return List.copyOf(viewIds);
    }

    /** Returns the relation as it was when the plan was set. */
    public @Nullable CatalogRelation findPlannedRelation(int id) {
        RelationEntry entry = plannedRelations.get(id);
        return entry == null ? null : entry.relation();
    }

    /** Returns the relations of {@code base} that this catalog lacks. */
    public List<CatalogRelation> listDroppedRelations(Catalog base) {
        return relations.listChangesSince(base.relations).stream()
                .filter(change -> change.newValue() == null)
                .map(change -> base.getRelation(change.key()))
                .toList();
    }

    /** Returns the views that {@code base} lacks, or has with another definition or creation version. */
    public List<CatalogView> listChangedViews(Catalog base) {
        return relations.listChangesSince(base.relations).stream()
                .map(change -> findRelation(change.key()))
                .filter(CatalogView.class::isInstance)
                .map(CatalogView.class::cast)
                .toList();
    }

    /** Returns the ids of the tables that were created, changed or dropped since {@code base}. */
    public List<Integer> listChangedTableIds(Catalog base) {
        return tables.listChangesSince(base.tables).stream()
                .map(PersistentMap.Change::key)
                .toList();
    }

    /** Returns whether this catalog may refuse a write that {@code base} allows. */
    public boolean restrictsWritesOf(Catalog base) {
        return tables.listChangesSince(base.tables).stream().anyMatch(change -> change.oldValue() != null)
                || users.listChangesSince(base.users).stream()
                        .anyMatch(change -> losesAccess(change.oldValue(), change.newValue()))
                || !connectors.listChangesSince(base.connectors).isEmpty();
    }

    public List<CatalogRelation> getRelations() {
        return relations.listValues().stream().map(RelationEntry::relation).toList();
    }

    public List<CatalogTable> getTables() {
        return tables.listValues();
    }

    int getTableCount() {
        return tables.getSize();
    }

    /** Returns the plain and the materialized views, each after the views that it reads. */
    public List<CatalogView> getViews() {
        return Dependencies.sortViews(this, ImmutableList.copyOf(Iterables.filter(getRelations(), CatalogView.class)));
    }

    public List<CatalogView> getMaterializedViews() {
        return getViews().stream().filter(CatalogView::materialized).toList();
    }

    /** See {@link #comments}. */
    public Map<Integer, String> getComments(int relationId) {
        return comments.getOrDefault(relationId, Map.of());
    }

    public List<CatalogIndex> getIndexes() {
        return indexes.listValues().stream().flatMap(List::stream).toList();
    }

    public List<CatalogIndex> getIndexes(int relationId) {
        return indexes.getOrDefault(relationId, List.of());
    }

    public @Nullable CatalogIndex findIndex(String name) {
        return Iterables.find(
                Iterables.concat(indexes.listValues()), index -> index.name().equals(name), null);
    }

    /** Returns whether a relation or an index has the name. */
    public boolean hasName(String name) {
        return findRelation(name) != null || findIndex(name) != null;
    }

    public List<CatalogUser> getUsers() {
        return users.listValues().stream().map(UserEntry::user).toList();
    }

    public List<CatalogConnector> getConnectors() {
        return connectors.listValues();
    }

    public @Nullable CatalogRelation findRelation(String name) {
        return name.equals(MISSED_UPDATES.name()) ? MISSED_UPDATES : relationsByName.get(name);
    }

    public @Nullable CatalogRelation findRelation(int id) {
        if (id == MISSED_UPDATES.id()) {
            return MISSED_UPDATES;
        }
        RelationEntry entry = relations.get(id);
        return entry == null ? null : entry.relation();
    }

    /** Returns whether changes that were valid for {@code table} are valid in this catalog. */
    public boolean hasTable(TableDefinition table) {
        return findRelation(table.id()) instanceof CatalogTable current
                && (current.definition() == table || current.definition().equals(table));
    }

    public @Nullable CatalogUser findUser(String name) {
        UserEntry entry = users.get(name);
        return entry == null ? null : entry.user();
    }

    /** Returns whether a user with this name was created after {@code earlierVersion}. */
    public boolean hasNewerUser(String name, long earlierVersion) {
        UserEntry entry = users.get(name);
        return entry != null && entry.creationVersion() > earlierVersion;
    }

    /** Returns the user who had this name at {@code loginVersion}, or throws PERMISSION_DENIED if that user was dropped. */
    public CatalogUser getUser(String name, long loginVersion) {
        CatalogUser user = findUser(name);
        if (user == null || hasNewerUser(name, loginVersion)) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED,
                    "user \"%s\" %s",
                    name,
                    user == null ? "does not exist" : "was dropped; log in again");
        }
        return user;
    }

    public @Nullable CatalogConnector findConnector(String name) {
        return connectors.get(name);
    }

    /** Returns the relation, or throws UNDEFINED_TABLE. */
    public CatalogRelation getRelation(String name) {
        CatalogRelation relation = findRelation(name);
        if (relation == null) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
        }
        return relation;
    }

    /** Returns the relation, or throws UNDEFINED_TABLE. */
    public CatalogRelation getRelation(int id) {
        CatalogRelation relation = findRelation(id);
        if (relation == null) {
            throw LockstepException.format(ErrorCode.UNDEFINED_TABLE, "relation with id=%d does not exist", id);
        }
        return relation;
    }

    /** Returns the table, or throws UNDEFINED_TABLE or WRONG_OBJECT_TYPE. */
    public CatalogTable getTable(String name) {
        return requireTable(getRelation(name));
    }

    /** Returns the table, or throws UNDEFINED_TABLE or WRONG_OBJECT_TYPE. */
    public CatalogTable getTable(int id) {
        return requireTable(getRelation(id));
    }

    /** Returns the table as {@link #getUserTable} does, but refuses one that a source mirrors. */
    public CatalogTable getWritableTable(String name) {
        return CatalogConnector.requireUnmirrored(this, getUserTable(name));
    }

    /** Returns the table as {@link #getTable(String)} does, but refuses a system table. */
    public CatalogTable getUserTable(String name) {
        if (name.startsWith(SYSTEM_PREFIX) && findRelation(name) != null) {
            throw LockstepException.format(ErrorCode.WRONG_OBJECT_TYPE, "system table \"%s\" is read-only", name);
        }
        return getTable(name);
    }

    /** Returns the materialized view, or throws UNDEFINED_TABLE or WRONG_OBJECT_TYPE. */
    public CatalogView getMaterializedView(String name) {
        if (getRelation(name) instanceof CatalogView view && view.materialized()) {
            return view;
        }
        throw LockstepException.format(
                ErrorCode.WRONG_OBJECT_TYPE,
                "\"%s\" is not a materialized view; create one that selects from it",
                name);
    }

    /** Throws PERMISSION_DENIED unless {@code user} holds {@code grant}. */
    public void checkGrant(CatalogUser user, Grant grant) {
        if (!user.hasGrant(grant)) {
            String target = grant.relationId() == Grant.ALL_RELATIONS
                    ? "ALL TABLES"
                    : "\"" + getRelation(grant.relationId()).name() + "\"";
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: user \"%s\" lacks %s on %s",
                    user.name(),
                    grant.privilege(),
                    target);
        }
    }

    /** Returns a builder with this catalog's contents and the next version number. */
    public Builder buildNextVersion() {
        return copyToBuilder().setVersion(version + 1);
    }

    /** Returns this same version with the plan of its views, which were planned in {@code groups}, and without a prepared plan that its changes outdate. */
    public Catalog withPhysicalPlan(PhysicalPlan plan, ViewGroups groups) {
        PreparedPlan prepared = preparedPlan;
        boolean isKept = prepared != null
                && listUnplannedViewIds().stream()
                        .noneMatch(id -> isInPools(id, prepared.plans().keySet()))
                && relations.listChangesSince(plannedRelations).stream()
                        .noneMatch(change -> prepared.readsTable(change.key()))
                && prepared.plans().keySet().stream()
                        .allMatch(pool -> selectPool(plan, pool).equals(getPhysicalPlan(pool)));
        return copyToBuilder()
                .setPhysicalPlan(plan, groups)
                .setPreparedPlan(isKept ? prepared : null)
                .build();
    }

    /** Returns whether one of {@code pools} computes the view now, or did when the plan was set. */
    private boolean isInPools(int viewId, Set<String> pools) {
        return (findRelation(viewId) != null
                        && !Collections.disjoint(pools, getPlacement(viewId).listPools()))
                || (findPlannedRelation(viewId) != null
                        && !Collections.disjoint(
                                pools, getPlannedPlacement(viewId).listPools()));
    }

    public Catalog withPreparedPlan(@Nullable PreparedPlan plan) {
        return copyToBuilder().setPreparedPlan(plan).build();
    }

    /** Returns this same version with the new tables of its prepared plan. */
    public Catalog withPreparedTables() {
        return preparedPlan == null ? this : withTables(preparedPlan.newTables());
    }

    /** Returns this same version with tables that are added, or that replace those with their ids. */
    public Catalog withTables(List<CatalogTable> newTables) {
        Builder builder = copyToBuilder();
        newTables.forEach(builder::putRelation);
        return builder.build();
    }

    /** Returns this same version, which assigns ids from {@code id} on. */
    public Catalog withNextId(int id) {
        return id == nextId ? this : copyToBuilder().setNextId(id).build();
    }

    /** Returns this same version, in which {@code viewIds} count as created. It needs a new plan. */
    public Catalog withRebuiltViews(List<Integer> viewIds) {
        Builder builder = copyToBuilder();
        viewIds.forEach(builder::resetCreationVersion);
        return builder.build();
    }

    /** Returns this same version for reads of the past, in which the {@code dropped} or altered relations take back their names and definitions, in order, but not their grants. */
    public Catalog withRestoredRelations(List<RelationEntry> dropped) {
        Builder builder = copyToBuilder();
        for (RelationEntry entry : dropped) {
            int id = entry.relation().id();
            RelationEntry later = Objects.requireNonNullElse(builder.relations.get(id), entry);
            builder.setRelation(
                    id,
                    new RelationEntry(
                            entry.applyCorrections(later),
                            later.creationVersion(),
                            Math.min(entry.firstVersion(), later.firstVersion()),
                            entry.renameVersion(),
                            entry.columnRenameVersion()));
        }
        builder.unrestored = this;
        return builder.build();
    }

    /** Returns this version as it was committed, in which each name belongs to one relation. */
    public Catalog withoutRestoredTables() {
        return unrestored == null ? this : unrestored;
    }

    /** Returns the same content as an earlier version, so that several changes commit as one. */
    public Catalog withVersion(long newVersion) {
        Builder builder = copyToBuilder().setVersion(newVersion);
        if (newVersion < version) {
            relations.listValues().stream()
                    .filter(entry -> Longs.max(
                                    entry.creationVersion(),
                                    entry.firstVersion(),
                                    entry.renameVersion(),
                                    entry.columnRenameVersion())
                            > newVersion)
                    .forEach(entry -> builder.setRelation(entry.relation().id(), entry.limitVersions(newVersion)));
            users.listValues().stream()
                    .filter(entry -> entry.creationVersion() > newVersion)
                    .forEach(entry -> builder.setUser(new UserEntry(entry.user(), newVersion)));
            getPlacements().forEach((viewId, placement) -> {
                if (placement.targetVersion() > newVersion) {
                    builder.setPlacement(
                            viewId,
                            placement.cancelMove().startMove(requireNonNull(placement.targetPool()), newVersion));
                }
            });
        }
        return builder.build();
    }

    Builder copyToBuilder() {
        Builder builder = new Builder().setVersion(version).setNextId(nextId).setPhysicalPlan(physicalPlan, viewGroups);
        builder.relations = relations;
        builder.relationsByName = relationsByName;
        builder.tables = tables;
        builder.plannedRelations = plannedRelations;
        builder.users = users;
        builder.connectors = connectors;
        builder.comments = comments;
        builder.indexes = indexes;
        builder.placements = placements;
        builder.plannedPlacements = plannedPlacements;
        builder.preparedPlan = preparedPlan;
        return builder;
    }

    private static boolean losesAccess(@Nullable UserEntry before, @Nullable UserEntry after) {
        return before != null
                && (after == null
                        || after.creationVersion() != before.creationVersion()
                        || after.user().superuser() != before.user().superuser()
                        || !Set.copyOf(after.user().grants())
                                .containsAll(before.user().grants()));
    }

    private static CatalogTable requireTable(CatalogRelation relation) {
        if (relation instanceof CatalogTable table) {
            return table;
        }
        throw LockstepException.format(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not a table", relation.name());
    }

    /** A mutable catalog. It does not check dependencies; the binder does. */
    public static final class Builder {
        private PersistentMap<Integer, RelationEntry> relations = PersistentMap.createEmpty();
        private PersistentMap<Integer, RelationEntry> plannedRelations = relations;
        private PersistentMap<String, CatalogRelation> relationsByName = PersistentMap.createEmpty();
        private PersistentMap<Integer, CatalogTable> tables = PersistentMap.createEmpty();
        private PersistentMap<String, UserEntry> users = PersistentMap.createEmpty();
        private PersistentMap<String, CatalogConnector> connectors = PersistentMap.createEmpty();
        private PersistentMap<Integer, ViewPlacement> placements = PersistentMap.createEmpty();
        private PersistentMap<Integer, ViewPlacement> plannedPlacements = placements;
        private PersistentMap<Integer, Map<Integer, String>> comments = PersistentMap.createEmpty();
        private PersistentMap<Integer, List<CatalogIndex>> indexes = PersistentMap.createEmpty();
        private long version;
        private int nextId = 1;
        private PhysicalPlan physicalPlan = PhysicalPlan.EMPTY;
        private ViewGroups viewGroups = ViewGroups.EMPTY;
        private @Nullable PreparedPlan preparedPlan;
        private boolean isStoredWhole;
        private @Nullable Catalog unrestored;

        Builder() {}

        /** Adds a relation, or replaces the one with its id. */
        public Builder putRelation(CatalogRelation relation) {
            RelationEntry previous = relations.get(relation.id());
            return setRelation(
                    relation.id(),
                    previous == null
                            ? new RelationEntry(relation, version)
                            : new RelationEntry(
                                    relation,
                                    previous.creationVersion(),
                                    previous.firstVersion(),
                                    relation.name().equals(previous.relation().name())
                                            ? previous.renameVersion()
                                            : version,
                                    relation instanceof CatalogView
                                                    && !haveSameColumnNames(relation, previous.relation())
                                            ? version
                                            : previous.columnRenameVersion()));
        }

        private static boolean haveSameColumnNames(CatalogRelation first, CatalogRelation second) {
            return Lists.transform(first.columns(), Column::name)
                    .equals(Lists.transform(second.columns(), Column::name));
        }

        /** Replaces an existing view by one that may have other rows. */
        public Builder redefineView(CatalogView view) {
            RelationEntry previous = requireNonNull(relations.get(view.id()));
            return setRelation(
                    view.id(),
                    new RelationEntry(
                            view,
                            previous.creationVersion(),
                            version,
                            previous.renameVersion(),
                            previous.columnRenameVersion()));
        }

        Builder setPreparedPlan(@Nullable PreparedPlan plan) {
            preparedPlan = plan;
            return this;
        }

        /** Makes an existing relation count as created by this version. */
        public Builder resetCreationVersion(int id) {
            RelationEntry previous = requireNonNull(relations.get(id));
            return setRelation(
                    id,
                    new RelationEntry(
                            previous.relation(),
                            version,
                            Math.min(version, previous.firstVersion()),
                            previous.renameVersion(),
                            previous.columnRenameVersion()));
        }

        /** Removes a relation and the grants on it. */
        public Builder removeRelation(int id) {
            for (CatalogUser user : Lists.transform(users.listValues(), UserEntry::user)) {
                List<Grant> grants = user.grants().stream()
                        .filter(grant -> grant.relationId() != id)
                        .toList();
                if (grants.size() < user.grants().size()) {
                    putUser(user.withGrants(grants));
                }
            }
            return setPlacement(id, ViewPlacement.DEFAULT)
                    .setComments(id, Map.of())
                    .setIndexes(id, List.of())
                    .setRelation(id, null);
        }

        public Builder setPlacement(int viewId, ViewPlacement placement) {
            ViewPlacement previous = placements.getOrDefault(viewId, ViewPlacement.DEFAULT);
            if (preparedPlan != null
                    && !placement.equals(previous)
                    && Stream.concat(placement.listPools().stream(), previous.listPools().stream())
                            .anyMatch(preparedPlan.plans()::containsKey)) {
                preparedPlan = null;
            }
            placements = placements.withValue(viewId, placement.equals(ViewPlacement.DEFAULT) ? null : placement);
            return this;
        }

        public Builder setComments(int relationId, Map<Integer, String> texts) {
            comments = comments.withValue(relationId, texts.isEmpty() ? null : ImmutableSortedMap.copyOf(texts));
            return this;
        }

        public Builder addIndex(CatalogIndex index) {
            return setNextId(Math.max(nextId, index.id() + 1))
                    .setIndexes(
                            index.relationId(),
                            Stream.concat(
                                            indexes.getOrDefault(index.relationId(), List.of()).stream(),
                                            Stream.of(index))
                                    .toList());
        }

        public Builder removeIndexes(int relationId, Predicate<CatalogIndex> isRemoved) {
            return setIndexes(
                    relationId,
                    indexes.getOrDefault(relationId, List.of()).stream()
                            .filter(isRemoved.negate())
                            .toList());
        }

        Builder setIndexes(int relationId, List<CatalogIndex> newIndexes) {
            indexes = indexes.withValue(relationId, newIndexes.isEmpty() ? null : newIndexes);
            return this;
        }

        public Builder putUser(CatalogUser user) {
            UserEntry previous = users.get(user.name());
            return setUser(new UserEntry(user, previous == null ? version : previous.creationVersion()));
        }

        public Builder removeUser(String name) {
            users = users.withoutKey(name);
            return this;
        }

        public Builder putConnector(CatalogConnector connector) {
            connectors = connectors.withValue(connector.name(), connector);
            return setNextId(Math.max(nextId, connector.id() + 1));
        }

        public Builder removeConnector(String name) {
            connectors = connectors.withoutKey(name);
            return this;
        }

        public Catalog build() {
            return new Catalog(this);
        }

        /** Sets or, with null, removes a relation. Another relation may have taken over its name already. */
        Builder setRelation(int id, @Nullable RelationEntry entry) {
            RelationEntry previous = relations.get(id);
            CatalogRelation named = previous == null
                    ? null
                    : relationsByName.get(previous.relation().name());
            if (named != null && named.id() == id) {
                relationsByName = relationsByName.withoutKey(named.name());
            }
            relations = relations.withValue(id, entry);
            tables = tables.withValue(
                    id, entry != null && entry.relation() instanceof CatalogTable table ? table : null);
            if (entry != null) {
                relationsByName = relationsByName.withValue(entry.relation().name(), entry.relation());
            }
            return previous == null ? setNextId(Math.max(nextId, id + 1)) : this;
        }

        Builder setUser(UserEntry entry) {
            users = users.withValue(entry.user().name(), entry);
            return this;
        }

        Builder setVersion(long newVersion) {
            version = newVersion;
            return this;
        }

        Builder setNextId(int newNextId) {
            nextId = newNextId;
            return this;
        }

        /** Sets the plan of the relations that the builder has now. */
        Builder setPhysicalPlan(PhysicalPlan plan, ViewGroups groups) {
            physicalPlan = plan;
            viewGroups = groups;
            plannedRelations = relations;
            plannedPlacements = placements;
            return this;
        }

        Builder markStoredWhole() {
            isStoredWhole = true;
            return this;
        }
    }
}
