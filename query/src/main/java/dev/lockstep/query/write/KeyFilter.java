package dev.lockstep.query.write;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.write.StoredRows.RowConsumer;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Looks up primary keys in a named snapshot, whose rows only a filter can select. {@code keys} has its handles in {@code keyPool}. */
record KeyFilter(TableDefinition table, Batch keys, ValuePool keyPool) {
    /** Returns a filter that accepts each combination of the keys' values. Unlike a disjunction of whole keys, it is a lookup. */
    Expression createFilter() {
        List<Expression> conjuncts = new ArrayList<>();
        for (int index = 0; index < keys.getColumnCount(); index++) {
            int column = table.primaryKey().get(index);
            DataType type = table.columns().get(column).type();
            conjuncts.add(Expressions.or(Arrays.stream(keys.getColumn(index), 0, keys.getRowCount())
                    .distinct()
                    .filter(word -> !Words.isNullOrError(word))
                    .mapToObj(word -> Calls.bind(
                            ScalarFunction.EQUAL,
                            new Expression.ColumnReference(column, type),
                            new Expression.Literal(Values.toObject(word, type, keyPool), type)))
                    .toList()));
        }
        return Expressions.and(conjuncts);
    }

    /** Returns a consumer that passes only the rows with one of the keys on to {@code consumer}. */
    RowConsumer selectRows(RowConsumer consumer) {
        List<Integer> keyColumns =
                IntStream.range(0, keys.getColumnCount()).boxed().toList();
        Set<Long> keyHashes = IntStream.range(0, keys.getRowCount())
                .mapToObj(row -> hashKey(keys, row, keyColumns, keyPool))
                .collect(Collectors.toSet());
        return (rows, pool) -> {
            Batch selected = new Batch(rows.getColumnCount());
            for (int row = 0; row < rows.getRowCount(); row++) {
                if (keyHashes.contains(hashKey(rows, row, table.primaryKey(), pool))) {
                    selected.appendRow(rows, row, rows.getWeight(row));
                }
            }
            return consumer.acceptRows(selected, pool);
        };
    }

    private static long hashKey(Batch rows, int row, List<Integer> columns, ValuePool pool) {
        long hash = Hashing.SEED;
        for (int column : columns) {
            hash = Hashing.combine(hash, pool.hash(rows.getWord(column, row)));
        }
        return hash;
    }
}
