package dev.lockstep.dataflow.table;

import com.google.common.base.Ascii;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Names a table's rows and cells in error messages. Rows are in the table's column order. */
public final class RowDescriptions {
    private static final int MAX_VALUE_LENGTH = 100;

    private RowDescriptions() {}

    /** Returns the primary key as PostgreSQL shows it, such as {@code (branch, id)=(3, 7)}. */
    public static String describeKey(TableDefinition table, long[] row, ValuePool pool) {
        StringJoiner names = new StringJoiner(", ", "(", ")");
        StringJoiner values = new StringJoiner(", ", "(", ")");
        for (int index : table.primaryKey()) {
            Column column = table.columns().get(index);
            names.add(column.name());
            values.add(Ascii.truncate(TextOutput.format(row[index], column.type(), pool), MAX_VALUE_LENGTH, "..."));
        }
        return names + "=" + values;
    }

    /** Returns a phrase such as {@code the row (id)=(7) of table "accounts"}. */
    public static String describeRow(TableDefinition table, long[] row, ValuePool pool) {
        return "%s of table \"%s\""
                .formatted(table.hasPrimaryKey() ? "the row " + describeKey(table, row, pool) : "a row", table.name());
    }

    /** Returns a message for {@code errorWord} that names the row, and the first of {@code columns} that holds the error. */
    public static String describeError(
            TableDefinition table, long[] row, IntStream columns, long errorWord, ValuePool pool) {
        String cell = columns.filter(index -> index < table.columns().size() && row[index] == errorWord)
                .mapToObj(index -> "in column \"%s\" of"
                        .formatted(table.columns().get(index).name()))
                .findFirst()
                .orElse("for");
        return "%s %s %s".formatted(Words.toError(errorWord).getDescription(), cell, describeRow(table, row, pool));
    }
}
