package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class KeyPaddingsHeapTest {
    private static final int MAX_LENGTH = 30;

    @AutoClose
    private final StateStore store = new StateStore(MemoryBudget.createUnlimited());

    private final ValuePool pool = store.getPool();
    private final List<Column> columns = Stream.of("street", "city", "name")
            .map(name -> new Column(name, DataType.varchar(MAX_LENGTH), false))
            .toList();
    private final KeyPaddings paddings = new KeyPaddings(
            new TableDefinition(1, "addresses", columns, List.of(0, 1, 2)), pool, store::createWordArray);

    @Test
    void keepsItsEntriesOutsideTheHeap() {
        int rowCount = MAX_LENGTH * MAX_LENGTH * MAX_LENGTH;
        long initialBytes = measureLiveBytes();
        for (int spaceCount : new int[] {2, 3, 1, 2}) {
            for (int row = 0; row < rowCount; row++) {
                long[] key = createKey(row, spaceCount);
                paddings.addKey(index -> key[index]);
            }
        }

        assertThat(measureLiveBytes() - initialBytes).isLessThan(2 << 20);
        for (int row = 0; row < rowCount; row++) {
            assertThat(paddings.listPaddedKeys(createKey(row, 0)))
                    .containsExactly(createKey(row, 0), createKey(row, 1), createKey(row, 2), createKey(row, 3));
        }
    }

    private long[] createKey(int row, int spaceCount) {
        int[] lengths = {row % MAX_LENGTH, row / MAX_LENGTH % MAX_LENGTH, row / MAX_LENGTH / MAX_LENGTH};
        return Arrays.stream(lengths)
                .mapToLong(length -> TextWords.fromString("x".repeat(length) + " ".repeat(spaceCount), pool))
                .toArray();
    }

    private static long measureLiveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
