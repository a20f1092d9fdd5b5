package dev.lockstep.connectors.postgres.source;

import com.google.common.collect.Lists;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A table and the source table whose columns it copies by name. The source table may have more.
 *
 * @param defaults those of the table's columns, which only the dropped ones get
 */
record TableMapping(TableDefinition table, List<Expression> defaults, SourceTable source) {
    /** Throws unless the source has every column, with a convertible type, and identifies rows by the table's key. */
    TableMapping {
        List<String> keyNames = listKeyNames(table);
        if (table.hasPrimaryKey() && source.keyColumnCount() > keyNames.size()) {
            throw createSchemaError(table, "has more key columns than the table in Lockstep");
        }
        for (int index : table.listVisibleColumns()) {
            Column column = table.columns().get(index);
            SourceColumn sourceColumn = findColumn(source.columns(), column.name())
                    .orElseThrow(
                            () -> createSchemaError(table, "has no published column \"%s\"".formatted(column.name())));
            if (!sourceColumn.baseType().isConvertibleTo(column.type())) {
                throw createSchemaError(
                        table,
                        "has values in column \"%s\" that %s cannot hold".formatted(column.name(), column.type()));
            }
            if (keyNames.contains(column.name()) && !sourceColumn.isKey()) {
                throw createSchemaError(table, "lacks \"%s\" in its replica identity".formatted(column.name()));
            }
        }
    }

    private static DivergenceException createSchemaError(TableDefinition table, String problem) {
        return new DivergenceException(
                "incompatible schema: source table \"%s\" %s".formatted(table.name(), problem), false);
    }

    /** Omits the dropped columns. */
    static List<String> listCopiedNames(TableDefinition table) {
        return table.listVisibleColumns().stream()
                .map(listColumnNames(table)::get)
                .toList();
    }

    /** Returns the names by column index. */
    static List<String> listColumnNames(TableDefinition table) {
        return table.columns().stream().map(Column::name).toList();
    }

    static List<String> listKeyNames(TableDefinition table) {
        return table.primaryKey().stream().map(listColumnNames(table)::get).toList();
    }

    /** Returns the source's base type of a column that is not dropped. */
    SourceType getBaseType(int columnIndex) {
        return findColumn(source.columns(), table.columns().get(columnIndex).name())
                .orElseThrow()
                .baseType();
    }

    /** Returns a hash of the types that the copied columns have among sourceColumns. */
    long computeFingerprint(List<SourceColumn> sourceColumns) {
        return Positions.hashText(listCopiedNames(table).stream()
                .map(name -> findColumn(sourceColumns, name)
                        .map(column -> column.type().describeRepresentation())
                        .orElse(""))
                .collect(Collectors.joining(",")));
    }

    /**
     * Returns whether changes that were logged under a relation's description mean the same under this mapping. They do
     * not if a column was renamed or retyped, the replica identity changed, or a partition was detached meanwhile.
     */
    boolean isCompatible(Relation relation) {
        List<String> keyNames = relation.columns().stream()
                .filter(SourceColumn::isKey)
                .map(SourceColumn::name)
                .toList();
        if (!keyNames.isEmpty() && !keyNames.containsAll(listKeyNames(table))) {
            return false;
        }
        if (relation.oid() != source.oid()) {
            return source.hasPartition(relation.oid());
        }
        List<String> loggedNames = new ArrayList<>(Lists.transform(relation.columns(), SourceColumn::name));
        List<String> currentNames = new ArrayList<>(Lists.transform(source.columns(), SourceColumn::name));
        loggedNames.retainAll(currentNames);
        currentNames.retainAll(loggedNames);
        return computeFingerprint(relation.columns()) == computeFingerprint(source.columns())
                && listCopiedNames(table).stream()
                        .allMatch(name -> loggedNames.indexOf(name) == currentNames.indexOf(name));
    }

    private static Optional<SourceColumn> findColumn(List<SourceColumn> columns, String name) {
        return columns.stream().filter(column -> column.name().equals(name)).findFirst();
    }
}
