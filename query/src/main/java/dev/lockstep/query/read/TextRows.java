package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.StatementResult.Rows;
import java.util.List;

/** Results with one text column, for SHOW and EXPLAIN. */
public final class TextRows {
    private TextRows() {}

    public static Rows create(String tag, String columnName, List<String> lines) {
        ValuePool pool = new ValuePool();
        Batch rows = new Batch(1);
        lines.forEach(line -> rows.appendRow(new long[] {TextWords.fromString(line, pool)}, 1));
        return new Rows(
                tag,
                List.of(new Column(columnName, DataType.TEXT, false)),
                new ExpandingCursor(RowSource.of(rows), 1, lines.size(), pool));
    }
}
