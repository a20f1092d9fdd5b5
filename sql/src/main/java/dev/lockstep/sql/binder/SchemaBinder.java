package dev.lockstep.sql.binder;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.AlterConnector;
import dev.lockstep.sql.syntax.StatementSyntax.AlterOptions;
import dev.lockstep.sql.syntax.StatementSyntax.CreateConnector;
import dev.lockstep.sql.syntax.StatementSyntax.CreateTable;
import dev.lockstep.sql.syntax.StatementSyntax.CreateView;
import dev.lockstep.sql.syntax.StatementSyntax.DropObjects;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import dev.lockstep.sql.syntax.StatementSyntax.SchemaChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Binds CREATE and ALTER of tables, views, sources and sinks to the next catalog version. */
final class SchemaBinder {
    private static final String HISTORY_RETENTION = "history_retention";
    private static final int MAX_COMMENT_LENGTH = 1 << 16;

    private final BindingContext context;
    private final Catalog catalog;
    private final AccessRequirements access;

    SchemaBinder(BindingContext context, AccessRequirements access) {
        this.context = context;
        this.catalog = context.getCatalog();
        this.access = access;
    }

    static void checkDistinctColumns(List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw LockstepException.format(
                        ErrorCode.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
            }
        }
    }

    static void checkRelationName(String name) {
        if (name.contains(".")) {
            throw SqlErrors.createUnsupported(
                    "the name \"%s\", which has a schema other than public or a dot,".formatted(name));
        }
    }

    /** Returns the relation, or throws unless it is a user's relation of the given kind. */
    static CatalogRelation getRelation(Catalog catalog, ObjectKind kind, String name) {
        CatalogRelation relation = kind == ObjectKind.TABLE ? catalog.getUserTable(name) : catalog.getRelation(name);
        if (getKind(relation) != kind) {
            throw LockstepException.format(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "\"%s\" is a %s, not a %s",
                    name,
                    getKind(relation).getKeywords(),
                    kind.getKeywords());
        }
        return relation;
    }

    static ObjectKind getKind(CatalogRelation relation) {
        if (relation instanceof CatalogView view) {
            return view.materialized() ? ObjectKind.MATERIALIZED_VIEW : ObjectKind.VIEW;
        }
        return ObjectKind.TABLE;
    }

    Statement bind(SchemaChange change) {
        return switch (change) {
            case CreateTable create ->
                createRelation(
                        "CREATE TABLE",
                        create.name(),
                        create.ifNotExists(),
                        next -> next.putRelation(TableBinder.bindTable(create, context)));
            case CreateView create
            when create.orReplace() && catalog.findRelation(create.name()) != null -> replaceView(create);
            case CreateView create ->
                createRelation(
                        create.materialized() ? "CREATE MATERIALIZED VIEW" : "CREATE VIEW",
                        create.name(),
                        create.ifNotExists(),
                        next -> addView(create, next));
            case StatementSyntax.AlterRelation alter -> new AlterBinder(context, access, alter).bind();
            case StatementSyntax.CreateIndex create -> new IndexBinder(catalog, access).bindCreate(create);
            case StatementSyntax.DropIndexes drop -> new IndexBinder(catalog, access).bindDrop(drop);
            case AlterOptions alter -> alterOptions(alter);
            case StatementSyntax.SetComment comment -> setComment(comment);
            case AlterConnector alter -> {
                access.requireSuperuser();
                yield createChange(
                        "ALTER " + alter.change().kind().getKeywords(), ConnectorBinder.alterConnector(catalog, alter));
            }
            case StatementSyntax.RefreshView(String name) ->
                createChange(
                        StatementSyntax.RefreshView.COMMAND_TAG,
                        catalog.buildNextVersion()
                                .resetCreationVersion(getRelation(catalog, ObjectKind.MATERIALIZED_VIEW, name)
                                        .id()));
            case DropObjects drop -> new DropBinder(catalog, access, drop).bind();
            case CreateConnector create -> createConnector(create);
        };
    }

    private Statement createRelation(
            String commandTag, String name, boolean ifNotExists, UnaryOperator<Catalog.Builder> relationBinder) {
        access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
        checkRelationName(name);
        if (catalog.hasName(name)) {
            return skipExisting(commandTag, ifNotExists, ErrorCode.DUPLICATE_TABLE, "relation \"%s\"".formatted(name));
        }
        return createChange(commandTag, relationBinder.apply(catalog.buildNextVersion()));
    }

    private Catalog.Builder addView(CreateView create, Catalog.Builder next) {
        CatalogView view = bindView(create);
        if (view.materialized()) {
            next.setPlacement(
                    view.id(),
                    PoolBinder.bindPlacement(catalog, view, create.options().get(PoolBinder.OPTION_NAME)));
        }
        return next.putRelation(view);
    }

    CatalogView bindView(CreateView create) {
        if (!create.materialized()) {
            context.deferZone();
        }
        BoundQuery query = QueryBinder.bind(create.query(), context).withAliases(create.columnNames(), create.name());
        checkDistinctColumns(query.names());
        Options options = new Options(create.options());
        Duration historyRetention = create.materialized() ? options.takeDuration(HISTORY_RETENTION) : null;
        if (create.materialized()) {
            options.takeText(PoolBinder.OPTION_NAME);
        }
        options.checkAllTaken();
        return new CatalogView(
                catalog.getNextId(),
                create.name(),
                query.getColumns(),
                create.materialized(),
                query.getVisiblePlan(),
                query.getVisibleOrdering(),
                create.queryText(),
                List.copyOf(context.getReferencedRelationIds()),
                Objects.requireNonNullElse(historyRetention, CatalogView.DEFAULT_HISTORY_RETENTION),
                CatalogView.BINDING_REVISION,
                context.peekZone());
    }

    /** Options that the statement does not give keep their values. */
    private Statement replaceView(CreateView create) {
        access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
        ObjectKind kind = create.materialized() ? ObjectKind.MATERIALIZED_VIEW : ObjectKind.VIEW;
        CatalogView view = (CatalogView) getRelation(catalog, kind, create.name());
        CatalogView bound = bindView(create);
        String pool = catalog.getPlacement(view.id()).pool();
        if (!create.options().getOrDefault(PoolBinder.OPTION_NAME, pool).equals(pool)) {
            throw SqlErrors.createUnsupported("another pool in OR REPLACE (use ALTER MATERIALIZED VIEW ... SET)");
        }
        CatalogView replacement = view.withBinding(bound)
                .withText(bound.queryText(), bound.dependencyIds())
                .withHistoryRetention(
                        (create.options().containsKey(HISTORY_RETENTION) ? bound : view).historyRetention());
        Catalog.Builder next = catalog.buildNextVersion();
        List<String> notices = new ArrayList<>();
        new ViewReplacer(next, context.getZone(), notices).replaceView(view, replacement);
        return new Statement.ChangeCatalog("CREATE " + kind.getKeywords(), next.build(), notices);
    }

    private Statement alterOptions(AlterOptions alter) {
        if (alter.kind() != ObjectKind.TABLE && alter.kind() != ObjectKind.MATERIALIZED_VIEW) {
            throw SqlErrors.createUnsupported("ALTER " + alter.kind().getKeywords());
        }
        CatalogRelation relation = getRelation(catalog, alter.kind(), alter.name());
        access.requireGrant(Privilege.ADMIN, relation.id());
        boolean isReset = !alter.resetNames().isEmpty();
        Options options = new Options(isReset ? Maps.toMap(alter.resetNames(), _ -> "") : alter.options());
        String pool = relation instanceof CatalogView ? options.takeText(PoolBinder.OPTION_NAME) : null;
        if (isReset) {
            (relation instanceof CatalogTable ? TableBinder.RETENTION_OPTIONS : List.of(HISTORY_RETENTION))
                    .forEach(options::takeText);
        }
        CatalogRelation altered = switch (relation) {
            case CatalogTable table ->
                table.withRetention(TableBinder.bindRetention(
                        table, options, isReset ? null : table.retention(), context.getZone()));
            case CatalogView view ->
                view.withHistoryRetention(Objects.requireNonNullElse(
                        options.takeDuration(HISTORY_RETENTION),
                        alter.resetNames().contains(HISTORY_RETENTION)
                                ? CatalogView.DEFAULT_HISTORY_RETENTION
                                : view.historyRetention()));
        };
        options.checkAllTaken();
        Catalog.Builder next = catalog.buildNextVersion().putRelation(altered);
        if (pool != null) {
            PoolBinder.bindMove(catalog, relation.id(), isReset ? Pools.DEFAULT : pool, next);
        }
        if (altered instanceof CatalogTable table) {
            ConnectorBinder.recordRetentionChange(catalog, table, next);
        }
        return createChange("ALTER " + alter.kind().getKeywords(), next);
    }

    private Statement setComment(StatementSyntax.SetComment comment) {
        String columnName = comment.columnName();
        String name = comment.relationName();
        CatalogRelation relation =
                getRelation(catalog, columnName == null ? comment.kind() : getKind(catalog.getRelation(name)), name);
        access.requireGrant(Privilege.ADMIN, relation.id());
        Map<Integer, String> texts = new HashMap<>(catalog.getComments(relation.id()));
        texts.compute(
                columnName == null ? 0 : AlterBinder.getColumnIndex(relation, columnName) + 1,
                (_, _) -> Strings.emptyToNull(comment.text()));
        SqlLimits.checkLimit(
                "total length of a relation's comments",
                texts.values().stream().mapToInt(String::length).sum(),
                MAX_COMMENT_LENGTH);
        return createChange("COMMENT", catalog.buildNextVersion().setComments(relation.id(), texts));
    }

    private Statement createConnector(CreateConnector create) {
        access.requireSuperuser();
        String commandTag = "CREATE " + create.kind().getKeywords();
        if (catalog.findConnector(create.name()) != null) {
            return skipExisting(
                    commandTag,
                    create.ifNotExists(),
                    ErrorCode.DUPLICATE_OBJECT,
                    "source or sink \"%s\"".formatted(create.name()));
        }
        return createChange(commandTag, ConnectorBinder.createConnector(catalog, create));
    }

    static Statement skipExisting(String commandTag, boolean ifNotExists, ErrorCode code, String description) {
        if (!ifNotExists) {
            throw new LockstepException(code, description + " already exists");
        }
        return new Statement.ChangeCatalog(commandTag, null, List.of(description + " already exists, skipping"));
    }

    private static Statement createChange(String commandTag, Catalog.Builder next) {
        return new Statement.ChangeCatalog(commandTag, next.build(), List.of());
    }
}
