package dev.lockstep.dataflow.table;

import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.HashMap;
import java.util.Map;

/** Normalizes primary keys, so that values that SQL considers equal, such as 1.0 and 1.00, are one key. */
public final class KeyNormalizer {
    private final Map<Integer, Expression> expressionsByKeyIndex = new HashMap<>();

    public KeyNormalizer(TableDefinition table) {
        for (int index = 0; index < table.primaryKey().size(); index++) {
            Expression column = new Expression.ColumnReference(
                    0, table.columns().get(table.primaryKey().get(index)).type());
            Expression normalized = Calls.normalizeKey(column);
            if (!normalized.equals(column)) {
                expressionsByKeyIndex.put(index, normalized);
            }
        }
    }

    /** Normalizes the first {@code rowCount} keys in place. */
    public void normalizeKeys(long[][] keyColumns, int rowCount, ValuePool pool) {
        expressionsByKeyIndex.forEach((index, expression) -> {
            Evaluator normalizer = Evaluator.create(expression, pool);
            for (int row = 0; row < rowCount; row++) {
                keyColumns[index][row] = normalizer.evaluate(new long[] {keyColumns[index][row]});
            }
        });
    }
}
