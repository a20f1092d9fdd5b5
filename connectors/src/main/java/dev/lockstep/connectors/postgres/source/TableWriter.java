package dev.lockstep.connectors.postgres.source;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeDraft.Role;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.text.TextInput;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Adds changes of one table to the open transaction. A row is each column's value in PostgreSQL's text format. */
final class TableWriter {
    private final TableDefinition table;
    private final SourceWriter writer;
    private final ChangeDraft draft;

    TableWriter(TableDefinition table, SourceWriter writer) {
        this.table = table;
        this.writer = writer;
        this.draft = new ChangeDraft(table, writer.getBuilder());
    }

    void insertRow(@Nullable String[] row) {
        for (int column = 0; column < row.length; column++) {
            putValue(Role.VALUE, column, row[column]);
        }
        draft.appendInsert();
        writer.sendIfFull();
    }

    /** Sets all columns but unchangedColumns in the row with the same key. */
    void updateRow(@Nullable String[] row, BitSet unchangedColumns) {
        for (int column = 0; column < row.length; column++) {
            if (!unchangedColumns.get(column)) {
                putValue(table.primaryKey().contains(column) ? Role.KEY : Role.VALUE, column, row[column]);
            }
        }
        draft.appendUpdate();
        writer.sendIfFull();
    }

    void deleteRow(@Nullable String[] row) {
        table.primaryKey().forEach(column -> putValue(Role.KEY, column, row[column]));
        draft.appendDelete();
        writer.sendIfFull();
    }

    void truncateTable() {
        writer.getBuilder().addChange(ChangeShape.forDeleteWhere(table, Expressions.TRUE));
        writer.sendIfFull();
    }

    private void putValue(Role role, int columnIndex, @Nullable String text) {
        Column column = table.columns().get(columnIndex);
        long word;
        try {
            word = text == null
                    ? Words.NULL
                    : TextInput.parse(text, column.type(), writer.getBuilder().getPool());
        } catch (LockstepException failure) {
            throw ConnectorException.createPermanent(
                    "column \"%s\" of table \"%s\": %s", column.name(), table.name(), failure.getMessage());
        }
        draft.putWord(role, columnIndex, word);
    }
}
