package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Values;
import dev.lockstep.query.StatementResult.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Runs SQL and formats each result row as its values, separated by bars. */
final class Scripts {
    private Scripts() {}

    static List<String> runScript(SqlSession target, String script) {
        List<String> lines = new ArrayList<>();
        target.executeScript(script, rows -> formatRows(rows, lines));
        return lines;
    }

    private static void formatRows(Rows rows, List<String> lines) {
        for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
            for (int row = 0; row < batch.getRowCount(); row++) {
                StringJoiner line = new StringJoiner("|");
                for (int column = 0; column < batch.getColumnCount(); column++) {
                    line.add(String.valueOf(Values.toObject(
                            batch.getWord(column, row),
                            rows.columns().get(column).type(),
                            rows.cursor().getPool())));
                }
                lines.add(line.toString());
            }
        }
    }
}
