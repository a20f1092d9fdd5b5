package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
    private final ValuePool pool = new ValuePool();
    private final MemoryBudget budget = MemoryBudget.createUnlimited();
    private final StateStore store = new StateStore(pool, budget);

    @AfterEach
    void closeStore() {
        store.close();
        assertThat(budget.getResidentBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 3000})
    void matchesModelUnderRandomChanges(int groupCount) {
        RowTable table = store.openTable("t", TableModel.LAYOUT.withVersioning(false));
        TableModel model = new TableModel();
        Random random = new Random(groupCount);
        for (int round = 0; round < 20; round++) {
            for (int index = 0; index < 3000; index++) {
                model.generateChange(random, groupCount, round % 4 / 4.0).applyTo(table, pool);
            }
            pool.sweep();
            assertThat(TableModel.readAll(table, pool)).isEqualTo(model.copyRows());
            assertThat(readByGroups(table, groupCount)).isEqualTo(model.copyRows());
        }
        store.dropTable("t");
        store.beginStep(1);
        pool.sweep();
        assertThat(pool.getValueCount()).isZero();
    }

    @Test
    void findsEveryKeyAcrossIndexSplitsAndRemovals() {
        int keyCount = 1_000_000;
        RowTable table = store.openTable("t", TableLayout.of(1, 1));
        long[][] keys = {LongStream.range(0, 2L * keyCount).map(key -> key / 2).toArray()};
        int[] rows = new int[2 * keyCount];
        table.findOrInsertAll(keys, rows.length, rows);
        assertThat(table.getRowCount()).isEqualTo(keyCount);
        for (int key = 0; key < keyCount; key += 3) {
            table.remove(rows[2 * key]);
        }

        int[] found = new int[rows.length];
        table.findAll(keys, rows.length, found);
        IntArrayList scanned = new IntArrayList();
        for (long from = 0, to; from < RowTable.POSITION_LIMIT; from = to) {
            to = table.getRangeEnd(from, 777);
            int start = scanned.size();
            table.scanRange(from, to, scanned);
            if (scanned.size() > start) {
                assertThat(table.getPosition(new long[] {table.get(scanned.topInt(), 0)}))
                        .isBetween(from, to - 1);
            }
        }

        assertThat(IntStream.range(0, rows.length)
                        .filter(index -> found[index] != (index / 2 % 3 == 0 ? RowTable.ABSENT : rows[index])))
                .isEmpty();
        assertThat(scanned.size()).isEqualTo(table.getRowCount());
        assertThat(scanned.intStream().filter(table::contains).distinct().count())
                .isEqualTo(table.getRowCount());
    }

    @Test
    void findsSmallKeysAfterTheyAreInsertedOrRemoved() {
        RowTable table = store.openTable("t", TableLayout.of(1, 0));
        Random random = new Random(1);
        long[][] keys = {LongStream.range(0, 50).toArray()};
        int[] rows = new int[50];
        for (int round = 0; round < 500; round++) {
            int row = table.findOrInsert(new long[] {random.nextInt(rows.length)});
            if (random.nextBoolean()) {
                table.remove(row);
            }
            for (int lookup = 0; lookup < 2; lookup++) {
                table.findAll(keys, rows.length, rows);
                assertThat(rows)
                        .isEqualTo(Arrays.stream(keys[0])
                                .mapToInt(key -> table.find(new long[] {key}))
                                .toArray());
            }
        }
    }

    @Test
    void linksBatchedInsertsIntoOneLargeGroup() {
        RowTable table = store.openTable("t", TableLayout.of(1, 0).withGroupWidth(0));
        int[] rows = new int[100_000];
        table.findOrInsertAll(new long[][] {LongStream.range(0, rows.length).toArray()}, rows.length, rows);
        table.remove(rows[rows.length - 1]);
        table.removeAll(rows, 1000);

        int head = table.findGroup(new long[0]);

        assertThat(table.getGroupSize(head)).isEqualTo(rows.length - 1001);
        assertThat(IntStream.iterate(head, row -> row != RowTable.ABSENT, table::getNextInGroup)
                        .count())
                .isEqualTo(rows.length - 1001);
    }

    @Test
    void rejectsAnotherLayoutForAnOpenTable() {
        store.openTable("t", TableLayout.of(1, 1));

        assertThatThrownBy(() -> store.openTable("t", TableLayout.of(2, 1)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("table=t");
    }

    private Map<List<Long>, List<Long>> readByGroups(RowTable table, int groupCount) {
        long[][] prefixes = {
            TableModel.toWords(LongStream.range(0, groupCount).boxed().toList(), pool)
        };
        int[] heads = new int[groupCount];
        table.findGroups(prefixes, groupCount, heads);
        Batch batch = new Batch(4);
        for (int head : heads) {
            int[] rows = IntStream.iterate(head, row -> row != RowTable.ABSENT, table::getNextInGroup)
                    .toArray();
            assertThat(rows).hasSize(head == RowTable.ABSENT ? 0 : table.getGroupSize(head));
            table.readRows(rows, rows.length, batch);
        }
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        TableModel.addRows(batch, pool, rows);
        return rows;
    }
}
