package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of encoded rows that refer to the same long values. A row is (id, value). */
final class RepeatedValueTest {
    private static final ShardRange WHOLE = new ShardRange(0, 1);
    private static final int ROW_COUNT = 1024;
    private static final int VALUE_BYTES = 50_000;

    private static final TableLayout JOIN_LAYOUT = TableLayout.of(2, 1).withGroupWidth(1);

    private final StateStore store = new StateStore(new ValuePool(), MemoryBudget.createUnlimited());
    private final PartStore parts = new PartStore();

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void checkpointsFewValuesOnceEach(int valueCount) {
        checkCheckpoint(valueCount);
    }

    @Test
    void checkpointsManyValuesOnceEach() {
        checkCheckpoint(100);
    }

    /** The deleted values are swept, so their handles would denote the new ones. */
    @Test
    void checkpointsValuesOnceWhileTheirRowsChange() {
        store.beginStep(1);
        RowTable table = store.openTable("rows", TableLayout.of(1, 1));
        setValues(table, id -> id % 100);
        CheckpointWriter writer = new CheckpointWriter(store, WHOLE, null, new byte[0]);
        store.beginStep(2);
        setValues(table, id -> 100 + id % 100);
        store.getPool().sweep();

        CheckpointManifest base = parts.writeCheckpoint(writer, () -> {});
        CheckpointManifest increment =
                parts.writeCheckpoint(new CheckpointWriter(store, WHOLE, base, new byte[0]), () -> {});

        assertThat(getWrittenBytes()).isLessThan(210L * VALUE_BYTES);
        assertThat(checkRestore(base, WHOLE, id -> id % 100)).isEqualTo(ROW_COUNT);
        assertThat(IntStream.range(0, 3)
                        .map(index -> checkRestore(increment, new ShardRange(index, 3), id -> 100 + id % 100))
                        .sum())
                .isEqualTo(ROW_COUNT);
        store.getPool().sweep();
        assertThat(store.getPool().getValueCount()).isEqualTo(100);
    }

    @Test
    void storesTheValuesOfARunOnceEach() {
        int rowCount = 200_000;
        int runRowCount = 20_000;
        CheckpointManifest manifest = null;
        try (StateStore offloading = parts.createStore(WHOLE, 1 << 18)) {
            DeltaTable table = offloading.openDeltaTable("rows", JOIN_LAYOUT);
            for (int firstKey = 0; firstKey < rowCount; firstKey += runRowCount) {
                offloading.beginStep(firstKey + 1L);
                long[] handles = IntStream.range(0, 100)
                        .mapToLong(index -> offloading.getPool().intern(Arrays.copyOf(createValue(index), 1_000)))
                        .toArray();
                long[] keys = LongStream.range(firstKey, (long) firstKey + runRowCount)
                        .toArray();
                long[] values =
                        Arrays.stream(keys).map(key -> handles[(int) key % 100]).toArray();
                long[] weights = LongStream.generate(() -> 1).limit(runRowCount).toArray();
                table.appendRows(new long[][] {keys, values, weights}, runRowCount);
                manifest = parts.writeCheckpoint(
                        new CheckpointWriter(offloading, WHOLE, manifest, new byte[0]), offloading.getPool()::sweep);
            }
            offloading.confirmCheckpoint(manifest);
            table.findRows(new long[] {1}, new IntArrayList(), _ -> {});
            IntStream.range(0, 20).forEach(_ -> offloading.beginStep(rowCount));
            offloading.getPool().sweep();
            assertThat(offloading.getPool().getValueCount()).isZero();
        }

        assertThat(manifest.tables().getFirst().runs().merges()).isNotEmpty();
        assertThat(getWrittenBytes()).isLessThan(2 * 30L * rowCount);
        try (StateStore restored =
                parts.restoreCheckpoint(parts.createStore(WHOLE, 1 << 18), WHOLE, List.of(manifest))) {
            DeltaTable rows = restored.openDeltaTable("rows", JOIN_LAYOUT);
            assertThat(rows.getRowCount()).isBetween(rowCount - 2_000L, rowCount + 2_000L);
            List<byte[]> expectedValues = IntStream.range(0, 100)
                    .mapToObj(index -> Arrays.copyOf(createValue(index), 1_000))
                    .toList();
            // The row count is an estimate during a merge, so every key is looked up.
            for (int key = 0; key < rowCount; key++) {
                IntArrayList found = new IntArrayList();
                rows.findRows(new long[] {key}, new IntArrayList(), found::addAll);
                assertThat(found.size()).isOne();
                assertThat(restored.getPool().getBytes(Memory.getWord(rows.getAddress(found.getInt(0)), 1)))
                        .isEqualTo(expectedValues.get(key % 100));
                rows.clearFoundRows();
            }
        }
    }

    @Test
    void writesARunOfDistinctLongGroupKeysInBoundedSlices() {
        try (StateStore offloading = parts.createStore(WHOLE, 1)) {
            ValuePool pool = offloading.getPool();
            long[] keys = IntStream.range(0, 256)
                    .mapToLong(index -> pool.intern(createValue(index)))
                    .toArray();
            long[] numbers = LongStream.rangeClosed(1, keys.length).toArray();
            DeltaTable table = offloading.openDeltaTable("rows", JOIN_LAYOUT);
            table.appendRows(new long[][] {keys, numbers, numbers}, keys.length);
            int[] partCount = {0};

            offloading.confirmCheckpoint(parts.writeCheckpoint(
                    new CheckpointWriter(offloading, WHOLE, null, new byte[0]), () -> {
                        assertThat(parts.getParts().size()).isLessThanOrEqualTo(partCount[0] + 2);
                        partCount[0] = parts.getParts().size();
                    }));
            offloading.beginStep(1);
            pool.sweep();

            assertThat(pool.getValueCount()).isZero();
            IntArrayList found = new IntArrayList();
            table.findRows(new long[] {pool.intern(createValue(7))}, new IntArrayList(), found::addAll);
            assertThat(found.intStream().mapToLong(row -> Memory.getWord(table.getAddress(row), 1)))
                    .containsExactly(8L);
        }
    }

    private StateStore restoreStore(CheckpointManifest manifest, ShardRange range) {
        StateStore restored = new StateStore(new ValuePool(), MemoryBudget.createUnlimited());
        CheckpointRestorer restorer = new CheckpointRestorer(restored, range, List.of(manifest));
        for (CheckpointManifest.Part part : restorer.getParts()) {
            restorer.acceptPart(parts.readPart(part));
            restored.getPool().sweep();
        }
        return restored;
    }

    private void setValues(RowTable table, IntUnaryOperator valueIndex) {
        for (int id = 0; id < ROW_COUNT; id++) {
            long handle = store.getPool().intern(createValue(valueIndex.applyAsInt(id)));
            table.set(table.findOrInsert(new long[] {id}), 1, handle);
        }
    }

    /** Returns the number of rows that {@code range} restores. */
    private int checkRestore(CheckpointManifest manifest, ShardRange range, IntUnaryOperator valueIndex) {
        try (StateStore restored = restoreStore(manifest, range)) {
            RowTable rows = restored.findTable("rows");
            Set<Long> handles = new HashSet<>();
            for (int id = 0; id < ROW_COUNT; id++) {
                int row = rows.find(new long[] {id});
                if (row != RowTable.ABSENT) {
                    handles.add(rows.get(row, 1));
                    assertThat(restored.getPool().getBytes(rows.get(row, 1)))
                            .isEqualTo(createValue(valueIndex.applyAsInt(id)));
                }
            }
            assertThat(restored.getPool().getValueCount()).isEqualTo(handles.size());
            return rows.getRowCount();
        }
    }

    private long getWrittenBytes() {
        return parts.getParts().stream().mapToLong(part -> part.length).sum();
    }

    private void checkCheckpoint(int valueCount) {
        store.beginStep(1);
        RowTable table = store.openTable("rows", TableLayout.of(1, 1));
        setValues(table, id -> id % valueCount);
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(store, WHOLE, null, new byte[0]), () -> {});

        assertThat(checkRestore(manifest, WHOLE, id -> id % valueCount)).isEqualTo(ROW_COUNT);
        assertThat(getWrittenBytes()).as("checkpoint size").isLessThan((valueCount + 1L) * VALUE_BYTES);
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        value[0] = (byte) index;
        return value;
    }
}
