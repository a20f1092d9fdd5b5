package dev.lockstep.dataflow.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DeltaCodecTest {
    private final ValuePool pool = new ValuePool();

    @Test
    void decodesAnyWordsIntoAnotherPoolWithTheSameChecksum() {
        long[] words = {
            0, 1, -7, Long.MAX_VALUE, Words.MIN_INLINE, Words.NULL, TextWords.fromString("a value in the pool", pool)
        };
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            Batch all = new Batch(2);
            ByteWriter writer = new ByteWriter();
            for (int block = 0; block < 2; block++) {
                Batch rows = new Batch(2);
                for (int row = random.nextInt(6); row > 0; row--) {
                    long[] values = {words[random.nextInt(words.length)], words[random.nextInt(words.length)]};
                    rows.appendRow(values, random.nextInt(4) == 0 ? 3 : 1 - 2 * (1 - row % 2));
                }
                new DeltaCodec().encode(rows, pool, writer);
                all.appendAll(rows);
            }
            ValuePool otherPool = new ValuePool();
            otherPool.intern(new byte[9]);
            Batch decoded = DeltaCodec.decode(writer.toByteArray(), otherPool);
            assertThat(listRows(decoded, otherPool)).containsExactlyInAnyOrderElementsOf(listRows(all, pool));
            assertThat(DeltaChecksum.compute(decoded, otherPool)).isEqualTo(DeltaChecksum.compute(all, pool));
        }
    }

    @Test
    void anUpdateCostsItsOldRowAndTheDifference() {
        Batch rows = new Batch(2);
        for (int key = 0; key < 500; key++) {
            rows.appendRow(new long[] {key, 1_000_000_000L * key}, -1);
            rows.appendRow(new long[] {key, 1_000_000_000L * key + key % 100}, 1);
        }
        ByteWriter writer = new ByteWriter();
        new DeltaCodec().encode(rows, pool, writer);
        assertThat(writer.getSize()).isLessThan(500 * (2 + 5 + 1) + 20);
    }

    private static List<List<Long>> listRows(Batch rows, ValuePool rowPool) {
        return IntStream.range(0, rows.getRowCount())
                .mapToObj(row -> List.of(
                        rowPool.hash(rows.getWord(0, row)), rowPool.hash(rows.getWord(1, row)), rows.getWeight(row)))
                .toList();
    }
}
