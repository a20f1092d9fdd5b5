package dev.lockstep.sql.system;

import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.syntax.QuerySyntax;
import org.jspecify.annotations.Nullable;

/**
 * The relations that describe the server: parts of {@code pg_catalog} and {@code information_schema}.
 * They show the catalog at the time of binding, so only ad hoc queries may read the relations.
 */
public final class SystemViews {
    private SystemViews() {}

    /** Finds a relation by its name as written; the schema {@code pg_catalog} is optional. */
    public static @Nullable BoundQuery findRelation(String name, BindingContext context) {
        QuerySyntax query = SystemDefinitions.findRelation(name.contains(".") ? name : "pg_catalog." + name);
        return query != null
                ? QueryBinder.bind(query, context)
                : SystemTables.findTable(name, context.getCatalog().withoutRestoredTables());
    }
}
