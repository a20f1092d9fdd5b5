package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of chains whose keys and values are handles, some of them shared values. Each denotes an integer. */
final class RescaledValueTest {
    private static final int KEY_COUNT = 10_000;
    private static final int CHECKPOINT_COUNT = 4;
    private static final TableLayout DELTA_LAYOUT =
            TableLayout.of(2, 1).withGroupWidth(1).withPartitioning(Partitioning.byColumns(0));

    @AutoClose
    private final StateStore store = new StateStore(MemoryBudget.createUnlimited());

    private final PartStore parts = new PartStore();
    private @Nullable CheckpointManifest manifest;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7})
    void restoresEachRowOnTheShardOfItsKey(int shardCount) {
        Random random = new Random(shardCount);
        Map<Integer, Integer> expected = new HashMap<>();
        for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
            for (int count = 0; count < (checkpoint == 0 ? KEY_COUNT : KEY_COUNT / 8); count++) {
                int key = random.nextInt(KEY_COUNT);
                RowTable table = store.openTable("rows" + key % 2, TableLayout.of(1, 2));
                table.allowPatches();
                int row = table.findOrInsert(new long[] {encodeValue(key)});
                int value = random.nextInt(KEY_COUNT / 2);
                table.set(row, 2, encodeValue(value));
                expected.put(key, value);
                if (count % 5 == 0) {
                    table.remove(row);
                    expected.remove(key);
                }
            }
            writeCheckpoint();
        }

        Map<Integer, Integer> actual = new HashMap<>();
        restoreShards(shardCount, (restored, range) -> {
            ValuePool pool = restored.getPool();
            Set<Long> handles = new HashSet<>();
            for (RowTable table : restored.getTables()) {
                for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
                    long key = table.get(row, 0);
                    assertThat(range.contains(Hashing.combine(Hashing.SEED, pool.hash(key))))
                            .isTrue();
                    actual.put(decodeValue(key, pool), decodeValue(table.get(row, 2), pool));
                    handles.addAll(List.of(key, table.get(row, 2)));
                }
            }
            assertThat(pool.getValueCount()).isEqualTo(handles.size());
        });
        assertThat(actual).isEqualTo(expected);
    }

    /** MIN and MAX consolidate one bucket at a time. The larger row count makes the restore pack the rows. */
    @ParameterizedTest
    @CsvSource({"1, 10000", "3, 10000", "1, 80000"})
    void restoresARowAndItsRetractionIntoOneBucket(int shardCount, int stepRowCount) {
        DeltaTable table = store.openDeltaTable("rows", DELTA_LAYOUT);
        long group = encodeValue(-1);
        int totalRowCount = CHECKPOINT_COUNT * stepRowCount;
        for (int value = 0; value < totalRowCount; value++) {
            table.appendRows(new long[][] {{group}, {encodeValue(value)}, {1}}, 1);
            if (value >= stepRowCount) {
                table.appendRows(new long[][] {{group}, {encodeValue(value - stepRowCount)}, {-1}}, 1);
            }
            if ((value + 1) % stepRowCount == 0) {
                writeCheckpoint();
            }
        }

        Set<Integer> actual = new HashSet<>();
        restoreShards(shardCount, (restored, _) -> {
            DeltaTable rows = restored.openDeltaTable("rows", DELTA_LAYOUT);
            long[] groupKey = {restored.getPool().importWord(group, store.getPool())};
            rows.findRows(groupKey, new IntArrayList(), bucket -> {
                Map<Integer, Long> weights = new HashMap<>();
                bucket.intStream()
                        .mapToLong(rows::getAddress)
                        .forEach(address -> weights.merge(
                                decodeValue(Memory.getWord(address, 1), restored.getPool()),
                                Memory.getWord(address, 2),
                                Long::sum));
                weights.values().removeIf(weight -> weight == 0);
                actual.addAll(weights.keySet());
            });
        });
        assertThat(actual)
                .isEqualTo(IntStream.range(totalRowCount - stepRowCount, totalRowCount)
                        .boxed()
                        .collect(Collectors.toSet()));
    }

    private void writeCheckpoint() {
        store.beginStep(store.getTimestamp() + 1);
        manifest = parts.writeCheckpoint(
                new CheckpointWriter(store, new ShardRange(0, 1), manifest, new byte[0]), () -> {});
    }

    private void restoreShards(int shardCount, BiConsumer<StateStore, ShardRange> checker) {
        for (int index = 0; index < shardCount; index++) {
            ShardRange range = new ShardRange(index, shardCount);
            try (StateStore restored = new StateStore(MemoryBudget.createUnlimited())) {
                CheckpointRestorer restorer = new CheckpointRestorer(restored, range, List.of(manifest));
                for (CheckpointManifest.Part part : restorer.getParts()) {
                    restorer.acceptPart(parts.readPart(part));
                    restored.getPool().sweep();
                }
                checker.accept(restored, range);
            }
        }
    }

    private long encodeValue(int value) {
        return store.getPool()
                .intern(ByteBuffer.allocate(value % 3 == 0 ? 40 : 200)
                        .putInt(value)
                        .array());
    }

    private static int decodeValue(long handle, ValuePool pool) {
        return ByteBuffer.wrap(pool.getBytes(handle)).getInt();
    }
}
