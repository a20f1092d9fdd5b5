package dev.lockstep.connectors.postgres.source;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.ValueChecker;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.text.TextOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one source table, and adds their changes to the open transaction. */
final class TableWriter {
    /** No column holds a longer value, so one is never copied. */
    static final int MAX_VALUE_BYTES = 4 << 20;

    /** Bounds the heap that the copied values of one row take. */
    static final int MAX_ROW_BYTES = 32 << 20;

    private static final long ERROR_WORD = Words.fromError(ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);

    private final TableDefinition table;
    private final ChangeSegmentBuilder builder;
    private final Runnable changeListener;
    /** By column index, with null for a dropped column. */
    private final @Nullable SourceType[] sourceTypes;

    private final List<Expression> defaults;
    private final Map<Integer, Evaluator> placeholders = new HashMap<>();
    private final ValueChecker[] checkers;
    private final ChangeShape insertShape;
    private final long[] words;
    private @Nullable ChangeShape deleteShape;
    private @Nullable ChangeShape updateShape;

    /** {@code changeListener} runs after each change. */
    TableWriter(TableMapping mapping, ChangeSegmentBuilder builder, Runnable changeListener) {
        this.table = mapping.table();
        this.builder = builder;
        this.changeListener = changeListener;
        defaults = mapping.defaults();
        words = new long[table.columns().size()];
        sourceTypes = new SourceType[words.length];
        table.listVisibleColumns().forEach(column -> sourceTypes[column] = mapping.getBaseType(column));
        checkers = new ValueChecker[words.length];
        Arrays.setAll(checkers, column -> new ValueChecker(table, column));
        insertShape = ChangeShape.forInsert(table);
    }

    static DivergenceException createRowSizeError(long tableOid) {
        return DivergenceException.createGap(
                "the source table with oid=%d has a row whose copied values exceed %d bytes", tableOid, MAX_ROW_BYTES);
    }

    /** Inserts a line of COPY's text format, which it unescapes in place. */
    void insertLine(byte[] line) {
        int position = 0;
        for (int column = 0; column < words.length; column++) {
            if (sourceTypes[column] == null) {
                words[column] = parseValue(column, null, 0, 0);
                continue;
            }
            int start = position;
            int end = position;
            boolean isNull = line[start] == '\\' && line[start + 1] == 'N';
            for (; line[position] != '\t' && line[position] != '\n'; position++) {
                line[end++] = line[position] == '\\' ? unescapeByte(line[++position]) : line[position];
            }
            words[column] = parseValue(column, isNull ? null : line, start, end - start);
            position++;
        }
        addChange(insertShape);
    }

    /** Inserts a complete row, or replaces the one with its key. */
    void insertRow(Tuple row) {
        Arrays.setAll(words, column -> convertValue(row, column));
        addChange(insertShape);
    }

    /** Sets the columns that row has, in the row with its key. */
    void updateRow(Tuple row) {
        int index = putKey(row);
        List<Integer> columns = new ArrayList<>();
        for (int column = 0; column < words.length; column++) {
            if (!row.missingColumns().get(column) && !table.primaryKey().contains(column)) {
                columns.add(column);
                words[index++] = convertValue(row, column);
            }
        }
        if (updateShape == null || !updateShape.getSetColumns().equals(columns)) {
            updateShape = ChangeShape.forUpdate(table, columns, List.of());
        }
        addChange(updateShape);
    }

    void deleteRow(Tuple row) {
        if (deleteShape == null) {
            deleteShape = ChangeShape.forDelete(table);
        }
        putKey(row);
        addChange(deleteShape);
    }

    void truncateTable() {
        addChange(ChangeShape.forDeleteWhere(table, Expressions.TRUE));
    }

    /** Returns a value as a word of the builder's pool. */
    long convertValue(Tuple row, int column) {
        return switch (row.values()[column]) {
            case null -> parseValue(column, null, 0, 0);
            case byte[] text -> parseValue(column, text, 0, text.length);
            default -> ERROR_WORD;
        };
    }

    /** Returns a SQL predicate that selects the row with the same key. */
    String formatKeyPredicate(Tuple row) {
        StringJoiner predicate = new StringJoiner(" AND ");
        for (int index : table.primaryKey()) {
            Column column = table.columns().get(index);
            String text = TextOutput.format(convertValue(row, index), column.type(), builder.getPool());
            predicate.add(SqlText.quoteIdentifier(column.name()) + " = " + SqlText.quoteLiteral(text));
        }
        return predicate.toString();
    }

    private int putKey(Tuple row) {
        int index = 0;
        for (int column : table.primaryKey()) {
            words[index++] = convertValue(row, column);
        }
        return index;
    }

    private void addChange(ChangeShape shape) {
        builder.addChange(shape, words);
        try {
            changeListener.run();
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            throw DivergenceException.createGap(
                    "source table \"%s\" has a row that is too large: %s", table.name(), failure.getMessage());
        }
    }

    /** A value that its column cannot hold becomes an error, except in a key, where it would identify no row. A dropped column gets its placeholder. */
    private long parseValue(int columnIndex, byte @Nullable [] text, int offset, int length) {
        Column column = table.columns().get(columnIndex);
        SourceType sourceType = sourceTypes[columnIndex];
        if (sourceType == null) {
            return placeholders
                    .computeIfAbsent(columnIndex, _ -> Evaluator.create(defaults.get(columnIndex), builder.getPool()))
                    .evaluate(words);
        }
        if (length > MAX_VALUE_BYTES && !table.primaryKey().contains(columnIndex)) {
            return ERROR_WORD;
        }
        try {
            long word = text == null
                    ? Words.NULL
                    : sourceType.parseValue(text, offset, length, column.type(), builder.getPool());
            checkers[columnIndex].checkWord(word, false, builder.getPool());
            return word;
        } catch (LockstepException failure) {
            if (table.primaryKey().contains(columnIndex)) {
                throw DivergenceException.createGap(
                        "key column \"%s\" of table \"%s\": %s", column.name(), table.name(), failure.getMessage());
            }
            return ERROR_WORD;
        }
    }

    private static byte unescapeByte(byte escaped) {
        int index = "bfnrtv".indexOf(escaped);
        return index < 0 ? escaped : (byte) "\b\f\n\r\t\013".charAt(index);
    }
}
