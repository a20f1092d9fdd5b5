package dev.lockstep.plan.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A base table.
 *
 * @param defaults for each column, the value that SQL's INSERT and COPY give it when it is omitted: a literal, or an
 *     expression of {@code now()}
 * @param alterations the changes of its name and columns, oldest first
 */
public record CatalogTable(
        TableDefinition definition,
        List<Expression> defaults,
        @Nullable TableRetention retention,
        List<TableAlteration> alterations)
        implements CatalogRelation {
    public CatalogTable(TableDefinition definition, List<Expression> defaults, @Nullable TableRetention retention) {
        this(definition, defaults, retention, List.of());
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

    public CatalogTable withRetention(@Nullable TableRetention newRetention) {
        return new CatalogTable(definition, defaults, newRetention, alterations);
    }

    @Override
    public CatalogTable withName(String newName) {
        return withAlteration(definition.withName(newName), defaults, new TableAlteration.RenamedTable(name()));
    }

    @Override
    public CatalogTable withColumn(int index, Column column) {
        return withAlteration(
                definition.withColumn(index, column),
                defaults,
                new TableAlteration.ChangedColumn(index, columns().get(index)));
    }

    public CatalogTable withAddedColumn(Column column, Expression defaultValue, Expression initialValue) {
        return withAlteration(
                definition.withColumns(appendElement(columns(), column)),
                appendElement(defaults, defaultValue),
                new TableAlteration.AddedColumn(initialValue));
    }

    /** Returns the value that an added column has in the rows that are older than it. */
    public Expression getInitialValue(int columnIndex) {
        return requireNonNull(Iterables.get(
                        Iterables.filter(alterations, TableAlteration.AddedColumn.class),
                        columnIndex - definition.getOriginalColumnCount()))
                .initialValue();
    }

    /** Returns the newest of the table's current and earlier definitions that satisfies {@code predicate}. */
    public Optional<TableDefinition> findDefinition(Predicate<TableDefinition> predicate) {
        TableDefinition candidate = definition;
        for (int index = alterations.size() - 1; !predicate.test(candidate); index--) {
            if (index < 0) {
                return Optional.empty();
            }
            candidate = alterations.get(index).revertDefinition(candidate);
        }
        return Optional.of(candidate);
    }

    /** Returns the definition that the table was created with. */
    public TableDefinition getOriginalDefinition() {
        return getDefinitionAfter(0);
    }

    /** Returns the definition after the first {@code alterationCount} alterations. */
    public TableDefinition getDefinitionAfter(int alterationCount) {
        TableDefinition earlier = definition;
        for (TableAlteration alteration :
                alterations.subList(alterationCount, alterations.size()).reversed()) {
            earlier = alteration.revertDefinition(earlier);
        }
        return earlier;
    }

    /**
     * Returns whether changes that were encoded under {@code earlier} keep their meaning. They do unless one of its column
     * names now denotes another column, or a later column is NOT NULL without a default.
     */
    boolean acceptsChangesOf(TableDefinition earlier) {
        if (findDefinition(earlier::equals).isEmpty()) {
            return false;
        }
        Set<String> earlierNames = earlier.columns().stream().map(Column::name).collect(Collectors.toSet());
        for (int index : definition.listVisibleColumns()) {
            Column column = columns().get(index);
            boolean isLater = index >= earlier.columns().size();
            boolean isRequired =
                    !column.nullable() && defaults.get(index) instanceof Literal literal && literal.value() == null;
            if ((isLater && isRequired)
                    || (earlierNames.contains(column.name())
                            && (isLater || !earlier.columns().get(index).equals(column)))) {
                return false;
            }
        }
        return true;
    }

    private CatalogTable withAlteration(
            TableDefinition newDefinition, List<Expression> newDefaults, TableAlteration alteration) {
        return new CatalogTable(newDefinition, newDefaults, retention, appendElement(alterations, alteration));
    }

    private static <T> List<T> appendElement(List<T> elements, T last) {
        return Stream.concat(elements.stream(), Stream.of(last)).toList();
    }

    void writeTo(ByteWriter writer) {
        definition.writeTo(writer);
        writer.writeList(defaults, ExpressionCodec::write)
                .writeNullable(retention, TableRetention::writeTo)
                .writeList(alterations, TableAlteration::writeTo);
    }

    static CatalogTable readFrom(ByteReader reader, int formatVersion) {
        TableDefinition table = TableDefinition.readFrom(reader);
        List<Expression> defaults = reader.readList(ExpressionCodec::read);
        TableRetention retention = reader.readNullable(TableRetention::readFrom);
        List<TableAlteration> alterations = formatVersion >= 4 ? reader.readList(TableAlteration::readFrom) : List.of();
        int addedCount = Iterables.size(Iterables.filter(alterations, TableAlteration.AddedColumn.class));
        return new CatalogTable(
                new TableDefinition(table.id(), table.name(), table.columns(), table.primaryKey(), addedCount),
                defaults,
                retention,
                alterations);
    }
}
