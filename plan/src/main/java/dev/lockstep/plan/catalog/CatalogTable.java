package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A base table.
 *
 * @param declaredDefaults for each column, the value that SQL's INSERT and COPY give it when it is omitted: a literal, or an
 *     expression of {@code now()}
 */
public record CatalogTable(
        TableDefinition definition,
        List<Expression> declaredDefaults,
        @Nullable TableRetention retention,
        TableEvolution evolution)
        implements CatalogRelation {
    /** Creates a table that has never been altered. */
    public CatalogTable(
            TableDefinition definition, List<Expression> declaredDefaults, @Nullable TableRetention retention) {
        this(definition, declaredDefaults, retention, TableEvolution.NONE);
    }

    /** Returns a table without retention whose columns default to NULL. */
    public static CatalogTable of(TableDefinition definition) {
        List<Expression> defaults = definition.columns().stream()
                .<Expression>map(column -> new Literal(null, column.type()))
                .toList();
        return new CatalogTable(definition, defaults, null);
    }

    @Override
    public int id() {
        return definition.id();
    }

    @Override
    public String name() {
        return definition.name();
    }

    @Override
    public List<Column> columns() {
        return definition.columns();
    }

    /** Returns the defaults for a writer in UTC. */
    public List<Expression> defaults() {
        return retention == null || retention.zone() == null ? declaredDefaults : listDefaults(SqlTimeZone.UTC);
    }

    /** Returns the defaults for a writer in {@code writerZone}. That of a retention's column is in the retention's zone, or a new row could be expired. */
    public List<Expression> listDefaults(SqlTimeZone writerZone) {
        return IntStream.range(0, declaredDefaults.size())
                .mapToObj(index -> {
                    SqlTimeZone columnZone =
                            retention != null && retention.columnIndex() == index ? retention.zone() : null;
                    SqlTimeZone zone = Objects.requireNonNullElse(columnZone, writerZone);
                    return Expressions.transform(
                            declaredDefaults.get(index), node -> SessionZones.applyZone(node, zone));
                })
                .toList();
    }

    public CatalogTable withRetention(@Nullable TableRetention newRetention) {
        return new CatalogTable(definition, declaredDefaults, newRetention, evolution);
    }

    /** Returns the number of columns with which the table was created. An insert may omit the later ones. */
    public int getOriginalColumnCount() {
        return columns().size() - evolution.initialValues().size();
    }

    /** Returns the {@linkplain TableDefinition#computeSchemaHash hash} of the definition with which the table was created, before any rewrite. */
    public long getOriginalSchemaHash() {
        return evolution.originalSchemaHash() == 0 ? definition.computeSchemaHash() : evolution.originalSchemaHash();
    }

    /** Returns the id that the table had before its first rewrite. */
    public int getOriginalId() {
        return evolution.originalId() == 0 ? id() : evolution.originalId();
    }

    /** Returns each column's value in a row that has only the first {@code storedCount} columns. */
    public List<Expression> listColumnValues(int storedCount) {
        return IntStream.range(0, columns().size())
                .mapToObj(index -> getColumnValue(index, storedCount))
                .toList();
    }

    public Expression getColumnValue(int index, int storedCount) {
        DataType type = columns().get(index).type();
        return index < storedCount
                ? new Expression.ColumnReference(index, type)
                : Coercions.coerce(getInitialValue(index), type, CoercionContext.ASSIGNMENT);
    }

    /** Returns a table with this definition under {@code newId}, whose rows have all columns. */
    public CatalogTable toNewTable(int newId) {
        return new CatalogTable(
                new TableDefinition(newId, name(), columns(), definition.primaryKey()),
                declaredDefaults,
                retention,
                newId == id() && evolution.originalId() == 0
                        ? TableEvolution.NONE
                        : new TableEvolution(
                                List.of(),
                                0,
                                List.of(),
                                getOriginalSchemaHash(),
                                getOriginalId(),
                                List.of(),
                                evolution.hasUnrecordedChanges()));
    }

    /** Returns the literal that an added column has in the rows from before its addition. */
    public Expression getInitialValue(int columnIndex) {
        return evolution.initialValues().get(columnIndex - getOriginalColumnCount());
    }

    /** Returns the columns that allow NULL in this table and forbid it in {@code other}, which is another version of it. */
    public List<Integer> listColumnsNullableOnlyHere(CatalogTable other) {
        return IntStream.range(0, Math.min(columns().size(), other.columns().size()))
                .filter(index -> columns().get(index).nullable()
                        && !other.columns().get(index).nullable())
                .boxed()
                .toList();
    }

    /** Returns this table with a primary key, whose constraints {@code keyedColumns} have. Its rows need a rewrite. */
    public CatalogTable withPrimaryKey(List<Column> keyedColumns, List<Integer> primaryKey) {
        return withDefinition(new TableDefinition(id(), name(), keyedColumns, primaryKey), declaredDefaults, evolution);
    }

    public CatalogTable withName(String newName) {
        return withDefinition(definition.withName(newName), declaredDefaults, evolution);
    }

    /** Returns this table with a column that has the same words as the one that it replaces. */
    public CatalogTable withColumn(int index, Column column, Expression defaultValue) {
        return putColumn(index, column, defaultValue, evolution);
    }

    /** Like {@link #withColumn(int, Column, Expression)}, with the same default. */
    public CatalogTable withColumn(int index, Column column) {
        return withColumn(index, column, declaredDefaults.get(index));
    }

    /** Returns this table with another default for a column, and a record of the one that it replaces. */
    public CatalogTable withDefault(int index, Expression defaultValue) {
        return putColumn(
                index,
                columns().get(index),
                defaultValue,
                defaultValue.equals(declaredDefaults.get(index))
                        ? evolution
                        : evolution.withEarlierDefault(new TableEvolution.EarlierDefault(
                                index, defaults().get(index))));
    }

    /** Returns this table with a further column, which is the first reserved one that holds the same words, if any. The reserved ones before it stay dropped. */
    public CatalogTable withAddedColumn(Column column, Expression defaultValue, Expression initialValue) {
        for (int index = columns().size() - evolution.reservedCount();
                index < columns().size();
                index++) {
            if (getInitialValue(index).equals(initialValue)) {
                return putColumn(
                        index,
                        column,
                        defaultValue,
                        evolution.withColumns(
                                evolution.initialValues(), columns().size() - index - 1));
            }
        }
        return appendColumn(column, defaultValue, initialValue, 0);
    }

    /** Returns this table with a reserved column for each that {@code later} has added. */
    public CatalogTable withReservedColumns(CatalogTable later) {
        CatalogTable table = this;
        for (int index = columns().size(); index < later.columns().size(); index++) {
            Expression value = later.getInitialValue(index);
            table = table.appendColumn(
                    new Column("", value.type(), isNull(value)), value, value, table.evolution.reservedCount() + 1);
        }
        return table;
    }

    /** Returns whether a default or an initial value is the literal NULL. */
    public static boolean isNull(Expression value) {
        return value instanceof Literal literal && literal.value() == null;
    }

    private CatalogTable appendColumn(
            Column column, Expression defaultValue, Expression initialValue, int reservedCount) {
        List<Expression> values = evolution.initialValues();
        return putColumn(
                columns().size(),
                column,
                defaultValue,
                evolution.withColumns(putElement(values, values.size(), initialValue), reservedCount));
    }

    private CatalogTable putColumn(int index, Column column, Expression defaultValue, TableEvolution newEvolution) {
        return withDefinition(
                new TableDefinition(id(), name(), putElement(columns(), index, column), definition.primaryKey()),
                putElement(declaredDefaults, index, defaultValue),
                newEvolution);
    }

    private CatalogTable withDefinition(
            TableDefinition next, List<Expression> newDefaults, TableEvolution newEvolution) {
        return new CatalogTable(next, newDefaults, retention, newEvolution.withChange(definition, next));
    }

    /** Returns a copy of {@code list} with {@code element} at {@code index}, which may be its size. */
    private static <T> List<T> putElement(List<T> list, int index, T element) {
        return IntStream.range(0, Math.max(list.size(), index + 1))
                .mapToObj(position -> position == index ? element : list.get(position))
                .toList();
    }

    void writeTo(ByteWriter writer) {
        definition.writeTo(writer);
        writer.writeList(declaredDefaults, ExpressionCodec::write).writeNullable(retention, TableRetention::writeTo);
        evolution.writeTo(writer);
    }

    static CatalogTable readFrom(ByteReader reader, int formatVersion) {
        return new CatalogTable(
                TableDefinition.readFrom(reader),
                reader.readList(ExpressionCodec::read),
                reader.readNullable(_ -> TableRetention.readFrom(reader, formatVersion)),
                formatVersion >= 5 ? TableEvolution.readFrom(reader, formatVersion) : TableEvolution.NONE);
    }
}
