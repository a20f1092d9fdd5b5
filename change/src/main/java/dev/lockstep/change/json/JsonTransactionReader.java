package dev.lockstep.change.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses {@code {"changes":[...]}} as a stream into a builder, so that a transaction may be of any size. The fields of
 * a change may come in any order. One thread owns a reader.
 */
public final class JsonTransactionReader {
    private static final JsonFactory FACTORY = JsonInput.createFactory();
    private static final int MAX_DEFERRED_CHARACTERS = 32 << 20;
    private static final int DEFERRED_OVERHEAD_CHARACTERS = 64;

    /** A value that precedes its change's table name. */
    private record DeferredValue(ChangeDraft.Role role, String columnName, JsonToken token, char[] text) {}

    private final ChangeSegmentBuilder builder;
    private final Function<String, TargetTable> tableResolver;
    private final Runnable fullHandler;
    private final Map<String, JsonTable> tablesByName = new HashMap<>();
    private final List<DeferredValue> deferredValues = new ArrayList<>();
    private long deferredCharacterCount;

    /**
     * @param tableResolver returns a writable table by name, or throws
     * @param fullHandler called between two changes whenever the builder is full
     */
    public JsonTransactionReader(
            ChangeSegmentBuilder builder, Function<String, TargetTable> tableResolver, Runnable fullHandler) {
        this.builder = builder;
        this.tableResolver = tableResolver;
        this.fullHandler = fullHandler;
    }

    /**
     * Adds the changes of the only JSON value in input to the builder's open transaction, without committing it.
     *
     * @return false if input is blank
     * @throws LockstepException that names the position, column and value if the transaction is invalid
     */
    public boolean readTransaction(InputStream input) throws IOException {
        try (JsonParser parser = FACTORY.createParser(input)) {
            if (parser.nextToken() == null) {
                return false;
            }
            requireToken(parser, JsonToken.START_OBJECT, "a transaction must be an object");
            if (!"changes".equals(parser.nextFieldName())) {
                throw createError("a transaction has exactly one field, \"changes\"");
            }
            parser.nextToken();
            readChanges(parser);
            parser.nextToken();
            requireToken(parser, JsonToken.END_OBJECT, "a transaction has exactly one field, \"changes\"");
            if (parser.nextToken() != null) {
                throw createError("only one transaction may be on a line");
            }
            return true;
        } catch (JsonProcessingException malformed) {
            throw JsonInput.toLockstepException(malformed);
        } catch (CharConversionException malformed) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "the input is not UTF-8", malformed);
        }
    }

    private void readChanges(JsonParser parser) throws IOException {
        requireToken(parser, JsonToken.START_ARRAY, "\"changes\" must be an array");
        for (long changeNumber = 1; parser.nextToken() != JsonToken.END_ARRAY; changeNumber++) {
            try {
                readChange(parser);
            } catch (LockstepException cause) {
                throw new LockstepException(
                        cause.getCode(), "change " + changeNumber + ": " + cause.getMessage(), cause);
            }
            if (builder.isFull()) {
                fullHandler.run();
            }
        }
    }

    private void readChange(JsonParser parser) throws IOException {
        requireToken(parser, JsonToken.START_OBJECT, "a change must be an object");
        deferredValues.clear();
        deferredCharacterCount = 0;
        String operation = null;
        JsonTable table = null;
        boolean hasRow = false;
        boolean hasUpdate = false;
        for (String field; (field = parser.nextFieldName()) != null; ) {
            parser.nextToken();
            hasRow |= field.equals("row") && parser.currentToken() != JsonToken.VALUE_NULL;
            hasUpdate |= field.equals("set") || field.equals("add");
            switch (field) {
                case "op" -> operation = readName(parser, field, operation);
                case "table" -> table = openTable(readName(parser, field, table));
                case "row", "set" -> readColumns(parser, table, ChangeDraft.Role.VALUE);
                case "key" -> readColumns(parser, table, ChangeDraft.Role.KEY);
                case "add" -> readColumns(parser, table, ChangeDraft.Role.ADDEND);
                default ->
                    throw createError("unknown field \"" + field + "\"; a change has op, table, row, key, set and add");
            }
        }
        if (operation == null || table == null) {
            throw createError("a change needs \"op\" and \"table\"");
        }
        appendChange(operation, table, hasRow, hasUpdate);
    }

    private static void appendChange(String operation, JsonTable table, boolean hasRow, boolean hasUpdate) {
        if (operation.equalsIgnoreCase("insert") && hasRow && !hasUpdate) {
            table.draft.appendInsert();
        } else if (operation.equalsIgnoreCase("update") && !hasRow) {
            table.draft.appendUpdate();
        } else if (operation.equalsIgnoreCase("delete") && !hasRow) {
            table.draft.appendDelete();
        } else {
            throw createError(
                    "op=\"" + operation
                            + "\" is unknown or has the wrong fields: insert takes row, update takes key, set and add, and delete takes key");
        }
    }

    private static String readName(JsonParser parser, String field, @Nullable Object earlierValue) throws IOException {
        if (earlierValue != null || parser.currentToken() != JsonToken.VALUE_STRING) {
            throw createError("\"" + field + "\" must be given once, as a string");
        }
        return parser.getText();
    }

    private JsonTable openTable(String name) {
        JsonTable table = tablesByName.get(name);
        if (table == null) {
            // Keyed by the resolved name, so that spellings of one name cannot fill the map.
            TargetTable target = tableResolver.apply(name);
            table = tablesByName.computeIfAbsent(target.definition().name(), _ -> new JsonTable(target, builder));
        }
        table.clear();
        for (DeferredValue value : deferredValues) {
            table.putValue(
                    value.role(),
                    table.getColumnIndex(value.columnName()),
                    value.token(),
                    value.text(),
                    0,
                    value.text().length);
        }
        return table;
    }

    private void readColumns(JsonParser parser, @Nullable JsonTable table, ChangeDraft.Role role) throws IOException {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return;
        }
        requireToken(parser, JsonToken.START_OBJECT, "row, key, set and add must be objects");
        for (String columnName; (columnName = parser.nextFieldName()) != null; ) {
            JsonToken token = parser.nextToken();
            if (!token.isScalarValue()) {
                throw LockstepException.format(
                        ErrorCode.DATATYPE_MISMATCH, "column \"%s\" has an object or array as its value", columnName);
            }
            if (table != null) {
                table.putValue(
                        role,
                        table.getColumnIndex(columnName),
                        token,
                        parser.getTextCharacters(),
                        parser.getTextOffset(),
                        parser.getTextLength());
            } else {
                deferValue(new DeferredValue(
                        role, columnName, token, parser.getText().toCharArray()));
            }
        }
    }

    private void deferValue(DeferredValue value) {
        deferredValues.add(value);
        deferredCharacterCount += value.columnName().length() + value.text().length + DEFERRED_OVERHEAD_CHARACTERS;
        if (deferredCharacterCount > MAX_DEFERRED_CHARACTERS) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "over %d characters precede the change's \"table\"",
                    MAX_DEFERRED_CHARACTERS);
        }
    }

    private static void requireToken(JsonParser parser, JsonToken expected, String message) {
        if (parser.currentToken() != expected) {
            throw createError(message);
        }
    }

    private static LockstepException createError(String message) {
        return new LockstepException(ErrorCode.INVALID_REQUEST, message);
    }
}
