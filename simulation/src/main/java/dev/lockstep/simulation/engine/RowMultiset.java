package dev.lockstep.simulation.engine;

import com.google.common.collect.Maps;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A Z-set of rows in text form, so that the engine's rows and the model's compare whatever their Java types. */
record RowMultiset(Map<String, Long> weights) {
    /** Stands for the contents of a view that is in error. */
    static final RowMultiset ERROR = new RowMultiset(Map.of("error", 1L));

    RowMultiset() {
        this(new TreeMap<>());
    }

    void addRow(@Nullable Object... values) {
        addWeight(Arrays.toString(values), 1);
    }

    /** Adds rows as {@link ColumnCodec#encodeBatch} writes them. */
    void addEncodedRows(byte[] encoded, List<Column> columns) {
        Batch batch = new Batch(columns.size());
        ValuePool pool = new ValuePool();
        new ColumnCodec().decodeBatch(new ByteReader(encoded), batch, pool);
        for (int row = 0; row < batch.getRowCount(); row++) {
            @Nullable Object[] values = new Object[columns.size()];
            for (int column = 0; column < values.length; column++) {
                values[column] = Values.toObject(
                        batch.getWord(column, row), columns.get(column).type(), pool);
            }
            addWeight(Arrays.toString(values), batch.getWeight(row));
        }
    }

    /** Returns the rows whose first column is {@code key}. */
    RowMultiset selectKey(long key) {
        return equals(ERROR) ? this : new RowMultiset(Maps.filterKeys(weights, row -> row.startsWith("[" + key + ",")));
    }

    RowMultiset copyRows() {
        return new RowMultiset(new TreeMap<>(weights));
    }

    private void addWeight(String row, long weight) {
        weights.merge(row, weight, Long::sum);
        weights.remove(row, 0L);
    }
}
