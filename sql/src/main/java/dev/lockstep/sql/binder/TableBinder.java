package dev.lockstep.sql.binder;

import com.google.common.collect.ImmutableList;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.query.TypeNames;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ColumnSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CreateTable;
import dev.lockstep.sql.system.PostgresType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a table's columns, primary key, defaults and retention. */
final class TableBinder {
    private static final String RETENTION = "retention";
    private static final String RETENTION_COLUMN = "retention_column";
    static final ImmutableList<String> RETENTION_OPTIONS = ImmutableList.of(RETENTION, RETENTION_COLUMN);

    private TableBinder() {}

    static CatalogTable bindTable(CreateTable create, BindingContext context) {
        SqlLimits.checkColumnCount(create.columns().size());
        SchemaBinder.checkDistinctColumns(
                create.columns().stream().map(ColumnSyntax::name).toList());
        SchemaBinder.checkDistinctColumns(create.primaryKey());
        context.deferZone();
        List<Column> columns = new ArrayList<>();
        List<Expression> defaults = new ArrayList<>();
        for (ColumnSyntax syntax : create.columns()) {
            Column column = bindColumn(syntax, create.primaryKey().contains(syntax.name()));
            columns.add(column);
            defaults.add(bindDefault(syntax.defaultValue(), column, context));
        }
        TableDefinition keyless =
                new TableDefinition(context.getCatalog().getNextId(), create.name(), columns, List.of());
        TableDefinition definition = new TableDefinition(
                keyless.id(),
                keyless.name(),
                columns,
                create.primaryKey().stream().map(keyless::getColumnIndex).toList());
        Options options = new Options(create.options());
        CatalogTable table = new CatalogTable(definition, defaults, null);
        TableRetention retention = bindRetention(table, options, null, context.getZone());
        options.checkAllTaken();
        return table.withRetention(retention);
    }

    static Statement bindTableAs(
            StatementSyntax.CreateTableAsSyntax create, Statement.Select query, BindingContext context) {
        List<String> names = create.columnNames();
        if (names.size() > query.columns().size()) {
            throw new LockstepException(ErrorCode.SYNTAX_ERROR, "too many column names were specified");
        }
        List<Column> declared = listDeclaredColumns(create.query().query(), query, context);
        List<ColumnSyntax> syntaxes = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < query.columns().size(); index++) {
            Column output = query.columns().get(index);
            syntaxes.add(new ColumnSyntax(
                    index < names.size() ? names.get(index) : output.name(),
                    toTypeName(declared.get(index).type()),
                    false,
                    null));
            columns.add(bindColumn(syntaxes.getLast(), false));
            values.add(new RowExpressionBinder(context)
                    .assignToColumn(new Expression.ColumnReference(index, output.type()), columns.getLast()));
        }
        if (columns.isEmpty()) {
            throw SqlErrors.createUnsupported("a table without columns");
        }
        return new Statement.CreateTableAs(
                new CreateTable(create.name(), create.ifNotExists(), syntaxes, List.of(), create.options()),
                query.withResult(values, columns),
                create.withData());
    }

    /** A view of an earlier release keeps the bounds of a column such as {@code max(amount)}, so the views are bound again to tell the declared ones. */
    private static List<Column> listDeclaredColumns(
            QuerySyntax syntax, Statement.Select query, BindingContext context) {
        Catalog catalog = context.getCatalog();
        List<CatalogView> views = Dependencies.listInputViews(catalog, context.getReferencedRelationIds(), _ -> true);
        if (views.isEmpty()
                || query.columns().stream().allMatch(column -> column.type().precision() == DataType.UNSPECIFIED)) {
            return query.columns();
        }
        try {
            for (CatalogView view : views) {
                catalog = catalog.buildNextVersion()
                        .putRelation(ViewReplacer.keepNames(
                                view, Binder.bindViewText(catalog, view, view.queryText(), context.peekZone())))
                        .build();
            }
            return QueryBinder.bind(syntax, context.withCatalog(catalog)).getColumns();
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.QUERY_CANCELED
                    || failure.getCode().isRetryable()) {
                throw failure;
            }
            // This release refuses the text of a view.
            return query.columns();
        }
    }

    /** A computed numeric has a scale but no precision, and becomes a column without either. */
    private static TypeName toTypeName(DataType type) {
        if (type.derived() != null) {
            throw SqlErrors.createUnsupported("a table column of type " + type);
        }
        return new TypeName(
                PostgresType.forDataType(type).getCatalogName(),
                Stream.of(type.precision(), type.scale())
                        .takeWhile(modifier -> modifier != DataType.UNSPECIFIED)
                        .toList());
    }

    static CatalogTable addPrimaryKey(CatalogTable table, List<String> keyNames) {
        if (!table.definition().primaryKey().isEmpty()) {
            throw LockstepException.format(
                    ErrorCode.DUPLICATE_OBJECT, "table \"%s\" already has a primary key", table.name());
        }
        SchemaBinder.checkDistinctColumns(keyNames);
        List<Column> columns = table.columns().stream()
                .map(column ->
                        keyNames.contains(column.name()) ? createKeyColumn(column.name(), column.type()) : column)
                .toList();
        List<Integer> key =
                keyNames.stream().map(table.definition()::getColumnIndex).toList();
        return table.withPrimaryKey(columns, key);
    }

    /** Takes the retention options; one that is absent keeps its value in {@code current}. The zone goes with the column. */
    static @Nullable TableRetention bindRetention(
            CatalogTable catalogTable, Options options, @Nullable TableRetention current, SqlTimeZone sessionZone) {
        TableDefinition table = catalogTable.definition();
        Duration period = options.takeDuration(RETENTION);
        String columnName = options.takeText(RETENTION_COLUMN);
        boolean namesColumn = columnName != null;
        if (current != null) {
            period = Objects.requireNonNullElse(period, current.period());
            columnName = Objects.requireNonNullElse(
                    columnName, table.columns().get(current.columnIndex()).name());
        }
        if (period == null && columnName == null) {
            return null;
        } else if (period == null || columnName == null) {
            throw Options.createInvalidValue(
                    RETENTION, "and option \"%s\" must be given together".formatted(RETENTION_COLUMN));
        }
        int columnIndex = table.getColumnIndex(columnName);
        TypeKind kind = table.columns().get(columnIndex).type().kind();
        if (kind != TypeKind.TIMESTAMP && kind != TypeKind.TIMESTAMPTZ) {
            throw Options.createInvalidValue(
                    RETENTION_COLUMN,
                    "must name a timestamp or timestamptz column, not one of type " + kind.getSqlName());
        }
        SqlTimeZone zone = current != null && !namesColumn
                ? current.zone()
                : findNamedZone(catalogTable.declaredDefaults().get(columnIndex))
                        .orElse(sessionZone);
        return new TableRetention(columnIndex, period, kind == TypeKind.TIMESTAMP ? zone : null);
    }

    /** Throws if column {@code index} would get its default in another zone than the one in which the retention reads it. */
    static void checkRetentionZone(CatalogTable table, int index, Expression defaultValue) {
        TableRetention retention = table.retention();
        if (retention == null || retention.columnIndex() != index) {
            return;
        }
        SqlTimeZone zone = Objects.requireNonNullElse(retention.zone(), SqlTimeZone.UTC);
        SqlTimeZone namedZone = findNamedZone(defaultValue).orElse(zone);
        if (!namedZone.rules().equals(zone.rules())) {
            throw LockstepException.format(
                    ErrorCode.INVALID_TABLE_DEFINITION,
                    "the default of retention_column \"%s\" is in time zone %s, but the retention reads that column in %s; "
                            + "RESET the retention, convert the stored rows, set the default, and SET the retention again",
                    table.columns().get(index).name(),
                    namedZone.name(),
                    zone.name());
        }
    }

    /** Returns the zone in which a default such as {@code now() AT TIME ZONE 'UTC'} gives its local time. */
    private static Optional<SqlTimeZone> findNamedZone(Expression value) {
        if (SessionZones.isInstant(value)) {
            return Optional.empty();
        }
        if (value instanceof Expression.Call call
                && call.function() == ScalarFunction.TIMEZONE
                && call.arguments().getFirst() instanceof Expression.Literal zone) {
            return switch (zone.value()) {
                case String name -> Optional.of(TimeZoneNames.getZone(name));
                case Interval offset ->
                    Optional.of(TimeZoneNames.getFixedZone(offset.microseconds() / DateTimes.MICROS_PER_SECOND));
                case null, default -> Optional.empty();
            };
        }
        return value.getChildren().stream()
                .flatMap(child -> findNamedZone(child).stream())
                .findFirst();
    }

    static Expression bindDefault(@Nullable ExpressionSyntax value, Column column, BindingContext context) {
        return new RowExpressionBinder(context)
                .bindColumnValue(Objects.requireNonNullElse(value, new NullConstant()), column);
    }

    static Column bindColumn(ColumnSyntax syntax, boolean isKey) {
        DataType type = TypeNames.resolve(syntax.type());
        if (type.equals(DataType.REAL)) {
            throw SqlErrors.createUnsupported("a table column of type real (use double precision)");
        }
        return isKey ? createKeyColumn(syntax.name(), type) : new Column(syntax.name(), type, !syntax.notNull());
    }

    /** Keys compare by identity, so a type in which different values can be equal cannot be part of one. */
    private static Column createKeyColumn(String name, DataType type) {
        if (!WordComparator.forType(type).isEqualityIdentity()) {
            throw SqlErrors.createUnsupported("a primary key on column \"%s\" of type %s"
                    .formatted(name, type.kind() == TypeKind.NUMERIC ? "numeric without a precision" : type));
        }
        return new Column(name, type, false);
    }
}
