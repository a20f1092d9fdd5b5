package dev.lockstep.plan.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a cluster's tables, views, users, sources and sinks, with the dataflow that maintains the
 * views. Relations are listed by ascending id, so each view comes after the relations that it reads.
 */
public final class Catalog {
    /** Version 0, which holds nothing. */
    public static final Catalog EMPTY = new Builder().build();

    /** The read-only system table. Lookups find it in every catalog, but the lists of relations omit it. */
    public static final CatalogTable MISSED_UPDATES = CatalogTable.of(TableDefinition.MISSED_UPDATES);

    static final String SYSTEM_PREFIX = "lockstep.";

    private final long version;
    private final int nextId;
    private final ImmutableMap<Integer, CatalogRelation> relationsById;
    private final ImmutableMap<String, CatalogRelation> relationsByName;
    private final ImmutableMap<Integer, Long> creationVersionsById;
    private final ImmutableMap<String, CatalogUser> users;
    private final ImmutableMap<String, CatalogConnector> connectors;
    private final byte[] physicalPlan;

    private Catalog(Builder builder) {
        version = builder.version;
        nextId = builder.nextId;
        relationsById = ImmutableMap.copyOf(builder.relations);
        relationsByName = Maps.uniqueIndex(builder.relations.values(), CatalogRelation::name);
        creationVersionsById = ImmutableMap.copyOf(builder.creationVersions);
        users = ImmutableMap.copyOf(builder.users);
        connectors = ImmutableMap.copyOf(builder.connectors);
        physicalPlan = builder.physicalPlan;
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
        return creationVersionsById.getOrDefault(relationId, 0L);
    }

    /** Returns the encoded physical plan, which is empty before the first one is set. Callers must not modify it. */
    public byte[] getPhysicalPlan() {
        return physicalPlan;
    }

    public List<CatalogRelation> getRelations() {
        return relationsById.values().asList();
    }

    public List<CatalogTable> getTables() {
        return ImmutableList.copyOf(Iterables.filter(getRelations(), CatalogTable.class));
    }

    /** Returns the plain and the materialized views. */
    public List<CatalogView> getViews() {
        return ImmutableList.copyOf(Iterables.filter(getRelations(), CatalogView.class));
    }

    public List<CatalogView> getMaterializedViews() {
        return getViews().stream().filter(CatalogView::materialized).toList();
    }

    public List<CatalogUser> getUsers() {
        return users.values().asList();
    }

    public List<CatalogConnector> getConnectors() {
        return connectors.values().asList();
    }

    public @Nullable CatalogRelation findRelation(String name) {
        return name.equals(MISSED_UPDATES.name()) ? MISSED_UPDATES : relationsByName.get(name);
    }

    public @Nullable CatalogRelation findRelation(int id) {
        return id == MISSED_UPDATES.id() ? MISSED_UPDATES : relationsById.get(id);
    }

    public @Nullable CatalogUser findUser(String name) {
        return users.get(name);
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

    /** Returns the table as {@link #getTable(String)} does, but refuses a system table. */
    public CatalogTable getWritableTable(String name) {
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

    /** Returns this same version with another encoded physical plan. */
    public Catalog withPhysicalPlan(byte[] encodedPlan) {
        return copyToBuilder().setPhysicalPlan(encodedPlan).build();
    }

    /** Returns the same content as an earlier version, so that several changes commit as one. */
    public Catalog withVersion(long newVersion) {
        Builder builder = copyToBuilder().setVersion(newVersion);
        builder.creationVersions.replaceAll((_, creationVersion) -> Math.min(creationVersion, newVersion));
        return builder.build();
    }

    private Builder copyToBuilder() {
        Builder builder = new Builder().setVersion(version).setNextId(nextId).setPhysicalPlan(physicalPlan);
        builder.relations.putAll(relationsById);
        builder.creationVersions.putAll(creationVersionsById);
        builder.users.putAll(users);
        builder.connectors.putAll(connectors);
        return builder;
    }

    private static CatalogTable requireTable(CatalogRelation relation) {
        if (relation instanceof CatalogTable table) {
            return table;
        }
        throw LockstepException.format(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not a table", relation.name());
    }

    /** A mutable catalog. It does not check dependencies; the binder does. */
    public static final class Builder {
        private final Map<Integer, CatalogRelation> relations = new TreeMap<>();
        private final Map<Integer, Long> creationVersions = new TreeMap<>();
        private final Map<String, CatalogUser> users = new TreeMap<>();
        private final Map<String, CatalogConnector> connectors = new TreeMap<>();
        private long version;
        private int nextId = 1;
        private byte[] physicalPlan = new byte[0];

        Builder() {}

        /** Adds a relation, or replaces the one with its id. */
        public Builder putRelation(CatalogRelation relation) {
            relations.put(relation.id(), relation);
            creationVersions.putIfAbsent(relation.id(), version);
            return setNextId(Math.max(nextId, relation.id() + 1));
        }

        /** Removes a relation and the grants on it. */
        public Builder removeRelation(int id) {
            relations.remove(id);
            creationVersions.remove(id);
            users.replaceAll((_, user) -> user.withGrants(user.grants().stream()
                    .filter(grant -> grant.relationId() != id)
                    .toList()));
            return this;
        }

        public Builder putUser(CatalogUser user) {
            users.put(user.name(), user);
            return this;
        }

        public Builder removeUser(String name) {
            users.remove(name);
            return this;
        }

        public Builder putConnector(CatalogConnector connector) {
            connectors.put(connector.name(), connector);
            return setNextId(Math.max(nextId, connector.id() + 1));
        }

        public Builder removeConnector(String name) {
            connectors.remove(name);
            return this;
        }

        public Catalog build() {
            return new Catalog(this);
        }

        Builder setVersion(long newVersion) {
            version = newVersion;
            return this;
        }

        /** Sets the creation version of each relation, by ascending id. */
        Builder setCreationVersions(LongSupplier versions) {
            creationVersions.replaceAll((_, _) -> versions.getAsLong());
            return this;
        }

        Builder setNextId(int newNextId) {
            nextId = newNextId;
            return this;
        }

        Builder setPhysicalPlan(byte[] encodedPlan) {
            physicalPlan = encodedPlan;
            return this;
        }
    }
}
