package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import java.util.List;
import java.util.StringJoiner;

/** Collects the rows of {@link TableDefinition#MISSED_UPDATES}, such as {@code account_id = 7}, {@code balance += 5.00}. */
final class MissedUpdates {
    private final ValuePool pool;
    private final Batch rows =
            new Batch(TableDefinition.MISSED_UPDATES.columns().size());

    MissedUpdates(ValuePool pool) {
        this.pool = pool;
    }

    /** Returns the collected rows, which the caller clears. */
    Batch getRows() {
        return rows;
    }

    void record(long timestamp, TableDefinition table, ChangeList.Group group, int row) {
        ChangeShape shape = group.shape();
        List<Integer> wordColumns = shape.getWordColumns(table);
        int firstAddendIndex = wordColumns.size() - shape.getAddColumns().size();
        StringJoiner key = new StringJoiner(", ");
        StringJoiner change = new StringJoiner(", ");
        for (int index = 0; index < wordColumns.size(); index++) {
            Column column = table.columns().get(wordColumns.get(index));
            long word = group.words().getWord(index, row);
            String value = word == Words.NULL ? "NULL" : TextOutput.format(word, column.type(), pool);
            (index < table.primaryKey().size() ? key : change)
                    .add(column.name() + (index < firstAddendIndex ? " = " : " += ") + value);
        }
        if (shape.getKind().hasRule()) {
            shape.getRule()
                    .assignments()
                    .forEach(assignment -> change.add(
                            table.columns().get(assignment.columnIndex()).name() + " = (expression)"));
        }
        rows.appendRow(
                new long[] {timestamp, toWord(table.name()), toWord(key.toString()), toWord(change.toString())}, 1);
    }

    private long toWord(String text) {
        return TextWords.fromString(text, pool);
    }
}
