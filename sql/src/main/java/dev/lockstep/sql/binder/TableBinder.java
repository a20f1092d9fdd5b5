package dev.lockstep.sql.binder;

import com.google.common.collect.ImmutableList;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.query.TypeNames;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.StatementSyntax.ColumnSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CreateTable;
import dev.lockstep.sql.syntax.StatementSyntax.CreateTableAs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

        List<Column> columns = new ArrayList<>();
        List<Expression> defaults = new ArrayList<>();
        for (ColumnSyntax syntax : create.columns()) {
            Column column = bindColumn(syntax, create.primaryKey().contains(syntax.name()));
            columns.add(column);
            defaults.add(bindDefault(syntax, column, context));
        }
        TableDefinition keyless =
                new TableDefinition(context.getCatalog().getNextId(), create.name(), columns, List.of());
        TableDefinition definition = new TableDefinition(
                keyless.id(),
                keyless.name(),
                columns,
                create.primaryKey().stream().map(keyless::getColumnIndex).toList());
        return applyOptions(new CatalogTable(definition, defaults, null), create.options());
    }

    /** Returns the table of a CREATE TABLE AS. As in PostgreSQL, a computed numeric has no declared scale. */
    static CatalogTable bindTable(CreateTableAs create, BoundQuery query, Catalog catalog) {
        SchemaBinder.checkDistinctColumns(query.names());
        List<Column> columns = new ArrayList<>();
        for (Column column : query.getColumns()) {
            DataType type = checkStorable(column.type());
            boolean isComputedNumeric = type.kind() == TypeKind.NUMERIC && type.precision() == DataType.UNSPECIFIED;
            columns.add(new Column(column.name(), isComputedNumeric ? DataType.NUMERIC : type, true));
        }
        return applyOptions(
                CatalogTable.of(new TableDefinition(catalog.getNextId(), create.name(), columns, List.of())),
                create.options());
    }

    static Expression bindDefault(ColumnSyntax syntax, Column column, BindingContext context) {
        context.deferZone();
        return new RowExpressionBinder(context)
                .bindColumnValue(Objects.requireNonNullElse(syntax.defaultValue(), new NullConstant()), column);
    }

    private static CatalogTable applyOptions(CatalogTable table, Map<String, String> values) {
        Options options = new Options(values);
        TableRetention retention = bindRetention(table.definition(), options, null);
        options.checkAllTaken();
        return table.withRetention(retention);
    }

    private static DataType checkStorable(DataType type) {
        if (type.equals(DataType.REAL)) {
            throw SqlErrors.createUnsupported("a table column of type real (use double precision)");
        }
        return type;
    }

    /** Takes the retention options; one that is absent keeps its value in {@code current}. */
    static @Nullable TableRetention bindRetention(
            TableDefinition table, Options options, @Nullable TableRetention current) {
        Duration period = options.takeDuration(RETENTION);
        String columnName = options.takeText(RETENTION_COLUMN);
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
        return new TableRetention(columnIndex, period);
    }

    /** Keys compare by identity, so a type in which different values can be equal cannot be part of one. */
    static Column bindColumn(ColumnSyntax syntax, boolean isKey) {
        DataType type = checkStorable(TypeNames.resolve(syntax.type()));
        if (isKey && !WordComparator.forType(type).isEqualityIdentity()) {
            throw SqlErrors.createUnsupported("a primary key on column \"%s\" of type %s"
                    .formatted(syntax.name(), type.kind() == TypeKind.NUMERIC ? "numeric without a precision" : type));
        }
        return new Column(syntax.name(), type, !isKey && !syntax.notNull());
    }
}
