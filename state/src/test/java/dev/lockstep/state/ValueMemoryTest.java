package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of values that a shard does not store, or no longer stores. A row is (id, distinct value). */
final class ValueMemoryTest {
    private static final int TOTAL_BYTES = 48 << 20;

    private final MemoryBudget budget = MemoryBudget.createUnlimited();
    private final MemoryBudget restoredBudget = MemoryBudget.createUnlimited();

    @AutoClose
    private final StateStore store = new StateStore(budget);

    @AutoClose
    private final StateStore restored = new StateStore(restoredBudget);

    @ParameterizedTest
    @ValueSource(ints = {1000, 5000})
    void countsTheSpaceOfDeletedValuesAsFreeUntilItIsReused(int valueBytes) {
        RowTable table = insertRows(valueBytes);
        store.beginStep(2_000);
        long fullBytes = budget.getStateBytes();

        for (int id = 0; id < TOTAL_BYTES / valueBytes; id++) {
            if (id % 20 != 0) {
                table.remove(table.find(new long[] {id}));
            }
        }
        store.getPool().sweep();
        store.beginStep(4_000);
        assertThat(budget.getStateBytes()).isBetween(TOTAL_BYTES / 20L, TOTAL_BYTES / 4L);

        insertRows(valueBytes);
        store.beginStep(6_000);
        assertThat(budget.getStateBytes()).isBetween((long) TOTAL_BYTES, fullBytes + TOTAL_BYTES / 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 1000, 5000})
    void keepsOnlyItsOwnValuesAfterARescaledRestore(int valueBytes) {
        insertRows(valueBytes);

        restoreSixteenth();

        restored.getPool().sweep();
        assertThat(restoredBudget.getResidentBytes()).isLessThan(TOTAL_BYTES / 3);
        RowTable table = restored.findTable("rows");
        assertThat(table.getRowCount()).isGreaterThan(TOTAL_BYTES / valueBytes / 20);
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            assertThat(restored.getPool().getBytes(table.get(row, 1)))
                    .isEqualTo(createValue(table.get(row, 0), valueBytes));
        }
    }

    @Test
    void holdsOnlyItsOwnLongValuesDuringARescaledRestore() {
        insertRows(1000);

        assertThat(restoreSixteenth()).as("the peak memory of the restore").isLessThan(TOTAL_BYTES / 2);
    }

    /** Returns the peak of the restored shard's memory. */
    private long restoreSixteenth() {
        PartStore parts = new PartStore();
        store.beginStep(1);
        CheckpointManifest manifest =
                parts.writeCheckpoint(new CheckpointWriter(store, new ShardRange(0, 1), null, new byte[0]), () -> {});
        CheckpointRestorer restorer = new CheckpointRestorer(restored, new ShardRange(3, 16), List.of(manifest));
        long peakBytes = 0;
        for (CheckpointManifest.Part part : restorer.getParts()) {
            restorer.acceptPart(parts.readPart(part));
            peakBytes = Math.max(peakBytes, restoredBudget.getResidentBytes());
        }
        return peakBytes;
    }

    private RowTable insertRows(int valueBytes) {
        RowTable table = store.openTable("rows", TableLayout.of(1, 1));
        for (int id = 0; id < TOTAL_BYTES / valueBytes; id++) {
            table.set(table.findOrInsert(new long[] {id}), 1, store.getPool().intern(createValue(id, valueBytes)));
        }
        return table;
    }

    private static byte[] createValue(long id, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putLong(id).array();
    }
}
