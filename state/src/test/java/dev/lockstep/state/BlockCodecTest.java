package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

final class BlockCodecTest {
    private final ValuePool pool = new ValuePool();
    private final BlockCodec codec = new BlockCodec();
    private final Random random = new Random(1);

    @Test
    void decodesWhatItEncodesForAnyMixOfWords() {
        for (int round = 0; round < 3000; round++) {
            long base = random.nextLong() >> random.nextInt(1, Long.SIZE);
            int shift = random.nextInt(2, Long.SIZE);
            List<IntToLongFunction> generators = List.of(
                    _ -> base,
                    _ -> base + (random.nextLong() >> shift),
                    _ -> random.nextLong() >> random.nextInt(shift, Long.SIZE),
                    index -> base + 100L * index + random.nextInt(100),
                    _ -> Long.MAX_VALUE - random.nextInt(9),
                    _ -> Words.MIN_INLINE + random.nextInt(9),
                    _ -> Words.NULL,
                    _ -> TextWords.fromString("long text " + random.nextInt(shift * shift), pool));
            IntToLongFunction common = generators.get(random.nextInt(generators.size()));
            IntToLongFunction rare = random.nextBoolean() ? common : generators.get(random.nextInt(generators.size()));
            measureBitsPerWord(
                    random.nextInt(1, 700), index -> (random.nextInt(50) == 0 ? rare : common).applyAsLong(index));
        }
    }

    @Test
    void packsAscendingKeysOutliersAndFewTextsIntoFewBits() {
        assertThat(measureBitsPerWord(4000, index -> 1_000_000_000L + 16L * index + random.nextInt(16)))
                .isLessThan(7);
        assertThat(measureBitsPerWord(4000, index -> index % 500 == 0 ? -1L << 40 : random.nextInt(-100, 100)))
                .isLessThan(11);
        assertThat(measureBitsPerWord(4000, _ -> TextWords.fromString("long text " + random.nextInt(8), pool)))
                .isLessThan(4);
    }

    /** Also checks the round trip. */
    private double measureBitsPerWord(int count, IntToLongFunction generator) {
        long[] words = new long[count + 1];
        Arrays.setAll(words, generator);
        ByteWriter writer = new ByteWriter();
        codec.encodeColumn(words, 1, count, pool, writer);
        ByteReader reader = new ByteReader(writer.toByteArray());
        long[] decoded = new long[count];
        codec.decodeColumn(reader, decoded, 0, count, pool);
        assertThat(decoded).isEqualTo(Arrays.copyOfRange(words, 1, words.length));
        assertThat(reader.hasRemaining()).isFalse();
        return (double) Byte.SIZE * writer.getSize() / count;
    }
}
