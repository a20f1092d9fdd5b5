package dev.lockstep.connectors.postgres.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ChangeBufferTest {
    @Test
    void consolidatesChangesAcrossRunsAndTheirMerges() throws Exception {
        ChangeBuffer buffer = new ChangeBuffer();
        Map<String, Long> expectedWeights = new HashMap<>();
        Random random = new Random(1);
        for (int index = 1; index <= 1505; index++) {
            String row = "é" + random.nextInt(300);
            long weight = random.nextBoolean() ? 1 : -1;
            buffer.addChange(row, weight);
            expectedWeights.merge(row, weight, Long::sum);
            if (index % 10 == 0) {
                buffer.spillChanges();
            }
        }
        expectedWeights.values().removeIf(weight -> weight == 0);

        Map<String, Long> weights = new HashMap<>();
        buffer.scanChanges(changes -> changes.forEachRemaining(
                change -> assertThat(weights.put(change.row(), change.weight())).isNull()));
        buffer.clearChanges();

        assertThat(weights).isEqualTo(expectedWeights);
        assertThat(buffer.isEmpty()).isTrue();
    }
}
