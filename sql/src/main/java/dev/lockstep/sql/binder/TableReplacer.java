package dev.lockstep.sql.binder;

import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import java.util.ArrayList;

/** Moves a table's definition to a new, empty table, for a change that its stored rows cannot follow. */
public final class TableReplacer {
    private TableReplacer() {}

    /** Returns the next version, in which the table with the catalog's next id has the name, grants and views of {@code tableId}. */
    public static Catalog replaceTable(Catalog catalog, int tableId) {
        CatalogTable table = catalog.getTable(tableId).toNewTable(catalog.getNextId());
        Catalog.Builder next = catalog.buildNextVersion()
                .removeRelation(tableId)
                .putRelation(table)
                .setComments(table.id(), catalog.getComments(tableId));
        catalog.getIndexes(tableId).forEach(index -> next.addIndex(index.withRelationId(table.id())));
        for (CatalogUser user : catalog.getUsers()) {
            next.putUser(user.withGrants(user.grants().stream()
                    .map(grant -> grant.relationId() == tableId ? new Grant(grant.privilege(), table.id()) : grant)
                    .toList()));
        }
        new ViewReplacer(next, SqlTimeZone.UTC, new ArrayList<>()).rebindDependents(tableId);
        return next.build();
    }
}
