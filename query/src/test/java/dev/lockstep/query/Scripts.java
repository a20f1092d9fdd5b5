package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.query.StatementResult.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs SQL and formats each result row as its values, separated by bars. */
final class Scripts {
    private Scripts() {}

    static List<String> runScript(SqlSession target, String script) {
        List<String> lines = new ArrayList<>();
        target.executeScript(script, rows -> formatRows(rows, lines));
        return lines;
    }

    /** Runs a script, and returns the SQLSTATE of its failure, or "ok". */
    static String findOutcome(SqlSession target, String script) {
        try {
            runScript(target, script);
            return "ok";
        } catch (LockstepException failure) {
            return failure.getCode().getSqlState();
        }
    }

    /** Returns the statements that create a materialized view for each query, named v and a number from {@code firstIndex} on. */
    static String formatViews(int firstIndex, List<String> queries) {
        return IntStream.range(0, queries.size())
                .mapToObj(index ->
                        "CREATE MATERIALIZED VIEW v%d AS %s;".formatted(firstIndex + index, queries.get(index)))
                .collect(Collectors.joining());
    }

    private static void formatRows(Rows rows, List<String> lines) {
        for (Batch batch; (batch = rows.cursor().fetchBatch()) != null; ) {
            lines.addAll(formatBatch(batch, rows.columns(), rows.cursor().getPool()));
        }
    }

    static List<String> formatBatch(Batch batch, List<Column> columns, ValuePool pool) {
        List<String> lines = new ArrayList<>();
        for (int row = 0; row < batch.getRowCount(); row++) {
            StringJoiner line = new StringJoiner("|");
            for (int column = 0; column < batch.getColumnCount(); column++) {
                line.add(String.valueOf(Values.toObject(
                        batch.getWord(column, row), columns.get(column).type(), pool)));
            }
            lines.add(line.toString());
        }
        return lines;
    }
}
