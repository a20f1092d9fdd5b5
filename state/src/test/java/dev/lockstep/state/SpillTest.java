package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.memory.MemoryUse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SpillTest {
    private final ValuePool pool = new ValuePool();

    @Test
    void spillsRowsBeyondTheBudget(@TempDir Path directory) {
        long limitBytes = 16 << 20;
        try (MemoryBudget smallBudget = MemoryBudget.create(limitBytes, directory)) {
            try (StateStore smallStore = new StateStore(pool, smallBudget)) {
                RowTable table = smallStore.openTable("t", TableLayout.of(1, 31));
                long[][] keys = {LongStream.range(0, 300_000).toArray()};
                int[] rows = new int[keys[0].length];
                table.findOrInsertAll(keys, rows.length, rows);
                IntStream.range(0, rows.length).forEach(key -> table.set(rows[key], 31, -key));
                table.findAll(keys, rows.length, rows);

                assertThat(IntStream.range(0, rows.length).filter(key -> table.get(rows[key], 31) != -key))
                        .isEmpty();
                assertThat(smallBudget.getSpilledBytes()).isGreaterThan(3 * limitBytes);
            }
            assertThat(smallBudget.getSpilledBytes()).isZero();
        }
    }

    @Test
    void keepsRowsIntactWhenAnIndexDisplacesThem(@TempDir Path directory) {
        long limitBytes = 64 << 20;
        try (MemoryBudget smallBudget = MemoryBudget.create(limitBytes, directory);
                StateStore smallStore = new StateStore(pool, smallBudget)) {
            RowTable table = smallStore.openTable("t", TableLayout.of(1, 3));
            long[][] keys = {LongStream.range(0, 2_000_000).toArray()};
            int[] rows = new int[keys[0].length];
            table.findOrInsertAll(keys, rows.length, rows);
            int[] found = new int[rows.length];
            table.findAll(keys, rows.length, found);

            assertThat(Arrays.mismatch(found, rows)).isEqualTo(-1);
            assertThat(smallBudget.getSpilledBytes()).isPositive();
            assertThat(smallBudget.getResidentBytes()).isLessThanOrEqualTo(limitBytes);
        }
    }

    @Test
    void exceedsTheBudgetWhenTheSpillFileCannotBeWritten(@TempDir Path directory) {
        MemoryBudget brokenBudget = MemoryBudget.create(0, directory);
        brokenBudget.close();
        try (StateStore brokenStore = new StateStore(pool, brokenBudget)) {
            RowTable table = brokenStore.openTable("t", TableLayout.of(1, 31));
            int[] rows = new int[20_000];
            table.findOrInsertAll(new long[][] {LongStream.range(0, rows.length).toArray()}, rows.length, rows);

            assertThat(table.getRowCount()).isEqualTo(rows.length);
            assertThat(brokenBudget.getSpilledBytes()).isZero();
        }
    }

    @Test
    void keepsUpdatesRemovalsAndGroupsWhileCachedRowsAreEvicted(@TempDir Path directory) {
        int keyCount = 200_000;
        long limitBytes = 6 << 20;
        long[] expected = new long[keyCount];
        Random random = new Random(1);
        try (MemoryBudget budget = MemoryBudget.create(limitBytes, directory)) {
            try (StateStore store = new StateStore(pool, budget)) {
                RowTable table = store.openTable("t", TableLayout.of(2, 5).withGroupWidth(1));
                addToRows(table, LongStream.range(0, keyCount).toArray(), expected);
                for (int step = 1; step <= 100; step++) {
                    store.beginStep(step);
                    assertThat(budget.getCacheBytes()).isLessThanOrEqualTo(limitBytes / 6);
                    addToRows(
                            table,
                            random.longs(step % 10 == 0 ? 30_000 : 2000, 0, keyCount)
                                    .toArray(),
                            expected);
                    removeRows(table, random.longs(200, 0, keyCount).distinct().toArray(), expected);
                }

                assertThat(budget.getCacheBytes()).isPositive();
                assertThat(Arrays.mismatch(readByGroups(table, keyCount), expected))
                        .isEqualTo(-1);
            }
            assertThat(budget.getCacheBytes()).isZero();
            assertThat(budget.getResidentBytes()).isZero();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void movesTheTableThatIsLookedUpBackToMemory(@TempDir Path directory) {
        int keyCount = 400_000;
        long[] expected = new long[keyCount];
        Random random = new Random(1);
        try (MemoryBudget budget = MemoryBudget.create(48 << 20, directory);
                StateStore store = new StateStore(pool, budget)) {
            TableLayout layout = TableLayout.of(2, 5).withGroupWidth(1);
            RowTable table = store.openTable("hot", layout);
            addToRows(table, LongStream.range(0, keyCount).toArray(), expected);
            RowTable other = store.openTable("cold", layout);
            for (int step = 1; step <= 100; step++) {
                store.beginStep(step);
                addToRows(other, random.longs(20_000, 0, keyCount).toArray(), new long[keyCount]);
            }
            assertThat(budget.getSpilledBytes()).isPositive();
            store.dropTable("cold");
            for (int step = 101; step <= 140; step++) {
                store.beginStep(step);
                addToRows(table, random.longs(1000, 0, keyCount).toArray(), expected);
            }

            assertThat(budget.getSpilledBytes()).isZero();
            assertThat(Arrays.mismatch(readByGroups(table, keyCount), expected)).isEqualTo(-1);
        }
    }

    @Test
    void spillsTextAndReclaimsItAfterUpdatesAndADrop(@TempDir Path directory) {
        long limitBytes = 16 << 20;
        try (MemoryBudget budget = MemoryBudget.create(limitBytes, directory);
                StateStore store = new StateStore(budget)) {
            RowTable table = store.openTable("t", TableLayout.of(1, 1).withVersioning(true));
            for (int step = 1; step <= 4; step++) {
                store.beginStep(step * 2L * StateStore.HISTORY_MILLIS);
                store.getPool().sweep();
                for (int key = 0; key < 40_000; key++) {
                    int row = table.findOrInsert(new long[] {TextWords.fromString("document " + key, store.getPool())});
                    assertThat(TextWords.toString(table.get(row, 1), store.getPool()))
                            .isEqualTo(step == 1 ? "" : createText(key, step - 1));
                    table.set(row, 1, TextWords.fromString(createText(key, step), store.getPool()));
                }
            }
            store.rebalanceMemory();
            assertThat(budget.getResidentBytes()).isLessThanOrEqualTo(limitBytes);
            assertThat(budget.getUsedBytes(MemoryUse.VALUES))
                    .as("two versions of 40 MB")
                    .isBetween(80_000_000L, 110_000_000L);

            store.dropTable("t");
            for (int step = 5; step <= 6; step++) {
                store.beginStep(step * 2L * StateStore.HISTORY_MILLIS);
                store.getPool().sweep();
            }

            assertThat(store.getPool().getValueCount()).isZero();
            assertThat(budget.getUsedBytes(MemoryUse.VALUES)).isLessThan(8 << 20);
        }
    }

    private static String createText(int key, int version) {
        return (key + "/" + version).repeat(1 + key % 300);
    }

    /** Adds 1 to the last column of each key's row. */
    private static void addToRows(RowTable table, long[] keys, long[] expected) {
        int[] rows = new int[keys.length];
        table.findOrInsertAll(toKeyColumns(keys), keys.length, rows);
        for (int index = 0; index < keys.length; index++) {
            table.set(rows[index], 6, table.get(rows[index], 6) + 1);
            expected[(int) keys[index]]++;
        }
    }

    private static void removeRows(RowTable table, long[] keys, long[] expected) {
        int[] rows = new int[keys.length];
        table.findAll(toKeyColumns(keys), keys.length, rows);
        int[] presentRows =
                Arrays.stream(rows).filter(row -> row != RowTable.ABSENT).toArray();
        table.removeAll(presentRows, presentRows.length);
        Arrays.stream(keys).forEach(key -> expected[(int) key] = 0);
    }

    private static long[] readByGroups(RowTable table, int keyCount) {
        long[] values = new long[keyCount];
        for (long group = 0; group < keyCount / 4; group++) {
            for (int row = table.findGroup(new long[] {group});
                    row != RowTable.ABSENT;
                    row = table.getNextInGroup(row)) {
                values[(int) table.get(row, 1)] += table.get(row, 6);
            }
        }
        return values;
    }

    private static long[][] toKeyColumns(long[] keys) {
        return new long[][] {Arrays.stream(keys).map(key -> key / 4).toArray(), keys};
    }
}
