package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that exhausts the account loses most of its rows in one step. */
class RemovedRowsTest {
    private static final int ROW_COUNT = 400_000;

    @AutoClose
    private MemoryBudget budget;

    private StateStore store;
    private RowTable table;

    @BeforeEach
    void fillTable(@TempDir Path directory) {
        budget = MemoryBudget.create(24 << 20, Long.MAX_VALUE, 0, directory);
        store = new StateStore(budget);
        table = store.openTable("t", TableLayout.of(2, 6).withGroupWidth(1).withVersioning(true));
        store.beginStep(1);
        insertRows(0, ROW_COUNT);
        store.beginStep(2);
        assertThat(budget.isExhausted()).isTrue();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void indexesOneLargeStepInSlices() {
        removeRows(ROW_COUNT);
        RowSnapshot snapshot = new RowSnapshot(store, table, 1);

        assertThat(snapshot.catchUp()).isFalse();

        while (!snapshot.catchUp()) {
            store.beginStep(store.getTimestamp() + 1);
        }
        Batch rows = new Batch(2);
        for (long position = 0; position < RowTable.POSITION_LIMIT; ) {
            position = snapshot.readRange(position, 512, rows);
        }
        assertThat(Arrays.stream(rows.getColumn(1), 0, rows.getRowCount())
                        .sorted()
                        .toArray())
                .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
    }

    @Test
    void declinesToLookUpAGroupThatWasLarge() {
        removeRows(ROW_COUNT);
        Batch rows = new Batch(2);

        RowSnapshot.lookUp(store, table, 1, List.of(new long[] {0}), rows);

        assertThat(rows.getRowCount()).isZero();
    }

    @Test
    void freesTheMemoryOfAnEmptiedTable() {
        removeRows(ROW_COUNT);
        passHistory();

        assertThat(table.getSizeBytes()).isLessThan(1000);
        assertThat(budget.isExhausted()).isFalse();

        long emptyTimestamp = store.getTimestamp();
        store.beginStep(emptyTimestamp + 1);
        insertRows(0, 3);
        Batch rows = new Batch(2);
        RowSnapshot.lookUp(store, table, emptyTimestamp, List.of(new long[] {0}), rows);
        assertThat(rows.getRowCount()).isZero();
        RowSnapshot.lookUp(store, table, emptyTimestamp + 1, List.of(new long[] {0}), rows);
        assertThat(rows.getRowCount()).isEqualTo(3);
    }

    @Test
    void countsTheSpaceOfRemovedRowsAsFreeUntilItIsReused() {
        removeRows(ROW_COUNT - 1000);
        passHistory();
        assertThat(budget.isExhausted()).isFalse();

        insertRows(0, ROW_COUNT - 1000);
        passHistory();

        assertThat(budget.isExhausted()).isTrue();
        assertThat(table.getRowCount()).isEqualTo(ROW_COUNT);
        assertThat(table.getStorage().getRowLimit()).isEqualTo(ROW_COUNT);
    }

    private void insertRows(long fromKey, long toKey) {
        LongStream.range(fromKey, toKey).forEach(key -> table.findOrInsert(new long[] {0, key}));
    }

    private void removeRows(int count) {
        LongStream.range(0, count).forEach(key -> table.remove(table.find(new long[] {0, key})));
    }

    private void passHistory() {
        for (int second = 0; second < 70; second++) {
            store.beginStep(store.getTimestamp() + 1000);
        }
    }
}
