package dev.lockstep.sql.system;

import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionFormatter;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.parser.QueryText;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.SessionVariables;
import dev.lockstep.sql.query.ViewText;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog as constant rows, on which {@link SystemViews} defines PostgreSQL's catalogs. */
final class SystemTables {
    /** PostgreSQL's first object id for user objects. */
    private static final int FIRST_OID = 16_384;

    /** pg_dump sends one query for each view. Weak keys compare by identity. */
    private static final Map<String, String> QUALIFIED_DEFINITIONS =
            new MapMaker().weakKeys().makeMap();

    /** The large tables that do not depend on the session. One query may refer to them dozens of times. */
    private static final Set<String> CACHED_TABLE_NAMES = Set.of("lockstep.relations", "lockstep.columns");

    private static final Cache<Catalog, Map<String, BoundQuery>> CACHED_TABLES =
            CacheBuilder.newBuilder().weakKeys().softValues().maximumSize(1).build();

    private record Field<T>(String name, DataType type, Function<T, @Nullable Object> getter) {}

    private record Attribute(CatalogRelation relation, int index) {
        Column getColumn() {
            return relation.columns().get(index);
        }

        DataType getType() {
            return getColumn().type();
        }
    }

    private static List<Field<CatalogRelation>> listRelationFields(Catalog catalog) {
        Map<Integer, String> keyNames = PrimaryKeyNames.assignNames(catalog);
        return List.of(
                new Field<>("oid", DataType.INTEGER, SystemTables::getOid),
                new Field<>("name", DataType.TEXT, CatalogRelation::name),
                new Field<>("kind", DataType.TEXT, SystemTables::getKind),
                new Field<>(
                        "definition",
                        DataType.TEXT,
                        relation ->
                                relation instanceof CatalogView view ? ViewText.formatDefinition(view, catalog) : null),
                new Field<>("primary_key", DataType.TEXT, SystemTables::formatPrimaryKey),
                new Field<>(
                        "key_ordinals",
                        DataType.arrayOf(DataType.SMALLINT),
                        relation -> formatArray(
                                getPrimaryKey(relation).stream().map(index -> Integer.toString(index + 1)))),
                new Field<>(
                        "column_count",
                        DataType.INTEGER,
                        relation -> relation.columns().size()),
                new Field<>("grants", DataType.arrayOf(DataType.TEXT), relation -> formatGrants(relation, catalog)),
                new Field<>(
                        "pool",
                        DataType.TEXT,
                        relation -> getKind(relation).equals("m")
                                ? catalog.getPlacement(relation.id()).pool()
                                : null),
                new Field<>("key_name", DataType.TEXT, relation -> keyNames.get(relation.id())));
    }

    private static final List<Field<Attribute>> COLUMN_FIELDS = List.of(
            new Field<>("relation_oid", DataType.INTEGER, attribute -> getOid(attribute.relation())),
            new Field<>(
                    "relation_name",
                    DataType.TEXT,
                    attribute -> attribute.relation().name()),
            new Field<>("ordinal", DataType.INTEGER, attribute -> attribute.index() + 1),
            new Field<>(
                    "name", DataType.TEXT, attribute -> attribute.getColumn().name()),
            new Field<>(
                    "type_name", DataType.TEXT, attribute -> attribute.getType().toString()),
            new Field<>(
                    "type_oid",
                    DataType.INTEGER,
                    attribute -> PostgresType.forDataType(attribute.getType()).getOid()),
            new Field<>("type_modifier", DataType.INTEGER, attribute -> PostgresType.getModifier(attribute.getType())),
            new Field<>(
                    "nullable",
                    DataType.BOOLEAN,
                    attribute -> attribute.getColumn().nullable()),
            new Field<>("default_value", DataType.TEXT, SystemTables::formatDefault),
            new Field<>(
                    "key_ordinal",
                    DataType.INTEGER,
                    attribute -> getPrimaryKey(attribute.relation()).indexOf(attribute.index()) + 1),
            new Field<>("relation_kind", DataType.TEXT, attribute -> getKind(attribute.relation())));

    private static final List<Field<Attribute>> DROPPED_COLUMN_FIELDS = List.of(
            new Field<>("relation_oid", DataType.INTEGER, attribute -> getOid(attribute.relation())),
            new Field<>("ordinal", DataType.INTEGER, attribute -> attribute.index() + 1));

    private static final List<Field<CatalogIndex>> INDEX_FIELDS = List.of(
            new Field<>("oid", DataType.INTEGER, index -> FIRST_OID + index.id()),
            new Field<>("table_oid", DataType.INTEGER, index -> FIRST_OID + index.relationId()),
            new Field<>("name", DataType.TEXT, CatalogIndex::name),
            new Field<>(
                    "key_ordinals",
                    DataType.arrayOf(DataType.SMALLINT),
                    index -> formatArray(index.getColumns().stream().map(column -> Integer.toString(column + 1)))),
            new Field<>(
                    "options",
                    DataType.TEXT,
                    index -> index.keys().stream()
                            .map(key -> Integer.toString(getIndexOption(key)))
                            .collect(Collectors.joining(" "))));

    private static final List<Field<CatalogUser>> USER_FIELDS = List.of(
            new Field<>("name", DataType.TEXT, CatalogUser::name),
            new Field<>("superuser", DataType.BOOLEAN, CatalogUser::superuser),
            new Field<>("can_login", DataType.BOOLEAN, user -> user.verifier() != null));

    private static final List<Field<SnapshotStatus>> SNAPSHOT_FIELDS = List.of(
            new Field<>("name", DataType.TEXT, SnapshotStatus::name),
            new Field<>("timestamp", DataType.BIGINT, SnapshotStatus::timestamp),
            new Field<>("expiry_timestamp", DataType.BIGINT, SnapshotStatus::expiryTimestamp));

    private static final List<Field<PostgresType>> TYPE_FIELDS = List.of(
            new Field<>("oid", DataType.INTEGER, PostgresType::getOid),
            new Field<>("name", DataType.TEXT, PostgresType::getCatalogName),
            new Field<>("size_bytes", DataType.INTEGER, PostgresType::getSizeBytes),
            new Field<>("sql_name", DataType.TEXT, PostgresType::getSqlName),
            new Field<>(
                    "element_oid",
                    DataType.INTEGER,
                    type -> type.getDataType().isArray()
                            ? PostgresType.forDataType(type.getDataType().getElementType())
                                    .getOid()
                            : 0),
            new Field<>("array_oid", DataType.INTEGER, PostgresType::getArrayOid));

    private static final List<Field<Map.Entry<Integer, Integer>>> DEPENDENCY_FIELDS = List.of(
            new Field<>("view_oid", DataType.INTEGER, entry -> FIRST_OID + entry.getKey()),
            new Field<>("relation_oid", DataType.INTEGER, entry -> FIRST_OID + entry.getValue()));

    private static final List<Field<Map.Entry<String, String>>> SETTING_FIELDS = List.of(
            new Field<>("name", DataType.TEXT, Map.Entry::getKey),
            new Field<>("value", DataType.TEXT, Map.Entry::getValue));

    private static final List<Field<NodeSummary>> NODE_FIELDS = List.of(
            new Field<>("id", DataType.TEXT, NodeSummary::id),
            new Field<>("role", DataType.TEXT, NodeSummary::role),
            new Field<>("state", DataType.TEXT, NodeSummary::state),
            new Field<>("is_leader", DataType.BOOLEAN, NodeSummary::isLeader),
            new Field<>("pool", DataType.TEXT, NodeSummary::pool),
            new Field<>("replica_group", DataType.INTEGER, NodeSummary::replicaGroup),
            new Field<>("lag_ms", DataType.BIGINT, NodeSummary::lagMillis),
            new Field<>("is_slowest", DataType.BOOLEAN, NodeSummary::isSlowest));

    private static final List<Field<ViewLoad>> VIEW_LOAD_FIELDS = List.of(
            new Field<>("name", DataType.TEXT, ViewLoad::name),
            new Field<>("pool", DataType.TEXT, ViewLoad::pool),
            new Field<>("state", DataType.TEXT, ViewLoad::state),
            new Field<>("reason", DataType.TEXT, ViewLoad::reason),
            new Field<>("busy_fraction", DataType.DOUBLE, ViewLoad::busyFraction),
            new Field<>("cpu_ms", DataType.BIGINT, ViewLoad::cpuMillis),
            new Field<>("state_bytes", DataType.BIGINT, ViewLoad::stateBytes),
            new Field<>("own_state_bytes", DataType.BIGINT, ViewLoad::ownStateBytes));

    private SystemTables() {}

    private static List<Field<PoolStatus>> listPoolFields(Catalog catalog) {
        return List.of(
                new Field<>("name", DataType.TEXT, PoolStatus::name),
                new Field<>("is_serving", DataType.BOOLEAN, PoolStatus::isServing),
                new Field<>("worker_count", DataType.INTEGER, PoolStatus::workerCount),
                new Field<>("replica_group_count", DataType.INTEGER, PoolStatus::replicaGroupCount),
                new Field<>("completed_timestamp", DataType.BIGINT, PoolStatus::timestamp),
                new Field<>("lag_ms", DataType.BIGINT, PoolStatus::lagMillis),
                new Field<>("checkpoint_timestamp", DataType.BIGINT, PoolStatus::checkpointTimestamp),
                new Field<>("state_bytes", DataType.BIGINT, PoolStatus::stateBytes),
                new Field<>(
                        "views",
                        DataType.arrayOf(DataType.TEXT),
                        pool -> formatViewNames(catalog, pool, ViewPlacement::pool)),
                new Field<>(
                        "incoming_views",
                        DataType.arrayOf(DataType.TEXT),
                        pool -> formatViewNames(catalog, pool, ViewPlacement::targetPool)));
    }

    private static @Nullable Object formatViewNames(
            Catalog catalog, PoolStatus pool, Function<ViewPlacement, @Nullable String> poolGetter) {
        return formatArray(catalog.getMaterializedViews().stream()
                .filter(view -> pool.name().equals(poolGetter.apply(catalog.getPlacement(view.id()))))
                .map(CatalogView::name));
    }

    /** The definitions are valid under the session's {@code search_path}. */
    private static List<Field<CatalogView>> listDefinitionFields(Catalog catalog) {
        UnaryOperator<String> qualifier =
                SessionVariables.isPublicSchemaVisible() ? UnaryOperator.identity() : SystemTables::qualifyNames;
        return List.of(
                new Field<>("oid", DataType.INTEGER, SystemTables::getOid),
                new Field<>(
                        "definition",
                        DataType.TEXT,
                        view -> qualifier.apply(ViewText.formatDefinition(view, catalog))));
    }

    private static String qualifyNames(String definition) {
        return QUALIFIED_DEFINITIONS.computeIfAbsent(definition, QueryText::qualifyRelationNames);
    }

    static @Nullable BoundQuery findTable(String name, Catalog catalog) {
        return CACHED_TABLE_NAMES.contains(name)
                ? CACHED_TABLES
                        .asMap()
                        .computeIfAbsent(catalog, _ -> new ConcurrentHashMap<>())
                        .computeIfAbsent(name, _ -> buildTable(name, catalog))
                : buildTable(name, catalog);
    }

    private static @Nullable BoundQuery buildTable(String name, Catalog catalog) {
        return switch (name) {
            case "lockstep.relations" -> createTable(listRelationFields(catalog), listUserRelations(catalog));
            case "lockstep.columns" -> createTable(COLUMN_FIELDS, listAttributes(catalog, false));
            case "lockstep.dropped_columns" -> createTable(DROPPED_COLUMN_FIELDS, listAttributes(catalog, true));
            case "lockstep.view_definitions" -> createTable(listDefinitionFields(catalog), catalog.getViews().stream());
            case "lockstep.dependencies" ->
                createTable(
                        DEPENDENCY_FIELDS,
                        catalog.getViews().stream()
                                .flatMap(view -> view.dependencyIds().stream().map(id -> Map.entry(view.id(), id))));
            case "lockstep.secondary_indexes" -> createTable(INDEX_FIELDS, catalog.getIndexes().stream());
            case "lockstep.secondary_index_columns" -> createIndexColumnTable(catalog);
            case "lockstep.table_privileges" -> createPrivilegeTable(catalog);
            case "lockstep.comments" -> createCommentTable(catalog);
            case "lockstep.settings" -> createTable(SETTING_FIELDS, SessionVariables.getValues().entrySet().stream());
            case "lockstep.pools" -> createTable(listPoolFields(catalog), LiveTables.getSource().fetchPools().stream());
            case "lockstep.snapshots" -> createTable(SNAPSHOT_FIELDS, LiveTables.getSource().fetchSnapshots().stream());
            case "lockstep.nodes" -> createTable(NODE_FIELDS, LiveTables.getSource().fetchNodes().stream());
            case "lockstep.view_status" -> createTable(VIEW_LOAD_FIELDS, LiveTables.getSource().fetchViews().stream());
            case "lockstep.users" -> createTable(USER_FIELDS, catalog.getUsers().stream());
            case "lockstep.types" -> createTable(TYPE_FIELDS, Arrays.stream(PostgresType.values()));
            default -> null;
        };
    }

    /** Omits the connectors' tables, which are not in the schema {@code public} and which no dump can create. */
    private static Stream<CatalogRelation> listUserRelations(Catalog catalog) {
        return catalog.getRelations().stream()
                .filter(relation -> !relation.name().startsWith("lockstep."));
    }

    private static Stream<Attribute> listAttributes(Catalog catalog, boolean isDropped) {
        return listUserRelations(catalog)
                .flatMap(relation ->
                        IntStream.range(0, relation.columns().size()).mapToObj(index -> new Attribute(relation, index)))
                .filter(attribute -> attribute.getColumn().isDropped() == isDropped);
    }

    /** Lists the grants under PostgreSQL's names. Those on ALL TABLES have the object id 0. */
    private static BoundQuery createPrivilegeTable(Catalog catalog) {
        record UserPrivilege(String userName, int relationId, String name) {}
        List<Field<UserPrivilege>> fields = List.of(
                new Field<>("grantee", DataType.TEXT, UserPrivilege::userName),
                new Field<>(
                        "relation_oid",
                        DataType.INTEGER,
                        privilege ->
                                privilege.relationId == Grant.ALL_RELATIONS ? 0 : FIRST_OID + privilege.relationId),
                new Field<>("privilege", DataType.TEXT, UserPrivilege::name));
        return createTable(
                fields,
                catalog.getUsers().stream()
                        .flatMap(user -> user.grants().stream()
                                .map(Grant::relationId)
                                .distinct()
                                .flatMap(id -> Stream.of("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE")
                                        .filter(name -> user.hasGrant(new Grant(
                                                name.equals("SELECT") ? Privilege.READ : Privilege.WRITE, id)))
                                        .map(name -> new UserPrivilege(user.name(), id, name)))));
    }

    private static BoundQuery createIndexColumnTable(Catalog catalog) {
        record IndexColumn(CatalogIndex index, int keyIndex, CatalogIndex.Key key) {}
        List<Field<IndexColumn>> fields = List.of(
                new Field<>("index_oid", DataType.INTEGER, column -> FIRST_OID + column.index.id()),
                new Field<>("relation_oid", DataType.INTEGER, column -> FIRST_OID + column.index.relationId()),
                new Field<>("ordinal", DataType.INTEGER, column -> column.key.column() + 1),
                new Field<>("key_ordinal", DataType.INTEGER, column -> column.keyIndex + 1),
                new Field<>("key_option", DataType.INTEGER, column -> getIndexOption(column.key)));
        return createTable(
                fields,
                catalog.getIndexes().stream()
                        .flatMap(index -> IntStream.range(0, index.keys().size())
                                .mapToObj(keyIndex -> new IndexColumn(
                                        index, keyIndex, index.keys().get(keyIndex)))));
    }

    /** Returns an element of PostgreSQL's {@code indoption}. */
    private static int getIndexOption(CatalogIndex.Key key) {
        return (key.descending() ? 1 : 0) + (key.nullsFirst() ? 2 : 0);
    }

    /** The comment of a relation itself has the column index -1. */
    private static BoundQuery createCommentTable(Catalog catalog) {
        List<Field<Attribute>> fields = List.of(
                new Field<>("relation_oid", DataType.INTEGER, attribute -> getOid(attribute.relation())),
                new Field<>("ordinal", DataType.INTEGER, attribute -> attribute.index() + 1),
                new Field<>(
                        "description",
                        DataType.TEXT,
                        attribute ->
                                catalog.getComments(attribute.relation().id()).get(attribute.index() + 1)));
        return createTable(
                fields,
                catalog.getRelations().stream()
                        .flatMap(relation -> catalog.getComments(relation.id()).keySet().stream()
                                .map(ordinal -> new Attribute(relation, ordinal - 1)))
                        .filter(attribute ->
                                attribute.index() < 0 || !attribute.getColumn().isDropped()));
    }

    private static <T> BoundQuery createTable(List<Field<T>> fields, Stream<T> objects) {
        List<List<Expression>> rows = objects.map(object -> fields.stream()
                        .<Expression>map(field -> new Literal(field.getter().apply(object), field.type()))
                        .toList())
                .toList();
        return BoundQuery.of(
                new LogicalPlan.ConstantRows(
                        rows, fields.stream().map(Field::type).toList()),
                fields.stream().map(Field::name).toList());
    }

    private static int getOid(CatalogRelation relation) {
        return FIRST_OID + relation.id();
    }

    /** Returns PostgreSQL's {@code relkind}. */
    private static String getKind(CatalogRelation relation) {
        if (relation instanceof CatalogView view) {
            return view.materialized() ? "m" : "v";
        }
        return "r";
    }

    private static List<Integer> getPrimaryKey(CatalogRelation relation) {
        return relation instanceof CatalogTable table ? table.definition().primaryKey() : List.of();
    }

    private static @Nullable String formatPrimaryKey(CatalogRelation relation) {
        return Strings.emptyToNull(getPrimaryKey(relation).stream()
                .map(index -> relation.columns().get(index).name())
                .collect(Collectors.joining(", ")));
    }

    /** Returns PostgreSQL's {@code relacl}. */
    private static @Nullable String formatGrants(CatalogRelation relation, Catalog catalog) {
        return formatArray(catalog.getUsers().stream()
                .filter(user -> !user.superuser())
                .flatMap(user -> {
                    boolean canRead = user.hasGrant(new Grant(Privilege.READ, relation.id()));
                    boolean canWrite = user.hasGrant(new Grant(Privilege.WRITE, relation.id()));
                    String letters = (canWrite ? "a" : "") + (canRead ? "r" : "") + (canWrite ? "wd" : "");
                    return letters.isEmpty()
                            ? Stream.empty()
                            : Stream.of(quoteUserName(user.name()) + "=" + letters + "/lockstep");
                }));
    }

    private static String quoteUserName(String name) {
        return name.matches("\\w+") ? name : ViewText.quoteName(name);
    }

    /** Returns null for no elements. */
    private static @Nullable String formatArray(Stream<String> elements) {
        String text = elements.map(ArrayText::quoteElement).collect(Collectors.joining(","));
        return text.isEmpty() ? null : "{" + text + "}";
    }

    private static @Nullable String formatDefault(Attribute attribute) {
        if (!(attribute.relation() instanceof CatalogTable table)) {
            return null;
        }
        Expression value = table.declaredDefaults().get(attribute.index());
        return value instanceof Literal literal && literal.value() == null
                ? null
                : ExpressionFormatter.formatDefinition(value);
    }
}
