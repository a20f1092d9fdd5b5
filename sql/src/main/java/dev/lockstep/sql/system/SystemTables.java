package dev.lockstep.sql.system;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionFormatter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.ViewText;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog as constant rows, on which {@link SystemViews} defines PostgreSQL's catalogs. */
final class SystemTables {
    /** PostgreSQL's first object id for user objects. */
    private static final int FIRST_OID = 16_384;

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
        return List.of(
                new Field<>("oid", DataType.INTEGER, SystemTables::getOid),
                new Field<>("name", DataType.TEXT, CatalogRelation::name),
                new Field<>("kind", DataType.TEXT, SystemTables::getKind),
                new Field<>(
                        "definition",
                        DataType.TEXT,
                        relation ->
                                relation instanceof CatalogView view ? ViewText.formatDefinition(view, catalog) : null),
                new Field<>("primary_key", DataType.TEXT, SystemTables::formatPrimaryKey));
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
                    attribute -> getPrimaryKey(attribute.relation()).indexOf(attribute.index()) + 1));

    private static final List<Field<CatalogUser>> USER_FIELDS = List.of(
            new Field<>("name", DataType.TEXT, CatalogUser::name),
            new Field<>("superuser", DataType.BOOLEAN, CatalogUser::superuser),
            new Field<>("can_login", DataType.BOOLEAN, user -> user.verifier() != null));

    private static final List<Field<PostgresType>> TYPE_FIELDS = List.of(
            new Field<>("oid", DataType.INTEGER, PostgresType::getOid),
            new Field<>("name", DataType.TEXT, type -> Ascii.toLowerCase(type.name())),
            new Field<>("size_bytes", DataType.INTEGER, PostgresType::getSizeBytes));

    private SystemTables() {}

    static @Nullable BoundQuery findTable(String name, Catalog catalog) {
        return switch (name) {
            case "lockstep.relations" -> createTable(listRelationFields(catalog), catalog.getRelations().stream());
            case "lockstep.columns" ->
                createTable(
                        COLUMN_FIELDS,
                        catalog.getRelations().stream()
                                .flatMap(relation -> IntStream.range(
                                                0, relation.columns().size())
                                        .mapToObj(index -> new Attribute(relation, index))));
            case "lockstep.users" -> createTable(USER_FIELDS, catalog.getUsers().stream());
            case "lockstep.types" -> createTable(TYPE_FIELDS, Arrays.stream(PostgresType.values()));
            default -> null;
        };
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

    private static @Nullable String formatDefault(Attribute attribute) {
        if (!(attribute.relation() instanceof CatalogTable table)) {
            return null;
        }
        Expression value = table.declaredDefaults().get(attribute.index());
        return value instanceof Literal literal && literal.value() == null ? null : ExpressionFormatter.format(value);
    }
}
