package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a table's rows and writers need to know of its earlier definitions.
 *
 * @param initialValues for each added column, the literal that the earlier rows have in it. The added columns are the last ones.
 * @param reservedCount the number of last columns that a {@link PreparedPlan} has added. They are dropped until ADD COLUMN names them.
 * @param earlierSchemas the definitions with which a client may still write, oldest first
 * @param originalSchemaHash that of the definition with which the table was created, or 0 if it still has that
 */
public record TableEvolution(
        List<Expression> initialValues,
        int reservedCount,
        List<EarlierSchema> earlierSchemas,
        long originalSchemaHash) {
    public static final TableEvolution NONE = new TableEvolution(List.of(), 0, List.of(), 0);

    private static final int MAX_SCHEMA_COUNT = 1000;

    /**
     * @param schemaHash see {@link TableDefinition#computeSchemaHash}
     * @param lostNames the names that the next definition has taken from their columns
     */
    public record EarlierSchema(long schemaHash, String tableName, List<ColumnName> lostNames) {}

    public record ColumnName(int columnIndex, String name) {}

    /** Records a change. A definition is forgotten once one of its names denotes another column, because its writer would miss that column. */
    TableEvolution withChange(TableDefinition before, TableDefinition after) {
        if (before.equals(after)) {
            return this;
        }
        List<EarlierSchema> schemas = new ArrayList<>(earlierSchemas);
        schemas.add(new EarlierSchema(before.computeSchemaHash(), before.name(), listMissingNames(before, after)));
        List<ColumnName> newNames = listMissingNames(after, before);
        Predicate<ColumnName> isReused = lost -> newNames.stream()
                .anyMatch(added -> added.name.equals(lost.name) && added.columnIndex != lost.columnIndex);
        return new TableEvolution(
                initialValues,
                reservedCount,
                schemas.reversed().stream()
                        .takeWhile(schema -> schema.lostNames.stream().noneMatch(isReused))
                        .limit(MAX_SCHEMA_COUNT)
                        .toList()
                        .reversed(),
                originalSchemaHash == 0 ? before.computeSchemaHash() : originalSchemaHash);
    }

    TableEvolution withColumns(List<Expression> newInitialValues, int newReservedCount) {
        return new TableEvolution(newInitialValues, newReservedCount, earlierSchemas, originalSchemaHash);
    }

    /** Returns the names that columns have in {@code table} and not in {@code other}. */
    private static List<ColumnName> listMissingNames(TableDefinition table, TableDefinition other) {
        return table.listVisibleColumns().stream()
                .map(index -> new ColumnName(index, table.columns().get(index).name()))
                .filter(column -> column.columnIndex >= other.columns().size()
                        || !other.columns().get(column.columnIndex).name().equals(column.name))
                .toList();
    }

    void writeTo(ByteWriter writer) {
        writer.writeList(initialValues, ExpressionCodec::write).writeVarint(reservedCount);
        writer.writeList(
                earlierSchemas,
                (schema, _) -> writer.writeLong(schema.schemaHash)
                        .writeString(schema.tableName)
                        .writeList(
                                schema.lostNames,
                                (lost, _) ->
                                        writer.writeVarint(lost.columnIndex).writeString(lost.name)));
        writer.writeLong(originalSchemaHash);
    }

    static TableEvolution readFrom(ByteReader reader) {
        return new TableEvolution(
                reader.readList(ExpressionCodec::read),
                reader.readVarintAsInt(),
                reader.readList(_ -> new EarlierSchema(
                        reader.readLong(),
                        reader.readString(),
                        reader.readList(_ -> new ColumnName(reader.readVarintAsInt(), reader.readString())))),
                reader.readLong());
    }
}
