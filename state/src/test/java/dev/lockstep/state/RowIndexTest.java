package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.state.index.OrderedEntries;
import dev.lockstep.state.memory.MemoryBudget;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RowIndexTest {
    /** The order of a type whose values are all in the pool, such as uuid, would read freed memory for any other word. */
    private static final LongComparator ORDER = (left, right) -> {
        assertThat(List.of(left, right)).allMatch(word -> word == Words.NULL || word > 0, "is NULL or a key");
        return Long.compare(left, right);
    };

    private record PrimaryKeyReader(RowTable table) implements RowIndex.KeyReader {
        @Override
        public IntPredicate getColumnFilter() {
            return _ -> true;
        }

        @Override
        public Batch readKeys(int[] rows) {
            Batch keys = new Batch(1);
            Arrays.stream(rows).forEach(row -> keys.appendRow(new long[] {table.get(row, 0)}, row + 1L));
            return keys;
        }
    }

    @Test
    void comparesOnlyKeysWhenAnIdThatWasFreeAtTheBuildIsReused() {
        try (StateStore store = new StateStore(MemoryBudget.createUnlimited())) {
            store.beginStep(1);
            RowTable table = store.openTable("table", TableLayout.of(1, 0).withVersioning(true));
            LongStream.rangeClosed(1, 3).forEach(key -> table.findOrInsert(new long[] {key}));
            table.remove(table.find(new long[] {2}));
            RowIndex index = store.createRowIndex(table, List.of(ORDER), new PrimaryKeyReader(table));
            index.extendIndex(3);

            store.beginStep(2);
            table.findOrInsert(new long[] {4});
            index.applyChanges(1);

            List<Long> keys = new ArrayList<>();
            index.getEntries()
                    .visitEntries(
                            new long[] {OrderedEntries.BEFORE},
                            new long[] {OrderedEntries.AFTER},
                            false,
                            entry -> keys.add(entry[0]));
            assertThat(keys).containsExactly(1L, 3L, 4L);
        }
    }
}
