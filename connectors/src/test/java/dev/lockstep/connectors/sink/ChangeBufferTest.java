package dev.lockstep.connectors.sink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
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

    @Test
    void spillsToNoFileThatCouldOutlastTheProcess() throws Exception {
        String row = UUID.randomUUID().toString();
        ChangeBuffer buffer = new ChangeBuffer();
        buffer.addChange(row, 1);

        buffer.spillChanges();

        File[] files = new File(System.getProperty("java.io.tmpdir"))
                .listFiles(file -> file.length() == row.length() + 2 * Long.BYTES + Integer.BYTES && file.isFile());
        assertThat(files)
                .noneSatisfy(file -> assertThat(file).content(ISO_8859_1).contains(row));
        buffer.clearChanges();
    }
}
