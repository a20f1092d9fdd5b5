package dev.lockstep.dataflow.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedRowsTest {
    @Test
    void matchesATreeWhileBlocksSplitAndEmpty() {
        RowOrdering.Key descending = RowOrdering.Key.of(0, DataType.BIGINT, true, false);
        SortedRows rows =
                new SortedRows(new RowOrdering(List.of(descending), List.of(DataType.BIGINT), new ValuePool()), null);
        TreeMap<Long, Long> expected = new TreeMap<>(Comparator.reverseOrder());
        Random random = new Random(1);
        for (int round = 0; round < 6; round++) {
            for (int index = 0; index < 5000; index++) {
                long key = random.nextInt(1000);
                long weight = round % 2 == 0 ? 1 : -expected.getOrDefault(key, 0L);
                rows.addWeight(new long[] {key}, weight);
                if (expected.merge(key, weight, Long::sum) == 0) {
                    expected.remove(key);
                }
                assertThat(rows.getWeight(new long[] {key})).isEqualTo(expected.getOrDefault(key, 0L));
            }
            List<Map.Entry<Long, Long>> actual = new ArrayList<>();
            rows.forEachRow((row, weight) -> actual.add(Map.entry(row[0], weight)));
            assertThat(actual).containsExactlyElementsOf(expected.entrySet());
            assertThat(rows.getSize()).isEqualTo(expected.size());
        }
    }
}
