package dev.lockstep.sql.binder;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax.DropObjects;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Binds one DROP of tables, views, sources or sinks, with what CASCADE drops along with them. */
final class DropBinder {
    private final Catalog catalog;
    private final AccessRequirements access;
    private final DropObjects drop;
    private final Catalog.Builder next;
    private final Set<Integer> droppedRelationIds = new HashSet<>();
    private final List<String> notices = new ArrayList<>();

    DropBinder(Catalog catalog, AccessRequirements access, DropObjects drop) {
        this.catalog = catalog;
        this.access = access;
        this.drop = drop;
        this.next = catalog.buildNextVersion();
    }

    Statement.ChangeCatalog bind() {
        boolean isConnector = drop.kind() == ObjectKind.SOURCE || drop.kind() == ObjectKind.SINK;
        boolean hasChanged = false;
        for (String name : drop.names()) {
            if (isConnector ? dropConnector(name) : dropNamedRelation(name)) {
                hasChanged = true;
            } else {
                skipMissing(name, isConnector ? ErrorCode.UNDEFINED_OBJECT : ErrorCode.UNDEFINED_TABLE);
            }
        }
        dropDependents();
        return new Statement.ChangeCatalog(
                "DROP " + drop.kind().getKeywords(), hasChanged ? next.build() : null, notices);
    }

    private void skipMissing(String name, ErrorCode code) {
        String message = "%s \"%s\" does not exist"
                .formatted(Ascii.toLowerCase(drop.kind().getKeywords()), name);
        if (!drop.ifExists()) {
            throw new LockstepException(code, message);
        }
        notices.add(message + ", skipping");
    }

    private boolean dropConnector(String name) {
        access.requireSuperuser();
        CatalogConnector connector = catalog.findConnector(name);
        if (connector == null
                || (connector.direction() == CatalogConnector.Direction.SOURCE) != (drop.kind() == ObjectKind.SOURCE)) {
            return false;
        }
        removeConnector(connector);
        return true;
    }

    private void removeConnector(CatalogConnector connector) {
        next.removeConnector(connector.name());
        if (connector.isMirror() && !connector.isTombstone()) {
            next.putConnector(connector.createTombstone(next.build()));
        }
    }

    private boolean dropNamedRelation(String name) {
        if (catalog.findRelation(name) == null) {
            return false;
        }
        dropRelation(SchemaBinder.getRelation(catalog, drop.kind(), name).id());
        return true;
    }

    private void dropRelation(int id) {
        access.requireGrant(Privilege.ADMIN, id);
        droppedRelationIds.add(id);
        next.removeRelation(id);
    }

    /** One pass suffices, because the catalog lists each view after its dependencies. */
    private void dropDependents() {
        for (CatalogView view : catalog.getViews()) {
            if (!droppedRelationIds.contains(view.id())
                    && cascadesTo(view.dependencyIds(), "view \"" + view.name() + "\"")) {
                dropRelation(view.id());
            }
        }
        for (CatalogConnector connector : catalog.getConnectors()) {
            if (cascadesTo(connector.relationIds(), connector.toString())) {
                access.requireSuperuser();
                removeConnector(connector);
            }
        }
    }

    /** Returns whether an object depends on a dropped relation, which is an error without CASCADE. */
    private boolean cascadesTo(List<Integer> dependencyIds, String description) {
        Optional<Integer> droppedId =
                dependencyIds.stream().filter(droppedRelationIds::contains).findFirst();
        if (droppedId.isEmpty()) {
            return false;
        } else if (!drop.cascade()) {
            throw LockstepException.format(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST,
                    "cannot drop \"%s\" because %s depends on it; use CASCADE",
                    catalog.getRelation(droppedId.get()).name(),
                    description);
        }
        notices.add("drop cascades to " + description);
        return true;
    }
}
