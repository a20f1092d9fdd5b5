package dev.lockstep.state;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The expected content of a table with two key and two value columns, and random changes to both. A multiple of 5 is
 * stored as a handle, so that reference counting is exercised everywhere.
 */
public final class TableModel {
    public static final TableLayout LAYOUT = TableLayout.of(2, 2)
            .withGroupWidth(1)
            .withPartitioning(Partitioning.byColumns(0))
            .withVersioning(true);

    private final Map<List<Long>, List<Long>> valuesByKey = new HashMap<>();

    /** Sets a row, or removes it if {@code values} is empty. */
    public record Change(List<Long> key, List<Long> values) {
        public void applyTo(RowTable table, ValuePool pool) {
            long[] keyWords = toWords(key, pool);
            if (!values.isEmpty()) {
                int row = table.findOrInsert(keyWords);
                table.set(row, 2, toWord(values.get(0), pool));
                table.set(row, 3, toWord(values.get(1), pool));
            } else if (table.find(keyWords) != RowTable.ABSENT) {
                table.remove(table.find(keyWords));
            }
        }
    }

    /** Returns a random change after applying it to this model. */
    public Change generateChange(Random random, int groupCount, double removalProbability) {
        List<Long> key = List.of((long) random.nextInt(groupCount), (long) random.nextInt(6));
        if (random.nextDouble() < removalProbability) {
            valuesByKey.remove(key);
            return new Change(key, List.of());
        }
        List<Long> values = List.of((long) random.nextInt(100), random.nextLong() >> random.nextInt(2, 64));
        valuesByKey.put(key, values);
        return new Change(key, values);
    }

    public Map<List<Long>, List<Long>> copyRows() {
        return new HashMap<>(valuesByKey);
    }

    public static long[] toWords(List<Long> values, ValuePool pool) {
        return values.stream().mapToLong(value -> toWord(value, pool)).toArray();
    }

    public static Map<List<Long>, List<Long>> readAll(RowTable table, ValuePool pool) {
        Batch batch = new Batch(4);
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            table.readRows(new int[] {row}, 1, batch);
        }
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        addRows(batch, pool, rows);
        return rows;
    }

    /** Adds decoded rows to {@code rows}, and fails on a duplicate key. */
    public static void addRows(Batch batch, ValuePool pool, Map<List<Long>, List<Long>> rows) {
        for (int index = 0; index < batch.getRowCount(); index++) {
            List<Long> values = new ArrayList<>();
            for (long word : batch.copyRow(index)) {
                values.add(Words.isHandle(word) ? new BigInteger(pool.getBytes(word)).longValueExact() : word);
            }
            if (rows.put(List.copyOf(values.subList(0, 2)), List.copyOf(values.subList(2, 4))) != null) {
                throw new AssertionError("duplicate key in row=" + values);
            }
        }
    }

    private static long toWord(long value, ValuePool pool) {
        return value % 5 == 0 ? pool.intern(BigInteger.valueOf(value).toByteArray()) : value;
    }
}
