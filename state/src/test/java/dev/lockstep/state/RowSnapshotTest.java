package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.memory.MemoryUse;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSnapshotTest {
    private static final long STEP_MILLIS = 5_000;

    private final ValuePool pool = new ValuePool();

    @AutoClose
    private final StateStore store = new StateStore(pool, MemoryBudget.createUnlimited());

    private final RowTable table = store.openTable("t", TableModel.LAYOUT);
    private final TableModel model = new TableModel();
    private final TreeMap<Long, Map<List<Long>, List<Long>>> history = new TreeMap<>();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 40, 400})
    void looksUpKeysAndGroupsAtEveryReadableTimestamp(int groupCount) {
        for (int step = 0; step < 40; step++) {
            runStep(groupCount, random.nextInt(5 * groupCount));
            history.tailMap(store.getHorizon()).forEach((timestamp, rows) -> {
                List<Long> key = List.of((long) random.nextInt(groupCount), (long) random.nextInt(6));
                assertThat(lookUp(timestamp, key)).isEqualTo(Maps.filterKeys(rows, key::equals));
                assertThat(lookUp(timestamp, key.subList(0, 1)))
                        .isEqualTo(
                                Maps.filterKeys(rows, other -> other.getFirst().equals(key.getFirst())));
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40, 2000})
    void scansAPinnedTimestampWhileStepsContinue(int groupCount) {
        for (int round = 0; round < 4; round++) {
            for (int step = 0; step < 3; step++) {
                runStep(groupCount, 4 * groupCount);
            }
            long timestamp = store.getTimestamp() - (round % 3) * STEP_MILLIS;
            Map<List<Long>, List<Long>> rows = new HashMap<>();
            try (StateStore.Pin _ = store.pin(timestamp)) {
                RowSnapshot snapshot = new RowSnapshot(store, table, timestamp);
                for (long position = 0; position < RowTable.POSITION_LIMIT; runStep(groupCount, groupCount)) {
                    if (snapshot.catchUp()) {
                        Batch page = new Batch(4);
                        position = snapshot.readRange(position, groupCount / 2 + 1, page);
                        TableModel.addRows(page, pool, rows);
                    }
                }
            }
            assertThat(rows).isEqualTo(history.get(timestamp));
        }
    }

    @Test
    void catchesUpWithLongHistoryInSeveralCalls() {
        runStep(500, 3000);
        long timestamp = store.getTimestamp();
        for (int step = 0; step < 5; step++) {
            runStep(500, 50_000);
        }
        RowSnapshot snapshot = new RowSnapshot(store, table, timestamp);
        int callCount = 1;
        while (!snapshot.catchUp()) {
            callCount++;
        }
        Batch page = new Batch(4);
        snapshot.readRange(0, Integer.MAX_VALUE / 2, page);
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        TableModel.addRows(page, pool, rows);

        assertThat(callCount).isGreaterThan(1);
        assertThat(rows).isEqualTo(history.get(timestamp));
    }

    @Test
    void releasesHistoryAndDroppedTablesPastTheHorizon() {
        runStep(100, 1000);
        runStep(100, 1000);
        store.dropTable("t");
        assertThat(lookUp(STEP_MILLIS, List.of(3L)))
                .isEqualTo(Maps.filterKeys(history.get(STEP_MILLIS), key -> key.getFirst() == 3));

        store.beginStep(10 * StateStore.HISTORY_MILLIS);
        store.beginStep(10 * StateStore.HISTORY_MILLIS + 1);
        pool.sweep();

        assertThat(pool.getValueCount()).isZero();
    }

    @Test
    void returnsTheUndoMemoryOfABurstOfChanges() {
        MemoryBudget budget = MemoryBudget.createUnlimited();
        try (StateStore busyStore = new StateStore(pool, budget)) {
            RowTable counter = busyStore.openTable("t", TableLayout.of(0, 1).withVersioning(true));
            int row = counter.findOrInsert(new long[0]);
            busyStore.beginStep(1);
            for (int count = 0; count < 12_000_000; count++) {
                counter.set(row, 0, count);
            }
            long peakBytes = budget.getUsedBytes(MemoryUse.UNDO_LOGS);

            busyStore.beginStep(2 * StateStore.HISTORY_MILLIS);

            assertThat(budget.getUsedBytes(MemoryUse.UNDO_LOGS)).isLessThan(peakBytes / 2);
        }
        assertThat(budget.getUsedBytes(MemoryUse.UNDO_LOGS)).isZero();
    }

    @Test
    void undoesBatchedWritesOfAnyDifference() {
        long[] words = {0, 1, -1, (1 << 21) - 1, 1 << 21, -(1 << 21), 1 - (1 << 21), Long.MAX_VALUE, Words.MIN_INLINE};
        RowTable cells = store.openTable("cells", TableLayout.of(1, 1).withVersioning(true));
        int count = words.length * words.length;
        long[] oldWords = IntStream.range(0, count)
                .mapToLong(index -> words[index / words.length])
                .toArray();
        long[] newWords = IntStream.range(0, count)
                .mapToLong(index -> words[index % words.length])
                .toArray();
        int[] rows = new int[count];
        long[] addresses = new long[count];
        store.beginStep(1);
        cells.findOrInsertAll(new long[][] {LongStream.range(0, count).toArray()}, count, rows);
        cells.getAddresses(rows, count, addresses);
        cells.setAll(rows, addresses, count, 1, new long[count], oldWords);
        store.beginStep(2);
        cells.setAll(rows, addresses, count, 1, oldWords, newWords);

        for (int key = 0; key < count; key++) {
            Batch versions = new Batch(2);
            RowSnapshot.lookUp(store, cells, 1, List.of(new long[] {key}), versions);
            RowSnapshot.lookUp(store, cells, 2, List.of(new long[] {key}), versions);
            assertThat(Arrays.copyOf(versions.getColumn(1), versions.getRowCount()))
                    .containsExactly(oldWords[key], newWords[key]);
        }
    }

    private void runStep(int groupCount, int changeCount) {
        store.beginStep(store.getTimestamp() + STEP_MILLIS);
        double removalProbability = random.nextDouble();
        for (int index = 0; index < changeCount; index++) {
            model.generateChange(random, groupCount, removalProbability).applyTo(table, pool);
        }
        pool.sweep();
        history.put(store.getTimestamp(), model.copyRows());
    }

    private Map<List<Long>, List<Long>> lookUp(long timestamp, List<Long> prefix) {
        Batch batch = new Batch(4);
        RowSnapshot.lookUp(store, table, timestamp, List.of(TableModel.toWords(prefix, pool)), batch);
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        TableModel.addRows(batch, pool, rows);
        return rows;
    }
}
