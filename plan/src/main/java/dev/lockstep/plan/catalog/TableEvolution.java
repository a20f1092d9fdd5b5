package dev.lockstep.plan.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a table's rows and writers need to know of its earlier definitions.
 *
 * @param initialValues for each added column, the literal that the earlier rows have in it. The added columns are the last ones.
 * @param reservedCount the number of last columns that a {@link PreparedPlan} has added. They are dropped until ADD COLUMN names them.
 * @param earlierSchemas the definitions with which a client may still write, oldest first
 * @param originalSchemaHash that of the definition with which the table was created, or 0 if it still has that
 * @param originalId the id of the first table of the rewrites that have led to this one, or 0 if there were none
 * @param earlierDefaults the last defaults that SET DEFAULT and DROP DEFAULT have replaced, with which a client may still write
 * @param hasUnrecordedChanges whether release 0.2.0, which recorded neither {@code originalId} nor {@code earlierDefaults}, has stored the table or one
 *     from which it was rewritten
 */
public record TableEvolution(
        List<Expression> initialValues,
        int reservedCount,
        List<EarlierSchema> earlierSchemas,
        long originalSchemaHash,
        int originalId,
        List<EarlierDefault> earlierDefaults,
        boolean hasUnrecordedChanges) {
    public static final TableEvolution NONE = new TableEvolution(List.of(), 0, List.of(), 0, 0, List.of(), false);
    public static final int MAX_DEFAULT_COUNT = 100;

    public static final int MAX_SCHEMA_COUNT = 1000;

    /** Encodes {@link #hasUnrecordedChanges} as the last element of the earlier defaults. */
    private static final EarlierDefault UNRECORDED_MARKER = new EarlierDefault(Integer.MAX_VALUE, Expressions.TRUE);

    /**
     * @param schemaHash see {@link TableDefinition#computeSchemaHash}
     * @param lostNames the names that the next definition has taken from their columns, and an empty one for each column that it has added
     */
    public record EarlierSchema(long schemaHash, String tableName, List<ColumnName> lostNames) {}

    public record ColumnName(int columnIndex, String name) {}

    public record EarlierDefault(int columnIndex, Expression value) {}

    TableEvolution withEarlierDefault(EarlierDefault replaced) {
        List<EarlierDefault> defaults = new ArrayList<>(earlierDefaults);
        defaults.remove(replaced);
        defaults.add(replaced);
        return new TableEvolution(
                initialValues,
                reservedCount,
                earlierSchemas,
                originalSchemaHash,
                originalId,
                List.copyOf(defaults.subList(Math.max(0, defaults.size() - MAX_DEFAULT_COUNT), defaults.size())),
                hasUnrecordedChanges);
    }

    /** Records a change. A definition is forgotten once one of its names denotes another column, because its writer would miss that column. */
    TableEvolution withChange(TableDefinition before, TableDefinition after) {
        if (before.equals(after)) {
            return this;
        }
        List<ColumnName> newNames = listMissingNames(after, before);
        List<ColumnName> lostNames = mergeNames(
                listMissingNames(before, after),
                Lists.transform(newNames, added -> new ColumnName(added.columnIndex, "")));
        List<EarlierSchema> schemas = new ArrayList<>(earlierSchemas);
        schemas.add(new EarlierSchema(before.computeSchemaHash(), before.name(), lostNames));
        return new TableEvolution(
                initialValues,
                reservedCount,
                removeOutdatedSchemas(schemas, newNames),
                originalSchemaHash == 0 ? before.computeSchemaHash() : originalSchemaHash,
                originalId,
                earlierDefaults,
                hasUnrecordedChanges);
    }

    /** Omits the definitions in which one of {@code newNames} denotes another column. The lost names of those pass to their predecessors. */
    private static List<EarlierSchema> removeOutdatedSchemas(List<EarlierSchema> schemas, List<ColumnName> newNames) {
        List<EarlierSchema> kept = new ArrayList<>();
        Set<Integer> conflictingColumns = new HashSet<>();
        List<ColumnName> lostNames = List.of();
        for (EarlierSchema schema : schemas.reversed()) {
            for (ColumnName lost : schema.lostNames) {
                if (newNames.stream()
                        .anyMatch(added -> added.name.equals(lost.name) && added.columnIndex != lost.columnIndex)) {
                    conflictingColumns.add(lost.columnIndex);
                } else {
                    conflictingColumns.remove(lost.columnIndex);
                }
            }
            lostNames = mergeNames(schema.lostNames, lostNames);
            if (conflictingColumns.isEmpty() && kept.size() < MAX_SCHEMA_COUNT) {
                kept.add(new EarlierSchema(schema.schemaHash, schema.tableName, lostNames));
                lostNames = List.of();
            }
        }
        return List.copyOf(kept.reversed());
    }

    /** Returns {@code names}, and those of {@code others} that belong to further columns. */
    private static List<ColumnName> mergeNames(List<ColumnName> names, List<ColumnName> others) {
        Map<Integer, ColumnName> namesByColumn = new TreeMap<>();
        Iterables.concat(others, names).forEach(name -> namesByColumn.put(name.columnIndex, name));
        return List.copyOf(namesByColumn.values());
    }

    TableEvolution withColumns(List<Expression> newInitialValues, int newReservedCount) {
        return new TableEvolution(
                newInitialValues,
                newReservedCount,
                earlierSchemas,
                originalSchemaHash,
                originalId,
                earlierDefaults,
                hasUnrecordedChanges);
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
        writer.writeLong(originalSchemaHash).writeVarint(originalId);
        writer.writeList(
                hasUnrecordedChanges
                        ? ImmutableList.copyOf(Iterables.concat(earlierDefaults, List.of(UNRECORDED_MARKER)))
                        : earlierDefaults,
                (replaced, _) -> ExpressionCodec.write(replaced.value, writer.writeVarint(replaced.columnIndex)));
    }

    static TableEvolution readFrom(ByteReader reader, int formatVersion) {
        List<Expression> initialValues = reader.readList(ExpressionCodec::read);
        int reservedCount = reader.readVarintAsInt();
        List<EarlierSchema> schemas = reader.readList(_ -> new EarlierSchema(
                reader.readLong(),
                reader.readString(),
                reader.readList(_ -> new ColumnName(reader.readVarintAsInt(), reader.readString()))));
        long originalSchemaHash = reader.readLong();
        if (formatVersion < 6) {
            return new TableEvolution(initialValues, reservedCount, schemas, originalSchemaHash, 0, List.of(), true);
        }
        int originalId = reader.readVarintAsInt();
        List<EarlierDefault> defaults = new ArrayList<>(
                reader.readList(_ -> new EarlierDefault(reader.readVarintAsInt(), ExpressionCodec.read(reader))));
        boolean hasMarker = defaults.remove(UNRECORDED_MARKER);
        return new TableEvolution(
                initialValues,
                reservedCount,
                schemas,
                originalSchemaHash,
                originalId,
                List.copyOf(defaults),
                hasMarker);
    }
}
