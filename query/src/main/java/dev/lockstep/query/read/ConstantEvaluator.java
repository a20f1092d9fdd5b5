package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.query.Backend;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.PlanEvaluator;
import dev.lockstep.sql.statement.Statement.Select;
import java.util.ArrayList;
import java.util.List;

/** Runs the binder's constant queries under the limits of the session's statement. */
public record ConstantEvaluator(Backend backend, Waiter waiter) implements PlanEvaluator {
    private static final int MAX_VALUE_COUNT = 1_000_000;

    @Override
    public List<List<Expression>> evaluateRows(Select query) {
        List<List<Expression>> rows = new ArrayList<>();
        try (RowCursor cursor =
                new QueryRunner(backend, waiter, new Snapshot(0, backend.getCachedCatalog())).run(query)) {
            for (Batch batch = cursor.fetchBatch(); batch != null; batch = cursor.fetchBatch()) {
                for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
                    List<Expression> row = new ArrayList<>();
                    for (Column column : query.columns()) {
                        row.add(new Literal(
                                Values.toObject(batch.getWord(row.size(), rowIndex), column.type(), cursor.getPool()),
                                column.type()));
                    }
                    rows.add(row);
                    SqlLimits.checkLimit(
                            "value count of a recursive query", (long) rows.size() * row.size(), MAX_VALUE_COUNT);
                }
            }
        }
        return rows;
    }
}
