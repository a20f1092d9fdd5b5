package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.lockstep.core.ByteReader;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StepBuffersTest {
    private static final int BLOCK_BYTES = 1 << 16;
    private static final long INPUT_BYTES = 64 << 20;

    /** Covers the input on the heap, partly used pages and the frames of spilled pages. */
    private static final long TOLERANCE_BYTES = 10 << 20;

    @ParameterizedTest
    @ValueSource(longs = {16 << 20, 1 << 30})
    void countsTheLargerOfTheInputAndItsRowsAsState(long limitBytes, @TempDir Path spillDirectory) {
        try (MemoryBudget budget = MemoryBudget.create(limitBytes, spillDirectory)) {
            try (StateStore store = new StateStore(budget)) {
                StepBuffers buffers = new StepBuffers(store);
                for (int index = 0; index < INPUT_BYTES / BLOCK_BYTES; index++) {
                    buffers.retainBytes(() -> new ByteReader(new byte[BLOCK_BYTES]));
                }

                for (int index = 0; index < 2 * INPUT_BYTES / BLOCK_BYTES; index++) {
                    assertStateBytes(budget, Math.max(INPUT_BYTES, (long) index * BLOCK_BYTES));
                    store.getPool().intern(Arrays.copyOf(Ints.toByteArray(index), BLOCK_BYTES));
                }
                buffers.clear();

                assertStateBytes(budget, 2 * INPUT_BYTES);
                assertThat(budget.getStateBytes()).isEqualTo(budget.getResidentBytes() + budget.getSpilledBytes());
            }
            assertThat(budget.getStateBytes()).isZero();
        }
    }

    private static void assertStateBytes(MemoryBudget budget, long expectedBytes) {
        assertThat(budget.getStateBytes()).isBetween(expectedBytes - TOLERANCE_BYTES, expectedBytes + TOLERANCE_BYTES);
    }
}
