package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.json.JsonTable;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Adds decoded rows to the open transaction, as changes of one table. A LockstepException means that a row does not fit the table. */
public final class RowWriter {
    private final TableDefinition table;
    private final SourceWriter writer;
    private final JsonTable columns;
    private final RecordDecoder keyDecoder;
    private final boolean ignoresUnknownFields;

    RowWriter(CatalogTable table, SourceWriter writer, RecordDecoder keyDecoder, boolean ignoresUnknownFields) {
        this.table = table.definition();
        this.writer = writer;
        this.columns = new JsonTable(new TargetTable(table.definition(), table.defaults()), writer.getBuilder());
        this.keyDecoder = keyDecoder;
        this.ignoresUnknownFields = ignoresUnknownFields;
    }

    /** See {@link JsonTable#requireExactValues}. */
    void requireExactValues() {
        columns.requireExactValues();
    }

    @Nullable
    Integer findColumnIndex(String fieldName) {
        return columns.findColumnIndex(fieldName);
    }

    /** Returns the texts of row's key fields, by column index. */
    Map<Integer, String> getKey(JsonNode row) {
        Map<Integer, String> key = new TreeMap<>();
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            Integer column = columns.findColumnIndex(field.getKey());
            if (column != null && table.primaryKey().contains(column)) {
                key.put(column, field.getValue().toString());
            }
        }
        return key;
    }

    /** Returns the SQL texts of row's key fields that are not NULL, in the order of the primary key. */
    public List<String> listKeyTexts(JsonNode row) {
        String[] texts = new String[table.primaryKey().size()];
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            Integer column = columns.findColumnIndex(field.getKey());
            if (column != null
                    && table.primaryKey().contains(column)
                    && !field.getValue().isNull()) {
                texts[table.primaryKey().indexOf(column)] = formatValue(convertValue(column, field.getValue()));
            }
        }
        return Arrays.stream(texts).filter(Objects::nonNull).toList();
    }

    /** Returns a SQL predicate that selects the row with a result of {@link #listKeyTexts}. */
    String formatKeyPredicate(List<String> keyTexts) {
        StringJoiner predicate = new StringJoiner(" AND ").setEmptyValue("true");
        for (int index = 0;
                index < keyTexts.size() && keyTexts.size() == table.primaryKey().size();
                index++) {
            String name = table.columns().get(table.primaryKey().get(index)).name();
            predicate.add(SqlText.quoteIdentifier(name) + " = " + SqlText.quoteLiteral(keyTexts.get(index)));
        }
        return predicate.toString();
    }

    /** Inserts row, in place of any row with its primary key. */
    public void insertRow(JsonNode row) {
        putFields(row, _ -> ChangeDraft.Role.VALUE, ignoresUnknownFields);
        columns.draft.appendInsert();
        writer.sendIfFull();
    }

    /** Returns the row with the primary key that the key of a record without a value names. */
    public JsonNode decodeKey(byte @Nullable [] recordKey) {
        if (recordKey == null) {
            throw RecordDecoder.createError("the record has neither a key nor a value");
        }
        JsonNode key;
        try {
            key = keyDecoder.decodeBytes(recordKey);
        } catch (LockstepException failure) {
            throw createKeyError(failure);
        }
        return key.isValueNode() && table.primaryKey().size() == 1
                ? JsonNodeFactory.instance
                        .objectNode()
                        .set(table.columns().get(table.primaryKey().getFirst()).name(), key)
                : key;
    }

    /** Deletes the row of a result of {@link #decodeKey}. */
    public void deleteKey(JsonNode key) {
        try {
            deleteRow(key);
        } catch (LockstepException failure) {
            throw createKeyError(failure);
        }
    }

    private static LockstepException createKeyError(LockstepException cause) {
        return RecordDecoder.createError(
                "the record has no value, and its key names no row to delete: %s", cause.getMessage());
    }

    /** Sets the columns of row except unchangedColumns. If the table lacks the row, those get an error, since their values are unknown. */
    void updateRow(JsonNode row, BitSet unchangedColumns) {
        putFields(row, column -> unchangedColumns.get(column) ? null : ChangeDraft.Role.VALUE, ignoresUnknownFields);
        columns.draft.appendInsertIfAbsent(
                unchangedColumns, ErrorCode.UNREPRESENTABLE_SOURCE_VALUE, System.currentTimeMillis());
        writer.sendIfFull();
        int valueCount = putFields(
                row,
                column -> {
                    if (table.primaryKey().contains(column)) {
                        return ChangeDraft.Role.KEY;
                    }
                    return unchangedColumns.get(column) ? null : ChangeDraft.Role.VALUE;
                },
                ignoresUnknownFields);
        if (valueCount > table.primaryKey().size()) {
            columns.draft.appendUpdate();
            writer.sendIfFull();
        }
    }

    void deleteRow(JsonNode row) {
        putFields(row, column -> table.primaryKey().contains(column) ? ChangeDraft.Role.KEY : null, true);
        columns.draft.appendDelete();
        writer.sendIfFull();
    }

    void deleteAllRows() {
        writer.getBuilder().addChange(ChangeShape.forDeleteWhere(table, Expressions.TRUE));
    }

    /** Returns the number of values that it has put. roleFinder gets a column's index, and returns null to omit it. */
    private int putFields(
            JsonNode row, IntFunction<ChangeDraft.@Nullable Role> roleFinder, boolean allowsUnknownFields) {
        if (!row.isObject()) {
            throw RecordDecoder.createError(
                    "a row must be an object, but is %.100s", row.isMissingNode() ? "absent" : row);
        }
        columns.draft.clear();
        boolean hasColumn = false;
        int valueCount = 0;
        for (Map.Entry<String, JsonNode> field : row.properties()) {
            Integer column = columns.findColumnIndex(field.getKey());
            if (column != null) {
                hasColumn = true;
                ChangeDraft.Role role = roleFinder.apply(column);
                if (role != null) {
                    AmbiguousValue.checkValue(field.getKey(), field.getValue());
                    putValue(role, column, field.getValue());
                    valueCount++;
                }
            } else if (!allowsUnknownFields) {
                throw RecordDecoder.createError(
                        "field \"%s\" is not a column of table \"%s\"; to omit such fields, set unknown_fields = ignore",
                        field.getKey(), table.name());
            }
        }
        if (!hasColumn) {
            throw RecordDecoder.createError("no field of the row is a column of table \"%s\"", table.name());
        }
        return valueCount;
    }

    private JsonNode convertValue(int column, JsonNode decoded) {
        return switch (table.columns().get(column).type().kind()) {
            // Avro promotes a float to the double of the same value, which the float's shortest text does not denote.
            case DOUBLE -> decoded.isFloat() ? DoubleNode.valueOf(decoded.doubleValue()) : decoded;
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                decoded.isTextual() ? new TextNode(LogicalValues.convertIsoYear(decoded.textValue())) : decoded;
            default -> decoded;
        };
    }

    /** An object or array becomes its JSON text. */
    private static String formatValue(JsonNode value) {
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    private void putValue(ChangeDraft.Role role, int column, JsonNode decoded) {
        JsonNode value = convertValue(column, decoded);
        char[] text = formatValue(value).toCharArray();
        columns.putValue(
                role, column, value.isContainerNode() ? JsonToken.VALUE_STRING : value.asToken(), text, 0, text.length);
    }
}
