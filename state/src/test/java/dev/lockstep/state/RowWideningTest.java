package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowWideningTest {
    private static final int KEY_WIDTH = 2;
    private static final int GROUP_SIZE = 4;

    /** Adds a column in each of the first steps, so that the later ones meet rows that are still narrow. */
    @ParameterizedTest
    @CsvSource({"100, 1024", "262144, 1024", "1100000, 1024", "600000, 16"})
    void keepsRowsAndTheirHistoryWhileColumnsAreAdded(int rowCount, long budgetMegabytes, @TempDir Path directory) {
        ValuePool pool = new ValuePool();
        Random random = new Random(rowCount);
        try (MemoryBudget budget = MemoryBudget.create(budgetMegabytes << 20, directory);
                StateStore store = new StateStore(pool, budget)) {
            store.beginStep(1);
            RowTable table = store.openTable(
                    "t", TableLayout.of(KEY_WIDTH, 0).withGroupWidth(1).withVersioning(true));
            IntStream.range(0, rowCount).forEach(index -> table.findOrInsert(createKey(index)));
            long[] initialWords = {7, pool.intern(new byte[200]), Words.NULL};
            List<long[]> expectedColumns = new ArrayList<>();
            for (int step = 0; step < 9; step++) {
                store.beginStep(2L + step);
                table.remove(table.find(createKey(step)));
                if (step < initialWords.length) {
                    table.addColumns(new long[] {initialWords[step]});
                    expectedColumns.add(new long[rowCount]);
                    Arrays.fill(expectedColumns.getLast(), initialWords[step]);
                }
                // The updates of step 2 exceed the frames of a region.
                updateRows(
                        table,
                        random.ints(step == 2 ? 60_000 : 500, step + 1, rowCount)
                                .toArray(),
                        expectedColumns,
                        random);
            }

            assertThat(IntStream.range(12, rowCount).filter(index -> !hasRow(table, index, expectedColumns)))
                    .isEmpty();
            Batch earlier = new Batch(table.getLayout().getWidth());
            RowSnapshot.lookUp(
                    store,
                    table,
                    1,
                    IntStream.range(0, 100).mapToObj(RowWideningTest::createKey).toList(),
                    earlier);
            assertThat(IntStream.range(0, earlier.getRowCount()).mapToObj(earlier::copyRow))
                    .hasSize(100)
                    .allSatisfy(row -> assertThat(row).endsWith(initialWords));

            store.dropTable("t");
            LongStream.rangeClosed(1, 20).forEach(index -> store.beginStep(index * StateStore.HISTORY_MILLIS));
            assertThatThrownBy(() -> pool.release(initialWords[1])).hasMessageContaining("no references");
        }
    }

    private static void updateRows(RowTable table, int[] indexes, List<long[]> expectedColumns, Random random) {
        long[][] keys = new long[KEY_WIDTH][];
        Arrays.setAll(
                keys,
                column -> Arrays.stream(indexes)
                        .mapToLong(index -> createKey(index)[column])
                        .toArray());
        int[] rows = new int[indexes.length];
        table.findAllForUpdate(keys, rows.length, rows);
        for (int position = 0; position < rows.length; position++) {
            int column = random.nextInt(expectedColumns.size());
            expectedColumns.get(column)[indexes[position]] = position;
            table.set(rows[position], KEY_WIDTH + column, position);
        }
    }

    private static boolean hasRow(RowTable table, int index, List<long[]> expectedColumns) {
        int row = table.find(createKey(index));
        return table.getGroupSize(table.findGroup(new long[] {index / GROUP_SIZE})) == GROUP_SIZE
                && IntStream.range(0, expectedColumns.size())
                        .allMatch(column -> table.get(row, KEY_WIDTH + column)
                                == expectedColumns.get(column)[index]);
    }

    private static long[] createKey(int index) {
        return new long[] {index / GROUP_SIZE, index % GROUP_SIZE};
    }
}
