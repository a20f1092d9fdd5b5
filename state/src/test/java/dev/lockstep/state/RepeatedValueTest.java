package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of encoded rows that refer to the same long values. A row is (id, value). */
final class RepeatedValueTest {
    private static final ShardRange WHOLE = new ShardRange(0, 1);
    private static final int ROW_COUNT = 1024;
    private static final int VALUE_BYTES = 50_000;
    private static final long MAX_SIZE_BYTES = (long) ROW_COUNT * VALUE_BYTES / 5;

    private final StateStore store = new StateStore(new ValuePool(), MemoryBudget.createUnlimited());
    private final PartStore parts = new PartStore();

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void checkpointsFewValuesOnceForEachBlock(int valueCount) {
        checkCheckpoint(valueCount);
    }

    @Test
    @KnownBug(id = "H39", failure = "checkpoint size")
    void checkpointsManyValuesOnceEach() {
        checkCheckpoint(100);
    }

    @Test
    void packsAValueOnceForEachBlock() {
        long handle = store.getPool().intern(createValue(0));
        long[] words = IntStream.range(0, 2 * ROW_COUNT)
                .mapToLong(offset -> offset % 2 == 0 ? offset : handle)
                .toArray();
        PackedRows packed = new PackedRows(store, 2);
        Bucket bucket = new Bucket(0, 0, 0);

        packed.putRows(bucket, words, ROW_COUNT);

        assertThat(packed.getSizeBytes()).isLessThan(2 * VALUE_BYTES);
        long[] unpacked = new long[words.length];
        packed.takeRows(bucket, unpacked);
        assertThat(unpacked).isEqualTo(words);
    }

    private void checkCheckpoint(int valueCount) {
        store.beginStep(1);
        RowTable table = store.openTable("rows", TableLayout.of(1, 1));
        for (int id = 0; id < ROW_COUNT; id++) {
            table.set(table.findOrInsert(new long[] {id}), 1, store.getPool().intern(createValue(id % valueCount)));
        }
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(store, WHOLE, null, new byte[0]), () -> {});

        try (StateStore restored = new StateStore(new ValuePool(), MemoryBudget.createUnlimited())) {
            CheckpointRestorer restorer = new CheckpointRestorer(restored, WHOLE, List.of(manifest));
            restorer.getParts().forEach(part -> restorer.acceptPart(parts.readPart(part)));
            RowTable rows = restored.findTable("rows");
            assertThat(rows.getRowCount()).isEqualTo(ROW_COUNT);
            for (int id = 0; id < ROW_COUNT; id++) {
                assertThat(rows.get(rows.findOrInsert(new long[] {id}), 1))
                        .isEqualTo(restored.getPool().intern(createValue(id % valueCount)));
            }
        }
        assertThat(parts.getParts().stream().mapToLong(part -> part.length).sum())
                .as("checkpoint size")
                .isLessThan(MAX_SIZE_BYTES);
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        value[0] = (byte) index;
        return value;
    }
}
