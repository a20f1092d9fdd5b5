package dev.lockstep.sql.binder;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CreateIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Binds CREATE INDEX and DROP INDEX to the next catalog version. */
record IndexBinder(Catalog catalog, AccessRequirements access) {
    private static final String CREATE_TAG = "CREATE INDEX";
    private static final int MAX_COLUMN_COUNT = 32;
    private static final int MAX_INDEX_COUNT = 64;

    /** Leaves room in an identifier for the suffix of a generated name. */
    private static final int MAX_NAME_PREFIX_LENGTH = 55;

    Statement bindCreate(CreateIndex create) {
        CatalogRelation relation = catalog.getRelation(create.relationName()) instanceof CatalogView
                ? catalog.getMaterializedView(create.relationName())
                : catalog.getUserTable(create.relationName());
        access.requireGrant(Privilege.ADMIN, relation.id());
        create.checkedQueries()
                .forEach(query -> QueryBinder.bind(query, new BindingContext(catalog, List.of(), SqlTimeZone.UTC)));
        List<CatalogIndex.Key> keys = new ArrayList<>();
        for (StatementSyntax.IndexKey key : create.keys()) {
            if (key.expression() instanceof ExpressionSyntax.ColumnName column) {
                keys.add(new CatalogIndex.Key(
                        AlterBinder.getColumnIndex(relation, column.name()), key.descending(), key.nullsFirst()));
            }
        }
        if (keys.isEmpty()) {
            return new Statement.ChangeCatalog(
                    CREATE_TAG, null, List.of("CREATE INDEX has no effect: only columns are indexed, not expressions"));
        }
        String name = create.name() != null ? create.name() : generateName(relation, keys);
        SchemaBinder.checkRelationName(name);
        if (catalog.hasName(name)) {
            return SchemaBinder.skipExisting(
                    CREATE_TAG, create.ifNotExists(), ErrorCode.DUPLICATE_TABLE, "relation \"%s\"".formatted(name));
        }
        SqlLimits.checkLimit("number of columns of an index", keys.size(), MAX_COLUMN_COUNT);
        SqlLimits.checkLimit(
                "number of indexes of a relation",
                catalog.getIndexes(relation.id()).size() + 1,
                MAX_INDEX_COUNT);
        return new Statement.ChangeCatalog(
                CREATE_TAG,
                catalog.buildNextVersion()
                        .addIndex(new CatalogIndex(catalog.getNextId(), name, relation.id(), keys))
                        .build(),
                create.isPartial() || keys.size() < create.keys().size()
                        ? List.of("index \"%s\" has all rows, and only the keys that are columns".formatted(name))
                        : List.of());
    }

    Statement bindDrop(StatementSyntax.DropIndexes drop) {
        Catalog.Builder next = catalog.buildNextVersion();
        List<String> notices = new ArrayList<>();
        for (String name : drop.names()) {
            CatalogIndex index = catalog.findIndex(name);
            if (index != null) {
                access.requireGrant(Privilege.ADMIN, index.relationId());
                next.removeIndexes(index.relationId(), index::equals);
            } else if (catalog.hasName(name)) {
                throw LockstepException.format(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is not an index", name);
            } else if (drop.ifExists()) {
                notices.add("index \"%s\" does not exist, skipping".formatted(name));
            } else {
                throw LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "index \"%s\" does not exist", name);
            }
        }
        return new Statement.ChangeCatalog(
                "DROP INDEX", notices.size() == drop.names().size() ? null : next.build(), notices);
    }

    private String generateName(CatalogRelation relation, List<CatalogIndex.Key> keys) {
        int[] codePoints = keys.stream()
                .map(key -> relation.columns().get(key.column()).name().replace('.', '_'))
                .collect(Collectors.joining("_", relation.name() + "_", ""))
                .codePoints()
                .limit(MAX_NAME_PREFIX_LENGTH)
                .toArray();
        String prefix = new String(codePoints, 0, codePoints.length) + "_idx";
        String name = prefix;
        for (int number = 1; catalog.hasName(name); number++) {
            name = prefix + number;
        }
        return name;
    }
}
